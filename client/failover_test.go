package client_test

import (
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/engine"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

// A batch is a persistent sender, with the transactions that it was given and their outcomes.
type batch struct {
	w      *world
	quill  *client.Ledger
	sender *client.Sender
	ids    []chain.TxID
	done   sync.WaitGroup
	mu     sync.Mutex
	errs   map[chain.TxID]error
}

// stalledWorld has one block, and makes no other until the test does.
func stalledWorld(t *testing.T) *world {
	w := newWorld(t, 0)
	w.Step()
	return w
}

func (w *world) newBatch(urls ...string) *batch {
	quill := w.connect(w.profile(), client.Options{}).Open("quill", 1, 1).At(urls...)
	b := &batch{w: w, quill: quill, sender: quill.NewSender(client.SenderOptions{Persist: true}), errs: map[chain.TxID]error{}}
	w.t.Cleanup(b.sender.Close)
	return b
}

func (b *batch) sign(amount uint64, after *chain.TxID) *chain.Tx {
	tx, err := client.Sign(b.quill.Domain(), alice, client.Draft{Operations: pay(bob, amount), After: after, Lifetime: 100 * time.Second})
	require.NoError(b.w.t, err)
	return tx
}

func (b *batch) send(tx *chain.Tx, entry int) {
	b.ids = append(b.ids, tx.ID)
	b.done.Add(1)
	require.NoError(b.w.t, b.sender.Send(tx, entry, func(receipt *client.Receipt, err error) {
		defer b.done.Done()
		// A node saves the follower of a failure as failed, which is as final as the error.
		if receipt != nil && receipt.Failure == app.FailureCode(app.ErrAfterFailed) {
			err = client.ErrAfterFailed
		}
		b.mu.Lock()
		defer b.mu.Unlock()
		b.errs[tx.ID] = err
	}))
}

// sendMany sends independent payments through the first node.
func (b *batch) sendMany(count int) {
	for range count {
		b.send(b.sign(1, nil), 0)
	}
}

// sendChain sends payments that each come after the one before, and names a different entry node for each.
func (b *batch) sendChain(count int, after *chain.TxID) {
	for i := range count {
		tx := b.sign(1, after)
		b.send(tx, i)
		after = &tx.ID
	}
}

func (b *batch) requireAllSaved() {
	b.done.Wait()
	for _, err := range b.errs {
		require.NoError(b.w.t, err)
	}
}

func eventually(t *testing.T, holds func() bool) {
	t.Helper()
	require.Eventually(t, holds, 30*time.Second, 10*time.Millisecond)
}

func pooled(ports ...*servertest.Port) (count int) {
	for _, p := range ports {
		count += p.Status().PoolTxs
	}
	return count
}

var notCurrent = servertest.Conduct{CatchingUp: true, Refusal: &engine.Refusal{Code: engine.RefusedCatchingUp}}

func TestChainSentDuringAnOutageArrivesHeadFirst(t *testing.T) {
	w := stalledWorld(t)
	w.bad.Behave(notCurrent)
	w.good.Behave(notCurrent)
	tap := w.good.Tap()
	b, count := w.newBatch(w.bad.URL, w.good.URL), 36_000
	if testing.Short() {
		count = 3000
	}
	b.sendChain(count, nil)
	eventually(t, func() bool { return w.bad.Calls.Load() > 0 && w.good.Calls.Load() > 0 })
	w.good.Behave(servertest.Conduct{})
	// The pool must keep growing, at whatever pace the machine allows.
	for held := 0; held < count; held = pooled(w.good) {
		eventually(t, func() bool { return pooled(w.good) > held })
	}
	require.Equal(t, count, pooled(w.good))
	// A busy machine can silence the node for so long that the chain goes again, on a new stream.
	handedIn, streamed := w.good.HandedIn(), 0
	for _, ids := range tap.Streams() {
		require.True(t, len(ids) <= count && slices.Equal(b.ids[:len(ids)], ids), "a stream carried more than the chain from its head, in order")
		streamed += len(ids)
	}
	require.LessOrEqual(t, len(handedIn), streamed, "copies came outside the streams")
	came := map[chain.TxID]bool{}
	firstComings := slices.DeleteFunc(handedIn, func(id chain.TxID) bool {
		isCopy := came[id]
		came[id] = true
		return isCopy
	})
	require.True(t, slices.Equal(b.ids, firstComings), "the chain came out of order")
	w.Run()
	b.requireAllSaved()
}

func TestNothingIsCopiedWhileItsNodeIsWellAndTheLedgerStalls(t *testing.T) {
	w := stalledWorld(t)
	b := w.newBatch(w.bad.URL, w.good.URL)
	b.sendMany(200)
	// A busy machine may cause one false move. Copies by the clock would come twice in this time.
	time.Sleep(7 * time.Second)
	for _, p := range []*servertest.Port{w.bad, w.good} {
		require.LessOrEqual(t, len(p.HandedIn()), 200)
	}
	w.Run()
	b.requireAllSaved()
}

func TestEverythingMovesInOrderFromANodeThatFailsAfterTakingIt(t *testing.T) {
	for name, spoil := range map[string]func(*servertest.Port){
		"freezes":             (*servertest.Port).Freeze,
		"dies":                (*servertest.Port).Kill,
		"says it is cut off":  func(p *servertest.Port) { p.Behave(notCurrent) },
		"says it is stranded": func(p *servertest.Port) { p.Behave(servertest.Conduct{Stranded: true}) },
	} {
		t.Run(name, func(t *testing.T) {
			w := stalledWorld(t)
			w.good.Behave(notCurrent)
			b := w.newBatch(w.bad.URL, w.good.URL)
			b.sender.HoldScouts()
			b.sendMany(200)
			eventually(t, func() bool { return pooled(w.bad) == 200 })
			spoil(w.bad)
			w.good.Behave(servertest.Conduct{})
			// No block passes, so only the node's own state can cause the move.
			eventually(t, func() bool { return pooled(w.good) == 200 })
			require.Equal(t, b.ids, w.good.HandedIn())
		})
	}
}

func TestTransactionsMoveOnlyToNodesThatHaveAnswered(t *testing.T) {
	w := stalledWorld(t)
	var urls []string
	var ports []*servertest.Port
	for range 10 {
		p := w.Serve("quill")
		ports, urls = append(ports, p), append(urls, p.URL)
	}
	frozen, live := ports[:3], ports[3:]
	for _, p := range frozen {
		p.Freeze()
	}
	b := w.newBatch(urls...)
	b.sendMany(100)
	eventually(t, func() bool { return pooled(live...) >= 100 })
	for _, p := range frozen {
		p.Thaw()
	}
	w.Run()
	b.requireAllSaved()
	require.Empty(t, slices.Concat(frozen[1].HandedIn(), frozen[2].HandedIn()))
}

func TestNodeThatReturnsIsNotSentWhatItHolds(t *testing.T) {
	w := stalledWorld(t)
	w.good.Behave(notCurrent)
	b := w.newBatch(w.bad.URL, w.good.URL)
	b.sendMany(100)
	eventually(t, func() bool { return pooled(w.bad) == 100 })
	w.bad.Behave(notCurrent)
	eventually(t, func() bool { return w.good.Calls.Load() > 0 })
	w.bad.Behave(servertest.Conduct{})
	b.sendMany(1)
	eventually(t, func() bool { return pooled(w.bad) == 101 })
	require.Equal(t, b.ids, w.bad.HandedIn())
	require.Empty(t, w.good.HandedIn())
}

func TestASendersOwnPauseCostsItNoConnection(t *testing.T) {
	w := stalledWorld(t)
	b := w.newBatch(w.bad.URL)
	b.sendMany(100)
	eventually(t, func() bool { return pooled(w.bad) == 100 })
	w.bad.Freeze()
	b.sendMany(1)
	for range 8 {
		b.sender.HoldUp(func() { time.Sleep(500 * time.Millisecond) })
		time.Sleep(5 * time.Millisecond)
	}
	w.bad.Thaw()
	w.Run()
	b.requireAllSaved()
	require.Equal(t, b.ids, w.bad.HandedIn())
}

// cutRelay relays to a node. After cut, the connections that are open stay so and carry nothing, for good.
func cutRelay(t *testing.T, to string) (url string, cut func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	var cuts atomic.Int64
	relay := func(from, to net.Conn, era int64) {
		t.Cleanup(func() { _ = from.Close() })
		go func() {
			_, _ = io.Copy(writerFunc(func(data []byte) (int, error) {
				if cuts.Load() != era {
					return len(data), nil
				}
				return to.Write(data)
			}), from)
		}()
	}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			if far, err := net.Dial("tcp", strings.TrimPrefix(to, "http://")); err == nil {
				relay(near, far, cuts.Load())
				relay(far, near, cuts.Load())
			}
		}
	}()
	return "http://" + listener.Addr().String(), func() { cuts.Add(1) }
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func TestSenderLeavesAConnectionThatWasCutForANewOne(t *testing.T) {
	w := runningWorld(t)
	url, cut := cutRelay(t, w.good.URL)
	b := w.newBatch(url)
	b.sendMany(1)
	b.requireAllSaved()
	cut()
	// This expires before HTTP/2's own ping would find the connection dead.
	b.send(w.payment(b.quill, 1, 20*time.Second), 0)
	b.requireAllSaved()
}

func TestChainBehindAFailureEndsAtOnceAndForGood(t *testing.T) {
	for name, head := range map[string]func(*batch) *chain.Tx{
		"failed": func(b *batch) *chain.Tx { return b.sign(ledgertest.Funds+1, nil) },
		"expired": func(b *batch) *chain.Tx {
			return b.w.payment(b.quill, 1, time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := runningWorld(t)
			b := w.newBatch(w.bad.URL, w.good.URL)
			first := head(b)
			time.Sleep(100 * time.Millisecond)
			b.send(first, 0)
			b.done.Wait()
			// One sender saw the failure, and a new one has to learn of it.
			for _, b := range []*batch{b, w.newBatch(w.bad.URL, w.good.URL)} {
				b.ids = nil
				b.sendChain(50, &first.ID)
				b.done.Wait()
				for _, id := range b.ids {
					require.ErrorIs(t, b.errs[id], client.ErrAfterFailed)
					require.Equal(t, name == "expired", errors.Is(b.errs[id], client.ErrExpired))
				}
			}
		})
	}
}

func TestTransactionThatTheNodeDropsForItsPredecessorIsReported(t *testing.T) {
	w := runningWorld(t)
	b := w.newBatch(w.good.URL)
	neverSent := w.payment(b.quill, 1, time.Second)
	b.sendChain(3, &neverSent.ID)
	b.done.Wait()
	for _, id := range b.ids {
		require.ErrorIs(t, b.errs[id], client.ErrAfterFailed)
		require.ErrorIs(t, b.errs[id], client.ErrExpired)
	}
}

func TestFalseWordOfAFailedPredecessorIsNotBelieved(t *testing.T) {
	w := runningWorld(t)
	b := w.newBatch(w.bad.URL, w.good.URL)
	first := w.mustPay(b.quill, 1)
	w.bad.Behave(refusing(api.RefusedAfter))
	b.sendChain(3, &first.ID)
	b.requireAllSaved()
}

func TestChainGoesOnWhenAFullPoolRefusesItsTail(t *testing.T) {
	w := stalledWorld(t)
	b := w.newBatch(w.good.URL)
	b.sendChain(10, nil)
	eventually(t, func() bool { return pooled(w.good) == 10 })
	w.good.Behave(refusing(api.RefusedPoolFull))
	b.sendChain(1, &b.ids[9])
	eventually(t, func() bool { return len(w.good.HandedIn()) == 11 })
	w.good.Behave(servertest.Conduct{})
	b.sendChain(10, &b.ids[10])
	w.Run()
	b.requireAllSaved()
}

func TestNodeThatSaysItDropsEverythingIsLeft(t *testing.T) {
	w := runningWorld(t)
	w.bad.Behave(servertest.Conduct{Swallowing: true})
	w.bad.Lie(onProgress(func(progress *harborv1.Progress) { progress.Dropped = progress.Accepted }))
	b := w.newBatch(w.bad.URL, w.good.URL)
	b.sendChain(5, nil)
	b.requireAllSaved()
}
