package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"harbor/api"
	"harbor/chain"
)

// ErrAfterFailed is a proven and final no: the transaction's predecessor did not succeed, so none of
// its operations can ever take effect. A block may still record it as failed, and charge the fee.
// If the predecessor expired, no block can, and the error matches ErrExpired too.
// If it failed as already_done, an equal transaction may have succeeded after the predecessor's twin. See Draft.Salt.
var ErrAfterFailed = errors.New("the transaction can never take effect, because the one that it comes after failed or expired; " +
	"it is safe to send a new one, unless that one failed as already_done")

var errAfterExpired error = afterExpired{}

type afterExpired struct{}

func (afterExpired) Error() string {
	// An id names no ledger, so the predecessor may be saved on another.
	return "the transaction can never be saved, because the one that it comes after is in no block of this ledger and its time has passed; " +
		"it is safe to send a new one, but look the earlier one up before you sign that afresh, since another ledger may have it"
}

func (afterExpired) Unwrap() []error { return []error{ErrAfterFailed, ErrExpired} }

const (
	// rememberedFailures bounds the failures that a Sender recalls for transactions sent later.
	rememberedFailures = 1 << 16
	// maxInquiries bounds the look-ups of predecessors that run at once.
	maxInquiries = 4
)

// chains is what a Sender knows of transactions that come after others. A follower travels with its
// predecessor, so only the head of a chain is ever routed, paused or copied.
type chains struct {
	// followers holds the flights that name an id as their predecessor, in the order of Send.
	followers map[chain.TxID][]*flight
	// failed holds ids that are proven never to succeed, each with the error for those that depend on it.
	failed *lru.Cache[chain.TxID, error]
	// inquiring holds the predecessors that are being looked up, or wait for a place in inquiries.
	inquiring map[chain.TxID]bool
	inquiries chan struct{}
}

func newChains() chains {
	// Only a size below one is an error.
	failed, _ := lru.New[chain.TxID, error](rememberedFailures)
	return chains{map[chain.TxID][]*flight{}, failed, map[chain.TxID]bool{}, make(chan struct{}, maxInquiries)}
}

// predecessorOf returns the flight that f comes after, if this sender has one.
func (s *Sender) predecessorOf(f *flight) *flight {
	if f.tx.After == nil {
		return nil
	}
	return s.flights[*f.tx.After]
}

// launch starts a new flight.
func (s *Sender) launch(f *flight) {
	after := f.tx.After
	var fate error
	if after != nil {
		s.followers[*after] = append(s.followers[*after], f)
		fate, _ = s.failed.Peek(*after)
	}
	switch predecessor := s.predecessorOf(f); {
	case fate != nil:
		s.doom(*after, fate)
	case predecessor == nil && f.entry.fault == nil:
		s.board(f, f.entry, f.started)
	case predecessor == nil:
		s.place(f, f.started)
	case predecessor.lane != nil:
		s.board(f, predecessor.lane, f.started)
	}
}

// unlink takes a flight that has ended out of its chain.
func (s *Sender) unlink(f *flight) {
	if after := f.tx.After; after != nil {
		siblings := s.followers[*after]
		if i, found := slices.BinarySearchFunc(siblings, f, byOrder); len(siblings) == 1 && found {
			delete(s.followers, *after)
		} else if found {
			s.followers[*after] = slices.Delete(siblings, i, i+1)
		}
	}
}

// behind returns every flight that depends on an id, each after its predecessor.
func (s *Sender) behind(id chain.TxID) []*flight {
	all := slices.Clone(s.followers[id])
	for i := 0; i < len(all); i++ {
		all = append(all, s.followers[all[i].tx.ID]...)
	}
	return all
}

// A conclusion is a flight's outcome, as done gets it.
type conclusion struct {
	flight  *flight
	receipt *Receipt
	err     error
}

// conclude ends flights, and then draws the consequences for their followers. In that order, a
// follower with an outcome of its own gets it.
func (s *Sender) conclude(all []conclusion, now time.Time) {
	for _, c := range all {
		if s.isLive(c.flight) {
			s.finish(c.flight, c.receipt, c.err)
		}
	}
	for _, c := range all {
		if c.receipt != nil && !c.receipt.Succeeded() {
			s.doom(c.flight.tx.ID, ErrAfterFailed)
		} else if errors.Is(c.err, ErrExpired) {
			s.doom(c.flight.tx.ID, errAfterExpired)
		}
		for _, follower := range s.followers[c.flight.tx.ID] {
			if follower.lane == nil {
				s.wait(follower, now)
			} else {
				s.startClock(follower, now)
			}
		}
	}
}

// doom ends all that depends on an id which is proven never to succeed.
func (s *Sender) doom(id chain.TxID, fate error) {
	s.failed.Add(id, fate)
	for _, f := range s.behind(id) {
		s.failed.Add(f.tx.ID, fate)
		s.finish(f, nil, fate)
	}
}

// giveUp ends a flight and its followers with its trouble, and a warning if a node may still have one.
func (s *Sender) giveUp(head *flight) {
	end := func(f *flight, trouble error) {
		if f.accepted || f.written > 0 || f.lapsed != nil {
			trouble = &Undecided{f.tx.ID, trouble}
		}
		s.finish(f, nil, trouble)
	}
	trouble := s.troubleOf(head)
	end(head, trouble)
	for _, f := range s.behind(head.tx.ID) {
		end(f, fmt.Errorf("it depends on transaction %v: %w", head.tx.ID, trouble))
	}
}

// inquire looks up the predecessor of a flight that a node refused for it, since a node's word
// proves nothing. Unless that shows a failure, the flight goes on as after any other refusal.
func (s *Sender) inquire(f *flight) {
	id := *f.tx.After
	if f.inquired = true; s.inquiring[id] {
		return
	}
	s.inquiring[id] = true
	s.running.Go(func() {
		s.inquiries <- struct{}{}
		// A node can know of an expiry one block before there is proof of it.
		var wait time.Duration
		if isOverdue(id, time.Now()) {
			wait = s.ledger.client.options.Patience
		}
		found, err := s.ledger.Transaction(s.ctx, id, wait)
		<-s.inquiries
		s.mu.Lock()
		defer s.unlock()
		delete(s.inquiring, id)
		if err == nil && found.Status == api.StatusFailed {
			s.doom(id, ErrAfterFailed)
		} else if err == nil && found.Status == api.StatusExpired {
			s.doom(id, errAfterExpired)
		}
		for _, follower := range s.followers[id] {
			if follower.lane == nil {
				s.wait(follower, time.Now())
			}
		}
	})
}
