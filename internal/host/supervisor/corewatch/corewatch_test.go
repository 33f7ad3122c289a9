package corewatch

import (
	"testing"
	"testing/fstest"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestTheLimitIsTheLeastQuotaOfAnyGroupAbove(t *testing.T) {
	root := fstest.MapFS{}
	write := func(name, text string) { root[name] = &fstest.MapFile{Data: []byte(text)} }
	require.Zero(t, limit(root))

	write("proc/self/cgroup", "0::/a/b\n")
	write("sys/fs/cgroup/a/b/cpu.max", "max 100000\n")
	require.Zero(t, limit(root))
	write("sys/fs/cgroup/cpu.max", "400000 100000\n")
	write("sys/fs/cgroup/a/cpu.max", "50000 100000\n")
	require.InDelta(t, 0.5, limit(root), 1e-9)

	write("proc/self/cgroup", "4:memory:/a\n3:cpu,cpuacct:/c\n")
	write("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n")
	write("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n")
	require.Zero(t, limit(root))
	write("sys/fs/cgroup/cpu/c/cpu.cfs_quota_us", "12000\n")
	write("sys/fs/cgroup/cpu/c/cpu.cfs_period_us", "100000\n")
	require.InDelta(t, 0.12, limit(root), 1e-9)
}

func TestForeignCoresAreNeitherIdleNorTheNodes(t *testing.T) {
	before := sample{cores: 4, idle: 100, all: 400, own: map[int]float64{7: 50, 8: 90}}
	after := sample{cores: 4, idle: 102, all: 408, own: map[int]float64{7: 53, 9: 1}}
	require.InDelta(t, 1, after.foreignSince(before), 1e-9)
	require.Zero(t, before.foreignSince(sample{}), "the first sample")
	require.Zero(t, before.foreignSince(before), "no time has passed")
}

func TestWorkOfALowPriorityLeavesACoreToTheNodes(t *testing.T) {
	var before, after sample
	before.add(procfs.CPUStat{})
	after.add(procfs.CPUStat{Nice: 7, Steal: 1, User: 2})
	require.InDelta(t, 0.3, after.foreignSince(before), 1e-9)
}
