package memdisk_test

import (
	"io"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/storage/disk"
	"harbor/internal/storage/disk/memdisk"
)

func open(t *testing.T, d *memdisk.Disk) disk.File {
	file, err := d.Open("file")
	require.NoError(t, err)
	return file
}

func content(t *testing.T, d *memdisk.Disk) string {
	data, err := io.ReadAll(io.NewSectionReader(open(t, d), 0, d.Used()))
	require.NoError(t, err)
	return string(data)
}

func flushed(t *testing.T, text string) (*memdisk.Disk, disk.File) {
	d := memdisk.New()
	file := open(t, d)
	_, err := file.WriteAt([]byte(text), 0)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	return d, file
}

func TestACrashKeepsTearsOrDropsOnlyWhatWasNotFlushed(t *testing.T) {
	crash := func(seed uint64) string {
		d, file := flushed(t, "safe-old")
		require.NoError(t, file.Truncate(5))
		_, err := file.WriteAt([]byte("NEWER"), 5)
		require.NoError(t, err)
		d.Crash(rand.New(rand.NewPCG(seed, 0)))
		require.ErrorIs(t, file.Sync(), memdisk.ErrFailed)
		return content(t, d)
	}
	outcomes := map[string]bool{}
	for seed := range uint64(1000) {
		outcome := crash(seed)
		require.Equal(t, outcome, crash(seed), "a seed replays a crash")
		require.True(t, strings.HasPrefix(outcome, "safe-"))
		outcomes[outcome] = true
	}
	for _, expected := range []string{"safe-old", "safe-", "safe-NEWER", "safe-NE", "safe-Nld", "safe-N\x00\x00ER"} {
		require.True(t, outcomes[expected], "no crash left %q", expected)
	}
}

func TestFailAfterStopsEveryChangeUntilACrash(t *testing.T) {
	d, file := flushed(t, "text")
	d.FailAfter(1)
	require.NoError(t, file.Sync())
	_, writeErr := file.WriteAt([]byte("x"), 0)
	_, createErr := d.Open("new")
	for _, err := range []error{writeErr, createErr, file.Sync(), file.Truncate(0), d.Rename("file", "other"), d.Remove("file")} {
		require.ErrorIs(t, err, memdisk.ErrFailed)
	}
	require.Equal(t, "text", content(t, d))
	d.Crash(rand.New(rand.NewPCG(1, 0)))
	require.NoError(t, d.Remove("file"))
}

func TestAFullDiskStoresWhatFits(t *testing.T) {
	d, file := flushed(t, "text")
	d.SetCapacity(6)
	written, err := file.WriteAt([]byte("123456"), 2)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Equal(t, 4, written)
	require.Equal(t, "te1234", content(t, d))
}

func TestDamageChangesOneByteAndSparesAClone(t *testing.T) {
	d, _ := flushed(t, "aaaa")
	clone, rng := d.Clone(), rand.New(rand.NewPCG(1, 0))
	require.Equal(t, "file", d.Damage(rng))
	require.Equal(t, 3, strings.Count(content(t, d), "a"))
	require.Equal(t, "aaaa", content(t, clone))
	require.Empty(t, memdisk.New().Damage(rng))
}

func TestWhatAFailedFlushLosesCanBeReadUntilACrash(t *testing.T) {
	outcomes := map[string]bool{}
	for seed := range uint64(100) {
		d, file := flushed(t, "safe-")
		rng := rand.New(rand.NewPCG(seed, 0))
		d.FailFlush(rng)
		_, err := file.WriteAt([]byte("lost"), 5)
		require.NoError(t, err)
		require.ErrorIs(t, file.Sync(), syscall.EIO)
		_, err = file.WriteAt([]byte("-later"), 9)
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		require.Equal(t, "safe-lost-later", content(t, d))
		d.Crash(rng)
		require.Regexp(t, "^safe-....-later$", content(t, d))
		outcomes[content(t, d)] = true
	}
	require.True(t, outcomes["safe-\x00\x00\x00\x00-later"] && outcomes["safe-lost-later"])
}
