package memlimit

import (
	"math"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestSpareIsTheLeastThatAnyLimitLeaves(t *testing.T) {
	root := fstest.MapFS{}
	write := func(name, text string) { root[name] = &fstest.MapFile{Data: []byte(text)} }
	require.Zero(t, spare(root, math.MaxUint64), "a system that does not say")

	write("proc/meminfo", "MemTotal: 9000 kB\nMemAvailable: 8000 kB\n")
	write("proc/self/status", "VmRSS: 300 kB\nRssAnon: 100 kB\n")
	require.EqualValues(t, 8000<<10, spare(root, math.MaxUint64))
	require.EqualValues(t, 900<<10, spare(root, 1000<<10))

	write("proc/self/cgroup", "0::/system/harbor\n")
	write("sys/fs/cgroup/system/harbor/memory.max", "max\n")
	require.EqualValues(t, 8000<<10, spare(root, math.MaxUint64))
	write("sys/fs/cgroup/system/memory.max", "5000\n")
	write("sys/fs/cgroup/system/memory.stat", "anon 1000\nfile 3000\nshmem 500\n")
	require.EqualValues(t, 3500, spare(root, math.MaxUint64), "a group above, whose cached files are spare")
	write("sys/fs/cgroup/system/memory.high", "1200\n")
	require.Zero(t, spare(root, math.MaxUint64))

	write("proc/self/cgroup", "5:cpu:/\n4:memory:/docker/abc\n")
	write("sys/fs/cgroup/memory/memory.limit_in_bytes", "4000\n")
	write("sys/fs/cgroup/memory/memory.stat", "rss 7\ntotal_rss 1500\n")
	require.EqualValues(t, 2500, spare(root, math.MaxUint64), "a container, which sees its group as the topmost")
}
