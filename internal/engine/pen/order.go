package pen

import (
	"errors"
	"slices"

	"harbor/chain"
	"harbor/internal/engine/voting/voted"
	"harbor/internal/signer"
	"harbor/internal/storage/blockstore"
	"harbor/light"
)

// An order is a request that changes the signer's record. One is under way at a time.
type order struct {
	kind    kind
	grounds Grounds
	// key and ballots are those of a vote.
	key     chain.PublicKey
	ballots []ballot
	// flush stores the block of an early prepare.
	flush func() error
	// steps are the headers by which a node has reached a snapshot.
	steps []*blockstore.Record
	// forgotten is a vote that the record lacks.
	forgotten *chain.Vote
	// closed takes a closing.
	closed func([]chain.Closing)
}

type kind uint8

const (
	vote kind = iota
	following
	recovery
	outdating
	closing
)

type ballot struct {
	chain.Statement
	then func(chain.Vote)
}

// Sign hands then a vote at the position of its grounds. block and draft are what voted.Shelf.Stage takes.
//
// then is never called if the signer lacks proof, or if the node moves on before the vote's turn. To the rules that is a lost message.
func (p *Pen) Sign(statement chain.Statement, grounds Grounds, block *chain.Block, draft *blockstore.Draft, then func(chain.Vote)) {
	p.config.Shelf.Stage(statement, grounds.Lock, block, draft)
	p.promise(statement, grounds)
	if n := len(p.orders); n == 0 || !p.orders[n-1].admits(statement, grounds) {
		p.dropOvertaken(grounds.Position)
		p.orders = append(p.orders, &order{kind: vote, key: grounds.Set.Members()[p.Seat(grounds.Set)].Key})
	}
	last := p.orders[len(p.orders)-1]
	last.grounds = grounds
	if !slices.ContainsFunc(last.ballots, func(b ballot) bool { return b.Statement == statement }) {
		last.ballots = append(last.ballots, ballot{statement, then})
	}
}

// Reaches reports whether the signer would prepare at a height without proof.
func (p *Pen) Reaches(height uint64) bool { return height <= p.stored.Position.Height+2 }

// SignEarly is Sign for a prepare of the next height, whose parent is undecided.
func (p *Pen) SignEarly(statement chain.Statement, set *chain.Set, block *chain.Block, then func(chain.Vote)) {
	p.promised.Add(statement, block.Header.Parent)
	p.orders = append(p.orders, &order{
		kind: vote, key: set.Members()[p.Seat(set)].Key, ballots: []ballot{{statement, then}}, flush: p.config.Shelf.StageEarly(block),
		grounds: Grounds{Position: statement.Position, Set: set, Binding: block.Header.Parent},
	})
}

// Adopt takes the final parent of a height. The block that was prepared early on it is kept like any other from now on.
func (p *Pen) Adopt(height uint64, parent chain.Hash) { p.config.Shelf.Adopt(height, parent) }

func (p *Pen) promise(statement chain.Statement, grounds Grounds) {
	m := &p.promised
	m.Enter(statement.Position, grounds.Opening)
	m.Add(statement, grounds.Binding)
	if lock := grounds.Lock; lock != nil && (m.Lock == nil || lock.Round > m.Lock.Round) {
		m.Lock = lock
	}
}

// admits reports whether a later statement can share an order's flush, since its grounds hold for the earlier ones too.
func (o *order) admits(statement chain.Statement, grounds Grounds) bool {
	return o.kind == vote && o.flush == nil && o.grounds.Position == grounds.Position && !slices.ContainsFunc(o.ballots, func(b ballot) bool {
		isUpheld := o.grounds.Lock == grounds.Lock || b.Kind == chain.KindSkip || b.Kind != chain.KindCommit && b.Block == grounds.Lock.Block
		return !isUpheld || b.Kind == statement.Kind && b.Statement != statement
	})
}

// dropOvertaken keeps a slow signer from falling ever further behind. Of the votes before a position, only the
// newest commit is still of use, as attendance.
func (p *Pen) dropOvertaken(at chain.Position) {
	var attends *order
	for _, o := range p.orders {
		if !o.grounds.IsQuick && slices.ContainsFunc(o.ballots, func(b ballot) bool { return b.Kind == chain.KindCommit }) {
			attends = o
		}
	}
	p.orders = slices.DeleteFunc(p.orders, func(o *order) bool {
		return o.kind == vote && o != attends && (o.flush == nil || o.grounds.Position.Height < at.Height) && o.grounds.Position.Before(at)
	})
}

// Follow shows a signer that is not voting the set of a height, if the last one that it was shown cannot vouch for that.
// By the time that it has a seat, the headers in between may have been pruned.
func (p *Pen) Follow(height uint64, set *chain.Set, grounds func() Grounds) {
	if p.config.Session == nil || height <= max(p.stored.Position.Height+1, p.followedAt) || p.awaits(following) {
		return
	}
	if p.followedAt = height; set.Hash() != p.stored.Trusted.Hash && (p.shown == nil || !light.Covers(p.shown, set)) {
		p.orders = append(p.orders, &order{kind: following, grounds: grounds()})
	}
}

// Leap leads the signer from grounds along the steps by which the node has come to trust a snapshot. The log lacks those.
func (p *Pen) Leap(grounds Grounds, steps []*blockstore.Record) {
	if p.config.Session != nil {
		p.orders = append(p.orders, &order{kind: following, grounds: grounds, steps: steps})
	}
}

// Recover tells the signer that R4 or R10 has ended, unless it knows.
func (p *Pen) Recover(grounds func() Grounds) {
	if (p.stored.Lost || p.isUnsure) && !p.awaits(recovery) {
		p.isUnsure = false
		p.orders = append(p.orders, &order{kind: recovery, grounds: grounds()})
	}
}

// Outdate shows the signer a vote that it does not remember. set is the node's. This goes first, since other orders may move the signer past that vote.
func (p *Pen) Outdate(forgotten chain.Vote, set *chain.Set) {
	others := slices.DeleteFunc(p.orders, func(o *order) bool { return o.kind == recovery })
	p.orders = slices.Insert(others, 0, &order{kind: outdating, grounds: Grounds{Set: set}, forgotten: &forgotten})
}

// Close hands then each key's closing of the ledger at the parent of grounds, unless the signer refuses or is being asked already.
func (p *Pen) Close(grounds Grounds, then func([]chain.Closing)) {
	if p.config.Session != nil && !p.awaits(closing) {
		p.orders = append(p.orders, &order{kind: closing, grounds: grounds, closed: then})
	}
}

func (p *Pen) awaits(wanted kind) bool {
	is := func(o *order) bool { return o != nil && o.kind == wanted }
	return is(p.running) || slices.ContainsFunc(p.orders, is)
}

// IsUnderWay reports whether a vote has been asked for, and has not come back.
func (p *Pen) IsUnderWay(statement chain.Statement) bool {
	holds := func(o *order) bool {
		return o != nil && slices.ContainsFunc(o.ballots, func(b ballot) bool { return b.Statement == statement })
	}
	return holds(p.running) || slices.ContainsFunc(p.orders, holds)
}

// IsBusy reports whether a new vote would wait behind another request.
func (p *Pen) IsBusy() bool { return p.running != nil }

// Advance sends what has been asked for in this turn, unless an earlier request is under way.
func (p *Pen) Advance() {
	p.answers.advance()
	if p.running == nil && len(p.orders) > 0 {
		p.running, p.orders = p.orders[0], slices.Clone(p.orders[1:])
		p.run(p.running)
	}
	p.seals.advance()
}

func (p *Pen) run(o *order) {
	var reply *signer.Reply
	var flushErr, earlyErr, askErr error
	prover := &prover{config: &p.config, memory: p.stored, grounds: &o.grounds}
	ask := func() {
		if reply, askErr = prover.ask(o.request); askErr == nil {
			askErr = prover.retrace(o.steps)
		}
	}
	jobs := []func(){ask}
	if o.flush != nil {
		jobs = append(jobs, func() { earlyErr = o.flush() })
	}
	switch flush, lock := p.config.Shelf.TakeFlush(), o.grounds.Lock; {
	case flush == nil:
	case lock == nil || lock.Round < voted.KeptRounds:
		jobs = append(jobs, func() { flushErr = flush() })
	default:
		// No other validator need keep the block of so late a lock, so a crash must not leave the lock without it.
		jobs[0] = func() {
			if flushErr = flush(); flushErr == nil {
				ask()
			}
		}
	}
	left := len(jobs)
	for _, work := range jobs {
		p.config.Background(work, func() {
			if left--; left > 0 {
				return
			}
			if err := errors.Join(flushErr, earlyErr, askErr); err != nil {
				p.config.Fail(err)
				return
			}
			p.running, p.stored = nil, prover.memory
			p.finish(o, reply)
		})
	}
}

func (o *order) request(proof signer.Proof) *signer.Request {
	switch o.kind {
	case following:
		proof.Parent = o.grounds.Parent
		return &signer.Request{Follow: &proof}
	case recovery:
		return &signer.Request{Recover: &signer.Recover{At: o.grounds.Position, Proof: proof}}
	case outdating:
		return &signer.Request{Outdate: o.forgotten}
	case closing:
		// The parent names the last block, so it is never left out.
		proof.Parent = o.grounds.Parent
		return &signer.Request{Close: &proof}
	default:
		request := &signer.Vote{Key: o.key, Proof: proof}
		for _, each := range o.ballots {
			request.Statements = append(request.Statements, each.Statement)
		}
		return &signer.Request{Vote: request}
	}
}

func (p *Pen) finish(o *order, reply *signer.Reply) {
	if p.stored.Trusted.Hash == o.grounds.Set.Hash() {
		p.shown = o.grounds.Set
	}
	switch p.doubt = ""; {
	case o.kind == following:
	case reply.Refusal != nil && reply.Refusal.Cause == signer.Unproven:
		p.doubt = reply.Refusal.Error()
	case reply.Refusal != nil:
		// The node has a wrong idea of what the signer remembers. A restart asks again.
		if o.kind != closing {
			p.config.Fail(reply.Refusal)
		}
	case o.kind == closing:
		p.promised.Closed = reply.Memory.Closed
		closings := make([]chain.Closing, len(reply.Keys))
		for i, key := range reply.Keys {
			closings[i] = chain.Closing{Key: key, Signature: reply.Signatures[i]}
		}
		o.closed(closings)
	default:
		for i, each := range o.ballots {
			each.then(chain.Vote{Statement: each.Statement, Signer: uint16(p.Seat(o.grounds.Set)), Signature: reply.Signatures[i]})
		}
	}
}
