package engine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/engine/standing"
	"harbor/internal/p2p/wire"
)

// newCutCluster returns four validators, of which the leader of block 5 is cut from two. No quorum forms
// without one of those. sever makes the cut between two members.
func newCutCluster(t *testing.T, sever func(c *cluster, a, b *member)) (c *cluster, hub, rider *member) {
	c = newCluster(t, 4)
	leader := c.leaderAt(5)
	hub = c.comingLeader()
	if hub == leader {
		hub = c.anyBut(leader)
	}
	rider = c.anyBut(leader, hub)
	sever(c, leader, rider)
	sever(c, leader, c.anyBut(leader, hub, rider))
	return c, hub, rider
}

// alsoLose adds to the letters that the cluster loses.
func (c *cluster) alsoLose(loses func(letter, *wire.Message) bool) {
	before := c.loses
	c.loses = func(l letter, m *wire.Message) bool { return before != nil && before(l, m) || loses(l, m) }
}

// deafen leaves a link open, and loses what one end sends on it.
func (c *cluster) deafen(from, to *member) {
	c.alsoLose(func(l letter, _ *wire.Message) bool { return l.from == from.index && l.to == to.index })
}

func kill(c *cluster, a, b *member) {
	c.deafen(a, b)
	c.deafen(b, a)
}

func TestALeaderBeyondACutKeepsItsTurnAndGetsTheTransactions(t *testing.T) {
	for name, sever := range map[string]func(c *cluster, a, b *member){
		"the links are dead but open": kill,
		"the leader is not heard":     (*cluster).deafen,
		"the leader does not hear":    func(c *cluster, a, b *member) { c.deafen(b, a) },
		"the links have closed": func(c *cluster, a, b *member) {
			// They were dead first, for long enough to be found out.
			kill(c, a, b)
			c.alsoLose(func(_ letter, m *wire.Message) bool {
				if m.Ride != nil {
					c.unlink(a, b)
				}
				return false
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, _, rider := newCutCluster(t, sever)
			c.reach(4)
			txs := c.payments(3)
			rider.take(txs...)
			c.requireBlock(5, 0, txs)
			c.reach(6)
			attendance := must(chain.DecodeBody(must(rider.Blocks().Record(6)).Body)).Attendance
			require.True(t, attendance.Has(rider.index))
		})
	}
}

func TestCalmCarriesNothing(t *testing.T) {
	c := newCluster(t, 7)
	c.loses = func(_ letter, m *wire.Message) bool {
		require.True(t, m.Seek == nil && m.Ride == nil && m.Brought == nil && (m.Vote == nil || len(m.Vote.Onward) == 0))
		return false
	}
	c.members[1].take(c.payments(3)...)
	c.reach(12)
}

func TestARideEndsSomeTimeAfterItsCut(t *testing.T) {
	c, _, _ := newCutCluster(t, kill)
	c.reach(6)
	c.loses = nil
	c.reach(30)
	c.loses = func(_ letter, m *wire.Message) bool {
		require.True(t, m.Ride == nil && m.Brought == nil)
		return false
	}
	c.reach(35)
}

func TestACarrierThatFailsIsChanged(t *testing.T) {
	c := newCluster(t, 7)
	leader := c.leaderAt(5)
	rider := c.anyBut(leader, c.comingLeader())
	kill(c, leader, rider)
	var carriers []int
	c.alsoLose(func(l letter, m *wire.Message) bool {
		if l.from == rider.index && m.Ride != nil && !m.Ride.Ends && !slices.Contains(carriers, l.to) {
			carriers = append(carriers, l.to)
		}
		return m.Forward != nil && m.Forward.Adopt && l.to == carriers[0]
	})
	// The first carrier swallows what it is given, and brings the leader's word as if all were well.
	turn := func() (txs []*chain.Tx, height uint64) {
		c.until(func() bool {
			c.reach(rider.Head().Height + 1)
			return c.comingLeader() == leader
		})
		txs = c.payments(2)
		rider.take(txs...)
		return txs, rider.Head().Height + 1
	}
	_, height := turn()
	require.Zero(t, c.txsIn(height))
	txs, height := turn()
	c.requireBlock(height, 0, txs)
	require.Greater(t, len(carriers), 1)
}

func TestWhatACarrierAltersIsRefusedAndHarmsNobodyElse(t *testing.T) {
	c, hub, rider := newCutCluster(t, kill)
	tried := map[string]bool{}
	try := func(name string, l letter, alter func(*wire.Message)) {
		if m := c.open(l); !tried[name] && l.from == hub.index {
			alter(m)
			require.Error(t, c.members[l.to].hear(l.from, m), name)
			tried[name] = true
		}
	}
	c.alsoLose(func(l letter, m *wire.Message) bool {
		switch {
		case m.Brought != nil && m.Brought.Proposal != nil && l.to == rider.index:
			try("the number of parts", l, func(m *wire.Message) { m.Brought.Proposal.Parts-- })
		case m.Vote == nil || !m.Vote.Carried:
		case m.Vote.Vote.Kind == chain.KindPrepare:
			try("a vote", l, func(m *wire.Message) { m.Vote.Vote.Signature[0]++ })
		case m.Vote.Window > 0:
			try("a window", l, func(m *wire.Message) { m.Vote.Window = 1 })
		}
		return false
	})
	c.requireBlock(5, 0, nil)
	require.Len(t, tried, 3)
}

func TestACarrierPassesOnNoForgedVote(t *testing.T) {
	c := newCluster(t, 4)
	vote := c.vote(0, chain.Statement{Kind: chain.KindSkip, Position: firstRound})
	genuine := vote
	vote.Signature[0]++
	onward := []chain.PublicKey{keyOf(2).Public()}
	// The forgery already stands unchecked in the carrier's tally.
	require.NoError(t, c.members[1].hear(0, &wire.Message{Vote: &wire.Vote{Vote: vote}}))
	require.Error(t, c.members[1].hear(0, &wire.Message{Vote: &wire.Vote{Vote: vote, Onward: onward}}))
	isCarried := func(_ int, m *wire.Message) bool { return m.Vote != nil && m.Vote.Carried }
	require.False(t, c.isOnItsWay(isCarried))
	require.NoError(t, c.members[3].hear(0, &wire.Message{Vote: &wire.Vote{Vote: genuine, Onward: onward}}))
	require.True(t, c.isOnItsWay(isCarried))
}

func TestARiderCannotRunUpItsCarriersDebtWithOthers(t *testing.T) {
	c := newCluster(t, 4)
	carrier := c.members[1]
	require.NoError(t, carrier.hear(0, &wire.Message{Ride: &wire.Ride{Position: firstRound}}))
	vote := c.vote(0, chain.Statement{Kind: chain.KindPrepare, Position: firstRound, Block: chain.Hash{1}})
	c.letters = nil
	for range 1000 {
		require.NoError(t, carrier.hear(0, &wire.Message{Vote: &wire.Vote{Vote: vote, Onward: []chain.PublicKey{keyOf(2).Public()}}}))
	}
	require.NotEmpty(t, c.letters)
	require.Less(t, len(c.letters), 10)
}

func TestAnOverdueCertificateSetsOffFewQuestions(t *testing.T) {
	c := newCluster(t, 4*standing.AskedAtOnce)
	asked := 0
	// Nothing arrives, as on a machine that is far too slow.
	c.loses = func(l letter, m *wire.Message) bool {
		if l.from == 0 && m.Status != nil {
			asked++
		}
		return true
	}
	c.pass(1500 * time.Millisecond)
	require.False(t, c.members[0].CaughtUp())
	require.Positive(t, asked)
	require.Less(t, asked, len(c.members)-1)
	// It goes on so: a few for its standing, one in turn, and now and then a few with its repeated skip.
	for range 10 {
		asked = 0
		c.pass(time.Second)
		require.LessOrEqual(t, asked, 2*standing.AskedAtOnce+1)
	}
}

func TestAStalledLedgerOfManyStaysReadable(t *testing.T) {
	c := newCluster(t, 4*standing.AskedAtOnce)
	// Without votes nobody is heard unless asked, as on a ledger that has halted.
	c.loses = func(_ letter, m *wire.Message) bool { return m.Vote != nil }
	for range 100 {
		c.pass(100 * time.Millisecond)
		require.True(t, c.members[0].CaughtUp())
	}
}

func TestANodeWhoseTransactionsArePassedOverSaysSo(t *testing.T) {
	c := newCluster(t, 7)
	m := c.anyBut(c.leaderAt(4), c.leaderAt(5), c.leaderAt(6))
	c.loses = func(_ letter, message *wire.Message) bool { return message.Forward != nil }
	m.take(c.payments(1)...)
	c.reach(4)
	require.False(t, m.Status().Stranded, "one leader may be a censor")
	c.reach(5)
	require.True(t, m.Status().Stranded)
	c.loses = nil
	c.reach(7)
	require.False(t, m.Status().Stranded)
}

func TestALateAnswerToAnEarlierSearchStillFindsACarrier(t *testing.T) {
	c := newCluster(t, crowd)
	c.loses = func(_ letter, message *wire.Message) bool { return message.Part != nil && message.Part.Height == 5 }
	c.reach(4)
	m := c.anyBut(c.comingLeader())
	var asked [2][]int
	c.loses = func(l letter, message *wire.Message) bool {
		if seek := message.Seek; seek != nil && l.from == m.index && seek.Proposal {
			asked[1] = append(asked[1], l.to)
		} else if seek != nil && l.from == m.index {
			asked[0] = append(asked[0], l.to)
		}
		return l.to == m.index || message.Vote != nil
	}
	_, _, proposal := c.nextProposal()
	c.until(func() bool { return len(asked[1]) > 0 && len(c.letters) == 0 })
	slow := slices.DeleteFunc(asked[0], func(index int) bool { return slices.Contains(asked[1], index) })[0]
	require.NoError(t, m.hear(slow, &wire.Message{Brought: &wire.Brought{Proposal: proposal}}))
	require.Equal(t, []int{slow}, m.receivers(func(message *wire.Message) bool { return message.Ride != nil }))
}

func TestAStalledLedgerStaysReadableThoughMostAreFrozen(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a large set on one goroutine")
	}
	t.Parallel()
	const validators, alive = 150, 60
	c := newCluster(t, validators)
	c.loses = func(l letter, _ *wire.Message) bool { return l.from >= alive || l.to >= alive }
	// Until it knows who is frozen, a node may take a wave of those for a cut.
	c.pass(20 * time.Second)
	for range 20 {
		c.pass(500 * time.Millisecond)
		for _, m := range c.members[:alive] {
			require.True(t, m.CaughtUp(), "member %d at %v", m.index, c.now)
		}
	}
}

// roundsAfterReturn has a validator that every quorum needs come back with one link, and returns the latest round of that height.
func roundsAfterReturn(t *testing.T, start func(c *cluster, old *member) *member) (latest uint32) {
	const validators, quorum = 24, 17
	c := newCluster(t, validators)
	for _, down := range c.members[quorum:] {
		c.isolate(down)
	}
	c.members = c.members[:quorum]
	c.reach(18)
	c.pass(600 * time.Millisecond)
	old, hub := c.members[2], c.members[3]
	c.isolate(old)
	old.Stop()
	require.NoError(t, old.Close())
	later := slices.Clone(c.members[old.index+1:])
	c.members = c.members[:old.index]
	restarted := start(c, old)
	c.members = append(c.members, later...)
	c.link(restarted, hub)

	c.until(func() bool {
		latest = max(latest, hub.Status().Round)
		return hub.Head().Height > 18
	})
	return latest
}

// Its own skips would end one round after another while the answers are on their way, and timeouts grow with the round.
func TestANeededValidatorThatRestartsBehindACutSkipsFewRounds(t *testing.T) {
	latest := roundsAfterReturn(t, func(c *cluster, old *member) *member { return c.startOn(old.disk, keyOf(old.index)) })
	require.LessOrEqual(t, latest, uint32(4))
}

func TestANeededValidatorThatIsWipedBehindACutSkipsFewRounds(t *testing.T) {
	latest := roundsAfterReturn(t, func(c *cluster, old *member) *member {
		m, _ := c.startWiped(keyOf(old.index))
		return m
	})
	require.LessOrEqual(t, latest, uint32(4))
}

func TestFaultyCallersDoNotUseUpACarriersRollCalls(t *testing.T) {
	t.Parallel()
	const validators, faulty = 25, 8
	c := newCluster(t, validators)
	carrier := c.members[validators-1]
	isCarried := func(caller int) bool {
		c.letters = nil
		call := &wire.Call{Nonce: chain.Hash{byte(caller), 1}, Onward: []chain.PublicKey{keyOf(validators - 2).Public()}}
		require.NoError(t, carrier.hear(caller, &wire.Message{Call: call}))
		return len(carrier.receivers(func(m *wire.Message) bool { return m.Call != nil })) > 0
	}
	// Each of those has had its turn within the first two seconds.
	for tick := range 24 {
		for caller := range 2 * faulty {
			isCarried(caller % faulty)
		}
		if tick >= 8 && tick%4 == 0 {
			require.True(t, isCarried(faulty+tick/4), "at tick %d", tick)
		}
		c.letters = nil
		c.pass(time.Second / 4)
	}
}
