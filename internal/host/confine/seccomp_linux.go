package confine

import (
	"os"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This file forbids the ways to harm another process, or its files, that Landlock does not cover.

const (
	allowed = unix.SECCOMP_RET_ALLOW
	refused = unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)
	// ignored reports success, for calls that libraries make on a program's own files and processes.
	ignored = unix.SECCOMP_RET_ERRNO
)

// Where a filter finds the number of a call, the architecture, and the lower half of the first argument.
const numberAt, architectureAt, argumentsAt = 0, 4, 16

var (
	// With these, a program could make the signer's files unreadable, or make them look like a copy.
	changesOfFiles = append([]uint32{
		unix.SYS_FCHMOD, unix.SYS_FCHMODAT, unix.SYS_FCHMODAT2, unix.SYS_FCHOWN, unix.SYS_FCHOWNAT, unix.SYS_UTIMENSAT, unix.SYS_FILE_SETATTR,
		unix.SYS_SETXATTR, unix.SYS_LSETXATTR, unix.SYS_FSETXATTR, unix.SYS_SETXATTRAT,
		unix.SYS_REMOVEXATTR, unix.SYS_LREMOVEXATTR, unix.SYS_FREMOVEXATTR, unix.SYS_REMOVEXATTRAT,
	}, olderChangesOfFiles...)
	// A process that left its group would live on when the group is killed.
	changesOfGroup = []uint32{unix.SYS_SETSID, unix.SYS_SETPGID}
	// These take a process's id first, where 0 means the caller.
	changesOfProcesses = []uint32{unix.SYS_PRLIMIT64, unix.SYS_SCHED_SETAFFINITY, unix.SYS_SCHED_SETSCHEDULER, unix.SYS_SCHED_SETPARAM, unix.SYS_SCHED_SETATTR}
	// A ring would make calls that the filter never sees.
	needless = []uint32{unix.SYS_IO_URING_SETUP, unix.SYS_SETPRIORITY, unix.SYS_IOPRIO_SET, unix.SYS_KEYCTL, unix.SYS_ADD_KEY, unix.SYS_SHMGET}
)

type filter []unix.SockFilter

func load(at uint32) filter       { return filter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: at}} }
func give(verdict uint32) filter  { return filter{{Code: unix.BPF_RET | unix.BPF_K, K: verdict}} }
func argumentAt(at uint32) filter { return load(argumentsAt + 8*at) }

// when runs some steps, which must end in a verdict, if the word that was loaded has a value.
func when(value uint32, steps ...filter) filter {
	then := slices.Concat(steps...)
	return append(filter{{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: value, Jf: uint8(len(then))}}, then...)
}

// whenAny is like when, for a word that has any of some bits.
func whenAny(bits uint32, steps ...filter) filter {
	then := when(bits, steps...)
	then[0].Code = unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K
	return then
}

func filterCalls() error {
	// amd64 has a second numbering of its calls, with this bit set.
	const x32 = 1 << 30
	calls := slices.Concat(load(numberAt), whenAny(x32, give(refused)))
	for _, call := range slices.Concat(changesOfFiles, changesOfGroup) {
		calls = append(calls, when(call, give(ignored))...)
	}
	for _, call := range changesOfProcesses {
		calls = append(calls, when(call, argumentAt(0), when(0, give(allowed)), give(refused))...)
	}
	for _, call := range needless {
		calls = append(calls, when(call, give(refused))...)
	}
	// A local socket would reach the user's other services. Landlock guards only the ports of plain TCP.
	plain := slices.Concat(argumentAt(2), when(0, give(allowed)), when(unix.IPPROTO_TCP, give(allowed)), when(unix.IPPROTO_UDP, give(allowed)), give(refused))
	calls = slices.Concat(calls,
		when(unix.SYS_SOCKET, argumentAt(0), when(unix.AF_INET, plain), when(unix.AF_INET6, plain), when(unix.AF_NETLINK, give(allowed)), give(refused)),
		// One end of a pair for datagrams can send to any local socket.
		when(unix.SYS_SOCKETPAIR, argumentAt(1), whenAny(^uint32(unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK), give(refused)), give(allowed)),
		// The limit on memory counts neither a mapping that grows like a stack, nor one that is shared.
		when(unix.SYS_MMAP, argumentAt(3), whenAny(unix.MAP_GROWSDOWN, give(refused)),
			whenAny(unix.MAP_ANON, whenAny(unix.MAP_SHARED, give(refused)), give(allowed)), give(allowed)),
		give(allowed))
	whole := slices.Concat(load(architectureAt), when(architecture, calls), give(refused))
	program := &unix.SockFprog{Len: uint16(len(whole)), Filter: &whole[0]}
	if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(program))); errno != 0 {
		return os.NewSyscallError("seccomp", errno)
	}
	return nil
}

var architecture = map[string]uint32{"amd64": unix.AUDIT_ARCH_X86_64, "arm64": unix.AUDIT_ARCH_AARCH64}[runtime.GOARCH]
