package client_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/sleep"
)

// A thawing holds back the requests to one node until a time.
type thawing struct {
	url   string
	at    time.Time
	plain *http.Transport
}

func (f thawing) RoundTrip(r *http.Request) (*http.Response, error) {
	if strings.HasPrefix(r.URL.String(), f.url+"/") && !sleep.For(r.Context(), time.Until(f.at)) {
		return nil, r.Context().Err()
	}
	return f.plain.RoundTrip(r)
}

// withProviderFrozen gives use a new client that remembers quill, and whose clock shows the time of quill's last block.
// Its timers stand still while a node works, so only the frozen provider can use up a deadline, however busy the machine.
func (w *world) withProviderFrozen(t *testing.T, frozenFor time.Duration, use func(*testing.T, *client.Client)) {
	profile := w.profile()
	profile.Ledgers, profile.URLs["quill"] = map[string]client.Known{"quill": {ID: 1, Slot: 1}}, []string{w.good.URL}
	last, err := w.connect(profile, client.Options{}).Open("quill", 1, 1).Header(t.Context(), 0)
	require.NoError(t, err)
	now := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(now))
		c, err := client.New(profile, client.Options{})
		require.NoError(t, err)
		defer c.Close()
		c.SetClock(last.Header.Time.Std)
		// An idle connection would hold the timers for good.
		c.SetTransport(thawing{w.provider.URL, time.Now().Add(frozenFor), &http.Transport{DisableKeepAlives: true}})
		use(t, c)
	})
}

func withinASecond(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	t.Cleanup(cancel)
	return ctx
}

// worldWithADeposit returns a world in which bob was paid 5 a minute before quill's last block.
func worldWithADeposit(t *testing.T) (w *world, id chain.TxID) {
	w = newWorld(t, 2*time.Minute)
	w.Edit(func(n *ledgertest.Network) {
		id = n.Consumer("quill").Send("alice", pay(bob, 5)...).Tx.ID
		n.Run(chain.Minute)
	})
	return w, id
}

func TestByDefaultTheProviderGetsASecondToProveASuccessor(t *testing.T) {
	newRenamed(t).withProviderFrozen(t, time.Second, func(t *testing.T, c *client.Client) {
		quill := c.Open("quill", 1, 1)
		last, err := quill.Header(t.Context(), 0)
		require.NoError(t, err)
		require.ErrorAs(t, quill.CheckKept(t.Context(), last.Header.Height), new(*client.Undone))
	})
}

func TestAReaderInAHurryGetsItsDepositWhileTheProviderIsFrozen(t *testing.T) {
	w, _ := worldWithADeposit(t)
	w.withProviderFrozen(t, time.Hour, func(t *testing.T, c *client.Client) {
		var events []client.Event
		for page, err := range c.Open("quill", 1, 1).Events(withinASecond(t), client.EventFilter{Account: bob}) {
			require.NoError(t, err)
			events = append(events, page.Events...)
		}
		require.Len(t, events, 1)
		require.NotNil(t, events[0].Deposit)
	})
}

func TestTheProviderProvesTheCurrencyOfALedgerThatHasJustGoneDown(t *testing.T) {
	w, _ := worldWithADeposit(t)
	w.withProviderFrozen(t, 0, func(t *testing.T, c *client.Client) {
		_, err := c.Open("quill", 1, 1).Header(t.Context(), 0)
		require.NoError(t, err)
		currency, err := c.Open("quill", 1, 1).At(w.provider.URL).Currency(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 1, currency)
	})
}

func TestInAHurryARememberedNameOpensWhileTheProviderIsFrozen(t *testing.T) {
	w, _ := worldWithADeposit(t)
	var err error
	w.withProviderFrozen(t, time.Hour, func(t *testing.T, c *client.Client) {
		ctx := withinASecond(t)
		var quill *client.Ledger
		if quill, err = c.Ledger(ctx, "quill"); err == nil {
			_, err = quill.Header(ctx, 0)
		}
	})
	require.NoError(t, err)
}

func TestInAHurryAReceiptVerifiesWhileTheProviderIsFrozen(t *testing.T) {
	w, id := worldWithADeposit(t)
	found, err := w.quill().Transaction(t.Context(), id, 0)
	require.NoError(t, err)
	require.NotNil(t, found.Receipt)
	w.withProviderFrozen(t, time.Hour, func(t *testing.T, c *client.Client) { err = c.VerifyReceiptAnew(withinASecond(t), found.Receipt) })
	require.NoError(t, err)
}

func TestInAHurryASlowProviderDoesNotGiveANameBackToARetiredLedger(t *testing.T) {
	newRenamed(t).withProviderFrozen(t, 700*time.Millisecond, func(t *testing.T, c *client.Client) {
		quill, err := c.Ledger(withinASecond(t), "quill")
		require.NoError(t, err)
		require.EqualValues(t, 2, quill.Domain().Ledger)
	})
}
