package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/engine"
	"harbor/internal/p2p/wire"
)

func TestANodeThatHearsNobodyStopsBeingCaughtUpUntilItDoes(t *testing.T) {
	for name, isFollower := range map[string]bool{"a validator": false, "a follower": true} {
		for how, unlinks := range map[string]bool{" in silence": false, " without links": true} {
			t.Run(name+how, func(t *testing.T) {
				c, m := newFollower(t)
				if !isFollower {
					m = c.members[0]
				}
				others := c.allBut(m)
				c.loses = func(l letter, _ *wire.Message) bool { return l.from == m.index || l.to == m.index }
				for _, other := range others {
					if unlinks {
						c.unlink(m, c.members[other])
					}
				}
				c.pass(5 * time.Second)
				require.False(t, m.CaughtUp())
				require.Equal(t, engine.RefusedCatchingUp, m.submit(c.payments(1)[0].Raw)[0].Err.Code)

				c.loses = nil
				for _, other := range others {
					c.unlink(m, c.members[other])
					c.link(m, c.members[other])
				}
				c.pass(3 * time.Second)
				require.True(t, m.CaughtUp())
				require.Equal(t, c.members[1].Head().Height, m.Head().Height)
			})
		}
	}
}

func TestANodeThatWasFrozenIsNotCaughtUpAsItWakes(t *testing.T) {
	c := newCluster(t, 4)
	c.now += time.Minute
	require.False(t, c.members[0].CaughtUp())
	c.members[0].Tick()
	require.False(t, c.members[0].CaughtUp())
}

// requireReadable lets half a minute pass, in which members must be caught up at every moment.
func (c *cluster) requireReadable(members ...*member) {
	end := c.now + 30*time.Second
	c.until(func() bool {
		for _, m := range members {
			require.True(c.t, m.CaughtUp(), "member %d at %v", m.index, c.now)
		}
		return c.now >= end
	})
}

func TestAStalledLedgerStaysReadableWhereOverAThirdIsHeard(t *testing.T) {
	c, follower := newFollower(t)
	c.loses = func(l letter, _ *wire.Message) bool { return l.from == 2 || l.from == 3 }
	c.requireReadable(c.members[0], c.members[1], follower)
	require.True(t, c.members[0].Status().Stalled)
}

func TestAHaltedLedgerStaysReadable(t *testing.T) {
	c, _ := newConsumerCluster(t)
	m := c.members[0]
	c.pass(m.Head().LeaseEnd.Since(m.Now()).Std() - 5*time.Second)
	c.requireReadable(c.members...)
	require.True(t, m.Status().Halted)
}
