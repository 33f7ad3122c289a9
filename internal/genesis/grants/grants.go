// Package grants reads who is to get how much, on a new ledger or in a batch of payments, as a person types it or a
// spreadsheet saves it.
package grants

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"harbor/chain"
	"harbor/internal/genesis/firststate"
)

// maxFileBytes bounds a funding file. It is room for a few million accounts.
const maxFileBytes = 256 << 20

// A Resolver turns the text that names an account, such as a key's name, into its address.
type Resolver func(text string) (chain.Address, error)

// Parse reads "account=amount", in a currency that is shown with so many decimals.
func Parse(text string, resolve Resolver, decimals uint8) (firststate.Grant, error) {
	account, amount, found := strings.Cut(text, "=")
	if !found {
		return firststate.Grant{}, fmt.Errorf("%s is not of the form alice=1000", chain.Quote(text, 80))
	}
	if decimals > 0 && hasPoint(strings.TrimSpace(amount)) {
		return firststate.Grant{}, ErrPoint
	}
	return parseGrant(strings.TrimSpace(account), strings.TrimSpace(amount), resolve)
}

func parseGrant(account, amount string, resolve Resolver) (grant firststate.Grant, err error) {
	if account == "" {
		return firststate.Grant{}, errors.New("the account is missing")
	}
	if grant.Account, err = resolve(account); err != nil {
		return firststate.Grant{}, err
	}
	grant.Amount, err = parseAmount(amount)
	return grant, err
}

// Read is ReadRows for a table in which no account may repeat, in a currency that is shown with so many decimals.
func Read(file io.Reader, resolve Resolver, decimals uint8) ([]firststate.Grant, error) {
	rows, err := ReadRows(file, resolve)
	if err != nil {
		return nil, err
	}
	grants, funded := make([]firststate.Grant, len(rows)), make(map[chain.Address]int, len(rows))
	for i, r := range rows {
		if earlier, repeated := funded[r.Account]; repeated {
			return nil, fmt.Errorf("row %d: row %d funds the same account; keep one row, with its whole amount", r.Number, earlier)
		}
		if decimals > 0 && r.HasPoint {
			return nil, fmt.Errorf("row %d: %w", r.Number, ErrPoint)
		}
		grants[i], funded[r.Account] = r.Grant, r.Number
	}
	return grants, nil
}

// A Row is an account and an amount, with the number of its line.
type Row struct {
	firststate.Grant
	Number int
	// HasPoint means that the amount has a decimal mark. See ErrPoint.
	HasPoint bool
	// Memos are the cells that are not empty under titles such as "Payment memo".
	Memos []string
}

// ReadRows reads a table of accounts and amounts, as any spreadsheet saves one. Without a header
// it has just those two columns. With one, it may have others, in any order, and a title above.
// What could be read in two ways is refused, with its row.
func ReadRows(file io.Reader, resolve Resolver) ([]Row, error) {
	decoder := textunicode.BOMOverride(textunicode.UTF8.NewDecoder())
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, decoder), maxFileBytes+1))
	switch {
	case err != nil:
		return nil, err
	case len(text) > maxFileBytes:
		return nil, fmt.Errorf("the file is over the limit of %d MiB", maxFileBytes>>20)
	case bytes.IndexByte(text, 0) >= 0:
		return nil, errors.New("the file is not text; save it from the spreadsheet as CSV")
	}
	text = bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	separator := separatorOf(text)
	all, err := readRows(text, separator, -1)
	if err != nil {
		return nil, err
	}
	layout, rows, err := findLayout(all)
	if err != nil {
		return nil, err
	}
	if err := layout.checkJoined(all, separator, resolve); err != nil {
		return nil, err
	}
	if err := layout.checkRivals(rows, resolve); err != nil {
		return nil, err
	}

	grants := make([]Row, 0, len(rows))
	memos := layout.memoColumns()
	var total uint64
	for _, r := range rows {
		grant, err := layout.grant(r, resolve)
		if err != nil {
			return nil, fmt.Errorf("row %d: %w", r.number, err)
		}
		if total += grant.Amount; total > chain.MaxAmount {
			return nil, fmt.Errorf("row %d: the total passes the limit of %d on a ledger's supply", r.number, chain.MaxAmount)
		}
		grants = append(grants, Row{grant, r.number, hasPoint(r.cell(layout.amount)), r.filledIn(memos)})
	}
	if err := cmp.Or(layout.checkEven(rows), layout.checkNotes(rows)); err != nil {
		return nil, err
	}
	if len(grants) == 0 {
		return nil, errors.New("the file has no row with an account and an amount, such as alice,1000")
	}
	return grants, nil
}

// A row is a line that is not blank. Its cells are trimmed, and the last one is not empty.
type row struct {
	number int
	cells  []string
	// written counts the empty cells at its end too.
	written int
	// text is the row as the file has it.
	text []byte
	// lines has the number of the line on which each cell starts, if the row takes several.
	lines []int
}

func (r row) cell(column int) string {
	if column < len(r.cells) {
		return r.cells[column]
	}
	return ""
}

func (r row) filledIn(columns []int) (cells []string) {
	for _, column := range columns {
		if cell := r.cell(column); cell != "" {
			cells = append(cells, cell)
		}
	}
	return cells
}

// readRows reads up to limit rows, or all if limit is negative. With an error it returns the rows before.
func readRows(text []byte, separator rune, limit int) ([]row, error) {
	reader := csv.NewReader(bytes.NewReader(text))
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
	var rows []row
	for len(rows) != limit {
		start := reader.InputOffset()
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		}
		if malformed, ok := errors.AsType[*csv.ParseError](err); ok {
			return rows, fmt.Errorf("row %d: a quotation mark is out of place or never closed", malformed.StartLine)
		}
		for i := range cells {
			cells[i] = strings.TrimFunc(cells[i], isBlank)
		}
		written := len(cells)
		for len(cells) > 0 && cells[len(cells)-1] == "" {
			cells = cells[:len(cells)-1]
		}
		if len(cells) > 0 {
			r := row{cells: cells, written: written, text: bytes.Trim(text[start:reader.InputOffset()], "\n")}
			if r.number, _ = reader.FieldPos(0); bytes.IndexByte(r.text, '\n') >= 0 {
				r.lines = make([]int, len(cells))
				for i := range cells {
					r.lines[i], _ = reader.FieldPos(i)
				}
			}
			rows = append(rows, r)
		}
	}
	return rows, nil
}

func isBlank(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) }

// openingRows is how far down a file its separator and its header are looked for.
const openingRows = 20

// separatorOf picks the separator that splits the most of the opening rows. The comma loses a tie,
// because it also occurs inside numbers. A wrong pick cannot misread a file: no account's name
// holds a separator, so the first row is refused.
func separatorOf(text []byte) rune {
	best, mostSplit := ',', 0
	for _, separator := range "\t;|," {
		rows, _ := readRows(text, separator, openingRows)
		if split := len(slices.DeleteFunc(rows, func(r row) bool { return len(r.cells) < 2 })); split > mostSplit {
			best, mostSplit = separator, split
		}
	}
	return best
}
