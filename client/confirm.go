package client

import (
	"errors"
	"fmt"

	"harbor/chain"
	"harbor/client/internal/standing"
)

// confirm reports a success once the ledger's fate shows whether its block counts. A receipt for what this process
// has just signed is such a proof, so most wait for nothing.
func (s *Sender) confirm(success conclusion) {
	tracker := s.ledger.tracker
	if fate, isKept := tracker.Lasting(); isKept && len(s.unconfirmed) == 0 {
		tracker.Prepare()
		s.reportBy(&fate, nil, success)
		return
	}
	if s.unconfirmed = append(s.unconfirmed, success); len(s.unconfirmed) > 1 {
		return
	}
	s.running.Go(func() {
		fate, unknown := tracker.Fate(s.ctx)
		s.mu.Lock()
		defer s.unlock()
		s.reportBy(&fate, unknown, s.unconfirmed...)
		s.unconfirmed = nil
	})
}

func (s *Sender) reportBy(fate *standing.Fate, unknown error, successes ...conclusion) {
	for _, success := range successes {
		f, err := success.flight, s.ledger.keptBy(fate, unknown, success.receipt.Height)
		if err != nil {
			s.ended = append(s.ended, func() { f.done(nil, notKept(f.tx.ID, err)) })
		} else {
			s.ended = append(s.ended, func() { f.done(success.receipt.withMemoOf(f.tx), nil) })
		}
	}
}

// notKept turns an error of CheckKept into the outcome of a send.
func notKept(id chain.TxID, err error) error {
	if errors.Is(err, ErrUnchecked) {
		return &Undecided{id, err}
	}
	return fmt.Errorf("transaction %v is saved, but %w", id, err)
}
