package sim

import (
	"slices"

	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/engine/spread"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/wire"
)

// equivocate shows half of its peers another block than its engine's, whatever the lock says, and now
// and then votes for a block that nobody proposed.
func equivocate(w *world, v *validator) cheat {
	propose := forger(v, func(offer *ledger.Offer, _ *ledger.Head) { offer.Time++ })
	brazen := pick(w.rng, 0, 0, 0.03)
	return func(e *end, m *wire.Message) bool {
		if m.Vote != nil && m.Vote.Vote.Kind != chain.KindSkip && w.chance(brazen) {
			statement := m.Vote.Vote.Statement
			statement.Block[0]++
			vote := e.owner.ledger.signAs(v, statement)
			e.post(&wire.Message{Vote: &wire.Vote{Vote: vote}})
		}
		return m.Proposal != nil && w.chance(0.5) && propose(e, m.Proposal)
	}
}

// lieAboutTime stamps its blocks far ahead, or just within or past what is allowed, or as early as it can.
func lieAboutTime(w *world, v *validator) cheat {
	propose := forger(v, func(offer *ledger.Offer, head *ledger.Head) {
		allowance := head.Settings.ClockAllowance
		offer.Time = pick(w.rng, offer.Time.Add(365*chain.Day), offer.Time.Add(2*allowance), offer.Time.Add(allowance*3/4), head.Time+1)
	})
	return func(e *end, m *wire.Message) bool { return m.Proposal != nil && propose(e, m.Proposal) }
}

// censorAttendance records as few validators as a quorum allows, and leaves out all that relays and users bring.
func censorAttendance(_ *world, v *validator) cheat {
	propose := forger(v, func(offer *ledger.Offer, head *ledger.Head) {
		if offer.Deliveries, offer.Txs = nil, nil; offer.Attendance == nil {
			return
		}
		var kept []chain.Vote
		var power uint64
		for _, vote := range slices.Backward(slices.Collect(offer.Attendance.Votes())) {
			if !head.Signers.IsQuorum(power) {
				kept, power = append(kept, vote), power+head.Signers.Members()[vote.Signer].Power
			}
		}
		offer.Attendance = new(chain.NewCertificate(head.Signers, kept))
	})
	return func(e *end, m *wire.Message) bool { return m.Proposal != nil && propose(e, m.Proposal) }
}

// steal puts a payment to itself in its blocks, in a user's name and with a junk signature.
func steal(w *world, v *validator) cheat {
	propose := forger(v, func(offer *ledger.Offer, head *ledger.Head) {
		theft := must(chain.SignTx(head.Domain.Network, ledgertest.Key(users[0]), chain.TxBody{
			Ledger: head.Domain.Ledger, MaxFee: 1, Guard: chain.Guard{Expiry: offer.Time.Add(chain.Second)},
			Operations: []chain.Operation{payments.Pay.With(payments.Payment{To: ledgertest.Address(v.name), Amount: 1})},
		}))
		theft.Raw[len(theft.Raw)-1-w.rng.IntN(len(chain.Signature{}))]++
		offer.Txs = append(offer.Txs, theft)
	})
	return func(e *end, m *wire.Message) bool { return m.Proposal != nil && propose(e, m.Proposal) }
}

// falsify spoils a signature in its blocks' attendance.
func falsify(w *world, v *validator) cheat {
	propose := forger(v, func(offer *ledger.Offer, _ *ledger.Head) {
		if offer.Attendance != nil {
			spoiled := *offer.Attendance
			spoiled.Signatures = slices.Clone(spoiled.Signatures)
			spoiled.Signatures[w.rng.IntN(len(spoiled.Signatures))][0]++
			offer.Attendance = &spoiled
		}
	})
	return func(e *end, m *wire.Message) bool { return m.Proposal != nil && propose(e, m.Proposal) }
}

// forger returns a function that sends a block of the cheat's own making in place of its engine's
// proposal, and reports whether it could make one. Each position has one forgery.
func forger(v *validator, alter func(*ledger.Offer, *ledger.Head)) func(*end, *wire.Proposal) bool {
	forged := map[chain.Vote][]*wire.Message{}
	return func(e *end, genuine *wire.Proposal) bool {
		messages, done := forged[genuine.Vote]
		if !done {
			messages = e.owner.forge(v, genuine, alter)
			forged[genuine.Vote] = messages
		}
		for _, m := range messages {
			e.post(m)
		}
		return messages != nil
	}
}

func (p *process) forge(v *validator, genuine *wire.Proposal, alter func(*ledger.Offer, *ledger.Head)) []*wire.Message {
	c, head, position := p.ledger, p.engine.Head(), genuine.Vote.Position
	offer := ledger.Offer{Time: max(p.Now(), head.Time+1), Leader: v.name}
	if head.Height > 0 {
		offer.Attendance = &c.blocks[head.Height].Certificate
	}
	// The machine leaves out whatever no block may hold. A wrong one would take repeats and the expired.
	for _, o := range p.world.traffic.orders {
		if o.ledger == c && len(offer.Txs) < 8 && p.world.chance(0.2) {
			offer.Txs = append(offer.Txs, o.Tx)
		}
	}
	alter(&offer, head)
	executed, err := p.copyMachine().Build(offer)
	if err != nil {
		return nil
	}
	p.world.reach("forged proposal")
	header := executed.Block.Header
	// Now and then it also misstates the outcome.
	if p.world.chance(0.1) {
		header.State[0]++
	}
	vote := c.signAs(v, chain.Statement{Kind: chain.KindProposal, Position: position, Block: header.Hash()})
	proposal := &wire.Proposal{Vote: vote, Header: header}
	return p.world.wrap(proposal, executed, len(p.schedule().Attending(0))-1)
}

// schedule says who leads at the height that the process is deciding.
func (p *process) schedule() *consensus.Schedule {
	head := p.engine.Head()
	return consensus.NewSchedule(p.ledger.genesis.Ledger, head.Height+1, head.NextSigners, head.Absent)
}

// wrap returns the messages that carry a block. Half the time its start goes ahead as a parcel,
// which is now and then spliced wrongly or never sent.
func (w *world) wrap(proposal *wire.Proposal, executed *ledger.Executed, relayers int) (messages []*wire.Message) {
	position, body, cargo := proposal.Vote.Position, executed.Block.Body, spread.Entire
	addShards := func(cut *spread.Body, ahead bool) {
		for index := range cut.Needed() {
			shard := &wire.Shard{Position: position, Ahead: ahead, Index: uint8(index), Data: cut.Shard(index)}
			messages = append(messages, &wire.Message{Shard: shard})
		}
	}
	if txs := executed.Body.Txs; w.chance(0.5) {
		split, start, rest := w.rng.IntN(len(txs)+1), *executed.Body, *executed.Body
		start.Txs, rest.Txs = txs[:split], txs[split:]
		if proposal.Splice = (&wire.Splice{KeepsOpening: w.chance(0.75)}); proposal.Splice.KeepsOpening {
			rest.Attendance, rest.Deliveries = nil, nil
		}
		cargo, body = spread.Remainder, rest.Encode()
		parcel := must(spread.Cut(start.Encode(), relayers, spread.Parcel))
		announcement := &wire.Parcel{Position: position, Time: proposal.Header.Time, Layout: parcel.Layout()}
		messages = append(messages, &wire.Message{Parcel: announcement})
		addShards(parcel, true)
		switch w.rng.IntN(10) {
		case 0:
			proposal.Splice.KeepsOpening = !proposal.Splice.KeepsOpening
		case 1:
			proposal.Splice.Omitted = []uint16{uint16(w.rng.IntN(4)), uint16(w.rng.IntN(4))}
		case 2:
			messages = messages[:w.rng.IntN(2)]
		case 3:
			announcement.Time = chain.Time(w.rng.Uint64N(2 * uint64(announcement.Time)))
		}
	}
	rest := must(spread.Cut(body, relayers, cargo))
	proposal.Layout = rest.Layout()
	messages = append(messages, &wire.Message{Proposal: proposal})
	addShards(rest, false)
	return messages
}

func (p *process) copyMachine() *ledger.Machine {
	head := p.engine.Head()
	if head.Height == 0 {
		return must(ledger.Start(p.rules(), p.ledger.genesis, must(p.ledger.loadFirstState())))
	}
	version := p.engine.Pin()
	defer version.Release()
	return must(ledger.Resume(p.rules(), p.ledger.genesis, must(open(save(version)).Load()), head.Header))
}
