package engine_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/engine/prove"
	"harbor/internal/engine/standing"
	"harbor/internal/ledger"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/state"
	"harbor/light"
)

// An inquiry is one caller's question of a member.
type inquiry struct {
	*member
	nonce chain.Hash
	// final is the newest block that any member had when the nonce was drawn.
	final uint64
	proof *light.Proof
	err   error
}

func (m *member) inquire() *inquiry {
	c := m.cluster
	q := &inquiry{member: m}
	c.salt++
	binary.BigEndian.PutUint32(q.nonce[:], c.salt)
	for _, each := range c.members {
		q.final = max(q.final, each.Head().Height)
	}
	m.ProveStanding(q.nonce, 10*time.Second, func(proof *light.Proof, err error) { q.proof, q.err = proof, err })
	return q
}

func (q *inquiry) await() error {
	q.cluster.until(func() bool { return q.proof != nil || q.err != nil })
	return q.err
}

// requireProven waits for the answer, and checks it as a client would.
func (q *inquiry) requireProven(want light.State) (height uint64) {
	t := q.cluster.t
	t.Helper()
	require.NoError(t, q.await())
	question := light.Question{Ledger: q.cluster.genesis.Ledger, Nonce: q.nonce, Checkpoint: must(light.CheckpointOf(q.cluster.genesis))}
	proven, err := light.Decide(question, q.proof, q.cluster.set, q.cluster.set)
	require.NoError(t, err)
	require.Equal(t, want, proven.State)
	require.GreaterOrEqual(t, proven.Height, q.final)
	require.GreaterOrEqual(t, q.Head().Height, proven.Height)
	return proven.Height
}

func (c *cluster) startFollower(validators ...*member) *member {
	follower := c.start()
	for _, m := range validators {
		c.link(follower, m)
	}
	c.until(follower.CaughtUp)
	return follower
}

// count counts from now on the messages that match, and loses none.
func (c *cluster) count(matches func(letter, *wire.Message) bool) *int {
	count := 0
	c.loses = func(l letter, m *wire.Message) bool {
		if matches(l, m) {
			count++
		}
		return false
	}
	return &count
}

func callsRoll(_ letter, m *wire.Message) bool { return m.WantWhereabouts != nil }

// asAnnounced returns a message as a member sends it.
func (c *cluster) asAnnounced(from int, raw []byte) []byte {
	if slices.Contains(c.older, from) {
		if m := c.open(letter{raw: raw}); m.Status != nil {
			m.Status.Rules = chain.StrictRules
			return wire.Encode(m)
		}
	}
	return raw
}

func newClusterBeforeNonces(t *testing.T) *cluster {
	c := &cluster{t: t, origin: func() (ledger.Rules, *chain.Genesis, *state.Tree) {
		genesis, tree := foundOn(t, 4, chain.StrictRules)
		return ledger.Rules{Role: provider.NewRole(), Application: provider.Application}, genesis, tree
	}, older: []int{1, 2, 3}}
	c.launch(4)
	return c
}

func TestABlockProvesThatALedgerRunsAndNoQuorumIsAsked(t *testing.T) {
	c := newCluster(t, 4)
	c.startFollower(c.members[2])
	rolls := c.count(callsRoll)
	for _, m := range c.members {
		for range 5 {
			c.pass(330 * time.Millisecond)
			q := m.inquire()
			require.LessOrEqual(t, q.requireProven(light.Running), q.final+2)
			require.Empty(t, q.proof.Whereabouts)
		}
	}
	require.Zero(t, *rolls)
	_, body := c.requireBlock(c.members[0].Head().Height+2, 0, nil)
	require.Empty(t, body.Deliveries, "a block holds nothing for callers who have gone")
}

func TestALoneValidatorProvesItsLedgersStanding(t *testing.T) {
	c := newCluster(t, 1)
	c.members[0].inquire().requireProven(light.Running)
	c.retired = true
	c.members[0].inquire().requireProven(light.Stopped)
}

func TestAFloodOfCallersTakesOnePlaceInABlockAndCrowdsOutNobody(t *testing.T) {
	c := newCluster(t, 4)
	m := c.members[0]
	hostile, follower := c.startFollower(m), c.startFollower(m)
	var crowd []*inquiry
	for q := m.inquire(); q.err == nil; q = m.inquire() {
		crowd = append(crowd, q)
	}
	require.ErrorIs(t, m.inquire().err, prove.ErrBusy)
	for i := range 500 {
		nonce := chain.Hash{byte(i), byte(i >> 8)}
		require.NoError(t, m.hear(hostile.index, &wire.Message{WantStanding: &wire.WantStanding{Nonce: nonce}}))
		require.NoError(t, m.hear(hostile.index, &wire.Message{Nonce: &wire.Nonce{Hash: nonce}}))
		require.NoError(t, m.hear(hostile.index, &wire.Message{WantWhereabouts: &wire.WantWhereabouts{Nonce: nonce}}))
	}
	sent := c.count(func(l letter, m *wire.Message) bool {
		return l.from == 0 && (m.Nonce != nil || m.Standing != nil || m.Whereabouts != nil)
	})
	height := follower.inquire().requireProven(light.Running)
	require.Equal(t, height, crowd[0].requireProven(light.Running))
	require.Equal(t, height, crowd[len(crowd)-1].requireProven(light.Running))
	_, body := c.requireBlock(height, 0, nil)
	require.Len(t, body.Nonces(), 1)
	require.Less(t, *sent, 20)
}

func TestAValidatorThatReachesNoLeaderGetsItsProofFromAPeer(t *testing.T) {
	c := newCluster(t, 10)
	m := c.comingLeader()
	c.reach(4)
	c.loses = func(l letter, message *wire.Message) bool { return l.from == m.index && message.Nonce != nil }
	q := m.inquire()
	q.requireProven(light.Running)
	require.NotEqual(t, m.Status().Validator, q.proof.Block.Header.Leader)
}

func TestAQuorumProvesThatAHaltedLedgerHasStopped(t *testing.T) {
	c, _ := newHaltedCluster(t)
	c.startFollower(c.members[1])
	rolls := c.count(callsRoll)
	c.pass(20 * time.Second)
	require.Zero(t, *rolls, "nobody has asked")
	for _, m := range c.members {
		require.Equal(t, c.members[0].Head().Height, m.inquire().requireProven(light.Stopped))
	}

	*rolls = 0
	var crowd []*inquiry
	for range 200 {
		crowd = append(crowd, c.members[0].inquire())
		c.pass(5 * time.Millisecond)
	}
	for _, q := range crowd {
		q.requireProven(light.Stopped)
	}
	require.LessOrEqual(t, *rolls, 6*3, "callers share roll calls")
}

func TestAValidatorThatHearsOnlyAHubProvesAHalt(t *testing.T) {
	c, _ := newHaltedStar(t)
	c.members[1].inquire().requireProven(light.Stopped)
}

func TestAForgedAnswerSpoilsNoRollCall(t *testing.T) {
	c, _ := newHaltedCluster(t)
	m := c.members[0]
	c.loses = func(l letter, message *wire.Message) bool {
		if message.WantWhereabouts != nil && l.to == 1 {
			for _, victim := range c.members {
				forged := &wire.Whereabouts{Nonce: message.WantWhereabouts.Nonce, Signed: chain.Whereabouts{Key: victim.keys[0]}}
				require.NoError(t, m.hear(1, &wire.Message{Whereabouts: forged}))
			}
		}
		return false
	}
	asked := c.now
	m.inquire().requireProven(light.Stopped)
	require.Equal(t, asked, c.now)
}

func TestAFollowerPassesOnNoFalseProof(t *testing.T) {
	for liar := range 2 {
		c := newCluster(t, 4)
		follower := c.startFollower(c.members[:2]...)
		c.loses = func(l letter, m *wire.Message) bool {
			lies := m.WantStanding != nil && l.to == liar
			if lies {
				require.NoError(t, follower.hear(liar, &wire.Message{Standing: &wire.Standing{Nonce: m.WantStanding.Nonce, Height: 2}}))
			}
			return lies
		}
		follower.inquire().requireProven(light.Running)
	}
}

func TestValidatorsThatHaveCommittedABlockDoNotHideIt(t *testing.T) {
	c := newCluster(t, 4)
	// Every commit is signed, so anyone who sees them holds a certificate.
	c.loses = func(_ letter, m *wire.Message) bool { return m.Vote != nil && m.Vote.Vote.Kind == chain.KindCommit }
	c.pass(8 * time.Second)
	require.EqualValues(t, 3, c.members[0].Head().Height)
	require.ErrorIs(t, c.members[0].inquire().await(), prove.ErrNoProof)
}

func TestAValidatorThatHasLostItsDataGivesNoWhereabouts(t *testing.T) {
	c, _ := newHaltedCluster(t)
	c.isolate(c.members[2])
	c.isolate(c.members[3])
	wiped, recovered := c.startWiped(keyOf(2), c.members[:2]...)
	c.until(func() bool { return wiped.Head().Height == c.members[0].Head().Height })
	require.ErrorIs(t, c.members[0].inquire().await(), prove.ErrNoProof)
	require.ErrorIs(t, wiped.inquire().await(), prove.ErrNoProof)
	require.False(t, recovered())
}

func TestAQuorumProvesTheStandingOfALedgerWhoseBlocksTakeNoNonces(t *testing.T) {
	c := newClusterBeforeNonces(t)
	askers := []*member{c.members[0], c.startFollower(c.members[1:4]...)}
	for _, m := range askers {
		q := m.inquire()
		require.LessOrEqual(t, q.requireProven(light.Running), q.final+2)
		require.Equal(t, chain.StrictRules, m.Head().Rules)
	}
	c.retired = true
	c.pass(5 * time.Second)
	for _, m := range askers {
		m.inquire().requireProven(light.Stopped)
	}
}

// serves waits as a query does, and reports whether the member then answers it.
func (m *member) serves() bool {
	var outcome []bool
	m.AwaitCurrent(standing.Read, func(isCurrent bool) { outcome = append(outcome, isCurrent) })
	m.cluster.until(func() bool { return len(outcome) > 0 })
	return outcome[0]
}

func TestAHaltedLedgerIsReadableAndCostsNoEchoUntilItIsRead(t *testing.T) {
	c, _ := newHaltedCluster(t)
	c.startFollower(c.members[1])
	c.unread = true
	for _, m := range slices.Backward(c.members) {
		c.pass(2 * time.Second)
		echoes := c.count(func(_ letter, m *wire.Message) bool { return m.Echo != nil })
		c.pass(30333 * time.Millisecond)
		require.Zero(t, *echoes)
		require.False(t, m.CaughtUp())
		require.True(t, m.serves(), "member %d", m.index)
		require.True(t, m.Status().Halted)
	}
	c.members[0].silence()
	c.pass(5 * time.Second)
	require.False(t, c.members[0].serves())
}

func TestALeaderTakesTransactionsAfterAStallThoughNobodyReadsFromIt(t *testing.T) {
	c := newCluster(t, 4)
	c.unread = true
	c.loses = func(_ letter, m *wire.Message) bool { return m.Vote != nil && m.Vote.Vote.Kind == chain.KindPrepare }
	c.pass(12 * time.Second)
	round := c.members[0].Status().Round
	entry := c.anyBut(c.leaderOf(round+1), c.leaderOf(round+2))
	require.True(t, entry.serves())
	entry.take(c.payments(3)...)
	c.until(func() bool { return entry.Status().Round > round })
	c.loses = nil
	require.Equal(t, 3, c.txsIn(4))
}

func TestANodeOnAVeryFarLinkServesAfterStampsThatWereOnceAhead(t *testing.T) {
	c := newCluster(t, 4)
	c.unread = true
	m, start := c.members[0], c.now
	nextRead, served := start+30*time.Second, 0
	m.readLate(90*time.Second, func(letter) time.Duration { return min(max(c.now-start-10*time.Second, 0), 8*time.Second) }, func() {
		for _, each := range c.members {
			if each.stepped = 0; c.now < start+10*time.Second {
				each.stepped = 10 * time.Second
			}
		}
		if c.now < nextRead {
			return
		}
		nextRead += time.Second
		asked, final := c.now, c.members[1].Head().Height
		m.AwaitCurrent(standing.Read, func(isCurrent bool) {
			require.True(t, isCurrent || asked < start+50*time.Second, "the read after %v", asked-start)
			if isCurrent {
				served++
				require.GreaterOrEqual(t, m.Head().Height+8, final, "three blocks and 5 s")
			}
		})
	})
	require.Greater(t, served, 30)
}

func TestCallersOfOneNodeSetFewValidatorsCallingTheRollInAStall(t *testing.T) {
	t.Parallel()
	const alive = 12
	c := newCluster(t, 20)
	follower := c.startFollower(c.members...)
	calling := map[int]bool{}
	c.loses = func(l letter, m *wire.Message) bool {
		if m.WantWhereabouts != nil {
			calling[l.from] = true
		}
		return l.from >= alive && l.from != follower.index
	}
	for _, m := range []*member{c.members[0], follower} {
		c.pass(20 * time.Second)
		for i := range 100 {
			if i == 90 {
				clear(calling)
			}
			m.inquire()
			c.pass(200 * time.Millisecond)
		}
		require.NotEmpty(t, calling)
		require.LessOrEqual(t, len(calling), 5)
	}
}
