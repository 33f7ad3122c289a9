package memlimit

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Spare returns how many more bytes this process could use now: the least that the machine, its control groups and its own
// limit leave. Cached files count as spare. It returns 0 on a system that does not say, which is any but Linux.
func Spare() uint64 {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_DATA, &limit) != nil {
		return 0
	}
	return spare(os.DirFS("/"), limit.Cur)
}

func spare(root fs.FS, ownLimit uint64) uint64 {
	available, _ := number(root, "proc/meminfo", "MemAvailable:")
	own, _ := number(root, "proc/self/status", "RssAnon:")
	least := min(available<<10, ownLimit-min(ownLimit, own<<10))
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		_, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(rest, ":")
		switch {
		case controllers == "":
			least = unified.within(root, group, least)
		case slices.Contains(strings.Split(controllers, ","), "memory"):
			least = legacy.within(root, group, least)
		}
	}
	return least
}

// A hierarchy is a version of control groups. Its uses are the lines of memory.stat that the kernel cannot reclaim.
type hierarchy struct {
	mount        string
	limits, uses []string
}

var (
	unified = hierarchy{"sys/fs/cgroup", []string{"memory.max", "memory.high"}, []string{"anon", "shmem", "kernel", "sock"}}
	legacy  = hierarchy{"sys/fs/cgroup/memory", []string{"memory.limit_in_bytes"}, []string{"total_rss", "total_shmem"}}
)

// within lowers least to what a group and those above it leave. A container sees its own group as the topmost.
func (h hierarchy) within(root fs.FS, group string, least uint64) uint64 {
	for group = path.Join("/", group); ; group = path.Dir(group) {
		for _, name := range h.limits {
			if limit, isSet := number(root, path.Join(h.mount, group, name), ""); isSet {
				least = min(least, limit-min(limit, h.used(root, group)))
			}
		}
		if group == "/" {
			return least
		}
	}
}

func (h hierarchy) used(root fs.FS, group string) (total uint64) {
	for _, label := range h.uses {
		bytes, _ := number(root, path.Join(h.mount, group, "memory.stat"), label)
		total += bytes
	}
	return total
}

// number returns the number that follows a label in a file, or without a label the file's first word.
func number(root fs.FS, name, label string) (uint64, bool) {
	text, _ := fs.ReadFile(root, name)
	words := append([]string{""}, strings.Fields(string(text))...)
	at := slices.Index(words, label)
	if at < 0 || at+1 == len(words) {
		return 0, false
	}
	value, err := strconv.ParseUint(words[at+1], 10, 64)
	return value, err == nil
}
