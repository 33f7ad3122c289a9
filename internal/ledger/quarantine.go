package ledger

import (
	"encoding/binary"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"harbor/chain"
)

var errQuarantined = fmt.Errorf("%w: it overflowed the stack and killed this node, which will not run it again; tell the application's builder", ErrOperation)

// refusal returns why this node leaves a transaction alone, or nil.
func (w *Watch) refusal(tx *chain.Tx) error {
	if w != nil && w.IsQuarantined != nil && w.IsQuarantined(tx.ID) {
		return errQuarantined
	}
	return nil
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
	frame := underIDFrame.FindStringSubmatch(crashed)
	if frame == nil || !strings.Contains(system, "runtime.newstack") {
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
