package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/wire"
	"harbor/light"
)

// The cluster stands for founders who have left, and have started old backups of their homes.
func TestANewNodeDoesNotFollowASetThatItsCheckpointHasReplaced(t *testing.T) {
	heirs := must(chain.NewSet([]chain.Validator{{Name: "heir", Power: 1000, Key: ledgertest.SigningKey("heir").Public()}}))
	for name, keys := range map[string][]chain.PrivateKey{"a follower": nil, "a wiped validator": {ledgertest.SigningKey("heir")}} {
		c := newCluster(t, 4)
		c.checkpoint = &light.Checkpoint{Network: c.genesis.Network, ProviderHeight: 6, Set: heirs}
		newcomer, founders := c.start(keys...), c.members[:4]
		for _, founder := range founders {
			c.link(founder, newcomer)
		}
		first := must(founders[0].Blocks().Record(1))
		require.NoError(t, newcomer.hear(0, &wire.Message{Certificate: &first.Certificate}))
		require.NoError(t, newcomer.hear(0, wire.NewCandidate(&first.Header, first.Body)))
		c.until(func() bool {
			require.False(t, newcomer.CaughtUp(), name)
			return founders[0].Head().Height == 30
		})
		require.Zero(t, newcomer.Head().Height, name)
	}
}
