package node

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk/memdisk"
	"harbor/light"
)

func TestANodeDoesNotStartFromWhatIsTooOldOrContradictsItsCheckpoint(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{})
	n.Now = n.Now.Add(chain.Day)
	n.Step()
	first := n.Provider.Last()
	empty, err := blockstore.Open(memdisk.New(), blockstore.Options{})
	require.NoError(t, err)
	held, err := blockstore.Open(memdisk.New(), blockstore.Options{})
	require.NoError(t, err)
	require.NoError(t, held.Append(&blockstore.Record{
		CertifiedHeader: first.CertifiedHeader, Body: first.Body.Encode(), Signers: first.Signers, Results: [][]byte{codec.Encode(&first.Results[0])},
	}))
	checkpoint, err := light.CheckpointOf(n.Provider.Genesis)
	require.NoError(t, err)
	follower := Config{Genesis: n.Provider.Genesis, Checkpoint: &checkpoint, TrustFor: chain.Hour, Log: slog.New(slog.DiscardHandler)}
	validator := follower
	validator.Keys = []chain.PrivateKey{ledgertest.SigningKey("v0")}

	require.NoError(t, follower.checkTrust(empty, checkpoint.Time.Add(chain.Minute)))
	require.NoError(t, follower.checkTrust(held, n.Now))
	require.ErrorContains(t, follower.checkTrust(held, n.Now.Add(chain.Day)), "get a newer file")
	require.ErrorContains(t, validator.checkTrust(empty, n.Now), "get a newer file")
	require.NoError(t, validator.checkTrust(held, n.Now.Add(chain.Day)), "a network must be able to resume after any outage")
	standby := follower
	standby.Keys = []chain.PrivateKey{ledgertest.SigningKey("unseated")}
	require.ErrorContains(t, standby.checkTrust(held, n.Now.Add(chain.Day)), "get a newer file")

	checkpoint.ProviderHeight, checkpoint.Set = 1, first.Signers
	require.NoError(t, validator.checkTrust(held, n.Now))
	checkpoint.Set, err = chain.NewSet(first.Signers.Members()[1:])
	require.NoError(t, err)
	require.ErrorContains(t, validator.checkTrust(held, n.Now), "false history")
}

func TestAFollowerThatIsCutOffStopsWhenItsTrustEnds(t *testing.T) {
	config := startAlone(t).config
	checkpoint, err := light.CheckpointOf(config.Genesis)
	require.NoError(t, err)
	config.Dir, config.Keys, config.Checkpoint, config.TrustFor = t.TempDir(), nil, &checkpoint, chain.Second
	checkpoint.Time = chain.TimeOf(time.Now().Add(2 * time.Second))
	follower, err := Start(config)
	// On a very slow machine the trust has ended before the start.
	if err == nil {
		select {
		case <-follower.Done():
		case <-time.After(time.Minute):
		}
		err = follower.Err()
		require.NoError(t, follower.Close())
	}
	require.ErrorContains(t, err, "get a newer file")
}
