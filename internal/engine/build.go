package engine

import (
	"slices"
	"sync"
	"time"

	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/ledger"
)

// A leader that has sent a parcel runs it while it waits, so only the remainder stands between the
// block's due time and its proposal.
const (
	// It works in slices with pauses, since a transaction that waits behind it could miss the block.
	sliceTxs   = 256
	slicePause = 2 * time.Millisecond
)

// A headStart is the block that a leader has begun before it is due.
type headStart struct {
	block *ledger.Building
	// added counts the parcel's transactions that block has been given.
	added    int
	resumeAt time.Duration
}

func (s *headStart) discard() {
	if s.block != nil {
		s.block.Discard()
	}
	*s = headStart{}
}

func (e *Engine) offer(blockTime chain.Time, attendance *chain.Certificate) ledger.Offer {
	h := e.height
	return ledger.Offer{
		Time: blockTime, Leader: h.set.Members()[h.rules.Self].Name,
		Attendance: attendance, Deliveries: e.deliveries.Fairest(h.rules.Number),
	}
}

func (e *Engine) attendance() *chain.Certificate {
	if e.commit == nil {
		return nil
	}
	return e.tallyAt(e.commit.Height).Attendance(e.commit)
}

// beginEarly stamps the block with the time at which it will be due.
func (e *Engine) beginEarly() {
	h := e.height
	due := e.config.Clock.Now().Add(chain.DurationOf(max(h.rules.RoundStart()-e.now(), 0)))
	offer := e.offer(max(due, e.blockTime()), e.attendance())
	// Whatever refuses the block now will be met again by build, if it still holds then.
	block, _ := e.machine.Begin(offer, len(h.round.ahead.txs)*5/4)
	h.round.headStart = headStart{block: block}
}

func (e *Engine) buildEarly(wake *alarm) {
	s, parcel := &e.height.round.headStart, e.height.round.ahead.txs
	if s.block == nil || s.added == len(parcel) || !wake.reached(s.resumeAt, e.now()) {
		return
	}
	end := min(s.added+sliceTxs, len(parcel))
	s.block.Add(parcel[s.added:end])
	if s.added, s.resumeAt = end, e.now()+slicePause; end < len(parcel) {
		wake.set(s.resumeAt)
	} else {
		s.block.Settle()
	}
}

// build makes the round's block, which starts with the parcel.
func (e *Engine) build() (*ledger.Executed, error) {
	round, now := &e.height.round, e.blockTime()
	parcel := round.ahead.txs
	e.checkNow(round.offered)
	rest := e.waiting(chain.MaxBlockTxs - len(parcel))
	// It checks late votes, which a block that was begun early seldom needs.
	attendance := sync.OnceValue(e.attendance)
	if s := round.headStart; e.mayFinish(s, now, attendance) {
		round.headStart = headStart{}
		s.block.Add(parcel[s.added:])
		s.block.Add(rest)
		return s.block.Finish()
	}
	round.headStart.discard()
	offer := e.offer(now, attendance())
	offer.Txs = slices.Concat(parcel, rest)
	return e.machine.Build(offer)
}

// mayFinish reports whether a block that was begun early is as good as one begun now.
func (e *Engine) mayFinish(s headStart, now chain.Time, attendance func() *chain.Certificate) bool {
	// Past the lease, voters refuse transactions whatever the block's time is.
	if s.block == nil || now > e.Head().LeaseEnd {
		return false
	}
	// A distant validator may have no other block to be counted in.
	if awaitsAbsent(e.Head()) && len(attendance().Signatures) > len(s.block.Attendance().Signatures) {
		return false
	}
	// After a pause or a step of the clock, voters might refuse that time.
	return s.block.Time() <= now && now.Since(s.block.Time()).Std() < consensus.BasePatience
}
