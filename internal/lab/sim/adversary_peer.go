package sim

import (
	"context"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

// serveLies claims to be at height 10^9 or to hold snapshots that it lacks, and answers requests with
// spoiled blocks and chunks, or not at all.
func serveLies(w *world, _ *validator) cheat {
	return func(e *end, genuine *wire.Message) bool {
		if genuine.Status == nil && genuine.Block == nil && genuine.Chunk == nil && genuine.Candidate == nil {
			return false
		}
		m := must(wire.Decode(wire.Encode(genuine)))
		switch {
		case m.Status != nil:
			w.boast(m.Status)
		case w.chance(0.3):
			return true
		case m.Block != nil && m.Block.Header != nil:
			w.spoilBlock(m.Block)
		case m.Chunk != nil:
			m.Chunk.Data = w.spoil(m.Chunk.Data)
		case m.Candidate != nil:
			m.Candidate.Body = w.spoil(m.Candidate.Body)
		}
		e.post(m)
		return true
	}
}

// dangleSnapshot keeps offering a snapshot of its newest block. It proves the block and gives a
// manifest, but never a chunk, nor a block to run.
func dangleSnapshot(w *world, v *validator) cheat {
	w.every(time.Second, func() {
		for _, n := range v.nodes {
			if n.isAwake() {
				height := n.process.engine.Head().Height
				for _, e := range n.process.ends {
					e.post(&wire.Message{Status: &wire.Status{Rules: chain.NewestRules, Position: chain.Position{Height: height + 1}, Snapshots: []uint64{height}}})
				}
			}
		}
	})
	return func(e *end, m *wire.Message) bool {
		if m.Chunk != nil && m.Chunk.Piece == 0 {
			manifest := open(e.owner.ledger.firstState).Manifest()
			e.post(&wire.Message{Chunk: &wire.Chunk{WantChunk: m.Chunk.WantChunk, Data: manifest}})
		}
		return m.Status != nil || m.Chunk != nil || m.Block != nil && m.Block.Part == wire.PartBody
	}
}

func (w *world) boast(status *wire.Status) {
	const farAhead = 1_000_000_000
	switch w.rng.IntN(4) {
	case 0:
		status.Position.Height, status.First, status.Final = farAhead+1, 1, farAhead
		status.Snapshots = []uint64{farAhead - w.rng.Uint64N(1000)}
	case 1:
		status.Final, status.Snapshots = status.Final+1, []uint64{status.Final + 1, status.Final}
	case 2:
		// A low answer is the one that helps a restarted validator to sign too soon.
		status.Position = chain.Position{Height: 1}
	}
}

func (w *world) spoilBlock(b *wire.Block) {
	switch w.rng.IntN(5) {
	case 0:
		b.Body = w.spoil(b.Body)
	case 1:
		b.Header.Header.State[0]++
		b.Header.Certificate.Block = b.Header.Header.Hash()
	case 2:
		b.Header.Certificate.Signatures[0][0]++
	case 3:
		b.Results = append(b.Results, []byte("extra"))
	}
}

// spoil returns a copy with one byte changed, or cut short.
func (w *world) spoil(data []byte) []byte {
	if len(data) == 0 {
		return []byte{byte(w.rng.Uint32())}
	}
	spoiled, place := slices.Clone(data), w.rng.IntN(len(data))
	if w.chance(0.1) {
		return spoiled[:place]
	}
	spoiled[place] ^= 1 << w.rng.IntN(8)
	return spoiled
}

// garble spoils some of its own messages. Most of those still decode, and so reach the rules.
func garble(w *world, _ *validator) cheat {
	share := pick(w.rng, 0.05, 0.3)
	return func(e *end, m *wire.Message) bool {
		if !w.chance(share) {
			return false
		}
		e.carry(w.spoil(wire.Encode(m)), urgentLane)
		return w.chance(0.5)
	}
}

// relayRoguishly hands every node of a ledger what no honest relay would: packets that are old or
// incomplete, evidence against the innocent, and copies of evidence against a cheat from many heights.
func (w *world) relayRoguishly() any {
	consumer := pick(w.rng, w.ledgers[1:]...)
	source, receiver := w.provider(), consumer
	if w.chance(0.4) {
		source, receiver = consumer, source
	}
	deliveries := []*chain.Delivery{w.roguePacket(source), w.roguePacket(source)}
	for range 3 {
		deliveries = append(deliveries, w.rogueEvidence(pick(w.rng, receiver, consumer)))
	}
	for _, n := range receiver.nodes {
		for _, delivery := range deliveries {
			if delivery != nil && n.isAwake() {
				// Refusing it is the point.
				_ = port{n.process}.Deliver(context.Background(), delivery)
			}
		}
	}
	return receiver
}

// offerGap gets in ahead of an honest relay, during the storm, with a packet that leaves out the unread
// entries. An outbox has some so seldom that a rogue who came at random would hardly ever find one.
func (w *world) offerGap(from *chronicle, to port) {
	if w.now >= w.calmAt || len(from.entries) == 0 {
		return
	}
	ctx, last := context.Background(), from.newest()
	if place, err := to.Place(ctx, from.genesis.Ledger); err == nil && place.Log.Length < last.Header.Log.Length {
		_ = to.Deliver(ctx, &chain.Delivery{Packet: &chain.Packet{CertifiedHeader: last.CertifiedHeader, After: last.Header.Log}})
	}
}

func (w *world) recentBlock(c *chronicle) *block {
	return c.blocks[c.height()-w.rng.Uint64N(min(c.height(), pick[uint64](w.rng, 1, 4, 20)))]
}

func (w *world) roguePacket(c *chronicle) *chain.Delivery {
	if c.height() == 0 {
		return nil
	}
	last := w.recentBlock(c)
	after := pick(w.rng, c.blocks[w.rng.Uint64N(last.Header.Height)], last.parent(), last).Header.Log
	packet := &chain.Packet{CertifiedHeader: last.CertifiedHeader, After: after}
	if packet.Entries = slices.Clone(c.entries[after.Length:last.Header.Log.Length]); len(packet.Entries) > 0 {
		switch i := w.rng.IntN(len(packet.Entries)); w.rng.IntN(4) {
		case 0:
			packet.Entries = slices.Delete(packet.Entries, i, i+1)
		case 1:
			packet.Entries[i] = w.spoil(packet.Entries[i])
		}
	}
	return &chain.Delivery{Packet: packet}
}

// rogueEvidence is genuine against a forger. Against another validator it pairs a true vote with one
// that is the same, or has a junk signature.
func (w *world) rogueEvidence(c *chronicle) *chain.Delivery {
	if c.height() == 0 {
		return nil
	}
	b := w.recentBlock(c)
	evidence := &chain.Evidence{Ledger: c.genesis.Ledger, Anchor: &b.CertifiedHeader}
	evidence.First = pick(w.rng, slices.Collect(b.Certificate.Votes())...)
	evidence.Second = evidence.First
	evidence.Second.Block[0] += byte(w.rng.IntN(2))
	for _, member := range b.signers.Members() {
		if v := w.validatorNamed(member.Name); v.forges && w.chance(0.7) {
			evidence.First = c.signAs(v, b.Certificate.Statement)
			evidence.Second = c.signAs(v, chain.Statement{Kind: chain.KindCommit, Position: b.Certificate.Position})
		}
	}
	return &chain.Delivery{Evidence: evidence}
}
