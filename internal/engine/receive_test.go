package engine_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
)

func TestAMalformedCertificateIsRefusedBeforeItIsKeptOrPassedOn(t *testing.T) {
	c := newCluster(t, 4)
	skip := chain.Statement{Kind: chain.KindSkip, Position: chain.Position{Height: 4}}
	for name, spoil := range map[string]func(*chain.Certificate){
		"validator 4 of 4":              func(c *chain.Certificate) { c.Signers[0] ^= 0b11000 },
		"a bitmap that is too long":     func(c *chain.Certificate) { c.Signers = append(c.Signers, 0) },
		"no bitmap":                     func(c *chain.Certificate) { c.Signers = nil },
		"a signature without a signer":  func(c *chain.Certificate) { c.Signers[0] = 0b0111 },
		"junk after a valid two thirds": func(c *chain.Certificate) { c.Signatures[3][0]++ },
		"half of the power":             func(c *chain.Certificate) { c.Signers[0], c.Signatures = 0b11, c.Signatures[:2] },
		"votes of another round":        func(c *chain.Certificate) { c.Round++ },
	} {
		certificate := c.certify(skip, 0, 1, 2, 3)
		spoil(certificate)
		require.Error(t, c.members[0].hear(1, &wire.Message{Certificate: certificate}), name)
		require.Zero(t, c.members[0].Status().Round, name)
		require.Empty(t, c.letters, name)
	}
	require.NoError(t, c.members[0].hear(1, &wire.Message{Certificate: c.certify(skip, 1, 2, 3)}))
	require.EqualValues(t, 1, c.members[0].Status().Round)
}

func TestAVoteCountsOnlyFromItsSignersOwnLink(t *testing.T) {
	c := newCluster(t, 4)
	skip := chain.Statement{Kind: chain.KindSkip, Position: chain.Position{Height: 4}}
	outOfRange, unknownKind := c.vote(1, skip), c.vote(1, skip)
	outOfRange.Signer, unknownKind.Kind = 4, chain.KindSkip+1
	for _, vote := range []chain.Vote{c.vote(2, skip), outOfRange, unknownKind} {
		require.Error(t, c.members[0].hear(1, &wire.Message{Vote: &wire.Vote{Vote: vote}}))
	}
	require.Empty(t, c.letters)
}

func TestAProposalCountsOnlyFromTheLeaderAndWhole(t *testing.T) {
	c := newCluster(t, 4)
	leader, listener, genuine := c.nextProposal()
	other := slices.IndexFunc(c.members, func(m *member) bool { return m.index != leader && m != listener })
	letters := len(c.letters)
	require.Error(t, listener.hear(other, &wire.Message{Proposal: genuine}), "passed on by another")
	for name, spoil := range map[string]func(*wire.Proposal){
		"another header":      func(p *wire.Proposal) { p.Header.Time++ },
		"a bad signature":     func(p *wire.Proposal) { p.Vote.Signature[0]++ },
		"signed as a prepare": func(p *wire.Proposal) { p.Vote.Kind = chain.KindPrepare },
		"too large a body":    func(p *wire.Proposal) { p.Layout.Size = chain.MaxBodyBytes + 1 },
		"a commit for a lock": func(p *wire.Proposal) {
			p.Lock = c.certify(chain.Statement{Kind: chain.KindCommit, Position: p.Vote.Position, Block: p.Vote.Block}, 0, 1, 2)
		},
	} {
		proposal := *genuine
		spoil(&proposal)
		require.Error(t, listener.hear(leader, &wire.Message{Proposal: &proposal}), name)
	}
	require.Len(t, c.letters, letters)
	c.reach(4)
	require.Equal(t, genuine.Vote.Block, listener.Head().Hash)
}

func TestAShardThatTheProposalDoesNotProveIsNotPassedOn(t *testing.T) {
	c := newCluster(t, 7)
	c.fillBlock()
	leader, _, proposal := c.nextProposal()
	var dealt []letter
	for _, l := range c.letters {
		if shard := c.open(l).Shard; shard != nil && shard.PassOn {
			dealt = append(dealt, l)
		}
	}
	require.Greater(t, len(dealt), 1)
	relayer, own, letters := c.members[dealt[0].to], c.open(dealt[0]), len(c.letters)
	require.NoError(t, relayer.hear(leader, &wire.Message{Proposal: proposal}))

	misplaced, outOfRange := c.open(dealt[1]), c.open(dealt[0])
	misplaced.Shard.Index, outOfRange.Shard.Index = own.Shard.Index, 255
	require.NoError(t, relayer.hear(leader, misplaced))
	require.NoError(t, relayer.hear(leader, outOfRange))
	require.Len(t, c.letters, letters)

	require.NoError(t, relayer.hear(leader, own))
	require.Len(t, c.letters, letters+len(c.members)-1)
	c.reach(4)
	require.Equal(t, proposal.Vote.Block, relayer.Head().Hash)
}

func TestTwoConflictingVotesBecomeEvidenceAndDropNobody(t *testing.T) {
	c := newCluster(t, 4)
	prepare := func(block byte) *wire.Message {
		statement := chain.Statement{Kind: chain.KindPrepare, Position: chain.Position{Height: 4}, Block: chain.Hash{block}}
		return &wire.Message{Vote: &wire.Vote{Vote: c.vote(3, statement)}}
	}
	junk := prepare(2)
	junk.Vote.Vote.Signature[0]++
	for _, m := range c.members[:3] {
		require.NoError(t, m.hear(3, prepare(1)))
		require.NoError(t, m.hear(3, junk))
		require.Empty(t, m.Evidence(), "a junk signature proves nothing")
		require.NoError(t, m.hear(3, prepare(2)))
		require.NoError(t, m.hear(3, prepare(3)))
		require.Len(t, m.Evidence(), 1)
	}
	c.reach(5)
	for _, m := range c.members {
		_, seated := m.Head().NextSigners.ByName("v3")
		require.False(t, seated)
		require.Empty(t, m.dropped)
	}
}

func TestAStrangersClaimsMoveNothing(t *testing.T) {
	c := newCluster(t, 4)
	const stranger = 9
	m := c.members[0]
	m.Linked(idOf(stranger), []chain.PublicKey{keyOf(stranger).Public()})
	require.NoError(t, m.hear(stranger, &wire.Message{Status: &wire.Status{Position: chain.Position{Height: 1e9}, First: 1, Final: 1e9}}))
	require.True(t, m.CaughtUp())
	require.True(t, m.Status().Signing)
	require.Error(t, m.hear(stranger, &wire.Message{Forward: &wire.Forward{Txs: [][]byte{[]byte("junk")}}}))
	require.Error(t, m.Receive(idOf(stranger), nil))
	c.reach(6)
}

// FuzzReceive gives one validator two messages of a faulty peer's in the middle of a round. The seeds
// are a message of every kind. Whatever they are, that round's height and the next must end on all nodes.
func FuzzReceive(f *testing.F) {
	c := newCluster(f, 4)
	leader, listener, proposal := c.nextProposal()
	position, record := proposal.Vote.Position, must(listener.Blocks().Record(3))
	prepare := chain.Statement{Kind: chain.KindPrepare, Position: position, Block: proposal.Vote.Block}
	evidence := &chain.Evidence{First: c.vote(leader, prepare), Second: c.vote(leader, prepare), Anchor: &record.CertifiedHeader}
	shard := c.letters[slices.IndexFunc(c.letters, func(l letter) bool { return c.open(l).Shard != nil })]
	status := &wire.Message{Status: &wire.Status{Position: chain.Position{Height: 20}, First: 1, Final: 19, Snapshots: []uint64{18}, Ask: true}}
	for _, message := range []*wire.Message{
		status, {Proposal: proposal}, c.open(shard),
		{Parcel: &wire.Parcel{Position: position, Layout: proposal.Layout}},
		{WantShards: &wire.WantShards{Position: position, Indexes: []uint8{0, 1}}},
		{Vote: &wire.Vote{Vote: c.vote(leader, prepare)}},
		{Vote: &wire.Vote{Vote: c.vote(leader, chain.Statement{Kind: chain.KindSkip, Position: position})}},
		{Certificate: c.certify(prepare, leader)},
		{Forward: &wire.Forward{Txs: [][]byte{c.payment(func(*chain.TxBody) {}).Raw}}},
		{Forward: &wire.Forward{Position: position, Delivery: &chain.Delivery{Evidence: evidence}}},
		{Forward: &wire.Forward{Delivery: &chain.Delivery{Packet: &chain.Packet{CertifiedHeader: record.CertifiedHeader}}}},
		{WantCandidate: &wire.WantCandidate{Height: 3, Hash: record.Certificate.Block}},
		{Candidate: &chain.Block{Header: proposal.Header, Body: c.open(shard).Shard.Data}},
		{WantBlock: &wire.WantBlock{Height: 2, Part: wire.PartAll}},
		{Block: &wire.Block{WantBlock: wire.WantBlock{Height: 4}, Header: &record.CertifiedHeader, Body: record.Body}},
		{Block: &wire.Block{
			WantBlock: wire.WantBlock{Height: 18, Part: wire.PartAll}, Header: &record.CertifiedHeader,
			Body: record.Body, Results: record.Results, Signers: record.Signers.Members(),
		}},
		{WantChunk: &wire.WantChunk{Height: 2, Piece: 1}},
		{Chunk: &wire.Chunk{WantChunk: wire.WantChunk{Height: 18}, Data: []byte{1, 0}}},
	} {
		f.Add(wire.Encode(status), wire.Encode(message))
		f.Add(wire.Encode(&wire.Message{Proposal: proposal}), wire.Encode(message))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		c := newCluster(t, 4)
		leader, listener, _ := c.nextProposal()
		if listener.Receive(idOf(leader), slices.Clone(first)) == nil {
			// A refusal is as good as any other outcome.
			_ = listener.Receive(idOf(leader), slices.Clone(second))
		}
		c.reach(5)
		for _, m := range c.members {
			require.Equal(t, must(c.members[0].Blocks().Header(5)).Header, must(m.Blocks().Header(5)).Header)
			require.Empty(t, m.Status().Problem)
			require.Empty(t, slices.DeleteFunc(m.dropped, func(id peer.ID) bool { return id == idOf(leader) }))
		}
	})
}

// FuzzParcel has a leader send any parcel, any remainder and any splice, each under a true layout.
// The listener prepares only if they make the very block that the leader signed.
func FuzzParcel(f *testing.F) {
	prepare := func(t testing.TB) *cluster {
		c := newCluster(t, 4)
		c.members[0].take(c.payments(2)...)
		return c
	}
	c := prepare(f)
	c.nextProposal()
	body := c.proposedBody()
	attendance, txs := body.Attendance, body.Txs
	encode := func(attendance *chain.Certificate, txs ...[]byte) []byte {
		return (&chain.Body{Attendance: attendance, Txs: txs}).Encode()
	}
	trueParcel, trueRest := encode(attendance, txs[0]), encode(nil, txs[1])
	f.Add(trueParcel, trueRest, int64(0), true, []byte{})
	f.Add(trueParcel, trueRest, int64(1), true, []byte{})
	f.Add(trueParcel, trueRest, int64(-1<<62), true, []byte{})
	f.Add(trueParcel, trueRest, int64(0), false, []byte{})
	f.Add(trueParcel, trueRest, int64(0), true, []byte{3, 0})
	f.Add(encode(nil, txs[0]), encode(attendance, txs[1]), int64(0), false, []byte{})
	f.Add(encode(attendance, txs[0], txs[0]), trueRest, int64(0), true, []byte{1})
	f.Add(encode(attendance, txs[1], txs[0]), trueRest, int64(0), true, []byte{0})
	f.Add(encode(attendance), encode(nil, txs...), int64(0), true, []byte{})

	f.Fuzz(func(t *testing.T, parcel, rest []byte, wrongBy int64, keepsOpening bool, omitted []byte) {
		c := prepare(t)
		leader, listener, proposal := c.nextProposal()
		proposal.Splice = &wire.Splice{KeepsOpening: keepsOpening}
		for _, index := range omitted {
			proposal.Splice.Omitted = append(proposal.Splice.Omitted, uint16(index))
		}
		sent := len(c.letters)
		for _, message := range inTwoParts(proposal, proposal.Header.Time+chain.Time(wrongBy), parcel, rest) {
			if listener.hear(leader, message) != nil {
				break
			}
		}
		genuine := bytes.Equal(parcel, trueParcel) && bytes.Equal(rest, trueRest) && keepsOpening && len(omitted) == 0
		if genuine || len(c.letters) > sent {
			require.NoError(t, listener.hear(leader, &wire.Message{WantCandidate: &wire.WantCandidate{Height: 4, Hash: proposal.Vote.Block}}))
			require.Equal(t, body.Encode(), c.open(c.letters[len(c.letters)-1]).Candidate.Body)
		}
		c.reach(5)
	})
}

func TestAnEmptyChunkPromptsOneRequestForItsSendersStatus(t *testing.T) {
	c := newCluster(t, 4)
	chunk := &wire.Chunk{WantChunk: wire.WantChunk{Height: 2, Piece: 1}, Data: []byte{1}}
	require.NoError(t, c.members[0].hear(1, &wire.Message{Chunk: chunk}))
	require.Empty(t, c.letters)

	chunk.Data = nil
	require.NoError(t, c.members[0].hear(1, &wire.Message{Chunk: chunk}))
	require.Len(t, c.letters, 1)
	require.Equal(t, 1, c.letters[0].to)
	c.step()
	require.Len(t, c.letters, 1)
	require.Contains(t, c.open(c.letters[0]).Status.Snapshots, uint64(2))
	c.step()
	require.Empty(t, c.letters)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
