package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/engine"
	"harbor/internal/genesis/firststate"
	"harbor/internal/signer"
	"harbor/internal/storage/disk"
)

// aloneKey is the signing key of startAlone's validator, and that of its one account.
var aloneKey = chain.NewPrivateKey()

// signWith gives a node a signer in its own process, on a record that outlasts it. Without isNew, that record has been lost.
func (c *Config) signWith(t *testing.T, key chain.PrivateKey, isNew bool) (record disk.FS) {
	folder, err := disk.OpenDir(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, folder.Close()) })
	if isNew {
		require.NoError(t, signer.Create(folder, key.Public()))
	}
	c.OpenSigner = func(isRetired func() bool) (Signer, error) {
		return signer.Open(signer.Config{Disk: folder, Genesis: c.Genesis, Keys: []chain.PrivateKey{key}, Retired: isRetired})
	}
	return folder
}

func aloneConfig(t *testing.T) Config {
	key, settings := aloneKey, chain.DefaultSettings()
	settings.BlockInterval = 20 * chain.Millisecond
	file, err := os.Create(filepath.Join(t.TempDir(), "first"))
	require.NoError(t, err)
	tree, err := firststate.Build([]firststate.Grant{{Account: key.Address(), Amount: 1000}})
	require.NoError(t, err)
	root, err := firststate.Write(file, tree)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	config := Config{
		Dir: t.TempDir(), FirstState: file.Name(), Application: payments.Application,
		Log: slog.New(slog.DiscardHandler),
		Genesis: &chain.Genesis{
			Domain: chain.Domain{Ledger: 1}, Name: "quill", Time: chain.TimeOf(time.Now()), FirstState: root, Settings: settings,
			Terms: chain.Terms{Application: "payments", Version: 1}, Validators: []chain.Validator{{Name: "v0", Power: 1, Key: key.Public()}},
		},
	}
	config.signWith(t, key, true)
	return config
}

func startAlone(t *testing.T, changes ...func(*Config)) *Node {
	config := aloneConfig(t)
	for _, change := range changes {
		change(&config)
	}
	n, err := Start(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, n.Close()) })
	return n
}

func TestTheHeadIsAnnouncedOnceStoredAndNeverWaitsForTheEngine(t *testing.T) {
	n := startAlone(t)
	for range 3 {
		before, next := n.Service().Head()
		<-next
		after, _ := n.Service().Head()
		require.GreaterOrEqual(t, after.Height, max(before.Height, 1))
		require.GreaterOrEqual(t, n.Service().Blocks().Last(), after.Height)
	}
	n.with(func(e *engine.Engine) {
		read := make(chan uint64, 1)
		go func() {
			head, _ := n.Service().Head()
			read <- head.Height
		}()
		select {
		case height := <-read:
			require.Equal(t, e.Head().Height, height)
		case <-time.After(10 * time.Second):
			t.Error("Head waits for the engine")
		}
	})
}

func TestALedgerMovesToNoRulesThatItsValidatorsSupervisorsLack(t *testing.T) {
	n := startAlone(t, func(c *Config) { c.HostRules = chain.ProvenRules })
	head, next := n.Service().Head()
	for ; head.Height < 5; head, next = n.Service().Head() {
		<-next
	}
	require.Equal(t, chain.ProvenRules, head.Rules)
}
