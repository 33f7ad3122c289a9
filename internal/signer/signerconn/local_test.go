package signerconn

import (
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func socketPair(t *testing.T) (pair [2]net.Conn) {
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	require.NoError(t, err)
	for i, end := range ends {
		file := os.NewFile(uintptr(end), "end")
		pair[i], err = net.FileConn(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		require.IsType(t, localSocket{}, directly(pair[i]))
		t.Cleanup(func() { _ = pair[i].Close() })
	}
	return pair
}

func TestALocalSocketCarriesAFrameLargerThanItsBufferAndThenItsEnd(t *testing.T) {
	pair, sent := socketPair(t), frame{kind: kindRequest, body: make([]byte, maxBodyBytes)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent.body)
	var writer errgroup.Group
	writer.Go(func() error { return newFramer(pair[0]).write(sent) })
	far := newFramer(pair[1])
	got, err := far.read()
	require.NoError(t, err)
	require.Equal(t, sent.body, got.body)
	require.NoError(t, writer.Wait())
	require.NoError(t, pair[0].Close())
	_, err = far.read()
	require.ErrorIs(t, err, io.EOF)
}

func TestClosingEitherEndOfALocalSocketEndsTheCallsThatWait(t *testing.T) {
	for closed := range 2 {
		pair, failures := socketPair(t), make(chan error)
		near := newFramer(pair[0])
		go func() { failures <- near.write(frame{body: make([]byte, maxBodyBytes)}) }()
		go func() { _, err := near.read(); failures <- err }()
		_, err := pair[1].Read(make([]byte, 1))
		require.NoError(t, err)
		require.NoError(t, pair[closed].Close())
		require.Error(t, <-failures)
		require.Error(t, <-failures)
	}
}
