package node

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/engine"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk/memdisk"
	"harbor/light"
)

// stoodStill returns a founder's configuration and an empty store. What its consent vouches for goes to kept.
func stoodStill(t *testing.T, n *ledgertest.Network, kept *light.Checkpoint) (Config, *blockstore.Store) {
	blocks, err := blockstore.Open(memdisk.New(), blockstore.Options{})
	require.NoError(t, err)
	first, err := light.CheckpointOf(n.Provider.Genesis)
	require.NoError(t, err)
	return Config{
		Genesis: n.Provider.Genesis, Checkpoint: &first, TrustFor: chain.Hour, Log: slog.New(slog.DiscardHandler),
		keys: []chain.PublicKey{ledgertest.SigningKey("v0").Public()}, Consent: Consent{Keep: func(c light.Checkpoint) error { *kept = c; return nil }},
	}, blocks
}

func TestAConsentVouchesForTheSetOfItsOwnBlockAlone(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{})
	n.Do("alice", ledgertest.Delegate("v1", 200))
	n.Step()
	var kept light.Checkpoint
	config, blocks := stoodStill(t, n, &kept)
	for _, b := range n.Provider.Blocks {
		record := &blockstore.Record{CertifiedHeader: b.CertifiedHeader, Body: b.Body.Encode(), Signers: b.Signers}
		for i := range b.Results {
			record.Results = append(record.Results, codec.Encode(&b.Results[i]))
		}
		require.NoError(t, blocks.Append(record))
	}
	last, later := n.Provider.Last(), n.Now.Add(chain.Day)
	config.Consent.Time = later
	for _, other := range []chain.Hash{n.Provider.Genesis.Network, last.Header.Parent} {
		config.Consent.Block = other
		_, err := config.checkTrust(blocks, later)
		require.Error(t, err)
		require.Zero(t, kept)
	}
	config.Consent.Block = last.Certificate.Block
	_, err := config.checkTrust(blocks, later.Add(chain.Minute))
	require.NoError(t, err)
	require.Equal(t, later, kept.Time)
	require.Equal(t, last.Header.Height-1, kept.ProviderHeight)
	require.Equal(t, last.Signers.Hash(), kept.Set.Hash())

	wiped, empty := stoodStill(t, n, new(light.Checkpoint))
	wiped.Checkpoint, wiped.Consent.Block, wiped.Consent.Time = &kept, n.Provider.Genesis.Network, later.Add(chain.Day)
	_, err = wiped.checkTrust(empty, later.Add(chain.Minute))
	require.NoError(t, err)
	_, err = wiped.checkTrust(empty, later.Add(chain.Day))
	require.ErrorContains(t, err, "get a newer file", "a home that has seen a later set never goes back to the founders")
	require.NotContains(t, err.Error(), n.Provider.Genesis.Network.String())
}

func TestFoundersWhoNeverMadeABlockCanConsentToTheGenesis(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{})
	var kept light.Checkpoint
	config, empty := stoodStill(t, n, &kept)
	later := n.Now.Add(chain.Day)
	_, err := config.checkTrust(empty, later)
	require.ErrorContains(t, err, "resume-network "+n.Provider.Genesis.Network.String())
	config.Consent.Block, config.Consent.Time = n.Provider.Genesis.Network, later
	_, err = config.checkTrust(empty, later)
	require.NoError(t, err)
	require.Equal(t, later, kept.Time)
}

func TestAConsentThatIsAheadOfTheClockCountsForNothing(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{})
	var kept light.Checkpoint
	config, empty := stoodStill(t, n, &kept)
	config.Consent.Block, config.Consent.Time = n.Provider.Genesis.Network, n.Now.Add(2*chain.Day)
	_, err := config.checkTrust(empty, n.Now.Add(chain.Day))
	require.ErrorContains(t, err, "get a newer file")
	require.Zero(t, kept)

	running := startAlone(t)
	running.with(func(*engine.Engine) {
		running.config.Consent.Time, running.vouchedAt = n.Now, n.Now
		running.stopIfUntrusted(n.Now - 1)
	})
	require.ErrorContains(t, running.Err(), "set back")
}
