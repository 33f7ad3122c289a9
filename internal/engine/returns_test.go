package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

func TestAValidatorThatIsSlowToRunItsBlocksDoesNotAskToBeSpared(t *testing.T) {
	c := &cluster{t: t, origin: providerOf(t, 4), snapshotStep: 1000}
	c.launch(4)
	m, entry := c.members[0], c.members[1]
	m.silence()
	c.pass(30 * time.Second)
	asks, before := 0, m.Head().Height
	c.loses = func(_ letter, message *wire.Message) bool {
		if message.Spare != nil {
			asks++
		}
		return false
	}
	m.slow = true
	for range 24 {
		entry.take(c.payments(40)...)
		if c.pass(time.Second / 2); len(m.held) > 0 {
			m.release()
		}
	}
	require.Greater(t, m.Head().Height, before)
	require.Greater(t, entry.Head().Height, m.Head().Height+10)
	require.Zero(t, asks)
}

func TestAValidatorCallsNoRollWhileItsLastLinksAreBeingMade(t *testing.T) {
	t.Parallel()
	const members, late = 20, 10
	c := newCluster(t, members)
	c.isolate(c.members[0])
	m, calls := c.start(keyOf(0)), 0
	c.loses = func(l letter, message *wire.Message) bool {
		if l.from == m.index && message.Call != nil {
			calls++
		}
		return false
	}
	for i, other := range c.members[1:members] {
		if c.link(m, other); i >= members-late-2 {
			c.pass(700 * time.Millisecond)
		}
	}
	require.Zero(t, calls)
	c.until(func() bool { return m.Status().Signing })
}

func TestOnlySomePeersSendAReturningValidatorTheirCertificatesUntilItAsksAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, crowd)
	c.reach(2)
	m := c.members[0]
	c.isolate(m)
	status := &wire.Status{Position: chain.Position{Height: m.Head().Height}, Ask: true, Rules: chain.NewestRules}
	senders := func() (count int) {
		for _, other := range c.members[1:] {
			c.letters = nil
			require.NoError(t, other.hear(m.index, &wire.Message{Status: status}))
			count += len(other.receivers(holdsCertificate))
		}
		return count
	}
	for _, other := range c.members[1:] {
		other.Linked(idOf(m.index), m.keys)
	}
	require.InDelta(t, 16, senders(), 8)
	require.Equal(t, crowd-1, senders())
}
