package ledger

import (
	"encoding/binary"
	"fmt"
	"math"
	"regexp"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"

	"harbor/chain"
)

var errQuarantined = fmt.Errorf("%w: it overflowed the stack or did not end, and so killed this node, which will not run it again; tell the application's builder", ErrOperation)

// quarantineMargin outlasts the clock of any leader that could still take the transaction.
const quarantineMargin = chain.Minute

// A Quarantine is the transactions that have killed a node by overflowing its stack or by not ending. It never admits one again, since
// its head may be far behind their expiry. It always runs those of a certified block.
type Quarantine struct {
	IDs   map[chain.TxID]bool
	Clock func() chain.Time
}

func (w *Watch) barsEntry(tx *chain.Tx) bool {
	return w != nil && w.Quarantine != nil && w.Quarantine.IDs[tx.ID]
}

// barsVote ends by the clock, and not by a block's time. So a ledger that is locked on a block with the transaction does not stall for good.
func (w *Watch) barsVote(tx *chain.Tx) bool {
	return w.barsEntry(tx) && w.Quarantine.Clock() <= tx.Guard.Expiry.Add(quarantineMargin)
}

// stackLimit is held while the process's limit on stacks is lifted.
var stackLimit sync.Mutex

// withMoreStack runs a certified block under Go's ceiling, which is twice the limit that its voters had. A recursion
// that just fitted there needs more here, under other callers or from another compiler.
func (w *Watch) withMoreStack(run func()) {
	if w == nil || w.Quarantine == nil {
		run()
		return
	}
	stackLimit.Lock()
	defer stackLimit.Unlock()
	defer debug.SetMaxStack(debug.SetMaxStack(math.MaxInt))
	// The limit is checked only as a stack grows, so the larger one must not outlive the block and serve a vote.
	var apart sync.WaitGroup
	apart.Go(run)
	apart.Wait()
}

// runFor calls an application's code for a transaction. Nothing can recover from a stack overflow, or write anything down
// after one. But Go's report of the crash shows the arguments of the outermost 50 calls, so the id is passed as one.
func runFor(tx *chain.Tx, do func()) {
	id, word := tx.ID[:], binary.BigEndian.Uint64
	underID([4]uint64{word(id), word(id[8:]), word(id[16:]), word(id[24:])}, do)
}

//go:noinline
func underID(_ [4]uint64, do func()) { do() }

var underIDFrame = regexp.MustCompile(`ledger\.underID\(\{0x(\w+), 0x(\w+), 0x(\w+), 0x(\w+)\}`)

// Culprit returns the transaction that overflowed the stack, from Go's report of a crash.
func Culprit(report string) (id chain.TxID, found bool) {
	// The runtime's own stack comes first, and then that of the goroutine which crashed.
	system, goroutines, _ := strings.Cut(report, "\ngoroutine ")
	crashed, _, _ := strings.Cut(goroutines, "\ngoroutine ")
	id, found = idInStack(crashed)
	return id, found && strings.Contains(system, "runtime.newstack")
}

// Suspects returns the transactions that this process is running, and could refuse to. It leaves out those of a certified
// block, and those that are waiting for the state, as on a hung disk. It stops the world, so it is for a node that is stuck.
func Suspects() (ids []chain.TxID) {
	all := make([]byte, 16<<20)
	for stack := range strings.SplitSeq(string(all[:runtime.Stack(all, true)]), "\n\n") {
		id, found := idInStack(stack)
		inner, _, _ := strings.Cut(stack, "ledger.underID(")
		if found && !strings.Contains(stack, "ledger.(*Machine).execute(") && !strings.Contains(inner, "harbor/internal/storage/") {
			ids = append(ids, id)
		}
	}
	return ids
}

func idInStack(stack string) (id chain.TxID, found bool) {
	frame := underIDFrame.FindStringSubmatch(stack)
	if frame == nil {
		return id, false
	}
	for i, digits := range frame[1:] {
		word, err := strconv.ParseUint(digits, 16, 64)
		if err != nil {
			return id, false
		}
		binary.BigEndian.PutUint64(id[8*i:], word)
	}
	return id, true
}
