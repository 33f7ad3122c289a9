package engine

import (
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/engine/trace"
	"harbor/internal/ledger"
)

// A height is all that the engine holds about the height being decided.
type height struct {
	rules   *consensus.Rules
	tally   *consensus.Tally
	set     *chain.Set
	byPower []int
	// blocks are the candidates known to be valid. Only the latest keeps the state that it leads to.
	blocks   map[chain.Hash]*chain.Block
	executed *ledger.Executed
	// relayers is how many validators, apart from the leader, the shards are cut for.
	relayers int
	fetch    fetch
	// logRead means that the node's own log has been searched for this height's block.
	logRead   bool
	round     round
	successor successor
	// entered and due are by the wall clock, for the trace.
	entered, due chain.Time
}

// A round is what the engine holds about the current round alone.
type round struct {
	chain.Position
	collection
	transfer  *transfer
	ahead     ahead
	headStart headStart
	offered   *offered
	// forwarded went to the leader before the height began.
	forwarded map[chain.TxID]bool
	// firstSkip is when a skip for this round was first seen, or 0.
	firstSkip time.Duration
	trace     trace.Block
}

const (
	// watchedHeights is how far back a late vote still counts as attendance or as evidence.
	watchedHeights = 8
	// gatherTime lets transactions and attendance reach a leader whose block is already due.
	gatherTime = 200 * time.Millisecond
	// Every few heights a leader waits that long whatever the block interval, so that a distant
	// validator attends more than the 5% that it must. There is no need if everyone has just attended.
	patientHeights = 8
)

// awaitsAbsent reports whether the leader after head waits for the commits of distant validators.
func awaitsAbsent(head *ledger.Head) bool {
	return head.Height%patientHeights == 0 && len(head.Absent) > 0
}

func (e *Engine) enterHeight() {
	head := e.Head()
	if err := e.machine.Supported(); err != nil {
		e.fail(err)
	}
	previous := e.height
	e.keepTally(previous)
	set := head.NextSigners
	schedule := consensus.NewSchedule(head.Domain.Ledger, head.Height+1, set, head.Absent)
	h := &height{
		set: set, tally: consensus.NewTally(head.Domain, set), blocks: map[chain.Hash]*chain.Block{},
		relayers: len(schedule.Attending(0)) - 1, successor: newSuccessor(head),
		rules: consensus.New(consensus.Height{
			Number: head.Height + 1, Schedule: schedule, Self: e.signer.Seat(set), Due: e.due(head),
			Patience: e.patience, ClockAllowance: head.Settings.ClockAllowance, LeaseEnd: head.LeaseEnd,
		}, e.now()),
	}
	h.byPower = orderByPower(set, h.rules.Self)
	h.entered = e.config.Clock.Now()
	h.due = h.entered.Add(chain.DurationOf(h.rules.RoundStart() - e.now()))
	e.height = h
	if previous == nil || !slices.EqualFunc(previous.set.Members(), set.Members(), isReachedAlike) {
		e.chooseTargets()
	}
	e.links.newHeight()
	e.standing.progressAt = e.now()
	// The word of an old set, which may have wiped its disks, counts only for its own height.
	e.standing.joined = e.standing.joined && head.Time >= e.standing.startTime
	e.weighClaims()
	e.recall()
	e.enterRound()
	e.inherit(previous)
}

// isReachedAlike ignores power, which may change at every block and moves no link.
func isReachedAlike(a, b chain.Validator) bool { return a.Key == b.Key && a.Address == b.Address }

// keepTally moves the tally of the height just decided to the past. After a snapshot or at a start
// there is none, and the head gets an empty one for its attendance.
func (e *Engine) keepTally(previous *height) {
	head := e.Head()
	switch {
	case previous != nil && previous.rules.Number == head.Height:
		e.past = append(e.past, previous.tally)
		e.past = slices.Delete(e.past, 0, max(len(e.past)-watchedHeights, 0))
	case head.Height > 0:
		e.past = []*consensus.Tally{consensus.NewTally(head.Domain, head.Signers)}
	default:
		return
	}
	e.past[len(e.past)-1].Reach(e.commit.Round)
}

// tallyAt returns the tally of the current height or of one just before, or else nil.
func (e *Engine) tallyAt(number uint64) *consensus.Tally {
	current := e.height.rules.Number
	switch {
	case number == current:
		return e.height.tally
	case number < current && current-number <= uint64(len(e.past)):
		return e.past[uint64(len(e.past))-(current-number)]
	default:
		return nil
	}
}

// due returns the uptime at which the block after head should be proposed.
//
// Blocks fall on a fixed grid of the wall clock, so delays do not add up. Each ledger's grid has its
// own offset, so that the nodes on one validator's machine take turns at the processor.
func (e *Engine) due(head *ledger.Head) time.Duration {
	interval := uint64(head.Settings.BlockInterval)
	offset := interval * (uint64(e.config.Genesis.Slot) * 382 % 1000) / 1000
	earliest := uint64(head.Time) + interval/5
	onGrid := chain.Time(earliest + interval - (earliest+interval-offset)%interval)

	gather := min(gatherTime, head.Settings.BlockInterval.Std()/2)
	if awaitsAbsent(head) {
		gather = gatherTime
	}
	// The upper bound keeps a parent from the future, or a slow clock, from stopping the ledger.
	wait := min(onGrid.Since(e.config.Clock.Now()), chain.Duration(interval+interval/5))
	return e.now() + max(wait.Std(), gather)
}

// recall gives the rules what the signer flushed at this height before a restart.
func (e *Engine) recall() {
	h, memory := e.height, e.signer.Memory()
	if memory.Position.Height != h.rules.Number {
		return
	}
	for _, certificate := range []*chain.Certificate{memory.Opening, memory.Lock} {
		if certificate != nil {
			h.rules.OnCertificate(certificate, e.now())
		}
	}
	for _, block := range memory.Blocks {
		e.addCandidate(block, nil)
	}
	for _, statement := range memory.Statements {
		h.rules.OnSigned(statement)
	}
}

func (e *Engine) enterRound() {
	h := e.height
	if h.round.firstSkip != 0 {
		e.links.noteSkipped(h.round.firstSkip, e.now())
	}
	h.round.headStart.discard()
	h.round = round{Position: h.rules.Position(), offered: newOffered()}
	h.round.collection = e.newCollection()
	h.tally.Reach(h.round.Round)
	e.links.earlyDue = true
	e.attend(h.rules.Leader())
	e.collect(chain.Statement{Kind: chain.KindSkip, Position: h.round.Position})
}

// flushedPosition is at or after every position at which this disk shows a signature. It is ahead
// of the rules' own while the node replays its log.
func (e *Engine) flushedPosition() chain.Position {
	position := chain.Position{Height: e.blocks.Last() + 1}
	if signed := e.signer.Memory().Position; position.Before(signed) {
		position = signed
	}
	if e.height != nil && position.Before(e.height.rules.Position()) {
		position = e.height.rules.Position()
	}
	return position
}
