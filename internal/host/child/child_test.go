package child_test

import (
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/child"
)

const roleVariable = "CHILD_TEST_ROLE"

// TestMain lets the test binary play the child: one that doubles numbers, or one that never listens.
func TestMain(m *testing.M) {
	switch os.Getenv(roleVariable) {
	case "":
		os.Exit(m.Run())
	case "served":
		if conn, err := child.Service(); err == nil {
			_, _ = conn.Write([]byte("hello"))
		}
		time.Sleep(time.Hour)
	case "deaf":
		time.Sleep(time.Hour)
	}
	parent, err := child.Parent()
	for n := 0; err == nil && parent.Receive(&n) == nil; {
		err = parent.Send(2 * n)
	}
}

func start(t *testing.T, role string) (*child.Process, <-chan int) {
	received := make(chan int, 1)
	command := child.Command{Program: os.Args[0], Env: []string{roleVariable + "=" + role}, Output: os.Stderr}
	process, err := child.Start(command, func(n int) { received <- n })
	require.NoError(t, err)
	t.Cleanup(process.Kill)
	return process, received
}

func TestAPausedChildStillStopsCleanly(t *testing.T) {
	process, received := start(t, "double")
	require.NoError(t, process.Send(21))
	require.Equal(t, 42, <-received)
	require.NoError(t, syscall.Kill(process.PID(), syscall.SIGSTOP))
	process.Stop(time.Minute)
	require.NoError(t, process.Err())
}

func TestAChildThatDoesNotStopIsKilled(t *testing.T) {
	process, _ := start(t, "deaf")
	process.Stop(50 * time.Millisecond)
	require.ErrorContains(t, process.Err(), "killed")
}

func TestASiblingDoesNotKeepALinkOpen(t *testing.T) {
	first, _ := start(t, "double")
	start(t, "deaf")
	first.Kill()
	require.Error(t, first.Send(1))
}

func TestAMissingProgramIsAnError(t *testing.T) {
	_, err := child.Start(child.Command{Program: t.TempDir() + "/absent", Output: os.Stderr}, func(int) {})
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestAChildIsNotGoneBeforeItsServiceHasEnded(t *testing.T) {
	greeted, ended := make(chan string), false
	command := child.Command{Program: os.Args[0], Env: []string{roleVariable + "=served"}, Output: os.Stderr, Serve: func(conn net.Conn) {
		greeting, _ := io.ReadAll(io.LimitReader(conn, 5))
		greeted <- string(greeting)
		_, _ = io.Copy(io.Discard, conn)
		time.Sleep(50 * time.Millisecond)
		ended = true
	}}
	process, err := child.Start(command, func(int) {})
	require.NoError(t, err)
	t.Cleanup(process.Kill)
	require.Equal(t, "hello", <-greeted)
	process.Kill()
	require.True(t, ended)
}
