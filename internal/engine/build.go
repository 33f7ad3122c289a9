package engine

import (
	"slices"
	"sync"
	"time"

	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/ledger"
)

// Every validator runs the parcel while it waits, so only the remainder stands between the block's
// due time and its votes.
const (
	// It works in slices with pauses, so that no transaction or shard waits long behind it.
	sliceTxs   = 256
	slicePause = 500 * time.Microsecond
)

// A headStart is the block that a validator has begun before it is due.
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
		Rules: ledger.QuorumRules(h.set, e.rulesOf),
	}
}

// rulesOf returns the newest version of Harbor's rules that the validator in a seat has announced.
func (e *Engine) rulesOf(seat int) (version uint32) {
	if seat == e.height.rules.Self {
		return chain.NewestRules
	}
	for _, l := range e.linksTo(seat) {
		version = max(version, l.rules)
	}
	return version
}

func (e *Engine) attendance() *chain.Certificate {
	if e.commit == nil {
		return nil
	}
	return e.tallyAt(e.commit.Height).Attendance(e.commit)
}

// beginEarly stamps the block with the time at which it will be due.
func (e *Engine) beginEarly(txs int) *ledger.Building {
	h := e.height
	due := e.config.Clock.Now().Add(chain.DurationOf(max(h.rules.RoundStart()-e.now(), 0)))
	offer := e.offer(max(due, e.blockTime()), e.attendance())
	// Whatever refuses the block now will be met again by build, if it still holds then.
	block, _ := e.machine.Begin(offer, expectedAfter(txs))
	h.round.headStart = headStart{block: block}
	return block
}

func expectedAfter(parcelTxs int) int { return parcelTxs * 3 / 2 }

// followEarly begins the block that the leader's parcel starts.
func (e *Engine) followEarly() {
	h := e.height
	a := &h.round.ahead
	offer := ledger.Offer{Time: a.parcel.Time, Leader: h.set.Members()[h.rules.Leader()].Name, Attendance: a.opening.Attendance}
	for i := range a.opening.Deliveries {
		offer.Deliveries = append(offer.Deliveries, &a.opening.Deliveries[i])
	}
	if e.machine.CheckAttendance(offer.Attendance, e.trust()) == nil {
		// A refusal will be met again when the proposed block is run.
		h.round.headStart.block, _ = e.machine.Begin(offer, expectedAfter(len(a.txs)))
	}
}

// takeHeadStart hands over the early block, with all of the parcel run, if it bears a time.
func (e *Engine) takeHeadStart(blockTime chain.Time) *ledger.Building {
	r := &e.height.round
	s := r.headStart
	if s.block == nil || s.block.Time() != blockTime {
		r.headStart.discard()
		return nil
	}
	r.headStart = headStart{}
	s.block.Add(e.toRun(r.ahead.txs[s.added:]))
	return s.block
}

func (e *Engine) buildEarly(wake *alarm) {
	s, parcel := &e.height.round.headStart, e.height.round.ahead.txs
	if s.block == nil || s.added == len(parcel) || !wake.reached(s.resumeAt, e.now()) {
		return
	}
	end := min(s.added+sliceTxs, len(parcel))
	s.block.Add(e.toRun(parcel[s.added:end]))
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
		block := e.takeHeadStart(s.block.Time())
		block.Add(e.toRun(rest))
		return block.Finish()
	}
	round.headStart.discard()
	offer := e.offer(now, attendance())
	offer.Txs = e.toRun(slices.Concat(parcel, rest))
	return e.machine.Build(offer)
}

// mayFinish reports whether a block that was begun early is as good as one begun now.
func (e *Engine) mayFinish(s headStart, now chain.Time, attendance func() *chain.Certificate) bool {
	// Past the lease, voters refuse transactions whatever the block's time is.
	if s.block == nil || now > e.Head().LeaseEnd {
		return false
	}
	// A distant validator may have no other block to be counted in.
	if awaitsAbsent(e.Head()) && len(attendance().Signatures) > len(s.block.Opening().Attendance.Signatures) {
		return false
	}
	// After a pause or a step of the clock, voters might refuse that time.
	return s.block.Time() <= now && now.Since(s.block.Time()).Std() < consensus.BasePatience
}
