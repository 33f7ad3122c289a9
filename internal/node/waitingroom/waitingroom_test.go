package waitingroom

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/genesis/firststate"
)

const plenty = 1 << 40

func waiting(id byte, bytes, deposit uint64) provider.Ledger {
	return provider.Ledger{State: provider.StateLaunching, FirstState: chain.Hash{id}, FirstStateBytes: bytes, Deposit: deposit, SetPower: 9}
}

func TestUnapprovedLaunchesShareASmallBudgetWhateverTheirSizes(t *testing.T) {
	for size := uint64(1 << 10); size <= 2*firststate.MaxBytes; size *= 2 {
		var launches []provider.Ledger
		for id := range byte(64) {
			launches = append(launches, waiting(id, size, 0))
		}
		var shared, large int64
		for _, place := range assign(t.TempDir(), launches, "v0", plenty).Places {
			if place.Large {
				large++
			} else {
				shared += place.Bytes
			}
		}
		require.LessOrEqual(t, shared, int64(SharedBytes))
		require.LessOrEqual(t, large, int64(1))
	}
}

func TestNoDepositKeepsOutASmallLaunchAndALargerDepositWinsRoom(t *testing.T) {
	launches := []provider.Ledger{waiting(1, SharedBytes, 9), waiting(2, 100<<20, 9), waiting(3, 200<<10, 0), waiting(4, 200<<20, 10)}
	require.Equal(t, map[chain.Hash]Place{
		{1}: {Bytes: SharedBytes}, {3}: {Bytes: 200 << 10}, {4}: {Bytes: 200 << 20, Large: true},
	}, assign(t.TempDir(), launches, "v0", plenty).Places)
}

func TestOnlyOwnApprovalOrOverAThirdLeavesTheWaitingRoom(t *testing.T) {
	own, third, backed := waiting(1, 100<<20, 0), waiting(2, 100<<20, 0), waiting(3, 100<<20, 0)
	own.Approvals, third.Approvals, third.ApprovedPower, backed.ApprovedPower = []string{"v0"}, []string{"v1"}, 3, 4
	require.Equal(t, map[chain.Hash]Place{
		{1}: {Bytes: 100 << 20, Approved: true}, {3}: {Bytes: 100 << 20, Approved: true},
	}, assign(t.TempDir(), []provider.Ledger{own, third, backed}, "v0", 0).Places)
}

func TestAWaitingFileGivesWayWhenTheLedgersNeedTheDisk(t *testing.T) {
	folder, launches := t.TempDir(), []provider.Ledger{waiting(1, 1<<20, 0)}
	path := filepath.Join(folder, chain.Hash{1}.String())
	require.NoError(t, os.WriteFile(path, make([]byte, 1<<20), 0o600))
	later := time.Now().Add(time.Minute)
	require.NoError(t, assign(folder, launches, "v0", ledgersBytes).Sweep(later))
	require.FileExists(t, path)
	require.NoError(t, assign(folder, launches, "v0", ledgersBytes-1).Sweep(later))
	require.NoFileExists(t, path)
}
