package state

import "golang.org/x/sys/unix"

// preferHugePages is only advice, so a kernel that declines it costs speed and nothing else.
func preferHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
