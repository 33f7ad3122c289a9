package home_test

import (
	"bytes"
	"encoding/hex"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/host/home"
)

func TestTheFlagWinsOverTheEnvironment(t *testing.T) {
	flag, variable := t.TempDir(), t.TempDir()
	t.Setenv(home.Variable, variable)
	for path, want := range map[string]string{flag: flag, "": variable} {
		found, err := home.Find(path)
		require.NoError(t, err)
		require.Equal(t, home.Home(want), found)
	}
}

func TestAFileIsNoHome(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	_, err := home.Find(path)
	require.ErrorContains(t, err, "is a file")
}

func TestAKeyIsReadableByItsOwnerAlone(t *testing.T) {
	h := home.Home(t.TempDir())
	require.NoError(t, h.AddKey("alice", chain.NewPrivateKey()))
	info, err := os.Stat(h.KeyPath("alice"))
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o600), info.Mode().Perm())

	require.NoError(t, os.Chmod(h.KeyPath("alice"), 0o644))
	_, err = h.Key("alice")
	require.ErrorContains(t, err, "chmod 600")
}

func TestAKeyThatAMountOpenedToItsGroupIsMadePrivateAgain(t *testing.T) {
	path, key := filepath.Join(t.TempDir(), "1.key"), chain.NewPrivateKey()
	require.NoError(t, home.WriteKey(path, key))
	require.NoError(t, os.Chmod(path, 0o660))
	read, err := home.ReadKey(path)
	require.NoError(t, err)
	require.Equal(t, key.Public(), read.Public())
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o600), info.Mode())
}

func TestTheHomeStandsInOnlyForATemporaryFolderThatCannotBeWritten(t *testing.T) {
	h, usable := home.Home(t.TempDir()), t.TempDir()
	for given, used := range map[string]string{usable: usable, filepath.Join(usable, "absent"): h.Path("tmp")} {
		t.Setenv("TMPDIR", given)
		h.ProvideTemporaryFolder()
		require.Equal(t, used, os.TempDir())
		require.DirExists(t, used)
	}
}

func TestOfRacingKeysWithOneNameExactlyOneIsKept(t *testing.T) {
	h := home.Home(t.TempDir())
	var winners atomic.Int32
	var winner atomic.Value
	var group sync.WaitGroup
	for range 8 {
		group.Go(func() {
			if key := chain.NewPrivateKey(); h.AddKey("alice", key) == nil {
				winners.Add(1)
				winner.Store(key.Address())
			}
		})
	}
	group.Wait()
	require.EqualValues(t, 1, winners.Load())
	kept, err := h.Account("alice")
	require.NoError(t, err)
	require.Equal(t, winner.Load(), kept)
	files, err := os.ReadDir(h.Path("keys"))
	require.NoError(t, err)
	require.Len(t, files, 1)
}

func TestAKeysNameCannotLeaveItsFolder(t *testing.T) {
	h := home.Home(t.TempDir())
	require.Error(t, h.AddKey("../outside", chain.NewPrivateKey()))
	_, err := h.Key("../outside")
	require.ErrorContains(t, err, "lower-case letters")
}

func TestAnAccountIsANameOrAnAddress(t *testing.T) {
	h := home.Home(t.TempDir())
	address := chain.KeyFromSeed([32]byte{1}).Address()
	found, err := h.Account(address.String())
	require.NoError(t, err)
	require.Equal(t, address, found)

	_, err = h.Account(address.String()[:35] + "qqqqqq")
	require.ErrorContains(t, err, "checksum")
	_, err = h.Account("nobody")
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.ErrorContains(t, err, "harbor keys new nobody")
}

func TestLedgersComeInOrderOfIDWithoutTheDamagedOnes(t *testing.T) {
	h := home.Home(t.TempDir())
	_, err := h.Ledgers()
	require.ErrorContains(t, err, "has no network")
	for _, id := range []chain.LedgerID{10, 2, 3, 4, 0} {
		require.NoError(t, h.SaveGenesis(&chain.Genesis{Domain: chain.Domain{Network: chain.Genesis{}.NetworkID(), Ledger: id}, Slot: uint8(id)}))
	}
	text, err := os.ReadFile(h.GenesisPath(3))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(h.GenesisPath(3), bytes.Replace(text, []byte(`"slot": 3`), []byte(`"slot": 2`), 1), 0o600))
	require.NoError(t, os.Truncate(h.GenesisPath(4), 20))
	all, err := h.Ledgers()
	require.NoError(t, err)
	require.Len(t, all, 3)
	require.Equal(t, []chain.LedgerID{0, 2, 10}, []chain.LedgerID{all[0].Ledger, all[1].Ledger, all[2].Ledger})
}

func FuzzParseKey(f *testing.F) {
	f.Add(append(bytes.Repeat([]byte("ab"), 32), '\n'))
	f.Add([]byte("not a key"))
	f.Fuzz(func(t *testing.T, text []byte) {
		if key, err := home.ParseKey(text); err == nil {
			seed := key.Seed()
			require.Equal(t, hex.EncodeToString(seed[:]), string(bytes.ToLower(bytes.TrimSpace(text))))
		}
	})
}

func TestAddingAKeyAgainSucceedsOnlyIfThatVeryFileIsStored(t *testing.T) {
	h, key := home.Home(t.TempDir()), chain.NewPrivateKey()
	backup, err := home.NewKeyFile(key, "correct horse")
	require.NoError(t, err)
	require.NoError(t, h.AddKeyFile("vault", backup))
	require.NoError(t, h.AddKeyFile("vault", backup))

	text, err := os.ReadFile(h.KeyPath("vault"))
	require.NoError(t, err)
	text[len(text)/2] ^= 1
	require.NoError(t, os.WriteFile(h.KeyPath("vault"), text, 0o600))
	require.ErrorContains(t, h.AddKeyFile("vault", backup), "move that file away", "the damaged file is still the stored one")
	require.ErrorContains(t, h.AddKey("vault", key), "move that file away", "as it is if its passphrase was lost")
}
