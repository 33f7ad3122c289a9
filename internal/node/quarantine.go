package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/node/queryprocess"
)

const (
	// mostQuarantined is far more than the crashes that fit in one transaction's life.
	mostQuarantined = 256
	// quarantineMargin outlasts the clock of any leader that could still take the transaction.
	quarantineMargin = chain.Minute
)

// isQuarantined ends by the clock, and not by a block's time. So a ledger that is locked on a block with the transaction does not stall for good.
func isQuarantined(id chain.TxID) bool {
	return chain.TimeOf(time.Now()) <= id.Expiry().Add(quarantineMargin)
}

// openQuarantine tells which transactions have killed this node by a recursion without end, and sees to it that the next
// start will know of another. It returns nil if none has.
func (n *Node) openQuarantine() func(chain.TxID) bool {
	// Go reports a whole process's crash to one file, and such a node is alone in its process.
	if !queryprocess.IsBuilders(n.config.Application) {
		return nil
	}
	// The file has their ids, one a line, and then the report of any crash. In a folder it does not count as the node's data.
	path := filepath.Join(n.config.Dir, "quarantine", "transactions")
	text, _ := os.ReadFile(path) // Without it, the node finds each one out again.
	var ids []chain.TxID
	for line := range strings.Lines(string(text)) {
		if id := new(chain.TxID); id.UnmarshalText([]byte(strings.TrimSpace(line))) == nil {
			ids = append(ids, *id)
		}
	}
	if id, found := ledger.Culprit(string(text)); found {
		n.config.Log.Error("a transaction overflowed the stack and killed this node, which now refuses it; tell the application's builder", "id", id)
		ids = append(ids, id)
	}
	ids = slices.DeleteFunc(ids[max(len(ids)-mostQuarantined, 0):], func(id chain.TxID) bool { return !isQuarantined(id) })
	if err := reportCrashAfter(ids, path); err != nil {
		n.config.Log.Warn("if a transaction kills this node, the next start will not know which", "cause", err)
	}
	if len(ids) == 0 {
		return nil
	}
	return func(id chain.TxID) bool { return slices.Contains(ids, id) && isQuarantined(id) }
}

func reportCrashAfter(ids []chain.TxID, path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	for _, id := range ids {
		if _, err := fmt.Fprintln(file, id); err != nil {
			return errors.Join(err, file.Close())
		}
	}
	return errors.Join(debug.SetCrashOutput(file, debug.CrashOptions{}), file.Close())
}
