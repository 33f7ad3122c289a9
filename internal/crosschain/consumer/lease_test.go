package consumer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
)

func TestALeaseRunsOutAndTheConsumerResumesWhenItsRelayReturns(t *testing.T) {
	n, quill := start(t, 150)
	quill.Cut = true
	n.Run(29 * chain.Second)
	last := pay(quill)
	n.Step()
	require.NotZero(t, last.Height, "a block exactly trust_period after its P is within the lease")

	late := pay(quill)
	for i := range 10 {
		n.Do("alice", delegate(ledgertest.Validator(i), 7))
	}
	require.Equal(t, last.Height, quill.Head().Height, "without a packet there is no block")
	require.ErrorIs(t, quill.MakeBlock(), ledger.ErrHalted)
	for _, other := range n.Consumers[1:] {
		require.Equal(t, n.Provider.Head().Height, other.Head().Height)
	}

	quill.Cut = false
	n.Step()
	requireCaughtUp(t, n, quill)
	require.Zero(t, late.Height, "the hand-over is signed by the stale set, so it holds no transaction")
	n.Step()
	require.Equal(t, last.Height+2, late.Height)
}

func TestHourOldPacketsFedSlowlyKeepNothingAlive(t *testing.T) {
	n, quill := start(t, 7)
	quill.Stopped = true
	signers, p := quill.Head().NextSigners.Hash(), quill.Head().NextProviderHeight
	var packets []*chain.Delivery
	for i := range 20 {
		n.Do("alice", delegate(ledgertest.Validator(i%7), 5))
		packets = append(packets, n.Provider.PacketFor(quill))
	}
	n.Step()
	heartbeat := n.Provider.PacketFor(quill)
	n.Now = n.Now.Add(chain.Hour)

	payment := pay(quill)
	for _, packet := range packets {
		n.Now = n.Now.Add(chain.Second)
		quill.Offer(packet)
		require.NoError(t, quill.MakeBlock())
		require.Equal(t, []any{signers, p}, []any{quill.Head().NextSigners.Hash(), quill.Head().NextProviderHeight})
	}
	require.Zero(t, payment.Height)
	require.ErrorIs(t, quill.Try(heartbeat), ledger.ErrRedundant, "an old heartbeat makes not even a hand-over")
	inbox, _ := quill.Inbox(chain.ProviderID)
	require.Equal(t, n.Provider.Head().NextSigners.Hash(), inbox.Trusted.Hash(), "trust has moved on, though the signers have not")

	quill.Restart()
	quill.Stopped = false
	n.Step()
	requireCaughtUp(t, n, quill)
	require.False(t, quill.Halted())
}

func TestAPacketMovesPUpToExactlyTrustPeriodOld(t *testing.T) {
	for age, moves := range map[chain.Duration]bool{30 * chain.Second: true, 30*chain.Second + 1: false} {
		n, quill := start(t, 4)
		quill.Stopped = true
		height := n.Do("alice", delegate("v1", 5))
		n.Now = n.Now.Add(age)
		n.Provider.Relay(quill)
		require.NoError(t, quill.MakeBlock())
		require.Equal(t, moves, quill.Head().NextProviderHeight == height)
	}
}

func TestAPacketFromAProviderWhoseTimeIsAheadIsFresh(t *testing.T) {
	n, quill := start(t, 4)
	quill.Stopped = true
	behind := n.Now + 1
	n.Run(3 * chain.Second)
	ahead := n.Now
	n.Now = behind
	n.Provider.Relay(quill)
	require.NoError(t, quill.MakeBlock())
	require.Equal(t, n.Provider.Head().Height, quill.Head().NextProviderHeight)
	require.Equal(t, ahead.Add(30*chain.Second), quill.Head().LeaseEnd)
}

func TestNoHeartbeatExtendsALeasePastTheNoticeOfRetirement(t *testing.T) {
	n, quill := start(t, 4)
	n.Pass(provider.Motion{Retire: new(quill.ID())})
	end := n.Now.Add(30 * chain.Second)
	n.Run(40 * chain.Second)
	require.Equal(t, end, quill.Head().Time)
	require.Equal(t, end, quill.Head().LeaseEnd)
	n.Provider.Relay(quill)
	require.ErrorIs(t, quill.MakeBlock(), ledger.ErrRetired)
	require.False(t, n.Consumer("tessel").Head().Retiring)
}

func TestAConsumerThatLearnsOfItsNoticeLateMakesOnlyThatHandOver(t *testing.T) {
	n, quill := start(t, 4)
	quill.Cut = true
	n.Pass(provider.Motion{Retire: new(quill.ID())})
	n.Run(40 * chain.Second)
	height, payment := quill.Head().Height, pay(quill)
	quill.Cut = false
	n.Run(5 * chain.Second)
	require.Equal(t, height+1, quill.Head().Height)
	require.Zero(t, payment.Height)
	require.ErrorIs(t, quill.MakeBlock(), ledger.ErrRetired)
}
