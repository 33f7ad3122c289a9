package signed

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/host/home"
	"harbor/internal/signer"
	"harbor/internal/storage/disk"
)

func TestMain(m *testing.M) {
	m.Run()
	disk.SweepMemos()
}

func hasVoted(t *testing.T) (provider Ledger, folder string) {
	provider = ledgerIn(home.Home(t.TempDir()), chain.ProviderID, 0)
	require.NoError(t, Begin(provider.Home, chain.ProviderID, ownKey.Public()))
	vote(t, provider, chain.KindPrepare, 1, chain.Hash{1})
	return provider, Folder(provider.Home, chain.ProviderID)
}

// endRun leaves a record as if the process that signed from it had ended.
func endRun(t *testing.T, folder string) {
	require.NoError(t, os.Rename(filepath.Join(folder, presentRun()), filepath.Join(folder, runPrefix+"earlier")))
}

func TestNothingIsSignedOrVouchedForWhileTheBootIsHidden(t *testing.T) {
	provider, _ := hasVoted(t)
	defer func(shown string) { bootID = shown }(bootID)
	for _, bootID = range []string{filepath.Join(t.TempDir(), "hidden"), os.DevNull} {
		_, err := provider.Open(signer.Config{Keys: []chain.PrivateKey{ownKey}})
		for _, refusal := range []error{err, Prepare(), provider.ConfirmMove()} {
			require.ErrorContains(t, refusal, "boot id")
		}
	}
}

func TestAnotherProcessDoubtsARecordThatNothingHasWatched(t *testing.T) {
	for name, blind := range map[string]func(Ledger, string) error{
		"a new container has no memo": func(l Ledger, _ string) error {
			return change(l.Home, chain.ProviderID, func(folder disk.FS) error { disk.SetMemo(folder, nil); return nil })
		},
		"the file system keeps no seal": func(_ Ledger, folder string) error { return os.Remove(filepath.Join(folder, "seal")) },
	} {
		t.Run(name, func(t *testing.T) {
			provider, folder := hasVoted(t)
			require.NoError(t, blind(provider, folder))
			require.False(t, recall(t, provider).Standing.Lost, "a node restarts under the same process")

			endRun(t, folder)
			require.NoError(t, blind(provider, folder))
			require.True(t, provider.IsCopy())
			require.True(t, recall(t, ledgerIn(provider.Home, 1, 50)).Standing.Lost, "it may have forgotten a consumer too")
			require.True(t, recall(t, provider).Standing.Lost)
			require.True(t, recall(t, provider).Standing.Lost, "a second start does not forget it")

			endRun(t, folder)
			require.NoError(t, provider.ConfirmMove())
			require.NoError(t, blind(provider, folder))
			require.False(t, recall(t, provider).Standing.Lost, "the operator's word holds for the next run")
		})
	}
}

func TestAnotherProcessTrustsARecordThatWasWatched(t *testing.T) {
	provider, folder := hasVoted(t)
	if disk.PeekMemo(folder) == nil || !disk.ShowsCopies(folder) {
		t.Skip("this machine cannot watch a record")
	}
	endRun(t, folder)
	require.False(t, provider.IsCopy() || recall(t, provider).Standing.Lost)
}

func TestARecordThatCannotBeReadPassesDoubtToANewConsumer(t *testing.T) {
	_, folder := hasVoted(t)
	boot, err := presentBoot()
	require.NoError(t, err)
	require.False(t, signer.MayHaveForgottenLaunch(folder, boot, 50))
	require.True(t, signer.MayHaveForgottenLaunch(filepath.Join(folder, "record"), boot, 50), "a file cannot be listed")
}

func forgetMemo(t *testing.T, l Ledger) {
	require.NoError(t, change(l.Home, l.Genesis.Ledger, func(folder disk.FS) error { disk.SetMemo(folder, nil); return nil }))
}

func TestAbandoningABlockEndsNoDoubt(t *testing.T) {
	provider, folder := hasVoted(t)
	require.NoError(t, provider.Abandon(1))
	require.False(t, recall(t, provider).Standing.Lost)

	endRun(t, folder)
	forgetMemo(t, provider)
	require.NoError(t, provider.Abandon(1))
	require.True(t, recall(t, provider).Standing.Lost, "the memo of that write says nothing of the record before it")
}

func TestASnapshotFromBeforeTheUpgradeIsDoubtedInANewContainer(t *testing.T) {
	for _, isNewContainer := range []bool{false, true} {
		provider, folder := hasVoted(t)
		if disk.PeekMemo(folder) == nil {
			t.Skip("this machine keeps no memos")
		}
		// Release 0.5.0 left neither.
		require.NoError(t, os.Remove(filepath.Join(folder, presentRun())))
		require.NoError(t, os.Remove(filepath.Join(folder, "seal")))
		if isNewContainer {
			forgetMemo(t, provider)
		}
		require.Equal(t, isNewContainer, recall(t, provider).Standing.Lost)

		require.NoError(t, provider.ConfirmMove())
		forgetMemo(t, provider)
		require.False(t, recall(t, provider).Standing.Lost, "the operator's word was given in a container of its own")
	}
}
