package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/wire"
)

const stranger = 9

// pester sends a member messages until it stops reading from their sender, or so many have been sent.
// Each takes a millisecond, so that what is queued gets checked.
func (m *member) pester(from, most int, next func() *wire.Message) (heldBack bool) {
	for range most {
		require.NoError(m.cluster.t, m.hear(from, next()))
		if m.cluster.pass(time.Millisecond); m.paused[idOf(from)] > 0 {
			return true
		}
	}
	return false
}

func TestAPeerThatRepeatsSavedTransactionsReachesNoCheckAndIsSoonNotRead(t *testing.T) {
	for name, from := range map[string]int{"a validator": 1, "a stranger": stranger} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4)
			m, saved := c.members[0], c.payments(wire.MaxForwardTxs)
			m.Linked(idOf(stranger), nil)
			m.take(saved...)
			c.requireBlock(4, 0, saved)
			checked, parsed := m.work.TxSignatures.Load(), m.work.TxsParsed.Load()
			repeat := &wire.Message{Forward: &wire.Forward{Txs: rawOf(saved), Adopt: from == stranger}}
			require.True(t, m.pester(from, 5000, func() *wire.Message { return repeat }))
			require.Equal(t, checked, m.work.TxSignatures.Load())
			require.Less(t, m.work.TxsParsed.Load()-parsed, uint64(250*len(saved)))
			require.Positive(t, m.work.Ignored.Load())
			require.Len(t, m.paused, 1)
		})
	}
}

func TestANewLinkGivesAMemberNoNewBudget(t *testing.T) {
	c := newCluster(t, 4)
	m, junk := c.members[0], &wire.Message{Candidate: &wire.Candidate{Body: make([]byte, 1<<20)}}
	require.True(t, m.pester(1, 1000, func() *wire.Message { return junk }))
	c.unlink(m, c.members[1])
	c.link(m, c.members[1])
	clear(m.paused)
	require.True(t, m.pester(1, 2, func() *wire.Message { return junk }))
}

// Any key may wait for a pooled transaction, which could be the one that opens its account.
func TestChecksThatBringNothingAreNotFree(t *testing.T) {
	c := newCluster(t, 4)
	m, pooled := c.members[0], c.payment(func(body *chain.TxBody) { body.After = c.neverComes() })
	m.Linked(idOf(stranger), nil)
	m.take(pooled)
	for turn := 0; m.work.Ignored.Load() == 0; turn++ {
		require.Less(t, turn, 60, "the stranger is still served after %d checks", m.work.TxSignatures.Load())
		forward, body, key := &wire.Forward{Adopt: true}, pooled.TxBody, ledgertest.Key(fmt.Sprint("nobody", turn))
		for salt := range uint32(wire.MaxForwardTxs) {
			body.After, body.Guard.Salt = &pooled.ID, salt
			forward.Txs = append(forward.Txs, must(chain.SignTx(c.genesis.Network, key, body)).Raw)
		}
		require.NoError(t, m.hear(stranger, &wire.Message{Forward: forward}))
		c.pass(110 * time.Millisecond)
	}
}

func TestVotesWithBadSignaturesCostFewChecks(t *testing.T) {
	c := newCluster(t, 4)
	m := c.members[0]
	before := m.work.VoteSignatures.Load()
	// A vote that conflicts with another is checked at once. These also wait for their round, and are
	// looked at again whenever the node moves.
	for block := range byte(100) {
		vote := chain.Vote{Statement: chain.Statement{Kind: chain.KindPrepare, Position: secondRound, Block: chain.Hash{block}}, Signer: 1}
		require.NoError(t, m.hear(1, &wire.Message{Vote: &wire.Vote{Vote: vote, Subscribe: true}}))
	}
	require.Positive(t, m.work.VoteSignatures.Load()-before)
	require.Less(t, m.work.VoteSignatures.Load()-before, uint64(10))
	c.reach(5)
}

func TestSayingAgainAndAgainThatABlockIsLackingIsNotFree(t *testing.T) {
	c := newCluster(t, 4)
	m := c.members[0]
	m.Linked(idOf(stranger), nil)
	require.NoError(t, m.hear(stranger, &wire.Message{Status: &wire.Status{Rules: chain.NewestRules, Position: chain.Position{Height: 20}, First: 1, Final: 19}}))
	// A validator asks on a stranger's word only once its block is overdue.
	c.loses = func(_ letter, m *wire.Message) bool { return m.Vote != nil }
	var want *wire.WantBlock
	c.until(func() bool {
		return c.isOnItsWay(func(_ int, m *wire.Message) bool {
			want = m.WantBlock
			return want != nil && want.Height > 4
		})
	})
	lacking := &wire.Message{Block: &wire.Block{WantBlock: *want, Body: make([]byte, 1<<20)}}
	for range 100 {
		require.NoError(t, m.hear(stranger, lacking))
	}
	require.Contains(t, m.paused, idOf(stranger))
}

func TestNoHonestPeerIsHeldBackUnderABacklogAndSkippedRounds(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs 24,000 transactions on seven nodes")
	}
	c := newCluster(t, 7)
	txs := c.payments(24_000)
	// Every client tries two nodes, and one leader is mute.
	for i, some := range slices.Collect(slices.Chunk(txs, len(txs)/3)) {
		c.members[i].take(some...)
		c.members[i+3].take(some...)
	}
	c.loses = func(l letter, m *wire.Message) bool { return l.from == 6 && m.Proposal != nil }
	c.until(func() bool {
		return len(c.letters) == 0 && !slices.ContainsFunc(c.members, func(m *member) bool { return m.Status().PoolTxs > 0 })
	})
	for _, m := range c.members {
		require.Empty(t, m.paused)
		require.Empty(t, m.dropped)
		require.Zero(t, m.work.Ignored.Load())
	}
}

// A faulty leader can make an honest validator ask another for as much as it likes.
func TestAskingForPartsCostsAValidatorOnlyFurtherAnswers(t *testing.T) {
	c := newCluster(t, 4)
	leader := c.comingLeader()
	m := c.anyBut(leader)
	asker := c.anyBut(leader, m)
	for number, size := range []int{1 << 20, chain.MaxBodyBytes - 2<<20} {
		word := &wire.BlockPart{Position: firstRound, Number: uint8(greetings + number), Whole: make([]byte, size)}
		word.Signature = keyOf(leader.index).Sign(chain.PartDigest(c.genesis.Domain, word.Unsigned()))
		require.NoError(t, m.hear(leader.index, &wire.Message{Part: word}))
	}
	isServed := func(part uint8) bool {
		c.letters = nil
		require.NoError(t, m.hear(asker.index, &wire.Message{WantShards: &wire.WantShards{Position: firstRound, Part: greetings + part}}))
		return len(c.letters) > 0
	}
	for range 20 {
		require.True(t, isServed(0))
	}
	require.True(t, isServed(1))
	require.Empty(t, m.paused)
	m.offer(asker.index, c.payments(1)...)
	require.Zero(t, m.work.Ignored.Load())
	require.False(t, isServed(0))
}
