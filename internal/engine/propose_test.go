package engine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/engine"
	"harbor/internal/genesis/firststate"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/state"
)

// openingOnItsWay returns the opening of a part that travels whole, or nil.
func (c *cluster) openingOnItsWay() *wire.Opening {
	for _, l := range c.letters {
		if part := c.open(l).Part; part != nil && len(part.Whole) > 0 {
			if opening := must(wire.DecodeContents(part.Whole, nil, new(wire.Tab))).Opening; opening != nil {
				return opening
			}
		}
	}
	return nil
}

// nextOpening gives the coming leader a few transactions, and stops when it has opened its block.
func (c *cluster) nextOpening() (*member, []*chain.Tx) {
	leader, txs := c.comingLeader(), c.payments(3)
	leader.take(txs...)
	c.until(func() bool { return c.openingOnItsWay() != nil })
	return leader, txs
}

func TestPartsBeforeAndAfterTheOpeningMakeOneBlock(t *testing.T) {
	c := newCluster(t, 7)
	leader, early := c.comingLeader(), c.payments(600)
	leader.take(early...)
	c.until(func() bool { return c.anyBut(leader).work.TxsRun.Load() > 0 })
	first := c.payment(func(body *chain.TxBody) { body.After = &early[len(early)-1].ID })
	second := c.payment(func(body *chain.TxBody) { body.After = &first.ID })
	leader.offer(c.anyBut(leader).index, second, first)
	c.requireBlock(4, 0, append(early, first, second))
	c.requireBlock(5, 0, nil)
}

func TestALeaderWhoseClockStepsBeforeItsOpeningKeepsItsRound(t *testing.T) {
	for name, wrongBy := range map[string]time.Duration{"back": 10 * time.Second, "forward": -10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 7)
			// The last block is old, so that its time does not hold up a slow clock's stamp.
			for _, m := range c.members {
				m.stepped = 20 * time.Second
			}
			leader, txs := c.comingLeader(), c.payments(600)
			leader.stepped += wrongBy
			leader.take(txs...)
			c.until(func() bool { return c.isOnItsWay(func(_ int, m *wire.Message) bool { return m.Part != nil }) })
			leader.stepped -= wrongBy
			c.requireBlock(4, 0, txs)
		})
	}
}

func TestARoundSkippedAfterItsOpeningLosesNothingAndChecksNothingAgain(t *testing.T) {
	c := newCluster(t, 7)
	leader, txs := c.nextOpening()
	c.until(func() bool { return len(c.letters) == 0 })
	// From here on only the validators' own checks can bring the transactions to the next leader.
	c.loses = func(_ letter, m *wire.Message) bool { return m.Forward != nil }
	c.skipTo(secondRound)
	header, _ := c.requireBlock(4, 1, txs)
	require.NotEqual(t, ledgertest.Validator(leader.index), header.Leader)
	for _, m := range c.members {
		require.EqualValues(t, len(txs), m.work.TxSignatures.Load())
	}
	c.requireBlock(5, 0, nil)
}

func TestAnotherBlockMayBecomeFinalWhileALeaderRunsItsOwn(t *testing.T) {
	for _, slow := range []bool{false, true} {
		c := newCluster(t, 4)
		leader, txs := c.nextOpening()
		leader.slow = slow
		c.now += 200 * time.Millisecond
		if slow {
			leader.Tick()
		}
		// The same cluster with empty pools makes the other block.
		idle := newCluster(t, 4)
		idle.reach(4)
		record, from := must(idle.members[0].Blocks().Record(4)), c.allBut(leader)[0]
		require.NoError(t, leader.hear(from, &wire.Message{Certificate: c.certify(record.Certificate.Statement, c.allBut(leader)...)}))
		require.NoError(t, leader.hear(from, wire.NewCandidate(&record.Header, record.Body)))
		leader.slow = false
		leader.Tick()
		require.NoError(t, leader.Err())
		require.Equal(t, record.Certificate.Block, leader.Head().Hash)
		require.Equal(t, len(txs), leader.Status().PoolTxs)
	}
}

func TestEvidenceThatFollowsTheOpeningIsInTheNextBlock(t *testing.T) {
	c := newCluster(t, 7)
	leader, txs := c.nextOpening()
	offender := c.allBut(leader)[0]
	// Trying it opens a second draft beside the block's.
	require.NoError(t, leader.deliver(c.doubleSign(offender)))
	require.NoError(t, leader.deliver(c.doubleSign(offender)), "a relay must keep evidence that no block has taken")
	c.requireBlock(4, 0, txs)
	c.reach(5)
	_, seated := leader.Head().NextSigners.ByName(ledgertest.Validator(offender))
	require.False(t, seated)
}

func TestAPacketEndsAHaltInTheFirstRound(t *testing.T) {
	c, n := newConsumerCluster(t)
	m := c.members[0]
	c.pass(m.Head().LeaseEnd.Since(m.Now()).Std() + 20*time.Second)
	status := m.Status()
	require.True(t, status.Halted)
	m.requireResumes(n)
}

func TestAPacketEndsAHaltThoughNoNodeCanProveThatItIsCurrent(t *testing.T) {
	c, n := newConsumerCluster(t)
	m := c.members[0]
	c.loses = func(_ letter, message *wire.Message) bool { return message.Echo != nil }
	c.pass(m.Head().LeaseEnd.Since(m.Now()).Std() + 20*time.Second)
	for _, each := range c.members {
		require.False(t, each.CaughtUp())
		require.True(t, each.Turn())
	}
	m.requireResumes(n)
	c.until(m.CaughtUp)
}

func TestAHaltedNodeThatHearsNobodyWantsNoPacket(t *testing.T) {
	c, _ := newHaltedCluster(t)
	m := c.members[0]
	m.silence()
	c.pass(15 * time.Second)
	require.False(t, m.Turn())
	require.ErrorIs(t, m.deliver(&chain.Delivery{}), engine.ErrCatchingUp)
}

// newHaltedStar returns seven validators that are linked only to the first.
func newHaltedStar(t *testing.T) (*cluster, *ledgertest.Network) { return newHaltedStarOf(t, 7) }

func newHaltedStarOf(t *testing.T, validators int) (*cluster, *ledgertest.Network) {
	n := ledgertest.New(t, ledgertest.Config{Stakes: ledgertest.Equal(validators, 1000), Accounts: []string{"alice"}, Consumers: []string{"quill"}})
	grants := []firststate.Grant{{Account: ledgertest.Address("alice"), Amount: ledgertest.Funds}}
	for i := range validators {
		grants = append(grants, firststate.Grant{Account: ledgertest.Address(ledgertest.Validator(i)), Amount: ledgertest.Funds})
	}
	c := newClusterOf(t, validators, func() (ledger.Rules, *chain.Genesis, *state.Tree) {
		return n.Consumer("quill").Rules(), n.Consumer("quill").Genesis, must(firststate.Build(grants))
	})
	for i, leaf := range c.members[1:] {
		for _, other := range c.members[1 : 1+i] {
			c.unlink(leaf, other)
		}
	}
	c.pass(ledgertest.Settings().TrustPeriod.Std() + 20*time.Second)
	require.True(t, c.members[0].Status().Halted)
	return c, n
}

func TestAPacketEndsAHaltAtAValidatorThatHearsOnlyOneThatIsCurrent(t *testing.T) {
	c, n := newHaltedStar(t)
	leaf := c.members[1]
	require.False(t, leaf.CaughtUp())
	require.True(t, leaf.Turn())
	leaf.requireResumes(n)
}

func TestHaltedNodesThatAreCutOffTogetherWantNoPacket(t *testing.T) {
	for name, cut := range map[string]func(c *cluster, hub *member){
		"the hub is silent": func(_ *cluster, hub *member) { hub.silence() },
		"the hub hears no other": func(c *cluster, _ *member) {
			c.loses = func(l letter, _ *wire.Message) bool { return l.from > 1 || l.to > 1 }
		},
	} {
		c, _ := newHaltedStar(t)
		cut(c, c.members[0])
		c.pass(15 * time.Second)
		require.False(t, c.members[1].Turn(), name)
		require.ErrorIs(t, c.members[1].deliver(&chain.Delivery{}), engine.ErrCatchingUp, name)
	}
}

// requireResumes gives a halted member a packet, which the round that is open must save.
func (m *member) requireResumes(n *ledgertest.Network) {
	c, t, status := m.cluster, m.cluster.t, m.Status()
	n.Now = m.Now()
	require.NoError(t, n.Provider.MakeBlock())
	packet := &chain.Packet{CertifiedHeader: n.Provider.Last().CertifiedHeader, After: n.Consumer("quill").Genesis.Updates}
	require.NoError(t, m.deliver(&chain.Delivery{Packet: packet}))
	_, body := c.requireBlock(status.Height+1, status.Round, nil)
	require.Len(t, body.Deliveries, 1)
}

func TestAPatientLeaderRecordsALateCommit(t *testing.T) {
	const patientAt, distant = 12, 0
	c := newCluster(t, 7)
	var delayed []letter
	c.loses = func(l letter, m *wire.Message) bool {
		if l.from == distant && m.Vote != nil {
			delayed = append(delayed, l)
		}
		return l.from == distant && m.Vote != nil
	}
	c.reach(patientAt - 1)
	// The block is late, so that the next is due at once.
	for _, m := range c.members {
		m.stepped = 2 * time.Second
	}
	c.reach(patientAt)
	require.Equal(t, []string{ledgertest.Validator(distant)}, c.members[distant].Head().Absent)
	c.pass(100 * time.Millisecond)
	c.letters, c.loses = slices.Concat(c.letters, delayed), nil

	_, body := c.requireBlock(patientAt+1, 0, nil)
	require.True(t, body.Attendance.Has(distant))
}

// A validator that says that it has new rules, and then refuses the block, must cost one round and not all.
func TestNewRulesAreOfferedOnlyInTheFirstRound(t *testing.T) {
	c := newCluster(t, 4)
	c.nextOpening()
	require.EqualValues(t, chain.NewestRules, c.openingOnItsWay().Rules)
	c.letters = nil
	c.skipTo(secondRound)
	c.until(func() bool { return c.openingOnItsWay() != nil })
	require.Zero(t, c.openingOnItsWay().Rules)
}
