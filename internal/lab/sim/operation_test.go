package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger"
	"harbor/internal/p2p/wire"
)

func TestNodesWhoseProgramComputesAnotherStateStopAndSayWhy(t *testing.T) {
	t.Parallel()
	p := calmPlan(7, 1)
	oddProgram := *payments.Application
	oddProgram.Operations = []app.AnyOperation{app.NewOperation(payments.Pay.Kind(), func(c *app.Context, p payments.Payment) error {
		return c.Transfer(c.Sender, p.To, p.Amount+1)
	})}
	p.validators[0].program, p.validators[1].program = &oddProgram, &oddProgram
	s := newScript(t, p)
	c := s.ledgers[1]
	odd, backups := c.nodes[:2], backUp(c.nodes)
	for _, n := range odd {
		n.mayStop = true
	}
	s.payThrough(c.nodes[2])
	allStop := func() {
		s.await("the odd nodes stop", func() bool { return odd[0].stopped != nil && odd[1].stopped != nil })
		for _, n := range odd {
			require.ErrorIs(t, n.stopped, ledger.ErrDiverged)
			require.ErrorContains(t, n.stopped, "install the version that they run")
		}
	}
	allStop()

	// Their operators roll their data back, first without the right program and then with it.
	for _, n := range odd {
		s.restartFrom(n, backups[n].Clone())
	}
	allStop()
	for _, n := range odd {
		n.validator.program, n.mayStop = nil, false
		s.restartFrom(n, backups[n])
	}
	s.recovers()
}

func TestANodeThatLacksAVotedVersionStopsCleanly(t *testing.T) {
	t.Parallel()
	p := calmPlan(4, 1)
	newer := *payments.Application
	newer.Version = 2
	for i := range p.validators[:3] {
		p.validators[i].program = &newer
	}
	s := newScript(t, p)
	c := s.ledgers[1]
	late := c.nodes[3]
	late.mayStop = true
	motion := provider.Motion{Terms: &provider.TermsChange{Ledger: c.genesis.Ledger, Version: 2}}
	for _, v := range s.validators {
		require.True(t, s.nodes[0].take(s.sign(s.provider(), v.name, "", chain.Minute, provider.Vote.With(provider.Ballot{Validator: v.name, Motion: motion}))))
	}
	s.await("it stops", func() bool { return late.stopped != nil })
	require.ErrorIs(t, late.stopped, ledger.ErrUnsupportedVersion)
	last := late.saved
	s.grow(c, 3)

	late.start()
	s.await("it stops again", func() bool { return late.stopped != nil })
	require.ErrorContains(t, late.stopped, "needs version 2 of payments")
	require.Equal(t, last, late.saved)

	late.validator.program, late.mayStop = &newer, false
	late.start()
	s.recovers()
}

func downtimePlan(validators int) plan {
	p := calmPlan(validators, 1)
	p.settings.DowntimeWindow, p.settings.DowntimeSlash = 20, chain.Percent
	return p
}

func (s script) attended(n *node, blocks int) (count int) {
	for _, b := range n.ledger.blocks[len(n.ledger.blocks)-blocks:] {
		if seat, _ := b.parent().signers.ByName(n.validator.name); b.body.Attendance.Has(seat) {
			count++
		}
	}
	return count
}

func TestASlowButLiveValidatorKeepsItsAttendanceEvenWithACensorAbout(t *testing.T) {
	t.Parallel()
	s := newScript(t, withCheat(downtimePlan(7), censor))
	// Every quorum is complete long before its vote comes.
	slow := s.validators[0]
	for _, n := range slow.nodes {
		n.distance = 150 * time.Millisecond
	}
	s.grow(s.ledgers[1], 45)
	require.False(t, s.stake.IsPunished(slow.name))
	for _, n := range slow.nodes {
		require.Greater(t, s.attended(n, 30), 15, n.name)
	}
}

func TestShortBlocksWaitForAttendanceOnlyWhileSomeoneIsAbsent(t *testing.T) {
	t.Parallel()
	p := calmPlan(4, 0)
	p.latency, p.settings.BlockInterval = 0, 10*chain.Millisecond
	s := newScript(t, p)
	start := s.now
	s.grow(s.provider(), 80)
	require.Less(t, s.now-start, 1500*time.Millisecond)

	slow := s.nodes[0]
	slow.distance = 40 * time.Millisecond
	s.grow(s.provider(), 100)
	require.GreaterOrEqual(t, s.attended(slow, 80), 8)
}

func TestAValidatorThatIsDownGetsOnePenalty(t *testing.T) {
	t.Parallel()
	s := newScript(t, downtimePlan(5))
	absent := s.validators[0]
	for _, n := range absent.nodes {
		n.kill()
	}
	s.await("it is banned", func() bool { return s.stake.IsPunished(absent.name) })
	for _, n := range absent.nodes {
		n.start()
	}
	s.recovers()
	require.Equal(t, 1, s.counts.Reached["penalty for "+provider.OffenceDowntime])
}

func TestAJunkSignatureNeverCountsAsAttendance(t *testing.T) {
	t.Parallel()
	s := newScript(t, calmPlan(4, 0))
	forger := s.nodes[3]
	forger.validator.cheat = func(e *end, m *wire.Message) bool {
		if castsVote(m, chain.KindCommit) {
			junk := votesIn(m)[0]
			junk.Signature[0]++
			e.post(&wire.Message{Vote: &wire.Vote{Vote: junk}})
		}
		return castsVote(m, chain.KindCommit) || m.Proposal != nil || m.Certificate != nil
	}
	s.grow(s.provider(), 12)
	require.Zero(t, s.attended(forger, 10))
}

func TestFirstRoundsSucceedWhenEveryBlockIsOfTheLargestSize(t *testing.T) {
	if testing.Short() {
		t.Skip("it signs and runs eighty megabytes of transactions")
	}
	t.Parallel()
	p := calmPlan(5, 0)
	p.latency = 120 * time.Millisecond
	s := newScript(t, p)
	c := s.provider()
	s.pass(time.Second)
	// Blocks reach the largest size in steps, which take up the first two blocks' worth.
	const blocks = 4
	blockBytes := chain.MostTxBytes(chain.GuardedRules)
	orders := s.bulk(c, blocks*blockBytes/len(s.bulk(c, 1)[0].Raw)+500)
	first := c.height() + 1
	// The pools do not hold them all, so the rest come as blocks make room.
	waiting := 2 * blockBytes / len(orders[0].Raw)
	for i, batch := range slices.Collect(slices.Chunk(orders, 500)) {
		entry := c.nodes[i%len(c.nodes)]
		s.await("there is room", func() bool { return i*500-len(c.savedAt) < waiting && entry.process.head == c.height() })
		for tries := 0; !entry.take(batch...); tries++ {
			require.Less(t, tries, blocks, "the door stays shut, though these blocks could take all that waits")
			s.grow(c, 1)
		}
	}
	s.await("all are saved", func() bool { return len(c.savedAt) == len(orders) })
	full := 0
	for _, b := range c.blocks[first:] {
		require.Zero(t, b.Certificate.Round)
		if len(b.txs)*len(orders[0].Raw) > blockBytes*9/10 {
			full++
		}
	}
	require.Positive(t, full)
}
