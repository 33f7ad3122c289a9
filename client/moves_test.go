package client_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

func TestAClientOutlivesEveryURLThatItStartedWith(t *testing.T) {
	w := runningWorld(t)
	profile := w.profile()
	profile.Published, profile.URLs = profile.Providers, nil
	var saved atomic.Pointer[client.Profile]
	c := w.connect(profile, client.Options{Save: func(p client.Profile) { saved.Store(&p) }})
	ledger, quill, pinned := c.Provider(), c.Open("quill", 1, 1), c.Provider().At(w.provider.URL)
	sender := ledger.NewSender(client.SenderOptions{Persist: true})
	defer sender.Close()
	mustSend := func() {
		outcome := make(chan error, 1)
		require.NoError(t, sender.Send(w.payment(ledger, 1, 0), client.AnyNode, func(_ *client.Receipt, err error) { outcome <- err }))
		require.NoError(t, <-outcome)
	}
	mustSend()

	old := w.provider
	// The set shows the first move. The second is of the API alone.
	for _, isShown := range []bool{true, false} {
		next, before := w.Serve("provider"), quill.Nodes()
		moved := provider.Addresses{Validator: "v0", Address: "moved.example:7000", API: strings.TrimPrefix(next.URL, "http://")}
		w.Edit(func(n *ledgertest.Network) { n.Provider.Send("v0", provider.Update.With(moved)) })
		require.Eventually(t, func() bool {
			if !isShown {
				c.Age()
			}
			_, err := ledger.Header(t.Context(), 0)
			return err == nil && slices.Equal(ledger.Nodes(), []string{next.URL})
		}, 30*time.Second, 20*time.Millisecond, "shown: %v", isShown)
		old.Kill()
		old = next

		mustSend()
		w.mustPay(ledger, 1)
		require.Equal(t, []string{next.URL}, saved.Load().Providers)
		require.NotEqual(t, before, quill.Nodes())
	}
	require.EqualValues(t, 5, w.paid(ledger))
	require.Equal(t, []string{w.provider.URL}, pinned.Nodes())
}

func TestShortRunsThatStoreTheirProfileFollowAMoveOfAnAPI(t *testing.T) {
	t.Run("whole", func(t *testing.T) {
		followInShortRuns(t, func(stored *client.Profile, p client.Profile) { *stored = p })
	})
	t.Run("merged", func(t *testing.T) { followInShortRuns(t, (*client.Profile).Merge) })
}

func followInShortRuns(t *testing.T, store func(*client.Profile, client.Profile)) {
	w := runningWorld(t)
	// No look ends within a run, unless Close waits for it.
	var closing atomic.Pointer[chan struct{}]
	w.provider.Lie(func(answer proto.Message) {
		if _, isLook := answer.(*harborv1.QueryResponse); isLook {
			<-*closing.Load()
			time.Sleep(100 * time.Millisecond)
		}
	})
	stored := w.profile()
	stored.Published, stored.URLs = stored.Providers, nil
	run := func() {
		c := w.connect(stored, client.Options{Save: func(p client.Profile) { store(&stored, p) }})
		defer c.Close()
		ended := make(chan struct{})
		closing.Store(&ended)
		defer close(ended)
		_, err := c.Provider().Header(t.Context(), 0)
		require.NoError(t, err)
	}
	next := w.Serve("provider")
	moved := provider.Addresses{Validator: "v0", Address: "v0.example:7000", API: strings.TrimPrefix(next.URL, "http://")}
	w.Edit(func(n *ledgertest.Network) { n.Provider.Send("v0", provider.Update.With(moved)) })
	run()
	first := stored.LookedAt
	require.NotZero(t, first)
	run()
	require.Equal(t, first, stored.LookedAt, "a run without a look does not put the next one off")

	require.Eventually(t, func() bool {
		stored.LookedAt = chain.TimeOf(first.Std().Add(-time.Minute))
		run()
		return slices.Equal(stored.Providers, []string{next.URL})
	}, 30*time.Second, 20*time.Millisecond)
	require.GreaterOrEqual(t, stored.LookedAt, first)
}

func TestMergingTakesNoFirstRunForALook(t *testing.T) {
	w := runningWorld(t)
	shipped, moved := w.profile(), []string{"http://moved.invalid:1"}
	shipped.Published = shipped.Providers
	stored, lookedAt := shipped, chain.TimeOf(time.Now().Add(-time.Second))
	stored.Providers, stored.Published, stored.LookedAt = moved, moved, lookedAt
	stored.Merge(w.connect(shipped, client.Options{}).Profile())
	require.Equal(t, moved, stored.Providers)
	require.Equal(t, lookedAt, stored.LookedAt, "nor does it put the next look off")
}

func TestMergingTakesOnlyALaterLook(t *testing.T) {
	const own, old, moved = "http://own:1", "http://old:1", "http://moved:1"
	now, checkpoint := chain.TimeOf(time.Now()), newWorld(t, 0).Checkpoint()
	looked := func(height uint64, at chain.Time, url string) client.Profile {
		return client.Profile{Checkpoint: checkpoint, Providers: []string{own, url}, Published: []string{url}, LookedAt: at, LookedHeight: height}
	}
	stored := looked(5, now.Add(chain.Day), old)
	stored.Merge(looked(7, now, moved))
	require.Equal(t, now, stored.LookedAt, "the clock has been set back")
	stored.Merge(looked(6, now-1, old))
	stored.Merge(looked(6, now+1, old))
	require.Equal(t, now, stored.LookedAt, "a node that is behind gave that answer")
	stored.Merge(looked(7, now+1, moved))
	require.Equal(t, now+1, stored.LookedAt, "the provider has made no block since")
	require.Equal(t, []string{own, moved}, stored.Providers)
	pinned := client.Profile{Checkpoint: checkpoint, Providers: []string{own}}
	pinned.Merge(stored)
	require.Equal(t, []string{own}, pinned.Providers)
}

func TestAFirstRunFromTheSameNetworkFilePutsNoLookOff(t *testing.T) {
	w := newWorld(t, 0)
	shipped := w.profile()
	shipped.Published, shipped.LookedHeight = shipped.Providers, 1
	stored, lookedAt := shipped, chain.TimeOf(time.Now().Add(-time.Second))
	stored.LookedAt = lookedAt
	stored.Merge(w.connect(shipped, client.Options{}).Profile())
	require.Equal(t, lookedAt, stored.LookedAt)
}
