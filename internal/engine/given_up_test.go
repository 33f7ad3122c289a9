package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/knownbug"
	"harbor/internal/p2p/wire"
)

// A vote can name only a block that the voters' nodes have as final.
func TestTheValidatorsThatAreLeftCanEndALedgerAtASavedBlockOnWhichTheyAreLocked(t *testing.T) {
	c := newCluster(t, 4)
	next, hasCommitted := c.members[0].Head().Height+2, map[int]bool{}
	c.loses = func(l letter, m *wire.Message) bool {
		if m.Vote != nil && m.Vote.Vote.Kind == chain.KindCommit && m.Vote.Vote.Height == next {
			hasCommitted[l.from] = true
			return l.to < 2
		}
		return l.from >= 2 && l.to < 2 && c.members[l.from].Head().Height >= next
	}
	c.until(func() bool { return c.members[2].Head().Height == next && hasCommitted[0] && hasCommitted[1] })
	saved := c.members[2].Head().Hash

	// Both that saw the certificate are gone for good.
	c.loses = func(l letter, _ *wire.Message) bool { return l.from >= 2 || l.to >= 2 }
	c.pass(10 * time.Second)
	c.retired = true
	c.closers(c.members[:2]...)
	require.GreaterOrEqual(t, c.members[0].Head().Height, next-1)
	knownbug.Expect(t, "vote-gives-up-locked-block", func(t require.TestingT) { require.Equal(t, saved, c.members[0].Head().Hash) })
}
