package grants

import (
	"fmt"
	"strings"
)

// checkJoined refuses a table in which a quoted cell takes in a line that reads as a row. CSV lets a cell span lines,
// so two ditto marks, in a file whose writer does not quote them, would hide the rows between.
func (l layout) checkJoined(rows []row, separator rune, resolve Resolver) error {
	for _, r := range rows {
		if r.lines == nil {
			continue
		}
		own, number := r.lines[min(l.account, len(r.lines)-1)], r.number
		for line := range strings.SplitSeq(string(r.text), "\n") {
			if number != own && l.readsAsRow(strings.Split(line, string(separator)), resolve) {
				return fmt.Errorf("row %d: quotation marks join this line to row %d, so it would be left out; "+
					"remove the marks, or the line break if it belongs to a note", number, own)
			}
			number++
		}
	}
	return nil
}

// readsAsRow also holds for a row with a mistyped account or amount, which must be refused and not dropped.
func (l layout) readsAsRow(cells []string, resolve Resolver) bool {
	if len(cells) <= max(l.account, l.amount) {
		return false
	}
	if len(cells) >= l.width && looksLikeNumber(strings.TrimFunc(cells[l.amount], isBlank)) {
		return true
	}
	account := strings.TrimFunc(cells[l.account], isBlank)
	if account == "" {
		return false
	}
	_, err := resolve(account)
	return err == nil
}
