package client_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/ledger/ledgertest"
)

func TestAPaymentOnALaterLedgerOfTheNameIsNotCalledExpiredAtTheEarlierOnesNode(t *testing.T) {
	w := newRenamed(t)
	var paid *chain.Tx
	w.Edit(func(n *ledgertest.Network) {
		n.Run(3 * chain.Minute)
		paid = n.Consumer("quill").Send("alice", pay(bob, 5)...).Tx
		n.Run(3 * chain.Minute)
	})
	c := w.connect(w.user(w.provider).Profile(), client.Options{Node: w.good.URL})
	// The ledger was opened while it ran, and the name has passed since.
	_, err := c.Open("quill", 1, 1).AsIfByName().Transaction(t.Context(), paid.ID, 0)
	require.ErrorContains(t, err, "ledger 2 has had that name too")
}

func TestAFollowerThatStartsInAnOutageReadsTheLedgerThatHasTheNameByThen(t *testing.T) {
	w := newRenamed(t)
	w.provider.Freeze()
	w.good.Freeze()
	quill, err := w.user(w.provider).Ledger(t.Context(), "quill")
	require.NoError(t, err)
	require.EqualValues(t, 1, quill.Domain().Ledger)
	w.provider.Thaw()
	w.good.Thaw()
	require.Equal(t, []uint64{1, 3}, follow(t, quill, 2, func() {}), "the name covers its predecessor, without the payment that was undone")
}

func TestALedgerWhoseNextBlockIsDueNeedsNoProvider(t *testing.T) {
	for name, use := range map[string]func(*testing.T, *client.Client) error{
		"by name": func(t *testing.T, c *client.Client) error {
			_, err := c.Ledger(t.Context(), "quill")
			return err
		},
		"events": func(t *testing.T, c *client.Client) error {
			_, _, err := readEvents(t, c.Open("quill", 1, 1), client.EventFilter{Account: bob})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, time.Minute)
			w.provider.Kill()
			profile := w.profile()
			profile.Ledgers, profile.URLs["quill"] = map[string]client.Known{"quill": {ID: 1, Slot: 1}}, []string{w.good.URL}
			// The blocks resume only once the client has had more old headers than it takes before it turns to the provider.
			var headers int
			var counting sync.Mutex
			w.good.Lie(func(answer proto.Message) {
				counting.Lock()
				defer counting.Unlock()
				if _, isHeader := answer.(*harborv1.GetHeaderResponse); isHeader {
					if headers++; headers > 2 {
						w.Step()
					}
				}
			})
			w.Edit(func(n *ledgertest.Network) {
				n.Now = chain.TimeOf(time.Now().Add(-6 * time.Second))
				n.Step()
			})
			require.NoError(t, use(t, w.connect(profile, client.Options{})))
		})
	}
}

func TestANodeOfALedgerThatHasLostItsNameServesItOnlyByID(t *testing.T) {
	w := newRenamed(t)
	unaware := w.user(w.provider).Profile()
	const passed = "the name quill has passed from ledger 1 to ledger 2"
	c := w.connect(unaware, client.Options{Node: w.good.URL})
	_, err := c.Ledger(t.Context(), "quill")
	require.ErrorContains(t, err, passed)
	_, err = w.connect(unaware, client.Options{Node: w.heir.URL}).Ledger(t.Context(), "quill")
	require.NoError(t, err)

	w.provider.Kill()
	_, err = w.connect(c.Profile(), client.Options{Node: w.good.URL}).Ledger(t.Context(), "quill")
	require.ErrorContains(t, err, passed, "the profile remembers it")
	_, err = w.connect(unaware, client.Options{Node: w.good.URL, Patience: time.Second}).Ledger(t.Context(), "quill")
	require.Error(t, err, "the ledger has stopped, and the provider is silent")
	_, err = c.Ledger(t.Context(), "1")
	require.NoError(t, err)
}

func TestANamedNodeOfARunningLedgerNeedsNoProvider(t *testing.T) {
	for name, behind := range map[string]time.Duration{"recent blocks": 0, "a fast clock, or a node that lags": 10 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, time.Hour)
			w.provider.Kill()
			// A recent block must do by itself. An old one is followed by another only after several looks.
			var headers atomic.Int32
			w.good.Lie(func(answer proto.Message) {
				if _, isHeader := answer.(*harborv1.GetHeaderResponse); isHeader && behind > 0 && headers.Add(1) > 4 {
					w.Step()
				}
			})
			w.Edit(func(n *ledgertest.Network) {
				n.Now = chain.TimeOf(time.Now().Add(-behind))
				n.Step()
			})
			_, err := w.connect(w.profile(), client.Options{Node: w.good.URL}).Ledger(t.Context(), "quill")
			require.NoError(t, err)
		})
	}
}

func TestAnOldBlockAndASlowAnswerAreNoSignThatALedgerGrows(t *testing.T) {
	w := newRenamed(t)
	c := w.connect(w.user(w.provider).Profile(), client.Options{Node: w.good.URL})
	_, err := c.Open("quill", 1, 1).Header(t.Context(), 1)
	require.NoError(t, err)
	w.provider.Kill()
	w.good.Lie(func(answer proto.Message) {
		if _, isHeader := answer.(*harborv1.GetHeaderResponse); isHeader {
			time.Sleep(1300 * time.Millisecond)
		}
	})
	_, err = c.Ledger(t.Context(), "quill")
	require.Error(t, err)
}

func TestANodeThatCatchesUpWithARetiredLedgerDoesNotKeepItsName(t *testing.T) {
	w := newRenamed(t)
	unaware := w.user(w.provider).Profile()
	var first atomic.Pointer[harborv1.GetHeaderResponse]
	var headers atomic.Int32
	w.good.Lie(func(answer proto.Message) {
		if header, isHeader := answer.(*harborv1.GetHeaderResponse); isHeader && !first.CompareAndSwap(nil, proto.CloneOf(header)) && headers.Add(1) <= 3 {
			proto.Reset(header)
			proto.Merge(header, first.Load())
		}
	})
	_, err := w.connect(unaware, client.Options{Node: w.good.URL}).Open("quill", 1, 1).Header(t.Context(), 1)
	require.NoError(t, err)
	w.provider.Kill()
	_, err = w.connect(unaware, client.Options{Node: w.good.URL, Patience: time.Minute}).Ledger(t.Context(), "quill")
	require.Error(t, err)
}
