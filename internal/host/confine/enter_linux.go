package confine

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"harbor/internal/memlimit"
)

// Only during init is Go sure to be on the process's first thread. The signal that ends a child with its parent is set
// on that thread, and would be lost if another started the program.
func init() {
	if len(os.Args) < 4 || os.Args[1] != argument {
		return
	}
	var p Policy
	err := json.Unmarshal([]byte(os.Args[2]), &p)
	if err == nil {
		err = p.enter(os.Args[3])
	}
	if err == nil {
		err = syscall.Exec(os.Args[3], os.Args[3:], os.Environ())
	}
	fmt.Fprintf(os.Stderr, "%s cannot be started in confinement: %v\n", os.Args[3], err)
	os.Exit(1)
}

// enter confines the calling thread, and all that it starts.
func (p *Policy) enter(program string) error {
	// If the host runs out of memory all the same, the kernel is to end this process first. Some containers hide the file.
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0)
	p.Read = append(p.Read, program)
	// Descriptors 0 to 3 are the parent's gift. Any other came from whoever started the parent, and Landlock would not cover it.
	closeInherited := unix.CloseRange(4, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC)
	return cmp.Or(closeInherited, memlimit.Set(p.MemoryBytes), unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), p.restrict(), dropCapabilities(), filterCalls())
}

// dropCapabilities matters under root. Under the service there are none, and setting them is forbidden.
func dropCapabilities() error {
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	var held, none [2]unix.CapUserData
	if err := unix.Capget(&header, &held[0]); err != nil || held == none {
		return err
	}
	return unix.Capset(&header, &none[0])
}
