package engine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/engine/carry"
	"harbor/internal/ledger"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/state"
)

// A height that is slow for everyone must not make everyone talk to everyone, or it makes the next slower still.

const crowd = 40

// stuckInCrowd returns a validator of a large set that hears nothing.
func stuckInCrowd(t *testing.T) (*cluster, *member) {
	c := newCluster(t, crowd)
	c.loses = func(letter, *wire.Message) bool { return true }
	c.until(func() bool { return len(c.letters) == 0 })
	return c, c.anyBut(c.leadersUpTo(8)...)
}

// receivers returns to whom a member has messages of some kind on their way.
func (m *member) receivers(isWanted func(*wire.Message) bool) (to []int) {
	for _, l := range m.cluster.letters {
		if l.from == m.index && isWanted(m.cluster.open(l)) {
			to = append(to, l.to)
		}
	}
	return to
}

func holdsCertificate(m *wire.Message) bool { return m.Certificate != nil }

// leadersUpTo returns the members that lead the first rounds, each once.
func (c *cluster) leadersUpTo(last uint32) (leaders []*member) {
	for round := range last + 1 {
		if m := c.leaderOf(round); !slices.Contains(leaders, m) {
			leaders = append(leaders, m)
		}
	}
	return leaders
}

func indexesOf(members []*member) (indexes []int) {
	for _, m := range members {
		indexes = append(indexes, m.index)
	}
	return indexes
}

func isOwnSkip(m *wire.Message) bool {
	return m.Vote != nil && m.Vote.Vote.Kind == chain.KindSkip && len(m.Vote.Onward) == 0
}

func TestALockGoesWithASkipToTheNextLeaderAlone(t *testing.T) {
	t.Parallel()
	c, m := stuckInCrowd(t)
	lock := chain.Statement{Kind: chain.KindPrepare, Position: firstRound, Block: chain.Hash{1}}
	require.NoError(t, m.hear(c.leaderOf(0).index, &wire.Message{Certificate: c.certify(lock, c.allBut(m)...)}))
	c.until(func() bool { return m.isCasting(chain.KindSkip) })
	require.Equal(t, []int{c.leaderOf(1).index}, m.receivers(holdsCertificate))
}

func TestASkipGoesToFiveLeadersAndIsRepeatedToNineAndAFew(t *testing.T) {
	t.Parallel()
	c, m := stuckInCrowd(t)
	c.until(func() bool { return m.isCasting(chain.KindSkip) })
	require.ElementsMatch(t, indexesOf(c.leadersUpTo(4)), m.receivers(isOwnSkip))
	c.letters = nil
	c.until(func() bool { return len(m.receivers(isOwnSkip)) > 0 })
	asked := m.receivers(func(message *wire.Message) bool { return message.Vote != nil && message.Vote.Subscribe })
	require.Len(t, asked, 8)
	require.ElementsMatch(t, slices.Compact(slices.Sorted(slices.Values(append(asked, indexesOf(c.leadersUpTo(8))...)))), m.receivers(isOwnSkip))
}

func TestAComingLeaderSendsEveryoneItsSkipAndTheCertificate(t *testing.T) {
	t.Parallel()
	c, _ := stuckInCrowd(t)
	m := c.leaderOf(3)
	c.until(func() bool { return m.isCasting(chain.KindSkip) })
	require.ElementsMatch(t, c.allBut(m), m.receivers(isOwnSkip))
	for _, from := range c.allBut(m) {
		require.NoError(t, m.hear(from, &wire.Message{Vote: &wire.Vote{Vote: c.vote(from, chain.Statement{Kind: chain.KindSkip, Position: firstRound})}}))
	}
	require.ElementsMatch(t, c.allBut(m), m.receivers(holdsCertificate))
}

// Their links stay sound, so no carrier helps.
func TestARoundEndsThoughItsCollectorsAreFaulty(t *testing.T) {
	t.Parallel()
	for lastFaulty, within := range map[uint32]time.Duration{3: time.Second, 4: 2100 * time.Millisecond, 8: 12 * time.Second} {
		c := newCluster(t, 28)
		faulty := c.leadersUpTo(lastFaulty)
		c.slow, c.loses = true, func(l letter, _ *wire.Message) bool { return slices.Contains(faulty, c.members[l.from]) }
		m, since := c.anyBut(faulty...), c.now
		c.until(func() bool { return m.Status().Round > 0 })
		require.Less(t, c.now-since, within, "with the leaders up to round %d faulty", lastFaulty)
		c.until(func() bool { return m.Head().Height >= firstRound.Height })
	}
}

func TestALateLeaderOnASoundLinkIsSoughtOnceAndSetsOffNoQuestion(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 12)
	c.reach(10)
	leader, seeks := c.comingLeader(), map[int]map[wire.Seek]int{}
	for _, m := range c.members {
		seeks[m.index] = map[wire.Seek]int{}
	}
	c.slow, c.loses = true, func(l letter, message *wire.Message) bool {
		require.Nil(t, message.Status)
		require.True(t, message.Vote == nil || len(message.Vote.Onward) == 0)
		if seek := message.Seek; seek != nil {
			seeks[l.from][*seek]++
			require.LessOrEqual(t, seeks[l.from][*seek], carry.AskedAtOnce)
		}
		return true
	}
	c.pass(1400 * time.Millisecond)
	require.True(t, c.anyBut(leader).CaughtUp())
}

func TestAfterALeaderThatWasOnlyLateTheNextIsNotSought(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 12)
	c.reach(10)
	m, seeks := c.anyBut(c.leaderAt(12), c.leaderAt(13)), map[uint64]int{}
	// From then on each leader is first heard a beat late.
	c.slow, c.loses = true, func(l letter, message *wire.Message) bool {
		if message.Seek != nil && l.from == m.index {
			seeks[message.Seek.Height]++
		}
		part := message.Part
		return message.Seek != nil || l.to == m.index && part != nil && part.Number == 0 && part.Height > 11
	}
	c.reach(13)
	require.Equal(t, map[uint64]int{12: carry.AskedAtOnce}, seeks)
}

func TestAValidatorThatStillWaitsJoinsAThirdThatACollectorShowsIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 12)
	at := chain.Position{Height: firstRound.Height, Round: 1}
	c.slow, c.loses = true, func(letter, *wire.Message) bool { return true }
	collector, waiting := c.leaderOf(2), c.anyBut(c.leadersUpTo(5)...)
	c.skipTo(at)
	// Skips of the round before may still be on their way.
	c.pass(0)
	for _, from := range slices.DeleteFunc(c.allBut(collector), func(index int) bool { return index == waiting.index })[:5] {
		require.NoError(t, collector.hear(from, &wire.Message{Vote: &wire.Vote{Vote: c.vote(from, chain.Statement{Kind: chain.KindSkip, Position: at})}}))
	}
	var proof *chain.Certificate
	c.loses = func(l letter, message *wire.Message) bool {
		if l.to == waiting.index && message.Skips != nil {
			proof = message.Skips
		}
		return true
	}
	c.until(func() bool {
		require.False(t, waiting.isCasting(chain.KindSkip))
		return proof != nil
	})
	proof.Signatures[0][0]++
	require.Error(t, waiting.hear(c.anyBut(collector, waiting).index, &wire.Message{Skips: proof}))
	require.False(t, waiting.isCasting(chain.KindSkip))
	proof.Signatures[0][0]--
	require.NoError(t, waiting.hear(collector.index, &wire.Message{Skips: proof}))
	require.True(t, waiting.isCasting(chain.KindSkip))
}

func TestAMuteLeaderKeepsItsTurnThoughItsMachineAcknowledges(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7)
	c.reach(10)
	mute, height := c.leadersUpTo(1), c.members[0].Head().Height+1
	bridge := c.anyBut(mute...)
	c.slow, c.loses = true, func(l letter, _ *wire.Message) bool {
		return slices.Contains(mute, c.members[l.from]) && l.to != bridge.index
	}
	c.requireBlock(height, 0, nil)
}

func TestASkipThatItsCertificateHasOvertakenIsNotAnswered(t *testing.T) {
	t.Parallel()
	c, m := stuckInCrowd(t)
	skip, others := chain.Statement{Kind: chain.KindSkip, Position: firstRound}, c.allBut(m)
	require.NoError(t, m.hear(others[0], &wire.Message{Certificate: c.certify(skip, others...)}))
	c.letters = nil
	for _, from := range others {
		require.NoError(t, m.hear(from, &wire.Message{Vote: &wire.Vote{Vote: c.vote(from, skip)}}))
	}
	require.Empty(t, m.receivers(holdsCertificate))
}

func TestOnlyTheNewestQuestionsStayOpen(t *testing.T) {
	t.Parallel()
	c, m := stuckInCrowd(t)
	c.until(func() bool { return m.isCasting(chain.KindSkip) })
	others := c.allBut(m)
	for range 2 {
		for _, from := range others {
			require.NoError(t, m.hear(from, &wire.Message{Status: &wire.Status{Rules: chain.NewestRules, Position: firstRound, Ask: true}}))
		}
	}
	c.letters = nil
	require.NoError(t, m.hear(others[0], &wire.Message{Certificate: c.certify(chain.Statement{Kind: chain.KindSkip, Position: firstRound}, others...)}))
	require.ElementsMatch(t, others[len(others)-4:], m.receivers(holdsCertificate))
}

func TestAStallIsNoCauseToAskEveryone(t *testing.T) {
	t.Parallel()
	m := afterSlowSkips(t, crowd, 2)
	c := m.cluster
	// It has the proposal, and waits long for the votes. The others say nothing but what they are asked.
	c.loses = func(l letter, message *wire.Message) bool {
		if status := message.Status; status != nil {
			return status.Ask != (l.from == m.index)
		}
		return message.Proposal == nil && message.Part == nil
	}
	end := c.now + 8*time.Second
	c.until(func() bool {
		asked := m.receivers(func(message *wire.Message) bool { return message.Status != nil && message.Status.Ask })
		require.Less(t, len(asked), crowd/3, "at %v", c.now)
		return c.now > end
	})
	require.True(t, m.Status().Stalled)
}

func TestAStalledLedgerStaysReadableOnAFewEchoesASecond(t *testing.T) {
	t.Parallel()
	const span = 15
	c := newCluster(t, crowd)
	c.reach(2)
	m, echoes := c.members[0], 0
	c.loses = func(l letter, message *wire.Message) bool {
		if echo := message.Echo; echo != nil && echo.Height == 0 && l.from == m.index {
			echoes++
		}
		return l.from >= crowd*2/3 || l.to >= crowd*2/3
	}
	c.pass(5 * time.Second)
	for range span {
		before := echoes
		c.pass(time.Second)
		require.LessOrEqual(t, echoes-before, crowd/3+1, "a reader waits for one round trip, so a third is asked at once")
		require.True(t, m.CaughtUp(), "at %v", c.now)
	}
	require.LessOrEqual(t, echoes, 4*span)
	require.True(t, m.Status().Stalled)
}

func TestAStalledLedgerStaysReadableWhileItsLargestValidatorIsFrozen(t *testing.T) {
	t.Parallel()
	// It takes 50 of the small ones to make a third.
	stakes := append([]uint64{90_000}, slices.Repeat([]uint64{1000}, 58)...)
	c := newClusterOf(t, len(stakes), func() (ledger.Rules, *chain.Genesis, *state.Tree) {
		genesis, tree := foundWith(t, stakes, chain.NewestRules)
		return ledger.Rules{Role: provider.NewRole(), Application: provider.Application}, genesis, tree
	})
	c.members[0].silence()
	m := c.members[1]
	c.pass(6 * time.Second)
	c.until(m.CaughtUp)
	for range 8 {
		c.pass(time.Second)
		require.True(t, m.CaughtUp(), "at %v", c.now)
	}
	require.True(t, m.Status().Stalled)

	m.silence()
	c.pass(4 * time.Second)
	require.False(t, m.CaughtUp())
}

func TestANodeThatHasLostTouchDoesNotEchoAllWhoSpeak(t *testing.T) {
	t.Parallel()
	c := newCluster(t, crowd)
	m := c.members[0]
	waiting := m.freeze(10 * time.Second)
	for _, from := range c.allBut(m) {
		require.NoError(t, m.hear(from, &wire.Message{Status: &wire.Status{Position: firstRound, Rules: chain.NewestRules}}))
	}
	require.LessOrEqual(t, len(m.receivers(func(message *wire.Message) bool { return message.Echo != nil })), 8)
	m.read(waiting, func() {})
	c.until(m.CaughtUp)
}

func TestAValidatorCallsNoRollWhileItsOwnLinksBringAnswers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, crowd)
	c.isolate(c.members[0])
	m, calls := c.start(keyOf(0)), 0
	c.loses = func(l letter, message *wire.Message) bool {
		if l.from == m.index && message.Call != nil {
			calls++
		}
		return false
	}
	for _, other := range c.members[1:8] {
		c.link(m, other)
		c.pass(700 * time.Millisecond)
	}
	require.Zero(t, calls)
	c.until(func() bool { return m.Status().Signing })
	require.Positive(t, calls, "it has no link to a quorum")
}

func TestRepeatedSkipsLeaveOnlyTheNewestQuestionsOpen(t *testing.T) {
	t.Parallel()
	c, m := stuckInCrowd(t)
	c.until(func() bool { return m.isCasting(chain.KindSkip) })
	skip, others := chain.Statement{Kind: chain.KindSkip, Position: firstRound}, c.allBut(m)
	// These are too few to end the round, and in a long stall each comes to repeat its skip to everyone.
	stuck := others[:crowd/2]
	for _, from := range stuck {
		require.NoError(t, m.hear(from, &wire.Message{Vote: &wire.Vote{Vote: c.vote(from, skip), Subscribe: true}}))
	}
	c.letters = nil
	require.NoError(t, m.hear(others[0], &wire.Message{Certificate: c.certify(skip, others...)}))
	require.ElementsMatch(t, stuck[len(stuck)-4:], m.receivers(holdsCertificate))
}

func TestANodeThatIsBehindOnAnIdleLinkDoesNotAskEveryoneToSpareIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, crowd)
	m := c.members[0]
	m.silence()
	c.pass(5 * time.Second)
	bytes, asks := 0, 0
	c.loses = func(l letter, message *wire.Message) bool {
		switch {
		case l.from == m.index && message.Spare != nil:
			asks++
		case l.to == m.index && message.Status != nil:
			bytes += len(l.raw)
		}
		return l.to == m.index && message.Status == nil
	}
	c.pass(10 * time.Second)
	require.Greater(t, m.Status().NetworkHeight, m.Head().Height+5)
	require.LessOrEqual(t, asks, bytes/512)
}
