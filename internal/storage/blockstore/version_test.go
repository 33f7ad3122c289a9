package blockstore_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/storage/disk/memdisk"
)

const (
	oldSealed = "blocks-000000000001-000000000004.sealed"
	oldOpen   = "blocks-000000000005-000000000008.open"
)

// versionOne returns the first six blocks of the mixed ledger, as release 0.1.0 stored them.
func versionOne(t *testing.T) *memdisk.Disk {
	folder := memdisk.New()
	for _, name := range []string{oldSealed, oldOpen} {
		data, err := os.ReadFile(filepath.Join("testdata", "version-1", name))
		require.NoError(t, err)
		folder = withFile(t, folder, name, data)
	}
	return folder
}

func TestALogOfVersionOneOpensUnchangedAndGoesOn(t *testing.T) {
	l, folder := mixed(14).ledger(t), versionOne(t)
	sealed, unsealed := readFile(t, folder, oldSealed), readFile(t, folder, oldOpen)
	require.Equal(t, heights(1, 6), l.requireMends(t, folder))
	require.Equal(t, sealed, readFile(t, folder, oldSealed))
	require.True(t, bytes.HasPrefix(readFile(t, folder, names(t, folder)[1]), unsealed))
}

func TestASegmentOfBothVersionsCutAtAnyByteKeepsItsWholeBlocks(t *testing.T) {
	t.Parallel()
	l, folder := mixed(7).ledger(t), versionOne(t)
	old := len(readFile(t, folder, oldOpen))
	l.appendTo(t, open(t, folder), 7, 7)
	data := readFile(t, folder, oldOpen)
	for cut := range len(data) + 1 {
		held := l.requireMends(t, withFile(t, folder, oldOpen, data[:cut]))
		require.Equal(t, heights(1, uint64(len(held))), held, "cut at %d", cut)
		require.Equal(t, []bool{true, cut >= old, cut == len(data)}, []bool{len(held) >= 4, len(held) >= 6, len(held) == 7}, "cut at %d", cut)
	}
}

func TestDamageAtAnyByteOfAnOldOrMixedSegmentIsRepaired(t *testing.T) {
	t.Parallel()
	l, folder := mixed(9).ledger(t), versionOne(t)
	l.appendTo(t, open(t, folder), 7, 9)
	for _, name := range names(t, folder)[:2] {
		data := readFile(t, folder, name)
		for at := range data {
			damaged := bytes.Clone(data)
			damaged[at] ^= 1 << (at % 8)
			require.GreaterOrEqual(t, len(l.requireMends(t, withFile(t, folder, name, damaged))), 9-tinySegment, "damage at %d of %s", at, name)
		}
	}
}
