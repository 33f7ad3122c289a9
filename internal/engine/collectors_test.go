package engine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/engine/pace"
	"harbor/internal/p2p/wire"
)

// newWideCluster returns seven validators, all of them collectors, that have just made their fourth
// block. far says to whom a member's round trip is long.
func newWideCluster(t *testing.T, far func(m, leader *member) []int) (c *cluster, leader *member) {
	c = newCluster(t, 7)
	leader = c.leaderAt(5)
	for _, m := range c.members {
		m.far = far(m, leader)
	}
	c.reach(4)
	require.Equal(t, leader, c.comingLeader())
	return c, leader
}

func allFar(m, _ *member) []int { return m.cluster.allBut(m) }

// requireFinalAtOnce runs the coming round, which must need no timer after its proposal.
func (c *cluster) requireFinalAtOnce() {
	c.t.Helper()
	_, _, proposal := c.nextProposal()
	c.until(func() bool { return len(c.letters) == 0 })
	for _, m := range c.members {
		require.Equal(c.t, proposal.Vote.Block, m.Head().Hash, "member %d", m.index)
	}
}

func isCertificate(m *wire.Message, kind chain.Kind) bool {
	return m.Certificate != nil && m.Certificate.Kind == kind
}

func TestValidatorsThatDisagreeAboutWhoCollectsWaitForNoTimer(t *testing.T) {
	// Three are near each other and far from the leader, and the rest vote to the leader alone.
	c, _ := newWideCluster(t, func(m, leader *member) []int {
		apart := m.cluster.allBut(leader)[:3]
		if !slices.Contains(apart, m.index) {
			return nil
		}
		return slices.DeleteFunc(m.cluster.allBut(m), func(other int) bool { return slices.Contains(apart, other) })
	})
	c.requireFinalAtOnce()
}

func TestWithoutCollectorsOneWhoHasNotPreparedGetsTheCommitCertificateFromTheLeader(t *testing.T) {
	c, leader := newWideCluster(t, func(_, _ *member) []int { return nil })
	deaf, senders := c.anyBut(leader), map[chain.Kind][]int{}
	c.loses = func(l letter, m *wire.Message) bool {
		if l.to == deaf.index && m.Certificate != nil {
			senders[m.Certificate.Kind] = append(senders[m.Certificate.Kind], l.from)
		}
		return l.to == deaf.index && (m.Proposal != nil || m.Part != nil || m.Brought != nil || m.Vote != nil)
	}
	c.requireFinalAtOnce()
	require.Equal(t, map[chain.Kind][]int{chain.KindCommit: {leader.index}}, senders)
}

func TestWithCollectorsOneWhoHasNotPreparedHasTheBlockWithinItsPatience(t *testing.T) {
	c, leader := newWideCluster(t, allFar)
	deaf := c.anyBut(leader)
	c.loses = func(l letter, m *wire.Message) bool {
		return l.to == deaf.index && (m.Proposal != nil || m.Part != nil || m.Vote != nil)
	}
	_, _, proposal := c.nextProposal()
	since := c.now
	c.until(func() bool { return deaf.Head().Hash == proposal.Vote.Block })
	require.Less(t, c.now-since, pace.New().Patience())
}

func TestAValidatorAsksOthersInTurnUntilOneAnswers(t *testing.T) {
	for answers := range 7 {
		c, leader := newWideCluster(t, allFar)
		asker := c.anyBut(leader)
		if answers == asker.index {
			continue
		}
		c.loses = func(l letter, m *wire.Message) bool {
			// It collects nothing itself, and hears of no later height.
			return l.to == asker.index && (l.from != answers || m.Certificate == nil) &&
				(m.Proposal == nil || m.Proposal.Vote.Height != 5) && (m.Part == nil || m.Part.Height != 5) ||
				// The others stay at the next height.
				m.Proposal != nil && m.Proposal.Vote.Height > 5
		}
		c.nextProposal()
		since := c.now
		c.until(func() bool { return asker.Head().Height == 5 })
		require.LessOrEqual(t, c.now-since, 1050*time.Millisecond, "member %d answers", answers)
	}
}

// ask has a member hear another's prepare, with a request for certificates.
func (m *member) ask(from int, statement chain.Statement) {
	require.NoError(m.cluster.t, m.hear(from, &wire.Message{Vote: &wire.Vote{Vote: m.cluster.vote(from, statement), Subscribe: true}}))
}

func (m *member) hasSent(to int, kind chain.Kind) bool {
	return slices.ContainsFunc(m.cluster.letters, func(l letter) bool {
		return l.from == m.index && l.to == to && isCertificate(m.cluster.open(l), kind)
	})
}

func TestACollectorThatIsARoundBehindKeepsARequest(t *testing.T) {
	c := newCluster(t, 4)
	collector := c.anyBut(c.leaderOf(0), c.leaderOf(1))
	others := c.allBut(collector)
	prepare := chain.Statement{Kind: chain.KindPrepare, Position: secondRound, Block: chain.Hash{1}}
	for _, from := range others {
		collector.ask(from, prepare)
	}
	skip := c.certify(chain.Statement{Kind: chain.KindSkip, Position: firstRound}, others...)
	require.NoError(t, collector.hear(others[0], &wire.Message{Certificate: skip}))
	for _, to := range others {
		require.True(t, collector.hasSent(to, chain.KindPrepare), "member %d", to)
	}
}

func TestACollectorThatLacksOnlyTheBodyAnswersWithTheCommitCertificate(t *testing.T) {
	c := newCluster(t, 4)
	collector := c.anyBut(c.comingLeader())
	others := c.allBut(collector)
	statement := chain.Statement{Kind: chain.KindCommit, Position: firstRound, Block: chain.Hash{1}}
	require.NoError(t, collector.hear(others[0], &wire.Message{Certificate: c.certify(statement, others...)}))
	statement.Kind = chain.KindPrepare
	collector.ask(others[1], statement)
	require.True(t, collector.hasSent(others[1], chain.KindCommit))
}

func TestANewLinkWithinARoundRenewsTheRequest(t *testing.T) {
	c := newCluster(t, 4)
	leader := c.comingLeader()
	voter := c.anyBut(leader)
	c.until(func() bool { return voter.isCasting(chain.KindPrepare) })
	// The round needs this voter, whose prepare is lost with the link.
	mute := c.anyBut(leader, voter)
	c.letters = slices.DeleteFunc(c.letters, func(l letter) bool { return l.from == voter.index })
	asked := false
	c.loses = func(l letter, m *wire.Message) bool {
		asked = asked || l.from == voter.index && m.Vote != nil && m.Vote.Vote.Kind == chain.KindPrepare && m.Vote.Subscribe
		return l.from == mute.index
	}
	c.unlink(leader, voter)
	c.link(leader, voter)
	c.until(func() bool { return len(c.letters) == 0 })
	require.True(t, asked)
	require.EqualValues(t, 4, voter.Head().Height)
}

func TestOneWhoseCollectorsFailedAsksTheNextLeadersFromTheStart(t *testing.T) {
	c, _ := newWideCluster(t, allFar)
	height := c.members[0].Head().Height + 1
	m := c.anyBut(c.leaderAt(height), c.leaderAt(height+1))
	// The leaders are farther than any collector, and only they hear a quorum.
	m.far = []int{c.leaderAt(height).index, c.leaderAt(height + 1).index}
	c.slow, c.loses = true, func(l letter, message *wire.Message) bool {
		return l.to == m.index && (message.Vote != nil || !slices.Contains(m.far, l.from) && message.Certificate != nil)
	}
	c.reach(height)
	c.until(func() bool { return m.isCasting(chain.KindPrepare) })
	require.True(t, slices.ContainsFunc(c.letters, func(l letter) bool {
		vote := c.open(l).Vote
		return l.from == m.index && l.to == m.far[1] && vote != nil && vote.Vote.Height == height+1 && vote.Subscribe
	}))
}
