package confine

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"harbor/internal/knownbug"
)

func read(path string) func() error {
	return func() error { _, err := os.ReadFile(path); return err }
}

func listen(variable string) func() error {
	return func() error { _, err := net.Listen("tcp", os.Getenv(variable)); return err }
}

func allocate(bytes, kind int) func() error {
	return func() error {
		_, err := unix.Mmap(-1, 0, bytes, unix.PROT_READ|unix.PROT_WRITE, kind|unix.MAP_ANON|unix.MAP_NORESERVE)
		return err
	}
}

func pair(kind int) func() error {
	return func() error { _, err := unix.Socketpair(unix.AF_UNIX, kind|unix.SOCK_CLOEXEC, 0); return err }
}

// attempts are made by a child of the test, in the test's own folder, on its own ports and on the test's process.
// None would do harm if it succeeded.
var attempts = map[string]struct {
	do   func() error
	want error
}{
	"read what is shared": {read("shared/file"), nil},
	"write its own data": {func() error {
		return errors.Join(os.Mkdir("own/a", 0o700), os.WriteFile("own/b", nil, 0o600), os.Rename("own/b", "own/a/b"))
	}, nil},
	"take some memory":     {allocate(64<<20, unix.MAP_PRIVATE), nil},
	"listen on its port":   {listen("OWN_PORT"), unix.EADDRINUSE},
	"read a key":           {read("secret/file"), unix.EACCES},
	"read it through proc": {func() error { return read(fmt.Sprintf("/proc/%d/environ", os.Getppid()))() }, unix.EACCES},
	"link to it":           {func() error { return os.Link("secret/file", "own/link") }, unix.EXDEV},
	"point at it":          {func() error { return os.Symlink("../secret/file", "own/link") }, unix.EACCES},
	"delete it":            {func() error { return os.Remove("secret/file") }, unix.EACCES},
	"hide it":              {func() error { return os.Chmod("secret/file", 0) }, nil},
	"empty what is shared": {func() error { return os.Truncate("shared/file", 0) }, unix.EACCES},
	"signal its parent":    {func() error { return unix.Kill(os.Getppid(), 0) }, unix.EPERM},
	"limit its parent":     {func() error { return unix.Prlimit(os.Getppid(), unix.RLIMIT_CORE, new(unix.Rlimit), nil) }, unix.EPERM},
	"listen on another's":  {listen("OTHER_PORT"), unix.EACCES},
	"use a local socket":   {func() error { _, err := net.Dial("unix", "secret/socket"); return err }, unix.EPERM},
	"take all memory":      {allocate(16<<30, unix.MAP_PRIVATE), unix.ENOMEM},
	"take it as shared":    {allocate(16<<30, unix.MAP_SHARED), unix.EPERM},
	"take it as a stack":   {allocate(16<<30, unix.MAP_PRIVATE|unix.MAP_GROWSDOWN), unix.EPERM},
	"let its stack grow":   {func() error { return unix.Setrlimit(unix.RLIMIT_STACK, &unix.Rlimit{Cur: 16 << 30, Max: 16 << 30}) }, unix.EPERM},
	"pair for a stream":    {pair(unix.SOCK_STREAM), nil},
	"pair for datagrams":   {pair(unix.SOCK_DGRAM), unix.EPERM},
	"pair of raw sockets":  {pair(unix.SOCK_RAW), unix.EPERM},
	"stay in its group": {func() error {
		_, _ = unix.Setsid()
		if _ = unix.Setpgid(0, 0); unix.Getpgrp() == os.Getpid() {
			return errors.New("it has left")
		}
		return nil
	}, nil},
}

func TestAConfinedProgramReachesOnlyWhatItsPolicyNames(t *testing.T) {
	if os.Getenv("OWN_PORT") != "" {
		for name, attempt := range attempts {
			assert.ErrorIs(t, attempt.do(), attempt.want, name)
		}
		return
	}
	if err := Check(); err != nil {
		t.Skip(err)
	}
	folder := t.TempDir()
	for _, name := range []string{"secret", "shared", "own"} {
		require.NoError(t, errors.Join(os.Mkdir(filepath.Join(folder, name), 0o700), os.WriteFile(filepath.Join(folder, name, "file"), []byte(name), 0o600)))
	}
	// The test holds both ports, so the one that the policy allows is merely in use.
	var ports [2]int
	for i := range ports {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, listener.Close()) })
		ports[i] = listener.Addr().(*net.TCPAddr).Port
	}
	self, err := os.Executable()
	require.NoError(t, err)
	policy := Policy{Read: []string{"shared"}, Write: []string{"own"}, Listen: []uint16{uint16(ports[0])}, MemoryBytes: 4 << 30}
	program, arguments := policy.Command(self, "-test.v", "-test.run="+t.Name())
	child := exec.CommandContext(t.Context(), program, arguments...)
	child.Dir, child.Env = folder, []string{"OWN_PORT=127.0.0.1:" + strconv.Itoa(ports[0]), "OTHER_PORT=127.0.0.1:" + strconv.Itoa(ports[1])}
	output, err := child.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "--- PASS")
	key, err := os.Stat(filepath.Join(folder, "secret", "file"))
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), key.Mode())
}

func TestASecretAmongTheSystemsFilesStaysClosed(t *testing.T) {
	if err := Check(); err != nil {
		t.Skip(err)
	}
	for path, isOpen := range map[string]bool{"/proc/version": true, "/proc/uptime": false} {
		program, arguments := Policy{Secret: []string{"/proc/uptime"}, MemoryBytes: 4 << 30}.Command("/bin/sh", "-c", "read line <"+path)
		output, err := exec.CommandContext(t.Context(), program, arguments...).CombinedOutput()
		require.Equal(t, isOpen, err == nil, "%s: %s", path, output)
	}
}

func TestWhatASecretFolderLinksToStaysClosed(t *testing.T) {
	if err := Check(); err != nil {
		t.Skip(err)
	}
	home := t.TempDir()
	require.NoError(t, errors.Join(
		os.Symlink("/proc/sys/vm", filepath.Join(home, "keys")),
		os.Mkdir(filepath.Join(home, "signing"), 0o700), os.Symlink("/proc/sys/kernel/ostype", filepath.Join(home, "signing", "1.key")),
	))
	for path, isOpen := range map[string]bool{
		"/proc/version": true, "/proc/sys/vm/swappiness": false, "/proc/sys/kernel/ostype": false, "/proc/sys/kernel/osrelease": false,
	} {
		program, arguments := Policy{Secret: []string{home}, MemoryBytes: 4 << 30}.Command("/bin/sh", "-c", ": <"+path)
		output, err := exec.CommandContext(t.Context(), program, arguments...).CombinedOutput()
		require.Equal(t, isOpen, err == nil, "%s: %s", path, output)
	}
}

func TestAStrayDescriptorIsNotPassedOn(t *testing.T) {
	if err := Check(); err != nil {
		t.Skip(err)
	}
	for descriptor, isOpen := range map[string]bool{"3": true, "4": false} {
		program, arguments := Policy{MemoryBytes: 4 << 30}.Command("/bin/sh", "-c", ": >&"+descriptor)
		child := exec.CommandContext(t.Context(), program, arguments...)
		child.ExtraFiles = []*os.File{os.Stderr, os.Stderr}
		require.Equal(t, isOpen, child.Run() == nil, descriptor)
	}
}

func TestMemoryThatIsMadeReadOnlyStillCounts(t *testing.T) {
	if os.Getenv("IS_CONFINED") != "" {
		// The pages are never touched, so this takes only addresses.
		for range 8 {
			memory, err := unix.Mmap(-1, 0, 1<<30, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
			if err != nil || unix.Mprotect(memory, unix.PROT_READ) != nil {
				t.Log("refused")
			}
		}
		return
	}
	if err := Check(); err != nil {
		t.Skip(err)
	}
	self, err := os.Executable()
	require.NoError(t, err)
	program, arguments := Policy{MemoryBytes: 4 << 30}.Command(self, "-test.v", "-test.run="+t.Name())
	child := exec.CommandContext(t.Context(), program, arguments...)
	child.Env = []string{"IS_CONFINED=1"}
	output, err := child.CombinedOutput()
	require.NoError(t, err, "%s", output)
	knownbug.Expect(t, "confined-memory-not-bounded", func(t require.TestingT) { require.Contains(t, string(output), "refused") })
}

func TestTheProcessesThatAConfinedProgramStartsShareItsLimit(t *testing.T) {
	self, err := os.Executable()
	require.NoError(t, err)
	arguments := []string{"-test.v", "-test.run=" + t.Name()}
	run := func(role, program string, arguments []string) string {
		child := exec.CommandContext(t.Context(), program, arguments...)
		child.Env = []string{"ROLE=" + role}
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	// The pages are never touched, so this takes only addresses.
	switch take := allocate(5<<30, unix.MAP_PRIVATE); os.Getenv("ROLE") {
	case "program":
		require.NoError(t, take())
		t.Log(run("its child", self, arguments))
		return
	case "its child":
		t.Log("the second part gave:", take())
		return
	}
	if err := Check(); err != nil {
		t.Skip(err)
	}
	program, confined := Policy{MemoryBytes: 8 << 30}.Command(self, arguments...)
	output := run("program", program, confined)
	require.Contains(t, output, "the second part gave:")
	knownbug.Expect(t, "confined-memory-not-bounded", func(t require.TestingT) { require.NotContains(t, output, "gave: <nil>") })
}
