package peer

import (
	"crypto/tls"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

// Releases 0.4 and 0.5 name harbor/5 in the handshake. Earlier ones name nothing, and differ in a link's first byte.
func TestAPeerOfAnotherReleaseIsAMismatch(t *testing.T) {
	for _, protocols := range [][]string{nil, {"harbor/5"}, {"harbor/99"}} {
		other := newNode(t, listeningOn(""))
		other.self.tls.NextProtos = protocols
		listener, err := tls.Listen("tcp", anyPort, other.self.tls)
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				_, _ = conn.Write([]byte{4, 0})
				_, _ = io.Copy(io.Discard, conn)
				_ = conn.Close()
			}
		}()
		n, target := newNode(t), Target{Key: other.key, Address: listener.Addr().String()}
		n.Want([]Target{target})
		await(t, "the mismatch is noted", func() bool { return n.Mismatches()[target] != nil })
		require.ErrorIs(t, n.Mismatches()[target], errVersion)
	}
}
