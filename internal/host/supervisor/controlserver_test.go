package supervisor

import (
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/home"
)

func TestConnectionsWithoutTheTokenCannotPileUpOnTheControlPort(t *testing.T) {
	s := new(controlServer)
	s.Home = home.Home(t.TempDir())
	require.NoError(t, os.MkdirAll(s.Home.Path("run"), 0o700))
	server, err := s.listen(t.Context(), new(sync.WaitGroup))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	access, err := home.ReadJSON[controlAccess](accessPath(s.Home))
	require.NoError(t, err)

	ended := make(chan struct{}, 200)
	for range cap(ended) {
		connection, err := net.Dial("tcp", access.Address)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, connection.Close()) })
		go func() {
			// No deadline ends a body that never comes.
			_, _ = io.WriteString(connection, "POST /status HTTP/1.1\r\nHost: here\r\nContent-Length: 9\r\n\r\n")
			_, _ = io.Copy(io.Discard, connection)
			ended <- struct{}{}
		}()
	}
	require.Eventually(t, func() bool { return len(ended) >= cap(ended)-64 }, 30*time.Second, 10*time.Millisecond)
}

func TestAFullDiskOnlyDelaysTheControls(t *testing.T) {
	s := new(controlServer)
	s.Log = slog.New(slog.DiscardHandler)
	var tasks sync.WaitGroup
	outcomes := []error{&os.PathError{Op: "write", Err: syscall.ENOSPC}, nil}
	require.NoError(t, s.publish(t.Context(), &tasks, func() (err error) {
		err, outcomes = outcomes[0], outcomes[1:]
		return err
	}))
	tasks.Wait()
	require.Empty(t, outcomes)
	require.ErrorIs(t, s.publish(t.Context(), &tasks, func() error { return os.ErrPermission }), os.ErrPermission)
}
