package vm

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// useHugePages moves this process's compiled modules to pages of 2 MiB. A call runs a little of each of hundreds of
// functions, which lie all over 50 MB, so with small pages it mostly waits for addresses to be translated.
//
// wazero does not say where its code is, but nothing else is executable and has no file. A kernel that refuses costs only speed.
func useHugePages() {
	maps, _ := os.ReadFile("/proc/self/maps")
	for line := range strings.Lines(string(maps)) {
		var from, to uintptr
		if _, err := fmt.Sscanf(line, "%x-%x r-xp", &from, &to); err == nil && len(strings.Fields(line)) == 5 {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, from, to-from, unix.MADV_COLLAPSE)
		}
	}
}

// newImageFile returns an empty file that has no name, and so needs no folder that a confined node may write.
func newImageFile() (*os.File, error) {
	descriptor, err := unix.MemfdCreate("module", unix.MFD_CLOEXEC)
	return os.NewFile(uintptr(descriptor), "module"), os.NewSyscallError("memfd_create", err)
}
