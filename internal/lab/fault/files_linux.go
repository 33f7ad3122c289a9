package fault

import "golang.org/x/sys/unix"

func limitFiles(pid int, files uint64) error {
	return unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: files, Max: files}, nil)
}
