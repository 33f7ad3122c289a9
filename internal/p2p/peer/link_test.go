package peer

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestMessagesOfEverySizeArriveWholeAndInOrder(t *testing.T) {
	a, b := newNode(t), newNode(t)
	linkUp(a, b)
	var sent [][]byte
	total := 0
	for _, size := range []int{0, 1, maxPieceBytes, maxPieceBytes + 1, batchBytes, testMaxMessage, 3} {
		sent, total = append(sent, randomBytes(size)), total+size
		a.Send(b.ID(), sent[len(sent)-1])
		b.SendBulk(a.ID(), sent[len(sent)-1])
	}
	for _, n := range []*node{a, b} {
		require.True(t, slices.EqualFunc(sent, n.awaitMessages(len(sent)), bytes.Equal))
	}
	stats := b.Stats()
	require.EqualValues(t, len(sent), stats.MessagesSent)
	require.EqualValues(t, len(sent), stats.MessagesReceived)
	require.InEpsilon(t, total, stats.BytesReceived, 0.01)
	require.Empty(t, a.warnings()+b.warnings())
}

func TestConcurrentSendersEachKeepTheirOrder(t *testing.T) {
	const senders, each = 8, 400
	a, b := newNode(t), newNode(t)
	linkUp(a, b)
	var group sync.WaitGroup
	for sender := range senders {
		group.Go(func() {
			for index := range each {
				a.Send(b.ID(), fmt.Appendf(nil, "%d %4000d", sender, index))
			}
		})
	}
	group.Wait()
	var next [senders]int
	for _, message := range b.awaitMessages(senders * each) {
		sender := message[0] - '0'
		require.Equal(t, fmt.Sprintf("%d %4000d", sender, next[sender]), string(message))
		next[sender]++
	}
}

func TestUrgentMessageOvertakesBulkThatIsPartlySent(t *testing.T) {
	a, b := newNode(t), newNode(t)
	linkUp(a, b)
	resume := b.stall()
	a.Send(b.ID(), []byte("stall"))
	b.awaitMessages(1)
	a.SendBulk(b.ID(), make([]byte, testMaxMessage))
	require.Less(t, a.Queued(b.ID()), testMaxMessage)
	a.Send(b.ID(), []byte("vote"))
	resume()
	inbox := b.awaitMessages(3)
	require.Equal(t, []int{len("vote"), testMaxMessage}, []int{len(inbox[1]), len(inbox[2])})
}

func TestPeerThatTakesNothingLosesItsLinkAndHoldsUpNobody(t *testing.T) {
	for name, message := range map[string][]byte{"bytes": make([]byte, testMaxMessage), "count": make([]byte, 500)} {
		t.Run(name, func(t *testing.T) {
			a, healthy := newNode(t, sweepingEvery(time.Hour)), newNode(t)
			linkUp(a, healthy)
			frozen := linkImpostor(a)
			for range 4 * maxQueuedMessages {
				a.Send(frozen.id, message)
			}
			a.Send(healthy.ID(), []byte("hello"))
			healthy.awaitMessages(1)
			await(t, "the frozen peer is unlinked", func() bool { return !a.has(frozen.id) })
			require.Contains(t, a.warnings(), errOverflow.Error())
			require.Zero(t, a.Stats().QueuedBytes)
		})
	}
}

func TestOversizedSendEndsTheLinkAndSaysSo(t *testing.T) {
	a, b := newNode(t), newNode(t)
	linkUp(a, b)
	a.Send(b.ID(), make([]byte, testMaxMessage+1))
	await(t, "the link ends", func() bool { return a.unlinkedCount() == 1 })
	require.Contains(t, a.warnings(), errOversized.Error())
	awaitLink(a, b)
}

func TestFrozenPeerIsGivenUp(t *testing.T) {
	a := newNode(t, sweepingEvery(20*time.Millisecond))
	frozen := linkImpostor(a)
	await(t, "the frozen peer is unlinked", func() bool { return !a.has(frozen.id) })
	require.Empty(t, a.warnings())
}

func TestPeerWithASlowHandlerKeepsItsLink(t *testing.T) {
	const sweep = 200 * time.Millisecond
	a, b := newNode(t, sweepingEvery(sweep)), newNode(t, sweepingEvery(sweep))
	linkUp(a, b)
	resume := b.stall()
	for range 2 * (patienceSweeps + answerSweeps) {
		a.Send(b.ID(), []byte("more"))
		time.Sleep(sweep)
	}
	resume()
	b.awaitMessages(2 * (patienceSweeps + answerSweeps))
	require.Zero(t, a.unlinkedCount()+b.unlinkedCount())
}

func TestHandlerMayDropItsOwnPeer(t *testing.T) {
	a, b := newNode(t), newNode(t)
	linkUp(a, b)
	b.locked(func() { b.onHear = func([]byte) { b.Drop(a.ID()) } })
	a.Send(b.ID(), []byte("first"))
	a.Send(b.ID(), []byte("second"))
	await(t, "the link ends", func() bool { return b.unlinkedCount() == 1 })
	require.Len(t, b.awaitMessages(1), 1)
}

func TestMalformedFrameDropsThePeer(t *testing.T) {
	a := newNode(t)
	far := linkImpostor(a, chain.NewPrivateKey())
	_, err := far.Write([]byte{9, 0, 0})
	require.NoError(t, err)
	awaitHangUp(t, far)
	await(t, "the peer is unlinked", func() bool { return !a.has(far.id) })
	require.Contains(t, a.warnings(), "a frame of kind 9")
}

func TestCallsStayInOrderWhileLinksComeAndGo(t *testing.T) {
	a, b := newNode(t), newNode(t)
	a.want(b)
	b.want(a)
	for round := range 6 {
		awaitLink(a, b)
		for _, pair := range [][2]*node{{a, b}, {b, a}}[:1+round%2] {
			pair[0].Send(pair[1].ID(), []byte("last words"))
			if l := pair[0].link(pair[1].ID()); l != nil {
				l.end(errSilent)
			}
		}
		await(t, "both see the end", func() bool { return min(a.unlinkedCount(), b.unlinkedCount()) > round })
	}
	awaitLink(a, b)
}

func TestAPausedPeerIsReadAgainLaterAndHoldsUpNoOther(t *testing.T) {
	const span = 300 * time.Millisecond
	n, paused, other := newNode(t), newNode(t), newNode(t)
	linkUp(paused, n)
	linkUp(other, n)
	began := time.Now()
	n.Pause(paused.ID(), span)
	paused.Send(n.ID(), []byte("first"))
	paused.Send(n.ID(), []byte("second"))
	n.awaitMessages(2)
	require.GreaterOrEqual(t, time.Since(began), span)

	n.Pause(paused.ID(), time.Hour)
	paused.Send(n.ID(), []byte("third"))
	paused.Send(n.ID(), []byte("unread"))
	n.awaitMessages(3)
	other.Send(n.ID(), []byte("another's"))
	require.Equal(t, "another's", string(n.awaitMessages(4)[3]))
	n.Send(paused.ID(), []byte("it is still written to"))
	paused.awaitMessages(1)

	n.Drop(paused.ID())
	await(t, "the end of the link cuts the pause short", func() bool { return n.unlinkedCount() == 1 })
	require.Len(t, n.awaitMessages(4), 4)
}
