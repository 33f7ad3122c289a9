package engine_test

import (
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/wire"
)

// proposedBody returns the body of the small block that is on its way.
func (c *cluster) proposedBody() *chain.Body {
	i := slices.IndexFunc(c.letters, func(l letter) bool { return c.open(l).Shard != nil })
	return must(chain.DecodeBody(c.open(c.letters[i]).Shard.Data))
}

// inTwoParts returns the messages that carry a proposal after a parcel, both small enough to go whole.
func inTwoParts(proposal *wire.Proposal, stamp chain.Time, parcel, rest []byte) []*wire.Message {
	whole := func(data []byte) wire.Layout {
		return wire.Layout{Size: uint32(len(data)), Shards: []chain.Hash{sha256.Sum256(data)}}
	}
	position := proposal.Vote.Position
	proposal.Layout = whole(rest)
	return []*wire.Message{
		{Parcel: &wire.Parcel{Position: position, Time: stamp, Layout: whole(parcel)}},
		{Shard: &wire.Shard{Position: position, Ahead: true, Data: parcel}},
		{Proposal: proposal}, {Shard: &wire.Shard{Position: position, Data: rest}},
	}
}

// A forgery is a block 4 of a faulty leader's making, whose first transaction goes in the parcel.
type forgery struct {
	*cluster
	leader, listener *member
	offer            ledger.Offer
	// misstate changes the block after it has been built.
	misstate func(*chain.Header, *chain.Body)
}

func newForgery(t *testing.T) *forgery {
	c := newCluster(t, 4)
	leader, listener, genuine := c.nextProposal()
	offer := ledger.Offer{
		Time: genuine.Header.Time, Leader: ledgertest.Validator(leader), Attendance: c.proposedBody().Attendance, Txs: c.payments(2),
	}
	c.letters = nil
	return &forgery{c, c.members[leader], listener, offer, func(*chain.Header, *chain.Body) {}}
}

// send builds the offer, whose signatures Build takes on trust, and shows it to the listener.
func (f *forgery) send() {
	machine := must(ledger.Start(f.origin()))
	for height := uint64(1); height <= 3; height++ {
		record := must(f.leader.Blocks().Record(height))
		machine.Commit(must(machine.Execute(&chain.Block{Header: record.Header, Body: record.Body}, ledger.Trust{})))
	}
	built := must(machine.Build(f.offer))
	header, parcel := built.Block.Header, *built.Body
	f.misstate(&header, &parcel)
	header.Body = chain.HashBody(parcel.Encode())
	rest := chain.Body{Txs: parcel.Txs[1:]}
	parcel.Txs = parcel.Txs[:1]
	vote := f.vote(f.leader.index, chain.Statement{Kind: chain.KindProposal, Position: firstRound, Block: header.Hash()})
	proposal := &wire.Proposal{Vote: vote, Header: header, Splice: &wire.Splice{KeepsOpening: true}}
	for _, message := range inTwoParts(proposal, header.Time, parcel.Encode(), rest.Encode()) {
		require.NoError(f.t, f.listener.hear(f.leader.index, message))
	}
}

func (f *forgery) isPrepared() bool {
	return f.isOnItsWay(func(from int, m *wire.Message) bool {
		return from == f.listener.index && m.Vote != nil && m.Vote.Vote.Kind == chain.KindPrepare
	})
}

func TestRunningAParcelEarlyPreparesNoInvalidBlock(t *testing.T) {
	valid := newForgery(t)
	valid.send()
	require.True(t, valid.isPrepared())

	for name, spoil := range map[string]func(*forgery){
		"a bad signature in the parcel":     func(f *forgery) { f.offer.Txs[0] = f.withForgery(f.offer.Txs[:1])[0] },
		"a bad signature in the remainder":  func(f *forgery) { f.offer.Txs = f.withForgery(f.offer.Txs) },
		"a bad signature in the attendance": func(f *forgery) { f.offer.Attendance.Signatures[0][0]++ },
		"an attendance of half the power": func(f *forgery) {
			f.offer.Attendance = f.certify(f.offer.Attendance.Statement, 0, 1)
		},
		"another leader's name":  func(f *forgery) { f.offer.Leader = ledgertest.Validator(f.listener.index) },
		"a time that is far off": func(f *forgery) { f.offer.Time = f.offer.Time.Add(30 * chain.Second) },
		"another state": func(f *forgery) {
			f.misstate = func(header *chain.Header, _ *chain.Body) { header.State[0]++ }
		},
		"a repeat, which Build passes over": func(f *forgery) {
			f.misstate = func(_ *chain.Header, body *chain.Body) { body.Txs = append(body.Txs, body.Txs[0]) }
		},
		"false evidence, which Build passes over": func(f *forgery) {
			vote := f.vote(0, chain.Statement{Kind: chain.KindPrepare, Position: chain.Position{Height: 3}, Block: chain.Hash{1}})
			evidence := &chain.Evidence{First: vote, Second: vote, Anchor: must(f.leader.Blocks().Header(3))}
			evidence.Second.Block[0]++
			f.misstate = func(_ *chain.Header, body *chain.Body) { body.Deliveries = []chain.Delivery{{Evidence: evidence}} }
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newForgery(t)
			spoil(f)
			f.send()
			require.False(t, f.isPrepared())
			f.reach(5)
		})
	}
}

func TestAVoteWaitsForTheCheckOfItsParcel(t *testing.T) {
	f := newForgery(t)
	f.listener.slow = true
	f.send()
	require.False(t, f.isPrepared())
	f.listener.release()
	require.True(t, f.isPrepared())
}

func TestTheCheckOfAnEarlierRoundsParcelVouchesForNoOther(t *testing.T) {
	f := newForgery(t)
	f.listener.slow = true
	f.send()
	next := secondRound
	for f.skipTo(next); f.leaderOf(next.Round) == f.listener; f.skipTo(next) {
		next.Round++
	}
	leader, _, proposal := f.nextProposal()
	body := f.proposedBody()
	f.letters = nil
	// Only the check of its signature stands between this parcel and a vote.
	parcel := chain.Body{Txs: [][]byte{f.withForgery(f.payments(1))[0].Raw}}
	proposal.Splice = &wire.Splice{Omitted: []uint16{0}}
	for _, message := range inTwoParts(proposal, proposal.Header.Time, parcel.Encode(), body.Encode()) {
		require.NoError(t, f.listener.hear(leader, message))
	}
	require.Len(t, f.listener.held, 2)
	f.listener.release()
	require.False(t, f.isPrepared())
}
