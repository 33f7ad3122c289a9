package peer

import (
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"
)

// offering makes a node that only dials speak as another release would.
func offering(t *testing.T, protocols ...string) *node {
	n := newNode(t, listeningOn(""))
	n.self.tls.NextProtos = protocols
	return n
}

func TestOnlyALinkToAnOlderPeerPassesThroughTheAdapter(t *testing.T) {
	sender := newNode(t, func(c *Config, _ *timing) {
		c.ForProtocol4 = func(message []byte) []byte {
			if string(message) == "new" {
				return nil
			}
			return message
		}
	})
	older, equal := offering(t), newNode(t)
	for _, receiver := range []*node{older, equal} {
		linkUp(receiver, sender)
		sender.Send(receiver.ID(), []byte("new"))
		sender.SendBulk(receiver.ID(), []byte("new"))
		sender.SendBulk(receiver.ID(), []byte("old"))
	}
	require.Equal(t, Protocol4, sender.Protocol(older.ID()))
	require.Equal(t, [][]byte{[]byte("old")}, older.awaitMessages(1))
	require.Equal(t, NewestProtocol, sender.Protocol(equal.ID()))
	require.Equal(t, NewestProtocol, equal.Protocol(sender.ID()))
	require.Len(t, equal.awaitMessages(3), 3)
}

func TestAPeerWithNoProtocolInCommonIsAMismatch(t *testing.T) {
	later := offering(t, "harbor/99")
	listener, err := tls.Listen("tcp", anyPort, later.self.tls)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_ = conn.(*tls.Conn).Handshake()
			_ = conn.Close()
		}
	}()
	n, target := newNode(t), Target{Key: later.key, Address: listener.Addr().String()}
	n.Want([]Target{target})
	await(t, "the mismatch is noted", func() bool { return n.Mismatches()[target] != nil })
	require.ErrorIs(t, n.Mismatches()[target], errVersion)
}
