package engine_test

import (
	"crypto/sha256"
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
	m := c.members[0]
	m.Linked(idOf(stranger), []chain.PublicKey{keyOf(stranger).Public()})
	require.NoError(t, m.hear(stranger, &wire.Message{Status: &wire.Status{Rules: chain.NewestRules, Position: chain.Position{Height: 1e9}, First: 1, Final: 1e9}}))
	require.True(t, m.CaughtUp())
	require.True(t, m.Status().Signing)
	require.NoError(t, m.hear(stranger, &wire.Message{Forward: &wire.Forward{Txs: [][]byte{[]byte("junk")}, Adopt: true}}))
	c.reach(6)
	require.Equal(t, []peer.ID{idOf(stranger)}, m.dropped)
	require.Error(t, m.Receive(idOf(stranger), nil))
}

// FuzzReceive gives one validator two messages of a faulty peer's in the middle of a round. The seeds
// are a message of every kind. Whatever they are, that round's height and the next must end on all nodes.
func FuzzReceive(f *testing.F) {
	c := newCluster(f, 4)
	leader, listener, proposal := c.nextProposal()
	position, record := proposal.Vote.Position, must(listener.Blocks().Record(3))
	prepare := chain.Statement{Kind: chain.KindPrepare, Position: position, Block: proposal.Vote.Block}
	evidence := &chain.Evidence{First: c.vote(leader, prepare), Second: c.vote(leader, prepare), Anchor: &record.CertifiedHeader}
	shards := []wire.ShardName{{Hash: [16]byte(new(sha256.Sum256([]byte{1}))[:])}, {}, {}}
	status := &wire.Message{Status: &wire.Status{Rules: chain.NewestRules, Position: chain.Position{Height: 20}, First: 1, Final: 19, Snapshots: []uint64{18}, Ask: true}}
	for _, message := range []*wire.Message{
		status, {Proposal: proposal},
		{Part: &wire.BlockPart{Position: position, Number: proposal.Parts, Whole: new(wire.Contents).Encode(nil)}},
		{Part: &wire.BlockPart{Position: position, Number: proposal.Parts, Size: 1, Needed: 1, Shards: shards}},
		{Shard: &wire.Shard{Of: wire.BlockPart{Position: position, Number: proposal.Parts - 1}, PassOn: true, Data: []byte{1}}},
		{WantShards: &wire.WantShards{Position: position, Held: []uint8{0, 1}}},
		{Vote: &wire.Vote{Vote: c.vote(leader, prepare)}},
		{Vote: &wire.Vote{Vote: c.vote(leader, chain.Statement{Kind: chain.KindSkip, Position: position})}},
		{Certificate: c.certify(prepare, leader)},
		{Forward: &wire.Forward{Txs: [][]byte{c.payment(func(*chain.TxBody) {}).Raw}}},
		{Forward: &wire.Forward{Adopt: true, Delivery: &chain.Delivery{Evidence: evidence}}},
		{Forward: &wire.Forward{Delivery: &chain.Delivery{Packet: &chain.Packet{CertifiedHeader: record.CertifiedHeader}}}},
		{WantCandidate: &wire.WantCandidate{Height: 3, Hash: record.Certificate.Block}},
		wire.NewCandidate(&proposal.Header, record.Body),
		{WantBlock: &wire.WantBlock{Height: 2, Part: wire.PartAll}},
		{Block: &wire.Block{WantBlock: wire.WantBlock{Height: 4}, Header: &record.CertifiedHeader, Body: wire.CompactBody(record.Body)}},
		{Block: &wire.Block{
			WantBlock: wire.WantBlock{Height: 18, Part: wire.PartAll}, Header: &record.CertifiedHeader,
			Body: wire.CompactBody(record.Body), Results: record.Results, Signers: record.Signers.Members(),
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

func TestAnEmptyChunkThatNobodyAskedForPromptsNothing(t *testing.T) {
	c := newCluster(t, 4)
	require.NoError(t, c.members[0].hear(1, &wire.Message{Chunk: &wire.Chunk{WantChunk: wire.WantChunk{Height: 2, Piece: 1}}}))
	require.Empty(t, c.letters)
}

func TestAShardThatItsLeaderDidNotNameIsNotPassedOn(t *testing.T) {
	c := newCluster(t, 7)
	leader, txs := c.comingLeader(), c.payments(400)
	leader.take(txs...)
	isShard := func(l letter) bool { return c.open(l).Shard != nil }
	c.until(func() bool { return len(c.letters) > 0 && isShard(c.letters[0]) })
	helper, own := c.members[c.letters[0].to], c.open(c.letters[0])
	misplaced, outOfRange := c.open(c.letters[1+slices.IndexFunc(c.letters[1:], isShard)]), c.open(c.letters[0])
	misplaced.Shard.Index, outOfRange.Shard.Index = own.Shard.Index, 255
	letters := len(c.letters)
	require.NoError(t, helper.hear(leader.index, misplaced))
	require.NoError(t, helper.hear(leader.index, outOfRange))
	require.NoError(t, helper.hear(c.anyBut(leader, helper).index, own), "only the leader may ask")
	require.Len(t, c.letters, letters)

	isProbe := func(l letter) bool { return c.open(l).Probe != nil }
	for range 2 {
		require.NoError(t, helper.hear(leader.index, own))
		require.Len(t, slices.DeleteFunc(slices.Clone(c.letters[letters:]), isProbe), len(c.members)-2)
	}
	c.requireBlock(4, 0, txs)
}

func TestAValidatorThatLacksShardsAsksForThem(t *testing.T) {
	c := newCluster(t, 7)
	leader, txs := c.comingLeader(), c.payments(400)
	// The round needs its vote.
	unlucky, mute := c.members[c.allBut(leader)[0]], c.allBut(leader)[1:3]
	c.loses = func(l letter, m *wire.Message) bool {
		return l.to == unlucky.index && m.Shard != nil && unlucky.work.Pulls.Load() == 0 || m.Vote != nil && slices.Contains(mute, l.from)
	}
	leader.take(txs...)
	c.requireBlock(4, 0, txs)
	require.Positive(t, unlucky.work.Pulls.Load())
}
