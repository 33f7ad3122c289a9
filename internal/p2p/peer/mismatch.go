package peer

import (
	"errors"
	"maps"
	"time"
)

// mismatchStands outlasts the pause between two dials, so a mismatch that lasts is always on record.
const mismatchStands = 2 * maxBackOff

// A mismatch is why no link can be made with the process at an address until an operator acts.
type mismatch struct {
	cause error
	at    time.Time
}

// noteGreeting records how a dialled address answered this process's hello.
func (m *Mesh) noteGreeting(address string, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.mismatches, func(other string, old mismatch) bool {
		return other == address || time.Since(old.at) > mismatchStands
	})
	if errors.Is(err, errVersion) || errors.Is(err, errNetwork) || errors.Is(err, errLedger) {
		m.mismatches[address] = mismatch{err, time.Now()}
	}
}

// Mismatches returns the targets that answer, but with another version of the links, network or ledger.
func (m *Mesh) Mismatches() map[Target]error {
	m.mu.Lock()
	defer m.mu.Unlock()
	causes := map[Target]error{}
	for _, t := range m.targets {
		if found, noted := m.mismatches[t.Address]; noted && time.Since(found.at) <= mismatchStands && m.lacks(t) {
			causes[t.Target] = found.cause
		}
	}
	return causes
}
