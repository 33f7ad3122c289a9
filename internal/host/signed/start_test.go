package signed

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/host/home"
	"harbor/internal/knownbug"
	"harbor/internal/signer"
	"harbor/internal/storage/disk"
)

// votedAmong returns the provider of a validator that has the first of some powers, and has voted.
func votedAmong(t *testing.T, powers ...uint64) Ledger {
	genesis := &chain.Genesis{Domain: chain.Domain{Network: chain.Hash{7}}}
	for i, power := range powers {
		key := chain.KeyFromSeed([32]byte{byte(i + 1)}).Public()
		genesis.Validators = append(genesis.Validators, chain.Validator{Name: fmt.Sprint("v", i), Power: power, Key: key, Operator: chain.Address{byte(i)}})
	}
	l, err := Apart(home.Home(t.TempDir()), genesis)
	require.NoError(t, err)
	require.NoError(t, Begin(l.Home, chain.ProviderID, ownKey.Public()))
	require.True(t, trustsItself(t, l))
	vote(t, l, chain.KindPrepare, 1, chain.Hash{1})
	return l
}

// restartProcess forgets what only the process knew.
func restartProcess(l Ledger) { watched.Delete(Folder(l.Home, l.Genesis.Ledger)) }

func trustsItself(t *testing.T, l Ledger) bool { return !recall(t, l).Standing.Lost }

// No way of copying a home need leave more of a trace than the first of these.
func TestANewProcessDoubtsItsRecordWhateverTheDiskShows(t *testing.T) {
	for name, meanwhile := range map[string]func(record string) error{
		"nothing": func(string) error { return nil },
		"a read": func(record string) error {
			_, err := os.ReadFile(record)
			return err
		},
		"a new mode": func(record string) error { return os.Chmod(record, 0o640) },
		"a linked backup is restored": func(record string) error {
			return errors.Join(os.Link(record, record+".backup"), os.Remove(record), os.Rename(record+".backup", record))
		},
		"a new container": func(record string) error {
			folder, err := disk.OpenDir(filepath.Dir(record))
			if err != nil {
				return err
			}
			folder.SetMemo(nil)
			return folder.Close()
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := votedAmong(t, 1, 1, 1, 1)
			require.True(t, trustsItself(t, l), "a node's restart brings no doubt")
			restartProcess(l)
			require.NoError(t, meanwhile(filepath.Join(Folder(l.Home, chain.ProviderID), "record")))
			require.True(t, l.IsCopy())
			require.False(t, trustsItself(t, l))
			require.False(t, recall(t, l).Memory.Lost, "it is no copy")
			require.False(t, trustsItself(t, l), "nor does a node's restart end the doubt")

			askOnce(t, l, &signer.Request{Recover: new(signer.Recover)})
			require.True(t, trustsItself(t, l))
		})
	}
}

func TestAnOperatorsWordIsGoodForOneStart(t *testing.T) {
	l := votedAmong(t, 1, 1, 1, 1)
	require.NoError(t, l.ConfirmMove())
	restartProcess(l)
	require.False(t, l.IsCopy())
	require.True(t, trustsItself(t, l))
	restartProcess(l)
	require.False(t, trustsItself(t, l))
}

func TestAnUpgradeInTheSameProcessBringsNoDoubt(t *testing.T) {
	t.Setenv(handedOnName(), "")
	l := votedAmong(t, 1, 1, 1, 1)
	HandOn()
	restartProcess(l)
	require.True(t, trustsItself(t, l))
}

func TestARunningSignerThatIsSureNeedsNoWord(t *testing.T) {
	l := votedAmong(t, 1, 1, 1, 1)
	opened, err := l.Open(signer.Config{Keys: []chain.PrivateKey{ownKey}})
	require.NoError(t, err)
	restartProcess(l) // The command is another process.
	require.False(t, l.IsCopy())
	require.NoError(t, opened.Close())
}

func TestAConsumerThatOpensBeforeTheProviderSharesItsDoubt(t *testing.T) {
	provider := votedAmong(t, 1, 1, 1, 1)
	restartProcess(provider)
	require.False(t, trustsItself(t, ledgerIn(t, provider.Home, 1, 50)))
}

func TestOnlyAValidatorThatOneAbsenceWouldStrandIsSparedTheDoubt(t *testing.T) {
	for _, c := range []struct {
		powers   []uint64
		isSpared bool
	}{
		{[]uint64{1}, false},
		{[]uint64{1, 1}, false},
		{[]uint64{40, 20, 20, 20}, false},
		{[]uint64{20, 60, 10, 10}, false},
		{[]uint64{40, 30, 20, 10}, true},
		{[]uint64{60, 20, 10, 10}, true},
	} {
		l := votedAmong(t, c.powers...)
		restartProcess(l)
		require.Equal(t, c.isSpared, trustsItself(t, l), c.powers)
	}
}

func TestTheOriginalOfALargeValidatorsHomeIsDoubted(t *testing.T) {
	l := votedAmong(t, 60, 20, 10, 10)
	restartProcess(l)
	require.NoError(t, os.CopyFS(t.TempDir(), os.DirFS(Folder(l.Home, chain.ProviderID))))
	isTrusted := trustsItself(t, l)
	knownbug.Expect(t, "old-home-without-reboot-forks", func(t require.TestingT) { require.False(t, isTrusted) })
}

func TestTheOriginalOfAHomeThatWasCopiedUnderItsSupervisorIsDoubted(t *testing.T) {
	l := votedAmong(t, 1, 1, 1, 1)
	require.NoError(t, os.CopyFS(t.TempDir(), os.DirFS(Folder(l.Home, chain.ProviderID))))
	isTrusted := trustsItself(t, l)
	knownbug.Expect(t, "old-home-without-reboot-forks", func(t require.TestingT) { require.False(t, isTrusted) })
}

func TestTheOriginalOfAHomeThatWasCopiedBeforeItsFirstStartIsDoubted(t *testing.T) {
	l := votedAmong(t, 1, 1, 1, 1)
	require.NoError(t, l.ConfirmMove())
	restartProcess(l)
	require.NoError(t, os.CopyFS(t.TempDir(), os.DirFS(Folder(l.Home, chain.ProviderID))))
	isTrusted := trustsItself(t, l)
	knownbug.Expect(t, "old-home-without-reboot-forks", func(t require.TestingT) { require.False(t, isTrusted) })
}
