package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/p2p/wire"
)

// payees are each paid once early, and once when only an old block names them.
// With few, one validator may by chance lead round 1 of all their heights.
const payees = 16

// payEach pays the payees in a block each, and returns the leaders of those that came after round 0.
func (s script) payEach(through *node) (later []string) {
	s.t.Helper()
	c := through.ledger
	for i := range byte(payees) {
		o := s.sign(c, users[0], "", chain.Minute, payments.Pay.With(payments.Payment{To: chain.Address{1, i}, Amount: 1}))
		s.await("the payment is taken", func() bool { return through.take(o) })
		s.await("the payment is saved", func() bool { return c.savedAt[o.ID] != 0 })
		if block := c.blocks[c.savedAt[o.ID]]; block.Certificate.Round > 0 {
			later = append(later, block.Header.Leader)
		}
	}
	return later
}

func TestARestartedValidatorReadsPartsThatReferToBlocksBeforeItsSnapshot(t *testing.T) {
	t.Parallel()
	s := newScript(t, calmPlan(4, 0))
	c := s.provider()
	s.payEach(c.nodes[0])
	s.grow(c, 2*s.plan.snapshotStep)
	n := c.nodes[1]
	n.kill()
	n.start()
	s.awaitLevel(n)
	s.payEach(c.nodes[0])
	work := &n.process.meter.work
	require.Zero(t, work.Unread.Load())
	require.Positive(t, work.PartTxs.Load())
}

func TestALedgerGoesOnWhenItsQuorumNeedsAValidatorThatLacksTheRecentBlocks(t *testing.T) {
	t.Parallel()
	s := newScript(t, calmPlan(4, 0))
	c := s.provider()
	s.payEach(c.nodes[0])
	paidAt := c.height()
	s.mesh.sieves.add(func(_, _ *node, m *wire.Message) bool {
		return m.Block != nil && m.Block.Header != nil && len(m.Block.Body) > 0 && m.Block.Height <= paidAt
	})
	n := c.nodes[1]
	s.leftBehind(n)
	s.awaitLevel(n)
	require.Equal(t, 1, s.counts.Reached["snapshot from peers"])
	s.grow(c, 2)
	c.nodes[2].kill()
	others := slices.DeleteFunc(s.payEach(c.nodes[0]), func(leader string) bool { return leader == n.validator.name })
	require.NotEmpty(t, others, "a payment need not wait until that validator leads")
	require.Positive(t, n.process.meter.work.Unread.Load())
}
