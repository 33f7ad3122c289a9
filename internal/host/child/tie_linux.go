package child

import (
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// tiedToParent keeps Ctrl-C from the child, so that its parent can stop it in good order. The
// kernel kills it if the parent dies, even while it is paused and cannot read its link.
func tiedToParent() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// startWithSlack lends the slack to this thread for a moment, since a child inherits its thread's.
func startWithSlack(cmd *exec.Cmd, slack time.Duration) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// Zero puts back the thread's first value. A system that refuses costs the child only speed.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0)
	defer unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) //nolint:errcheck // As above.
	return cmd.Start()
}
