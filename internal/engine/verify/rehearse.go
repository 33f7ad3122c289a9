package verify

import "harbor/internal/engine/mempool"

// rehearsedAtOnce share each crossing to the child, which takes as long as five rehearsals.
const rehearsedAtOnce = 4 * mempool.AtOnce

func (s *sifting) needsRehearsal() bool { return s.IsFirst && s.Gate.NeedsRehearsal() }

// stretch returns how many transactions are judged on the state together.
func (s *sifting) stretch() int {
	if s.needsRehearsal() {
		return rehearsedAtOnce
	}
	return mempool.AtOnce
}

// rehearse refuses the candidates that do not pass a rehearsal. That is dearer than a signature, and others wait for it.
// So it is only for a sender who has signed and can pay.
func (s *sifting) rehearse(window []Candidate) {
	for i := range window {
		c := &window[i]
		if !c.Stands() {
			continue
		}
		if err := s.Gate.CheckSender(c.Tx); !awaitsFunds(c.Tx, err, s.pool) {
			c.Err = err
		}
	}
	refuseForged(window, appendStanding(nil, window))
	txs := appendStanding(nil, window)
	if len(txs) == 0 {
		return
	}
	if s.Stage != nil {
		s.Stage.Lock()
		defer s.Stage.Unlock()
	}
	if s.Gate.RehearseTogether(txs) {
		return
	}
	for i := range window {
		if c := &window[i]; c.Stands() {
			c.Err = s.Gate.Rehearse(c.Tx)
		}
	}
}
