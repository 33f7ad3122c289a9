//go:build !linux

package child

import (
	"os/exec"
	"syscall"
	"time"
)

// tiedToParent keeps Ctrl-C from the child, so that its parent can stop it in good order. If the
// parent dies, a running child reads the end of its link, and a paused one gets the SIGHUP and
// SIGCONT that POSIX sends to an orphaned process group.
func tiedToParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// startWithSlack ignores the slack, which only Linux lets a process choose.
func startWithSlack(cmd *exec.Cmd, _ time.Duration) error { return cmd.Start() }
