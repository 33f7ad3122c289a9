package engine_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

// A validator speaks to most others only when it skips or leads, so a wrong verdict would stand until its turn.
func TestAValidatorThatWasNotNeededForASkipIsNotTakenForDead(t *testing.T) {
	c := newCluster(t, 7)
	c.until(func() bool {
		head := c.members[0].Head()
		next := c.leaderAt(head.Height + 2)
		return len(c.letters) == 0 && next != c.leaderOf(0) && next != c.leaderOf(1)
	})
	height := c.members[0].Head().Height + 1
	bystander := c.leaderAt(height + 1)
	entry, skippers := c.anyBut(bystander, c.leaderOf(1), c.leaderAt(height+2)), c.allBut(bystander)
	forwarded := 0
	c.loses = func(l letter, m *wire.Message) bool {
		if m.Forward != nil && l.to == bystander.index {
			forwarded += len(m.Forward.Txs)
		}
		// A bystander that collects skips passes their certificate on, and others count on that.
		return l.from == bystander.index && m.Status == nil && (m.Certificate == nil || m.Certificate.Kind != chain.KindSkip) || m.Status != nil && m.Status.Ask
	}
	c.now++
	skip := chain.Statement{Kind: chain.KindSkip, Position: chain.Position{Height: height}}
	for _, seat := range skippers {
		for _, from := range slices.DeleteFunc(slices.Clone(skippers), func(from int) bool { return from == seat }) {
			require.NoError(t, c.members[seat].hear(from, &wire.Message{Vote: &wire.Vote{Vote: c.vote(from, skip)}}))
		}
	}
	require.NoError(t, bystander.hear(skippers[0], &wire.Message{Certificate: c.certify(skip, skippers...)}))
	c.reach(height)

	entry.take(c.payments(1)...)
	c.pass(0)
	require.Equal(t, 1, forwarded)
}

// A region that returns is linked at once, and needs seconds to catch up.
func TestALeaderThatSaysItIsBehindIsNotWaitedForUntilItAttends(t *testing.T) {
	for _, attends := range []bool{false, true} {
		c := newCluster(t, 7)
		c.reach(6)
		var height uint64
		c.until(func() bool {
			height = c.members[0].Head().Height + 3
			return len(c.letters) == 0 && c.leaderAt(height) != c.leaderAt(height-1) && c.leaderAt(height) != c.leaderAt(height-2)
		})
		trailer, witness := c.leaderAt(height), c.leaderAt(height-2)
		c.loses = func(l letter, _ *wire.Message) bool { return l.from == trailer.index && !attends }
		c.reach(height - 2)
		for _, seat := range c.allBut(trailer) {
			require.NoError(t, c.members[seat].hear(trailer.index, &wire.Message{Status: &wire.Status{Rules: chain.NewestRules, Position: chain.Position{Height: 1}}}))
		}

		c.until(func() bool { return witness.Head().Height == height-1 })
		entered := c.now
		c.until(func() bool { return witness.Status().Round > 0 || witness.Head().Height == height })
		require.Equal(t, attends, witness.Head().Height == height, "whether it kept its turn")
		require.Equal(t, attends, c.now > entered, "whether the others waited")
	}
}
