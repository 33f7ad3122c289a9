package confine

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// leastABI is that of Linux 6.12, the first in which Landlock keeps a process from signalling others.
const leastABI = 6

const (
	everyAccess = unix.LANDLOCK_ACCESS_FS_IOCTL_DEV<<1 - 1
	reading     = unix.LANDLOCK_ACCESS_FS_EXECUTE | unix.LANDLOCK_ACCESS_FS_READ_FILE | unix.LANDLOCK_ACCESS_FS_READ_DIR
	// writing leaves out symbolic links and pipes, which could mislead a supervisor that looks into the folder.
	writing = reading | unix.LANDLOCK_ACCESS_FS_WRITE_FILE | unix.LANDLOCK_ACCESS_FS_TRUNCATE | unix.LANDLOCK_ACCESS_FS_REFER |
		unix.LANDLOCK_ACCESS_FS_MAKE_REG | unix.LANDLOCK_ACCESS_FS_MAKE_DIR | unix.LANDLOCK_ACCESS_FS_REMOVE_FILE | unix.LANDLOCK_ACCESS_FS_REMOVE_DIR
	// ofFiles is all that a rule for a single file may name.
	ofFiles = unix.LANDLOCK_ACCESS_FS_EXECUTE | unix.LANDLOCK_ACCESS_FS_READ_FILE | unix.LANDLOCK_ACCESS_FS_WRITE_FILE | unix.LANDLOCK_ACCESS_FS_TRUNCATE
)

// system has what a program needs in order to start, to resolve names and to learn of its machine. Landlock itself
// hides other processes' memory and files in /proc. The last is often a link out of /etc.
var system = []string{"/bin", "/lib", "/lib64", "/usr", "/opt", "/nix/store", "/etc", "/proc", "/sys", "/dev/urandom", "/run/systemd/resolve", "/etc/resolv.conf"}

// Check returns why this host cannot confine a program.
func Check() error {
	version, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, 0, 0, unix.LANDLOCK_CREATE_RULESET_VERSION)
	switch {
	case errno != 0:
		return fmt.Errorf("the kernel lacks Landlock, or the service or container forbids it: %w", errno)
	case version < leastABI:
		return errors.New("confining a program needs Linux 6.12 or later")
	case architecture == 0:
		return errors.New("confining a program needs amd64 or arm64")
	}
	return nil
}

func (p *Policy) restrict() error {
	handled := unix.LandlockRulesetAttr{
		Handled_access_fs: everyAccess, Handled_access_net: unix.LANDLOCK_ACCESS_NET_BIND_TCP,
		Scoped: unix.LANDLOCK_SCOPE_SIGNAL | unix.LANDLOCK_SCOPE_ABSTRACT_UNIX_SOCKET,
	}
	descriptor, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, uintptr(unsafe.Pointer(&handled)), unsafe.Sizeof(handled), 0)
	if errno != 0 {
		return os.NewSyscallError("landlock_create_ruleset", errno)
	}
	secrets := slices.Concat(withLinked(resolved(p.Secret), resolved(p.System), linkDepth), withLinked(resolved(p.Sealed), nil, linkDepth-1))
	r := ruleset{descriptor: descriptor, secrets: secrets}
	for _, path := range resolved(slices.Concat(system, p.System)) {
		r.allowAroundSecrets(path)
	}
	for _, path := range p.Read {
		r.allow(path, reading)
	}
	for _, path := range append(p.Write, os.DevNull) {
		r.allow(path, writing)
	}
	for _, port := range p.Listen {
		const portRule = 2
		r.add(portRule, unsafe.Pointer(&[2]uint64{unix.LANDLOCK_ACCESS_NET_BIND_TCP, uint64(port)}))
	}
	if _, _, errno := unix.Syscall(unix.SYS_LANDLOCK_RESTRICT_SELF, descriptor, 0, 0); errno != 0 {
		return os.NewSyscallError("landlock_restrict_self", errno)
	}
	return r.err
}

// resolved makes some paths absolute, follows their links, and leaves out those that do not exist.
func resolved(paths []string) (targets []string) {
	for _, path := range paths {
		target, err := filepath.Abs(path)
		if err != nil || path == "" {
			continue
		}
		if target, err = filepath.EvalSymlinks(target); err == nil {
			targets = append(targets, target)
		}
	}
	return targets
}

// linkDepth reaches a link such as signed/1/record in a home.
const linkDepth = 3

// withLinked adds to some secret folders all that the links in them lead to. For a file that is its whole folder, where
// a mounted secret keeps its other versions. It passes over the spared folders.
func withLinked(folders, spared []string, depth int) []string {
	if depth == 0 {
		return folders
	}
	var inner, around []string
	for _, folder := range folders {
		entries, _ := os.ReadDir(folder) // A file has none.
		for _, entry := range entries {
			if !entry.Type().IsRegular() {
				inner = append(inner, resolved([]string{filepath.Join(folder, entry.Name())})...)
			}
		}
	}
	inner = slices.DeleteFunc(inner, func(target string) bool { return slices.Contains(spared, target) && isFolder(target) })
	for _, target := range inner {
		if info, err := os.Stat(target); err == nil && info.Mode().IsRegular() && !slices.Contains(system, filepath.Dir(target)) {
			around = append(around, filepath.Dir(target))
		}
	}
	return slices.Concat(folders, around, withLinked(inner, spared, depth-1))
}

func isFolder(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

// A ruleset keeps its first error. Its descriptor closes when the program starts.
type ruleset struct {
	descriptor uintptr
	secrets    []string
	err        error
}

func (r *ruleset) add(kind uintptr, rule unsafe.Pointer) {
	if _, _, errno := unix.Syscall6(unix.SYS_LANDLOCK_ADD_RULE, r.descriptor, kind, uintptr(rule), 0, 0, 0); errno != 0 && r.err == nil {
		r.err = os.NewSyscallError("landlock_add_rule", errno)
	}
}

func (r *ruleset) allow(path string, access uint64) {
	file, err := os.OpenFile(path, unix.O_PATH, 0)
	if err != nil {
		return
	}
	defer func() { _ = file.Close() }()
	if info, err := file.Stat(); err != nil || !info.IsDir() {
		access &= ofFiles
	}
	r.add(unix.LANDLOCK_RULE_PATH_BENEATH, unsafe.Pointer(&unix.LandlockPathBeneathAttr{Allowed_access: access, Parent_fd: int32(file.Fd())}))
}

// allowAroundSecrets opens a folder for reading. A rule cannot have exceptions, so above a secret it opens each entry instead.
func (r *ruleset) allowAroundSecrets(path string) {
	if slices.Contains(r.secrets, path) {
		return
	}
	beneath := strings.TrimSuffix(path, "/") + "/"
	if !slices.ContainsFunc(r.secrets, func(secret string) bool { return strings.HasPrefix(secret, beneath) }) {
		r.allow(path, reading)
		return
	}
	entries, _ := os.ReadDir(path) // What cannot be listed stays closed.
	for _, entry := range entries {
		if entry.Type()&os.ModeSymlink == 0 {
			r.allowAroundSecrets(filepath.Join(path, entry.Name()))
		}
	}
}
