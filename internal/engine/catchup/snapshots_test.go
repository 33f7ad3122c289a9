package catchup

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/storage/disk/memdisk"
	"harbor/internal/storage/state"
)

func TestASnapshotWhoseFlushFailedIsNeverListed(t *testing.T) {
	folder := memdisk.New()
	snapshots, err := OpenSnapshots(folder)
	require.NoError(t, err)
	folder.FailFlush(rand.New(rand.NewPCG(1, 0)))
	err = snapshots.Write(&chain.CertifiedHeader{Header: chain.Header{Height: 7}}, state.New().Pin(), func() {})
	require.ErrorIs(t, err, syscall.EIO)

	snapshots, err = OpenSnapshots(folder)
	require.NoError(t, err)
	require.Empty(t, snapshots.Heights())
	require.Zero(t, folder.Used())
}
