package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"time"

	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/node/queryprocess"
)

// mostQuarantined is far more than the crashes that fit in one transaction's life.
const mostQuarantined = 256

// openQuarantine tells which transactions have killed this node by a recursion or a loop without end, and sees to it that the next
// start will know of another.
func (n *Node) openQuarantine() *ledger.Quarantine {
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
	ids = ids[max(len(ids)-mostQuarantined, 0):]
	if err := reportCrashAfter(ids, path); err != nil {
		n.config.Log.Warn("if a transaction kills this node, the next start will not know which", "cause", err)
	}
	var suspects suspects
	go n.everySecond(func() {
		if n.handlers.stuck() == nil {
			suspects = nil
		} else if id, isEndless := suspects.look(ledger.Suspects()); isEndless {
			// Nothing else ends a goroutine. The report of the crash has the id on a line of its own, for the next start.
			panic(fmt.Sprintf("a transaction does not end, so this node restarts and refuses it; tell the application's builder\n%v\n", id))
		}
	})
	return quarantineOf(ids)
}

// suspects counts the looks in a row that have found each transaction running in a stuck node.
type suspects map[chain.TxID]int

func (s *suspects) look(running []chain.TxID) (_ chain.TxID, isEndless bool) {
	before := *s
	*s = suspects{}
	for _, id := range running {
		if (*s)[id] = before[id] + 1; (*s)[id] >= stuckLooks {
			return id, true
		}
	}
	return chain.TxID{}, false
}

func quarantineOf(ids []chain.TxID) *ledger.Quarantine {
	quarantine := &ledger.Quarantine{IDs: map[chain.TxID]bool{}, Clock: func() chain.Time { return chain.TimeOf(time.Now()) }}
	for _, id := range ids {
		quarantine.IDs[id] = true
	}
	return quarantine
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
	return errors.Join(file.Sync(), debug.SetCrashOutput(file, debug.CrashOptions{}), file.Close())
}
