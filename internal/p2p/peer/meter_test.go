package peer

import (
	"bytes"
	"crypto/tls"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

// flood writes until the test ends.
func flood(far *impostor, frames []byte) {
	go func() {
		for err := error(nil); err == nil; {
			_, err = far.Write(frames)
		}
	}()
}

// The bounds here are on work done in the time that has passed, so a slow machine only meets them more easily.
func TestFramesThatBringNoMessageAreReadSlowlyEvenFromAValidator(t *testing.T) {
	for name, frames := range map[string][]byte{
		"pings":                        bytes.Repeat([]byte{kindPing, 0, 1}, 1000),
		"pongs":                        bytes.Repeat([]byte{kindPong, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0}, 1000),
		"pieces of one byte":           bytes.Repeat([]byte{continued, 0, 1, 0}, 1000),
		"records of TLS with one byte": {continued},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, key := newNode(t), chain.NewPrivateKey()
			n.Know([]chain.PublicKey{key.Public()})
			began := time.Now()
			flood(linkImpostor(n, key), frames)
			time.Sleep(time.Second)
			require.Less(t, float64(n.Stats().BytesReceived), 200_000*time.Since(began).Seconds())
			require.Zero(t, n.unlinkedCount())
		})
	}
}

func TestStrangersShareOneBoundAndAValidatorIsOutsideIt(t *testing.T) {
	n, validator := newNode(t), newNode(t)
	linkUp(n, validator)
	began := time.Now()
	for range 8 {
		flood(linkImpostor(n), bytes.Repeat([]byte{byte(urgent), 0, 1, 's'}, 1000))
	}
	const sent = 4000
	for range sent {
		validator.Send(n.ID(), []byte("v"))
	}
	time.Sleep(time.Second)
	await(t, "the validator's messages arrive", func() (all bool) {
		n.locked(func() { all = bytes.Count(bytes.Join(n.inbox, nil), []byte("v")) == sent })
		return all
	})
	perSecond := strangersCores / costOfMessage.Seconds()
	require.Less(t, float64(n.Stats().MessagesReceived-sent), 1.5*perSecond*time.Since(began).Seconds())
}

func TestHonestTrafficNeverRests(t *testing.T) {
	for _, size := range []int{1, 100, 1400, maxPieceBytes} {
		l := &link{mesh: &Mesh{}, meter: meter{at: time.Now()}}
		for range 10_000 {
			// The smallest packets of the Internet, each read by itself.
			const packet, wrapping = 536, headerBytes + 22
			for left := size + wrapping; left > 0; left -= packet {
				l.payForRead(min(left, packet))
			}
			l.payForFrame(frame{number: uint16(size), message: []byte{}})
		}
		require.Greater(t, l.meter.spare, mostWaste/2, "messages of %d bytes", size)
	}
}

func TestHandshakesThatBringNoValidatorTakeTurns(t *testing.T) {
	n, began := newNode(t), time.Now()
	for range 40 {
		conn, err := DialRaw(t.Context(), testDomain, n.Address())
		require.NoError(t, err)
		require.NoError(t, conn.NetConn().Close())
	}
	require.Greater(t, time.Since(began).Seconds(), 20*costOfHandshake.Seconds()/strangersCores)
	linkUp(newNode(t), n)
}

func TestKnocksInAPeersNameDoNotRunUpThisNodesBillThere(t *testing.T) {
	n, other := newNode(t), newNode(t)
	linkUp(n, other)
	config := other.self.tls.Clone()
	config.ServerName = knock{process: tagOf(other.ID())}.serverName()
	began := time.Now()
	for range 200 {
		_, err := tls.Dial("tcp", n.Address(), config)
		require.Error(t, err)
	}
	const pingBytes = 25
	require.Less(t, float64(n.Stats().BytesSent), pingBytes*(5+3*time.Since(began).Seconds()))
}
