package payouts

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/host/home"
)

func TestALinkInPlaceOfABatchsFolderHidesNoPayment(t *testing.T) {
	h, earlier, later := home.Home(t.TempDir()), toBob(chain.Hash{1}, 1, 2), toBob(chain.Hash{1}, 2, 3)
	begin(t, h, earlier, 2, 0, true)
	path, archive := h.Path("batches", earlier.name()), filepath.Join(t.TempDir(), "archive")
	require.NoError(t, os.Rename(path, archive))
	require.NoError(t, os.Symlink(archive, path))
	require.ErrorIs(t, checkOverlap(t, h, later, nil, nil), ErrOverlap)

	require.NoError(t, os.Symlink(archive, h.Path("batches", "latest")))
	require.NoError(t, checkOverlap(t, h, earlier, nil, nil), "a batch is not compared with itself")

	require.NoError(t, os.RemoveAll(archive))
	require.ErrorIs(t, checkOverlap(t, h, later, nil, nil), ErrOverlap, "its disk may only be unmounted")
}
