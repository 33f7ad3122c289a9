package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

// quillByWrongClock returns the ledger at one node, once the provider has vouched for it, for a client whose clock is off by lead.
func (w *world) quillByWrongClock(node *servertest.Port, lead time.Duration) *client.Ledger {
	c := w.connect(w.profile(), client.Options{})
	c.SetClock(func() time.Time { return time.Now().Add(lead) })
	quill := c.Open("quill", 1, 1).At(node.URL)
	_, err := quill.Header(w.t.Context(), 0)
	require.NoError(w.t, err)
	return quill
}

// growAfter makes a block after each of the good node's answers that is chosen, and reports whether its few blocks are used up.
func (w *world) growAfter(chosen func(proto.Message) bool) (hasStopped func() bool) {
	const blocks = 20
	var made atomic.Int64
	w.good.Lie(func(answer proto.Message) {
		if chosen(answer) && made.Add(1) <= blocks {
			w.Step()
		}
	})
	return func() bool { return made.Load() > blocks }
}

func TestAHistoryByAWrongClockDoesNotAskAFailingProviderAtEachPage(t *testing.T) {
	w := newWorld(t, 0)
	w.Step()
	payer := w.quill()
	for amount := range uint64(70) {
		w.good.Submit([][]byte{w.payment(payer, amount+1, 0).Raw}, false, nil)
		w.Step()
	}
	quill := w.quillByWrongClock(w.ServeIndexed("quill", 50), -time.Hour)
	var asked atomic.Bool
	w.provider.Lie(func(answer proto.Message) {
		asked.Store(true)
		proto.Reset(answer)
	})
	w.Run()
	var pages, waits int
	for _, err := range quill.History(t.Context(), bob) {
		require.NoError(t, err)
		if pages++; asked.Swap(false) {
			waits++
		}
	}
	require.Greater(t, pages, 1)
	require.Less(t, waits, pages)
}

func TestEventsOfOneLedgerThatGrowsNeedNoProviderByAFastClock(t *testing.T) {
	w := newWorld(t, 0)
	w.Step()
	quill := w.quillByWrongClock(w.good, time.Hour)
	w.provider.Lie(proto.Reset)
	w.growAfter(func(proto.Message) bool { return true })
	_, _, err := readEvents(t, quill, client.EventFilter{Account: bob, OneLedger: true})
	if err != nil {
		require.ErrorContains(t, err, "only the provider can say whether it still runs")
	}
	require.NoError(t, err)
}

func TestEventsByAWrongClockEndThoughABlockComesDuringEachSurvey(t *testing.T) {
	w := newWorld(t, 0)
	w.Step()
	quill := w.quillByWrongClock(w.good, time.Hour)
	// The first header after a page is the survey's, so the block comes as if while that waited for a silent node.
	var hasRead atomic.Bool
	hasStopped := w.growAfter(func(answer proto.Message) bool {
		if _, isPage := answer.(*harborv1.GetBlocksResponse); isPage {
			hasRead.Store(true)
		}
		_, isHeader := answer.(*harborv1.GetHeaderResponse)
		return isHeader && hasRead.Swap(false)
	})
	_, _, err := readEvents(t, quill, client.EventFilter{Account: bob, OneLedger: true})
	require.NoError(t, err)
	require.False(t, hasStopped(), "the reader ended only when the ledger did")
}

func TestASenderWithAFastClockTriesAgainWhileTheLedgersTimeAllows(t *testing.T) {
	// The ledger's time passes only by its blocks, and is a minute behind this machine's.
	w := newWorld(t, time.Minute)
	var expiry chain.Time
	step := func(n *ledgertest.Network) { n.Step() }
	w.Edit(step)
	w.Edit(func(n *ledgertest.Network) { expiry = n.Now.Add(55 * chain.Second) })
	quill := w.connect(w.profile(), client.Options{Patience: time.Minute}).Open("quill", 1, 1).At(w.good.URL)
	tx, err := client.Sign(quill.Domain(), alice, client.Draft{Operations: pay(bob, 1), Expiry: expiry})
	require.NoError(t, err)
	w.good.Behave(refusing(api.RefusedPoolFull))
	w.good.Lie(func(answer proto.Message) {
		if _, isHeader := answer.(*harborv1.GetHeaderResponse); isHeader {
			w.Edit(step)
		}
	})
	sender := quill.NewSender(client.SenderOptions{Persist: true})
	t.Cleanup(sender.Close)
	require.NoError(t, sender.Send(tx, 0, func(*client.Receipt, error) {}))
	eventually(t, func() bool { return len(w.good.HandedIn()) > 2 })
}
