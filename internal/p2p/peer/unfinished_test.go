package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestMembersShareABoundOnUnfinishedMessagesAndTheNewestGetsThrough(t *testing.T) {
	a, honest := newNode(t, sweepingEvery(time.Hour)), newNode(t)
	keys, known := make([]chain.PrivateKey, 4*unfinishedMessageSizes), []chain.PublicKey{honest.key}
	for i := range keys {
		keys[i] = chain.NewPrivateKey()
		known = append(known, keys[i].Public())
	}
	a.Know(known)
	piece := append(appendHeader(nil, byte(bulk)|continued, maxPieceBytes), make([]byte, maxPieceBytes)...)
	for _, key := range keys {
		far := linkImpostor(a, key)
		for range testMaxMessage / 2 / maxPieceBytes {
			_, err := far.Write(piece)
			require.NoError(t, err)
		}
	}
	await(t, "the excess is unlinked", func() bool { return a.peerCount() <= 2*unfinishedMessageSizes })

	linkUp(honest, a)
	honest.SendBulk(a.ID(), make([]byte, testMaxMessage))
	require.Len(t, a.awaitMessages(1)[0], testMaxMessage)
}
