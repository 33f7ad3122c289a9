// Package corewatch measures the cores that a validator can run on, and how busy they are. Only Linux says so.
package corewatch

import (
	"context"
	"io/fs"
	"os"
	"path"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"harbor/internal/sleep"
)

// A Reading is in cores.
type Reading struct {
	// Cores is how many this process may run on. Foreign is how many of them were neither idle nor at work for its nodes.
	Cores, Foreign float64
	// Limit, unless 0, is how much of them its container may use.
	Limit float64
}

// Run gives take a reading at once, and then each second until ctx ends. nodes returns the ids of the nodes' processes.
func Run(ctx context.Context, nodes func() []int, take func(Reading)) {
	var last sample
	for more := true; more; more = sleep.For(ctx, time.Second) {
		next := sampleCores(nodes())
		take(Reading{Cores: float64(runtime.NumCPU()), Foreign: next.foreignSince(last), Limit: limit(os.DirFS("/"))})
		last = next
	}
}

// A sample adds up some cores' seconds since the boot.
type sample struct {
	cores     int
	idle, all float64
	// own has the seconds of each node's process.
	own map[int]float64
}

// add counts work of a low priority as idle time, since that gives way to a node.
func (s *sample) add(c procfs.CPUStat) {
	idle := c.Idle + c.Iowait + c.Nice
	s.cores, s.idle, s.all = s.cores+1, s.idle+idle, s.all+idle+c.User+c.System+c.IRQ+c.SoftIRQ+c.Steal
}

func (s *sample) foreignSince(last sample) float64 {
	if s.cores != last.cores || s.all <= last.all {
		return 0
	}
	explained := s.idle - last.idle
	for id, seconds := range s.own {
		explained += seconds - last.own[id]
	}
	return float64(s.cores) * min(max(1-explained/(s.all-last.all), 0), 1)
}

// sampleCores returns nothing if the system does not say. The machine then counts as the validator's own.
func sampleCores(nodes []int) (s sample) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return s
	}
	stat, err := system.Stat()
	if err != nil {
		return s
	}
	self, err := system.Self()
	if err != nil {
		return s
	}
	status, err := self.NewStatus()
	if err != nil {
		return s
	}
	for _, number := range status.CpusAllowedList {
		if c, found := stat.CPU[int64(number)]; found {
			s.add(c)
		}
	}
	s.own = map[int]float64{}
	for _, id := range nodes {
		if seconds, err := secondsOf(system, id); err == nil {
			s.own[id] = seconds
		}
	}
	return s
}

func secondsOf(system procfs.FS, id int) (float64, error) {
	process, err := system.Proc(id)
	if err != nil {
		return 0, err
	}
	stat, err := process.Stat()
	return stat.CPUTime(), err
}

// limit returns the least quota of this process's control groups and those above them, or 0. Go's runtime knows it too, but
// rounds it up to two cores at least.
func limit(root fs.FS) (cores float64) {
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		_, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(rest, ":")
		mount, files := "sys/fs/cgroup", []string{"cpu.max"}
		if slices.Contains(strings.Split(controllers, ","), "cpu") {
			mount, files = "sys/fs/cgroup/cpu", []string{"cpu.cfs_quota_us", "cpu.cfs_period_us"}
		} else if controllers != "" {
			continue
		}
		for group, below := path.Join("/", group), ""; group != below; group, below = path.Dir(group), group {
			if quota := quotaIn(root, path.Join(mount, group), files); quota > 0 && (cores == 0 || quota < cores) {
				cores = quota
			}
		}
	}
	return cores
}

// quotaIn divides the first number in some files by the second. A group without a quota has "max" or −1.
func quotaIn(root fs.FS, folder string, files []string) float64 {
	var numbers []float64
	for _, file := range files {
		text, _ := fs.ReadFile(root, path.Join(folder, file))
		for word := range strings.FieldsSeq(string(text)) {
			number, _ := strconv.ParseFloat(word, 64)
			numbers = append(numbers, number)
		}
	}
	if len(numbers) != 2 || numbers[1] <= 0 {
		return 0
	}
	return numbers[0] / numbers[1]
}
