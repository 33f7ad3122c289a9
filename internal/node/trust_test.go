package node

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/engine"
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
	validator.keys = []chain.PublicKey{ledgertest.SigningKey("v0").Public()}

	refusal := func(c Config, blocks *blockstore.Store, now chain.Time) error {
		_, err := c.checkTrust(blocks, now)
		return err
	}

	require.NoError(t, refusal(follower, empty, checkpoint.Time.Add(chain.Minute)))
	require.NoError(t, refusal(follower, held, n.Now))
	require.ErrorContains(t, refusal(follower, held, n.Now.Add(chain.Day)), "get a newer file")
	require.ErrorContains(t, refusal(validator, empty, n.Now), "get a newer file")
	later := n.Now.Add(chain.Day)
	require.ErrorContains(t, refusal(validator, held, later), "resume-network "+first.Certificate.Block.String())
	host := follower
	host.Shared, host.Validator = quietLine{}, "v0"
	require.ErrorContains(t, refusal(host, held, later), "resume-network "+first.Certificate.Block.String(), "its signer has not told it the keys yet")
	validator.Consent = Consent{Block: chain.Hash{1}, Time: later}
	require.Error(t, refusal(validator, held, later), "the consent is for another block")
	validator.Consent.Block = first.Certificate.Block
	require.NoError(t, refusal(validator, held, later), "a network must be able to resume after any outage")
	require.Error(t, refusal(validator, held, later.Add(chain.Day)), "a consent does not cover the next absence")
	standby := follower
	standby.keys = []chain.PublicKey{ledgertest.SigningKey("unseated").Public()}
	require.ErrorContains(t, refusal(standby, held, n.Now.Add(chain.Day)), "get a newer file")

	checkpoint.ProviderHeight, checkpoint.Set = 1, first.Signers
	require.NoError(t, refusal(validator, held, n.Now))
	checkpoint.Set, err = chain.NewSet(first.Signers.Members()[1:])
	require.NoError(t, err)
	require.ErrorContains(t, refusal(validator, held, n.Now), "false history")
}

func TestAFollowerThatIsCutOffStopsWhenItsTrustEnds(t *testing.T) {
	config := startAlone(t).config
	checkpoint, err := light.CheckpointOf(config.Genesis)
	require.NoError(t, err)
	config.Dir, config.OpenSigner, config.Checkpoint, config.TrustFor = t.TempDir(), nil, &checkpoint, chain.Second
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

func TestAValidatorThatOutlivesItsTrustStopsBeforeItsNextEvent(t *testing.T) {
	for name, key := range map[string]chain.PrivateKey{"in the set": aloneKey, "on standby": chain.NewPrivateKey()} {
		t.Run(name, func(t *testing.T) {
			n := startAlone(t, func(c *Config) {
				// The other half of the power never comes, so no block is made.
				c.Genesis.Validators = append(c.Genesis.Validators, chain.Validator{Name: "v1", Power: 1, Key: chain.NewPrivateKey().Public()})
				checkpoint, err := light.CheckpointOf(c.Genesis)
				require.NoError(t, err)
				c.signWith(t, key, true)
				c.Checkpoint, c.TrustFor = &checkpoint, chain.Hour
			})
			n.with(func(e *engine.Engine) {
				require.NoError(t, e.Err())
				n.config.TrustFor = chain.Millisecond
				time.Sleep(5 * time.Millisecond)
			})
			n.with(func(e *engine.Engine) { require.Error(t, e.Err()) })
			require.ErrorContains(t, n.Err(), "get a newer file")
		})
	}
}

func TestARenewedCheckpointKeepsANodeRunningButVouchesOnlyForItsOwnSet(t *testing.T) {
	strangers, err := chain.NewSet([]chain.Validator{{Name: "v9", Power: 1, Key: chain.NewPrivateKey().Public()}})
	require.NoError(t, err)
	for name, test := range map[string]struct {
		change        func(*light.Checkpoint)
		runs, answers bool
	}{
		"the same set":    {func(*light.Checkpoint) {}, true, true},
		"another set":     {func(c *light.Checkpoint) { c.Set = strangers }, true, false},
		"too old as well": {func(c *light.Checkpoint) { c.Time -= chain.Time(2 * chain.Hour) }, false, false},
		"another network": {func(c *light.Checkpoint) { c.Network[0]++ }, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			later := chain.TimeOf(time.Now()).Add(chain.Day)
			n := startAlone(t, func(c *Config) {
				first, err := light.CheckpointOf(c.Genesis)
				require.NoError(t, err)
				renewed := light.Checkpoint{Network: first.Network, ProviderHeight: 100, Time: later, Set: first.Set}
				test.change(&renewed)
				c.Checkpoint, c.TrustFor = &first, chain.Hour
				c.Renewed = func() (*light.Checkpoint, chain.Duration) { return &renewed, chain.Hour }
			})
			require.Eventually(t, func() bool { return n.Service().Status().CaughtUp }, time.Minute, 10*time.Millisecond)
			n.with(func(e *engine.Engine) {
				n.stopIfUntrusted(later)
				require.Equal(t, test.runs, e.Err() == nil)
				require.Equal(t, test.answers, test.runs && e.Status().CaughtUp)
			})
		})
	}
}

func TestANodeTrustsNoLongerThanItsNewestBlocksPeriodsAllow(t *testing.T) {
	n := startAlone(t, func(c *Config) {
		c.Genesis.Validators = append(c.Genesis.Validators, chain.Validator{Name: "v1", Power: 1, Key: chain.NewPrivateKey().Public()})
		checkpoint, err := light.CheckpointOf(c.Genesis)
		require.NoError(t, err)
		// The profile is from before a vote for shorter periods.
		c.Checkpoint, c.TrustFor = &checkpoint, 10*c.Genesis.Settings.TrustFor()
	})
	allowed := n.config.Genesis.Time.Add(n.config.Genesis.Settings.TrustFor())
	n.with(func(e *engine.Engine) {
		n.stopIfUntrusted(allowed)
		require.NoError(t, e.Err())
		n.stopIfUntrusted(allowed + 1)
	})
	require.ErrorContains(t, n.Err(), "get a newer file")
}
