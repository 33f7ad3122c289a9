package child

import "syscall"

// tiedToParent keeps Ctrl-C from the child, so that its parent can stop it in good order. The
// kernel kills it if the parent dies, even while it is paused and cannot read its link.
func tiedToParent() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
