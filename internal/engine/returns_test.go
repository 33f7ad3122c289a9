package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
