package devnet

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// spareResources takes the tightest of the kernel's limits, the user's, and those of each control
// group above this process.
func spareResources() (resources, error) {
	kibibytes, known := readNumber("/proc/meminfo", `MemAvailable: +(\d+)`)
	if !known {
		return resources{}, errors.New("/proc/meminfo has no MemAvailable")
	}
	var user unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NPROC, &user); err != nil {
		return resources{}, err
	}
	running, _ := readNumber("/proc/loadavg", `/(\d+)`)
	spare := resources{
		memoryBytes: kibibytes << 10,
		threads:     min(user.Cur, room("/proc/sys/kernel/pid_max", running), room("/proc/sys/kernel/threads-max", running)),
	}
	const root = "/sys/fs/cgroup"
	for group := filepath.Join(root, readText("/proc/self/cgroup", `(?m)^0::(.*)`)); len(group) >= len(root); group = filepath.Dir(group) {
		// The group's page cache can be dropped, so only its anonymous memory is taken.
		memory, _ := readNumber(filepath.Join(group, "memory.stat"), `(?m)^anon (\d+)`)
		threads, _ := readNumber(filepath.Join(group, "pids.current"), `(\d+)`)
		spare.memoryBytes = min(spare.memoryBytes, room(filepath.Join(group, "memory.max"), memory))
		spare.threads = min(spare.threads, room(filepath.Join(group, "pids.max"), threads))
	}
	return spare, nil
}

// room returns what is left of the limit in a file. One that is absent, or says "max", is no limit.
func room(path string, used uint64) uint64 {
	limit, known := readNumber(path, `(\d+)`)
	if !known {
		return math.MaxUint64
	}
	return limit - min(limit, used)
}

func readNumber(path, pattern string) (number uint64, known bool) {
	number, err := strconv.ParseUint(readText(path, pattern), 10, 64)
	return number, err == nil
}

// readText returns the first group of a pattern's match in a file, or nothing.
func readText(path, pattern string) string {
	content, _ := os.ReadFile(path)
	if match := regexp.MustCompile(pattern).FindSubmatch(content); match != nil {
		return string(match[1])
	}
	return ""
}

// outboundPorts returns the range that the kernel chooses ports from. If it does not say, any may be chosen.
var outboundPorts = sync.OnceValues(func() (low, high int) {
	const path = "/proc/sys/net/ipv4/ip_local_port_range"
	first, _ := readNumber(path, `(\d+)`)
	last, known := readNumber(path, `\d+\s+(\d+)`)
	if !known {
		return 0, math.MaxUint16
	}
	return int(first), int(last)
})
