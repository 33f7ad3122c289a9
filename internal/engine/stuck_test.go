package engine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

// sendsCertificate reports whether one for a statement is on its way from one member to another.
func (c *cluster) sendsCertificate(from, to int, statement chain.Statement) bool {
	return slices.ContainsFunc(c.letters, func(l letter) bool {
		certificate := c.open(l).Certificate
		return l.from == from && l.to == to && certificate != nil && certificate.Statement == statement
	})
}

func TestWhoeverIsStuckGetsTheCertificatesThatFollow(t *testing.T) {
	prepare := chain.Statement{Kind: chain.KindPrepare, Position: firstRound, Block: chain.Hash{1}}
	for name, request := range map[string]func(*cluster) *wire.Message{
		"it asks where others stand": func(*cluster) *wire.Message {
			return &wire.Message{Status: &wire.Status{Rules: chain.NewestRules, Position: firstRound, Ask: true}}
		},
		"it asks with a vote": func(c *cluster) *wire.Message {
			return &wire.Message{Vote: &wire.Vote{Vote: c.vote(0, prepare), Subscribe: true}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4)
			asked := c.members[1]
			c.loses = func(letter, *wire.Message) bool { return true }
			c.until(func() bool { return asked.isCasting(chain.KindSkip) })
			require.NoError(t, asked.hear(0, request(c)))
			// The second is of a round that has by then ended here.
			for _, statement := range []chain.Statement{
				{Kind: chain.KindSkip, Position: firstRound}, {Kind: chain.KindCommit, Position: firstRound, Block: prepare.Block},
			} {
				require.NoError(t, asked.hear(2, &wire.Message{Certificate: c.certify(statement, 1, 2, 3)}))
				require.True(t, c.sendsCertificate(1, 0, statement), statement.Kind)
			}
		})
	}
}

func TestAValidatorThatWasLeftInAnEarlierRoundIsToldHowTheHeightEnded(t *testing.T) {
	c := newCluster(t, 4)
	c.skipTo(secondRound)
	c.reach(4)
	commit := must(c.members[1].Blocks().Header(4)).Certificate.Statement
	require.Equal(t, secondRound, commit.Position)
	for _, request := range []*wire.Message{
		{Status: &wire.Status{Rules: chain.NewestRules, Position: firstRound, Ask: true}},
		{Vote: &wire.Vote{Vote: c.vote(0, chain.Statement{Kind: chain.KindPrepare, Position: firstRound}), Subscribe: true}},
	} {
		c.letters = nil
		require.NoError(t, c.members[1].hear(0, request))
		require.True(t, c.sendsCertificate(1, 0, commit))
	}
}

func TestSkipsGoRoundACutBeforeTheyAreRepeated(t *testing.T) {
	c := newCluster(t, 7)
	c.reach(12)
	// Two are dead, so a quorum takes all the others, and none of those hears all.
	leader, next := c.leaderOf(0), c.leaderOf(1)
	dead := []*member{leader, c.anyBut(leader, next)}
	alive := slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool { return slices.Contains(dead, m) })
	c.loses = func(l letter, _ *wire.Message) bool { return slices.Contains(dead, c.members[l.from]) }
	kill(c, alive[0], alive[1])
	kill(c, alive[2], alive[3])
	kill(c, alive[3], alive[4])
	c.until(func() bool { return next.isCasting(chain.KindSkip) })
	c.pass(400 * time.Millisecond)
	for _, m := range alive {
		require.True(t, m.Status().Round > 0 || m.Head().Height > 12)
	}
}

func TestABlockIsFetchedFromWhoeverBroughtItsCertificate(t *testing.T) {
	c := newCluster(t, 7)
	m := c.anyBut(c.leaderAt(4), c.leaderAt(5))
	commit := c.certify(chain.Statement{Kind: chain.KindCommit, Position: firstRound, Block: chain.Hash{1}}, c.allBut(m)...)
	// All the others are nearer, and may be beyond the same cut.
	teller := c.anyBut(m)
	m.far = []int{teller.index}
	require.NoError(t, m.hear(teller.index, &wire.Message{Certificate: commit}))
	require.True(t, slices.ContainsFunc(c.letters, func(l letter) bool { return l.to == teller.index && c.open(l).WantCandidate != nil }))
}

func TestAValidatorThatHasJustCaughtUpTakesItsTurn(t *testing.T) {
	c := newCluster(t, 4)
	m := c.anyBut(c.leaderAt(4), c.leaderAt(5), c.leaderAt(6))
	c.loses = func(l letter, _ *wire.Message) bool { return l.from == m.index || l.to == m.index }
	c.until(func() bool { return c.anyBut(m).Head().Height >= 6 })
	c.loses = nil
	for _, other := range c.allBut(m) {
		require.NoError(t, m.hear(other, &wire.Message{Status: &wire.Status{Rules: chain.NewestRules, Position: chain.Position{Height: 7}, Final: 6}}))
	}
	c.until(func() bool {
		c.reach(c.members[0].Head().Height + 1)
		return c.comingLeader() == m
	})
	c.requireBlock(m.Head().Height+1, 0, nil)
}

func TestNobodyIsTakenForDeadByAValidatorThatHeardFewSkip(t *testing.T) {
	c := newCluster(t, 7)
	leader := c.leaderOf(1)
	m := c.anyBut(c.leaderOf(0), leader)
	near := c.anyBut(c.leaderOf(0), leader, m)
	c.loses = func(letter, *wire.Message) bool { return true }
	c.pass(10 * time.Millisecond)
	skip := chain.Statement{Kind: chain.KindSkip, Position: firstRound}
	require.NoError(t, m.hear(near.index, &wire.Message{Vote: &wire.Vote{Vote: c.vote(near.index, skip)}}))
	c.pass(400 * time.Millisecond)
	require.NoError(t, m.hear(near.index, &wire.Message{Certificate: c.certify(skip, slices.DeleteFunc(c.allBut(leader), func(i int) bool { return i == m.index })...)}))
	require.EqualValues(t, 1, m.Status().Round)
	require.False(t, m.isCasting(chain.KindSkip), "the silent are too many to be dead, so they are beyond a cut")
}

func TestDuringACutThoseWhoseTurnPassedWithoutAWordCountAsSkipping(t *testing.T) {
	c := newCluster(t, 7)
	dead, leader := []*member{c.leaderOf(1), c.leaderOf(2)}, c.leaderOf(3)
	m := c.anyBut(dead[0], dead[1], leader, c.leaderOf(0))
	far := c.anyBut(dead[0], dead[1], leader, m)
	carrier := c.anyBut(dead[0], dead[1], leader, m, far)
	skipOf := func(signer *member, round uint32) *wire.Vote {
		return &wire.Vote{Vote: c.vote(signer.index, chain.Statement{Kind: chain.KindSkip, Position: chain.Position{Height: 4, Round: round}})}
	}
	// A carried vote shows that one without a link is alive, so there is a cut.
	c.unlink(m, far)
	carried := skipOf(far, 0)
	carried.Carried = true
	require.NoError(t, m.hear(carrier.index, &wire.Message{Vote: carried}))
	c.unlink(m, dead[0])
	c.unlink(m, dead[1])
	for round := range uint32(3) {
		skip := skipOf(m, round).Vote.Statement
		require.NoError(t, m.hear(carrier.index, &wire.Message{Certificate: c.certify(skip, c.allBut(m)...)}))
	}
	c.letters = nil
	require.NoError(t, m.hear(carrier.index, &wire.Message{Vote: skipOf(carrier, 3)}))
	require.True(t, m.isCasting(chain.KindSkip), "no quorum is left, and a long outage has made the timeout long")
}

func TestALeaderThatWasSilentThroughASkippedRoundIsSoughtAtOnce(t *testing.T) {
	c := newCluster(t, 7)
	m := c.anyBut(c.leaderOf(0), c.leaderOf(1))
	kill(c, m, c.leaderOf(1))
	c.pass(10 * time.Millisecond)
	skip := chain.Statement{Kind: chain.KindSkip, Position: firstRound}
	for _, from := range c.allBut(m) {
		if from != c.leaderOf(1).index {
			require.NoError(t, m.hear(from, &wire.Message{Vote: &wire.Vote{Vote: c.vote(from, skip)}}))
		}
	}
	require.True(t, c.isOnItsWay(func(from int, message *wire.Message) bool { return from == m.index && message.Seek != nil }))
}

func TestACutExcusesOnlyTheSilenceOfThoseBeyondIt(t *testing.T) {
	c := newCluster(t, 7)
	leader := c.leaderOf(1)
	m := c.anyBut(c.leaderOf(0), leader)
	far := c.anyBut(c.leaderOf(0), leader, m)
	skip := chain.Statement{Kind: chain.KindSkip, Position: firstRound}
	c.loses = func(letter, *wire.Message) bool { return true }
	c.pass(10 * time.Millisecond)
	c.unlink(m, far)
	require.NoError(t, m.hear(c.leaderOf(0).index, &wire.Message{Vote: &wire.Vote{Vote: c.vote(far.index, skip), Carried: true}}))
	c.pass(400 * time.Millisecond)
	for _, from := range c.allBut(m) {
		if from != leader.index && from != far.index {
			require.NoError(t, m.hear(from, &wire.Message{Vote: &wire.Vote{Vote: c.vote(from, skip)}}))
		}
	}
	c.pass(10 * time.Millisecond)
	require.EqualValues(t, 1, m.Status().Round)
	c.letters = nil
	require.NoError(t, m.hear(c.leaderOf(0).index, &wire.Message{Status: &wire.Status{Rules: chain.NewestRules, Position: secondRound, Ask: true}}))
	require.True(t, m.isCasting(chain.KindSkip), "its link worked during the cut, so the leader has fallen silent since")
}

func TestWhoeverShowsThatItIsInAnEarlierRoundIsSentTheOpening(t *testing.T) {
	c := newCluster(t, 4)
	c.loses = func(letter, *wire.Message) bool { return true }
	c.skipTo(secondRound)
	skip := chain.Statement{Kind: chain.KindSkip, Position: firstRound}
	for name, sign := range map[string]*wire.Message{
		"a status":        {Status: &wire.Status{Rules: chain.NewestRules, Position: firstRound}},
		"a repeated skip": {Vote: &wire.Vote{Vote: c.vote(0, skip), Subscribe: true}},
	} {
		c.letters = nil
		require.NoError(t, c.members[1].hear(0, sign))
		require.True(t, c.sendsCertificate(1, 0, skip), name)
	}
}
