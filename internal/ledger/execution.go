package ledger

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/storage/state"
)

var (
	errBlockFull = errors.New("the block is full")
	// ErrHalted means that the lease has run out and there is no packet to hand over with.
	ErrHalted = errors.New("the lease has run out and the block holds no packet")
	// ErrRetired means that no further block is valid.
	ErrRetired = errors.New("the ledger is retired")
)

// An Executed is a valid block and the state that it leads to, not yet final.
type Executed struct {
	Block *chain.Block
	Body  *chain.Body
	Hash  chain.Hash
	// Results holds the encoded result of each transaction, and last the block's own.
	Results [][]byte

	draft *state.Draft
	head  *Head
	saved *blockIDs
	used  chain.BlockUse
}

// IsExhausted reports whether the block has no room for another transaction, however small.
func (e *Executed) IsExhausted() bool { return !e.used.HasRoom(e.head.Rules, 0) }

// Discard frees a block that will not be committed. After Commit it does nothing.
func (e *Executed) Discard() { e.draft.Discard() }

// An execution is a block on its way through the steps of a Building.
type execution struct {
	*Machine
	// head is the block's parent. below has that one's transactions, if it is undecided.
	head  *Head
	below *blockIDs
	// rules have the application that runs this block.
	rules Rules
	draft *state.Draft
	keys  keyCounter
	run   *app.Run
	role  *Block
	// own writes the ledger's own records, in a run apart, since they do not count as growth.
	own   *app.Context
	app   *app.Context
	hints *app.Hints
	// untouched is app as the first transaction finds it.
	untouched app.Context
	leader    chain.Validator
	body      chain.Body
	// room is as it was before the block, whose growth the run counts.
	room Room

	isQuick       bool
	hasPacket     bool
	deliveryBytes int
	arrivals      arrivals
	used          chain.BlockUse
	module        moduleWork
	ownEvents     []chain.Event
	// What grows with the block is done as each transaction comes, since all wait for finish.
	contents contents
	results  results
	saved    *blockIDs
	// watched shows the application's calls.
	watched watched
	// isCertified means that a quorum has run the block, so no quarantine applies.
	isCertified bool
	// charged is the sum of the fees and prices so far.
	charged uint64
}

func (m *Machine) newExecution(rules Rules, time chain.Time) *execution {
	return m.executionAfter(m.head, m.tree.Draft(), rules, time)
}

func (m *Machine) executionAfter(head *Head, draft *state.Draft, rules Rules, time chain.Time) *execution {
	x := &execution{Machine: m, head: head, rules: rules, draft: draft, room: head.Room, used: head.open.used}
	moment := app.Moment{Domain: head.Domain, Height: head.NextTurn(), Time: time, Version: head.Terms.Version, Rules: head.Rules}
	x.run = app.NewRun(x.store()).Serve(rules.Application)
	x.app = x.run.Context(app.Namespace, moment)
	x.role = &Block{Context: x.run.Context(rules.Role.Namespace(), moment), Number: head.Height + 1, Previous: &head.Outcome, execution: x}
	x.limitModuleWork()
	return x
}

// begin checks all about the block that needs no signature, moves the rules by so many versions,
// and lets the role begin.
func (x *execution) begin(leader string, attendance *chain.Certificate, moves int) error {
	head := x.head
	index, isMember := head.NextSigners.ByName(leader)
	switch {
	case x.app.Time <= head.Time || x.app.Time >= chain.EndOfTime:
		return errors.New("the block's time is not after its parent's")
	case head.Retiring && x.app.Time > head.RetireAt:
		return ErrRetired
	case !isMember:
		return fmt.Errorf("the block's leader %q is not in the set", leader)
	}
	if err := x.Supported(); err != nil {
		return err
	}
	x.leader, x.body.Attendance = head.NextSigners.Members()[index], attendance
	x.isQuick = attendance == nil && head.Height > 0
	if err := x.beginInTurn(index, moves); err != nil {
		return err
	}
	for range moves {
		if err := x.moveRules(); err != nil {
			return err
		}
	}
	x.own = app.NewRun(x.draft).Context(namespace, x.role.Moment)
	forgetExpired(x.own)
	if quickBlocks := x.role.Number - x.role.Height; quickBlocks > 0 && (head.IsQuick() || moves > 0) {
		app.SetQuickBlocks(x.draft, x.role.Rules, quickBlocks)
	}
	if x.role.Ledger != chain.ProviderID && x.role.FollowsStall() {
		x.run.Withhold(x.role.Context)
	}
	if !x.isQuick {
		x.rules.Role.Begin(x.role)
	}
	return nil
}

func (x *execution) deliver(delivery *chain.Delivery) error {
	size := len(codec.Encode(delivery))
	if err := delivery.Check(); err != nil {
		return err
	}
	if x.isQuick {
		return errors.New("a quick block holds no packet or evidence")
	}
	if len(x.body.Deliveries) == chain.MaxBlockDeliveries || x.deliveryBytes+size > chain.MaxBlockDeliveryBytes {
		return errBlockFull
	}
	if _, err := x.try(math.MaxUint64, func() error { return x.rules.Role.Deliver(x.role, delivery) }); err != nil {
		return err
	}
	x.deliveryBytes += size
	x.hasPacket = x.hasPacket || delivery.Packet != nil
	x.body.Deliveries = append(x.body.Deliveries, *delivery)
	return nil
}

func (x *execution) withinLease() bool { return x.app.Time <= x.head.LeaseEnd }

// expect makes room for about count transactions, which follow all deliveries. A block that comes in
// parts is mostly like its parent, so it also gets room for a little more than that had.
func (x *execution) expect(count int) {
	last := x.lastBlock
	count = min(max(count, last.Txs+last.Txs/16), chain.MaxBlockTxs)
	x.ownEvents, x.untouched = slices.Clone(x.run.TakeEvents()), *x.app
	x.hints, x.body.Txs = app.NewHints(x.draft, x.app.Moment), make([][]byte, 0, count)
	x.contents.tree = chain.NewGrowingTree(count + 1)
	x.contents.body = chain.NewGrowingBody(x.body.Attendance, x.body.Deliveries, min(count*bytesPerTx(last), chain.MaxBlockTxBytes))
	x.results, x.saved = newResults(count+1), x.recent.spare()
}

// bytesPerTx guesses how much of a body a transaction will take, with its length.
func bytesPerTx(last chain.BlockUse) int {
	const payment = 148
	if last.Txs < 100 {
		return payment
	}
	return last.TxBytes/last.Txs + 3
}

func (x *execution) outcomeOf(id *chain.TxID) (succeeded, saved bool) {
	if succeeded, saved = x.saved.outcomeOf(id); !saved {
		succeeded, saved = x.recent.outcomeSince(id, rememberedSince(x.head.Time))
	}
	if !saved && x.below != nil {
		succeeded, saved = x.below.outcomeOf(id)
	}
	return succeeded, saved
}

// runEveryBlock returns the failure code for the block's own result. A failure is undone, and must
// not stop the ledger.
func (x *execution) runEveryBlock() string {
	if x.rules.Application.EveryBlock == nil || x.isQuick || !x.withinLease() {
		return ""
	}
	x.watched = x.rules.Watch.take()
	defer x.watched.release()
	x.watched.begin(partEveryBlock, nil)
	unpaid := x.openUnpaidEvents()
	failure := x.runApplication(chain.Address{}, app.QueryWork, unpaid.bound(x.everyBlockWithinRoom))
	unpaid.store()
	if x.watched.report(failure); x.role.Rules < chain.AssetRules {
		return ""
	}
	return app.FailureCode(failure)
}

// try undoes what fails, and turns a panic into a failure. A read that the disk has failed must not become one,
// since other nodes would reach another result, so it stops the block.
func (x *execution) try(budget uint64, do func() error) (work uint64, err error) {
	work, err = x.run.Try(budget, do)
	// A preview has no draft, and its caller checks the reads.
	if x.draft != nil {
		x.draft.Check()
	}
	return work, err
}

// tryHandler is try for the application's code. Its work may pass the budget by what it has removed from the state.
func (x *execution) tryHandler(budget uint64, handler func() error) (work uint64, err error) {
	removalWork := x.run.WithRemovalBudget(func() { work, err = x.try(budget, handler) })
	return work + removalWork, err
}

// runApplication restores the context afterwards, since a handler could have overwritten any of it.
func (x *execution) runApplication(sender chain.Address, budget uint64, handler func(*app.Context) error) error {
	x.app.Sender, x.keys.isOn = sender, true
	work, err := x.tryHandler(budget, func() error { return handler(x.app) })
	*x.app, x.keys.isOn = x.untouched, false
	x.used.Work += work
	return err
}

// finish ends the block and makes its header.
func (x *execution) finish() (*Executed, error) {
	if !x.withinLease() && !x.hasPacket {
		return nil, ErrHalted
	}
	body, bodyHash := x.contents.endBody()
	failure := x.runEveryBlock()
	parent := x.head
	head := &Head{Domain: parent.Domain, Height: x.role.Number, Time: x.role.Time, Signers: parent.NextSigners, Rules: x.role.Rules}
	if x.isQuick {
		head.keepTurnOpen(x.own, parent, x.used)
	} else {
		x.growModuleWork()
		head.Outcome = x.rules.Role.End(x.role)
		head.endTurn(x.own, parent, x.leader.Name, x.body.Attendance)
	}
	if err := head.loadModule(x.rules, parent, x.draft); err != nil {
		return nil, err
	}
	head.Room = x.room.after(x.run.Growth(), head.StateTerms).within(head.Rules)
	x.results.add(&chain.Result{Failure: failure, Events: append(x.ownEvents, x.run.TakeEvents()...)})
	head.store(x.own, parent)
	markMilestone(x.own, parent)
	x.saved.store(x.own, x.draft)
	x.releaseKeys()

	head.Results = x.contents.endResults(x.results.encoded[len(x.body.Txs)])
	// The body is being hashed meanwhile.
	stateRoot := x.draft.Root()
	block := &chain.Block{Body: body, Header: chain.Header{
		Version: chain.FormatVersion, Domain: head.Domain, Height: head.Height, Time: head.Time,
		Parent: parent.Hash, Leader: x.leader.Name, Body: bodyHash(), TxCount: uint32(len(x.body.Txs)),
		Results: head.Results.Root(), State: stateRoot,
		Signers: parent.NextSigners.Hash(), ProviderHeight: parent.NextProviderHeight,
		NextSigners: head.NextSigners.Hash(), NextProviderHeight: head.NextProviderHeight,
		MaturedThrough: head.MaturedThrough, Log: head.Log,
	}}
	head.Header = new(block.Header)
	head.Hash = head.Header.Hash()
	return &Executed{
		Block: block, Body: new(x.body), Hash: head.Hash, Results: x.results.encoded,
		draft: x.draft, head: head, saved: x.saved, used: x.used,
	}, nil
}
