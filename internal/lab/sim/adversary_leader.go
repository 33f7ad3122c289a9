package sim

import (
	"slices"
	"time"

	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/wire"
)

// equivocate shows half of its peers another block than its engine's, whatever the lock says, and now
// and then votes for a block that nobody proposed.
func equivocate(w *world, v *validator) cheat {
	forge := forger(v, 0.5, func(offer *ledger.Offer, _ *ledger.Head) { offer.Time++ })
	brazen := pick(w.rng, 0, 0, 0.03)
	return func(e *end, m *wire.Message) bool {
		if m.Vote != nil && m.Vote.Vote.Kind != chain.KindSkip && w.chance(brazen) {
			statement := m.Vote.Vote.Statement
			statement.Block[0]++
			vote := e.owner.ledger.signAs(v, statement)
			e.post(&wire.Message{Vote: &wire.Vote{Vote: vote}})
		}
		return forge(e, m)
	}
}

// lieAboutTime stamps its blocks far ahead, or just within or past what is allowed, or as early as it can.
func lieAboutTime(w *world, v *validator) cheat {
	return forger(v, 1, func(offer *ledger.Offer, head *ledger.Head) {
		allowance := head.Settings.ClockAllowance
		offer.Time = pick(w.rng, offer.Time.Add(365*chain.Day), offer.Time.Add(2*allowance), offer.Time.Add(allowance*3/4), head.Time+1)
	})
}

// censorAttendance records as few validators as a quorum allows, and leaves out all that relays and users bring.
func censorAttendance(_ *world, v *validator) cheat {
	return forger(v, 1, func(offer *ledger.Offer, head *ledger.Head) {
		if offer.Deliveries, offer.Txs = nil, nil; offer.Attendance == nil {
			return
		}
		var kept []chain.Vote
		var power uint64
		for _, vote := range slices.Backward(slices.Collect(offer.Attendance.Votes())) {
			if !head.FullSigners().IsQuorum(power) {
				kept, power = append(kept, vote), power+head.FullSigners().Members()[vote.Signer].Power
			}
		}
		offer.Attendance = new(chain.NewCertificate(head.FullSigners(), kept))
	})
}

// steal puts a payment to itself in its blocks, in a user's name and with a junk signature.
func steal(w *world, v *validator) cheat {
	return forger(v, 1, func(offer *ledger.Offer, head *ledger.Head) {
		theft := must(chain.SignTx(head.Domain.Network, ledgertest.Key(users[0]), chain.TxBody{
			Ledger: head.Domain.Ledger, MaxFee: 1, Guard: chain.Guard{Expiry: offer.Time.Add(chain.Second)},
			Operations: []chain.Operation{payments.Pay.With(payments.Payment{To: ledgertest.Address(v.name), Amount: 1})},
		}))
		theft.Raw[len(theft.Raw)-1-w.rng.IntN(len(chain.Signature{}))]++
		offer.Txs = append(offer.Txs, theft)
	})
}

// falsify spoils a signature in its blocks' attendance.
func falsify(w *world, v *validator) cheat {
	return forger(v, 1, func(offer *ledger.Offer, _ *ledger.Head) {
		if offer.Attendance != nil {
			spoiled := *offer.Attendance
			spoiled.Signatures = slices.Clone(spoiled.Signatures)
			spoiled.Signatures[w.rng.IntN(len(spoiled.Signatures))][0]++
			offer.Attendance = &spoiled
		}
	})
}

// A forgery holds back the parts that a cheat's engine sends, until its proposal shows what to do.
type forgery struct {
	validator *validator
	alter     func(*ledger.Offer, *ledger.Head)
	// careless means that it now and then spoils a block.
	careless bool
	// shown says for each link and position whether that peer gets the forged block.
	shown  map[showing]bool
	forged map[chain.Vote][]*wire.Message
}

type showing struct {
	end *end
	chain.Position
}

// forger returns a cheat that sends a share of its peers a block of its own making, in place of its
// engine's. Each position has one forgery.
func forger(v *validator, share float64, alter func(*ledger.Offer, *ledger.Head)) cheat {
	return (&forgery{validator: v, alter: alter, careless: true}).cheat(share)
}

// carefulForger is a forger that wants each of its blocks to become final, and leaves no evidence: nobody
// sees its engine's block, nor the prepare for that.
func carefulForger(v *validator, alter func(*ledger.Offer, *ledger.Head)) cheat {
	forge, hidden, begun := (&forgery{validator: v, alter: alter}).cheat(1), map[chain.Hash]bool{}, map[showing]bool{}
	outlined := map[chain.Position]bool{}
	return func(e *end, m *wire.Message) bool {
		switch {
		case m.Proposal != nil && m.Proposal.Lock == nil:
			hidden[m.Proposal.Vote.Block], outlined[m.Proposal.Vote.Position] = true, m.Proposal.IsOutline()
			forge(e, m)
			return true
		case castsVote(m, chain.KindPrepare):
			return hidden[m.Vote.Vote.Block] || outlined[m.Vote.Vote.Position]
		case m.Part == nil && m.Shard == nil:
			return false
		}
		word, head := m.Part, e.owner.engine.Head()
		if m.Shard != nil {
			word = &m.Shard.Of
		}
		if word.Height <= head.Height {
			return true
		}
		if word.Height > head.Height+1 || leaderOf(head.Schedule(0), word.Round) != v.name {
			return false
		}
		for _, each := range e.owner.ends {
			if at := (showing{each, word.Position}); !begun[at] {
				begun[at] = true
				for number := range uint8(signsOfLife) {
					sign := &wire.Message{Part: &wire.BlockPart{Position: word.Position, Number: number}}
					e.owner.world.after(time.Duration(number)*head.Settings.BlockInterval.Std()/signsOfLife, func() { each.post(sign) })
				}
			}
		}
		return true
	}
}

func (f *forgery) cheat(share float64) cheat {
	f.shown, f.forged = map[showing]bool{}, map[chain.Vote][]*wire.Message{}
	return func(e *end, m *wire.Message) bool {
		at := showing{end: e}
		switch {
		case m.Proposal != nil:
			at.Position = m.Proposal.Vote.Position
		case m.Part != nil:
			at.Position = m.Part.Position
		case m.Shard != nil && m.Shard.PassOn && share == 1:
			return true
		default:
			return false
		}
		if _, decided := f.shown[at]; !decided {
			f.shown[at] = e.owner.world.chance(share)
		}
		if !f.shown[at] || m.Part != nil && len(m.Part.Whole)+len(m.Part.Shards) == 0 && m.Part.Number < signsOfLife {
			return false
		}
		return m.Part != nil || f.show(e, m.Proposal)
	}
}

// signsOfLife is how many empty parts of its engine's a forger lets pass. Its own parts come after them.
const signsOfLife = 4

func (f *forgery) show(e *end, genuine *wire.Proposal) (forged bool) {
	messages, done := f.forged[genuine.Vote]
	if !done && genuine.Vote.Height == e.owner.engine.Head().Height+1 {
		messages = f.forge(e.owner, genuine)
		f.forged[genuine.Vote] = messages
	}
	for _, m := range messages {
		e.post(m)
	}
	return messages != nil
}

func (f *forgery) forge(p *process, genuine *wire.Proposal) []*wire.Message {
	v, c, head, position := f.validator, p.ledger, p.engine.Head(), genuine.Vote.Position
	offer := ledger.Offer{Time: max(p.Now(), head.Time+1), Leader: v.name}
	if head.Height > 0 && !genuine.IsQuick() {
		offer.Attendance = &c.blocks[head.LastFull().Height].Certificate
	}
	// The machine leaves out whatever no block may hold. A wrong one would take repeats and the expired.
	for _, o := range p.world.traffic.orders {
		if o.ledger == c && len(offer.Txs) < 8 && p.world.chance(0.2) {
			offer.Txs = append(offer.Txs, o.Tx)
		}
	}
	f.alter(&offer, head)
	executed, err := p.copyMachine().Build(offer)
	if err != nil {
		return nil
	}
	p.world.reach("forged proposal")
	header := executed.Block.Header
	// Now and then it also misstates the outcome.
	if f.careless && p.world.chance(0.1) {
		header.State[0]++
	}
	if genuine.IsOutline() {
		return p.world.stream(new(*genuine), offer, f.careless)
	}
	vote := c.signAs(v, chain.Statement{Kind: chain.KindProposal, Position: position, Block: header.Hash()})
	return p.world.stream(&wire.Proposal{Vote: vote, Header: header, Collectors: genuine.Collectors}, offer, f.careless)
}

// stream returns the messages that carry an offer as two parts, and then its proposal. Now and then a
// careless forger's parts are not those that lead to the header.
func (w *world) stream(proposal *wire.Proposal, offer ledger.Offer, careless bool) (messages []*wire.Message) {
	var parts [2]wire.Contents
	split, opening := w.rng.IntN(len(offer.Txs)+1), &wire.Opening{Time: offer.Time, Attendance: offer.Attendance}
	for i, tx := range offer.Txs {
		part := &parts[min(i/max(split, 1), 1)]
		part.Txs = append(part.Txs, tx.Raw)
	}
	parts[w.rng.IntN(2)].Opening, proposal.Parts = opening, signsOfLife+uint8(len(parts))
	switch slip := w.rng.IntN(20); {
	case !careless:
	case slip == 0:
		parts[0].Opening, parts[1].Opening = nil, nil
	case slip == 1:
		parts[0], parts[1] = parts[1], parts[0]
	case slip == 2:
		proposal.Parts = uint8(w.rng.IntN(2 * signsOfLife))
	case slip == 3:
		opening.Time = chain.Time(w.rng.Uint64N(2 * uint64(opening.Time)))
	}
	for number := range signsOfLife + len(parts) {
		word := &wire.BlockPart{Position: proposal.Vote.Position, Number: uint8(number)}
		if number >= signsOfLife {
			word.Whole = parts[number-signsOfLife].Encode(nil)
		}
		messages = append(messages, &wire.Message{Part: word})
	}
	return append(messages, &wire.Message{Proposal: proposal})
}

func (p *process) copyMachine() *ledger.Machine {
	head, version := p.engine.PinHead()
	defer version.Release()
	if head.Height == 0 {
		return must(ledger.Start(p.rules(), p.ledger.genesis, must(p.ledger.loadFirstState())))
	}
	return must(ledger.Resume(p.rules(), p.ledger.genesis, must(open(save(version)).Load()), head.Header))
}
