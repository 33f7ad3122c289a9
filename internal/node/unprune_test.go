package node

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
)

func TestAnIndexWantsTheBlocksThatItsFolderOncePruned(t *testing.T) {
	pruner, _ := standingStill(t, 10)
	config := pruner.config
	config.Dir = t.TempDir()
	require.NoError(t, os.CopyFS(config.Dir, os.DirFS(pruner.config.Dir)))
	dir, err := disk.OpenDir(config.Dir)
	require.NoError(t, err)
	store, err := blockstore.Open(dir, blockstore.Options{})
	require.NoError(t, err)
	require.NoError(t, errors.Join(store.Prune(5), store.Close(), dir.Close()))

	config.Index = true
	n := startAlone(t, func(c *Config) { *c = config })
	missing, _, isFetching := n.engine.Blocks().Missing()
	require.True(t, isFetching)
	require.EqualValues(t, 2, missing)
}
