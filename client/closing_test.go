package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/ledger/ledgertest"
)

func TestARetiredLedgersLastTransactionsGetAFinalStatusWithoutASuccessor(t *testing.T) {
	w := newRetiredWorld(t)
	closeWithout := func(absent ...string) {
		w.Edit(func(n *ledgertest.Network) {
			n.Consumer("quill").Absent = absent
			n.Close("quill")
		})
	}
	closeWithout("v2", "v3")
	require.Equal(t, api.StatusUnknown, w.lookUp(w.good, w.lost).Status, "half of the power is no quorum")
	closeWithout("v0", "v1", "v2")
	require.Equal(t, api.StatusExpired, w.lookUp(w.good, w.lost).Status)
	require.Equal(t, api.StatusSucceeded, w.lookUp(w.good, w.saved).Status)
	require.Equal(t, api.StatusUnknown, w.lookUp(w.bad, w.saved).Status, "they closed it at a later block")
}

// statusOncePaid is that of a transaction that no block holds, after the retired ledger's validators have left and been paid.
func statusOncePaid(t *testing.T, haveClosed bool) string {
	s := newSuccession(t, chain.NewestRules)
	s.paidOn("quill", 25)
	s.retireQuill()
	var last chain.Time
	s.Edit(func(n *ledgertest.Network) {
		if last = n.Consumer("quill").Head().Time; haveClosed {
			n.Close("quill")
		}
		foundersLeave(n)
		n.Run(3 * chain.Minute)
	})
	s.Run()
	lost := (&retiredWorld{world: s.world}).expiringAt(last + 1)
	found, err := s.connect(s.freshProfile(), client.Options{}).Open("quill", 1, 1).Transaction(t.Context(), lost.ID, 0)
	require.NoError(t, err)
	return found.Status
}

func TestWithoutARecordOfItsEndALedgersLastTransactionsStayUnknown(t *testing.T) {
	require.Equal(t, api.StatusUnknown, statusOncePaid(t, false))
}

func TestAFinalStatusOutlastsTheValidatorsWhoClosedTheLedger(t *testing.T) {
	require.Equal(t, api.StatusExpired, statusOncePaid(t, true))
}

func TestAVoteThatGivesUpABlockUndoesItBeforeAnySuccessorLaunches(t *testing.T) {
	w := newRetiredWorld(t)
	w.Edit(func(n *ledgertest.Network) { n.VoteEnd("quill", w.last-1) })
	require.Equal(t, client.StatusUndone, w.lookUp(w.good, w.saved).Status)
	count, err := depositsAfter(t, w.through(w.good), 0)
	require.NoError(t, err)
	require.Zero(t, count)
	_, err = depositsAfter(t, w.through(w.good), w.last+1)
	require.ErrorContains(t, err, "was undone")
}

func TestAProfileThatSawABlockWhichAVoteGaveUpCanStillRead(t *testing.T) {
	w := newRetiredWorld(t)
	payer := w.connect(w.profile(), client.Options{})
	require.EqualValues(t, 9, w.paid(payer.Open("quill", 1, 1).At(w.good.URL)))
	kept := w.bad.Blocks().Last()
	w.Edit(func(n *ledgertest.Network) { n.VoteEnd("quill", kept) })
	w.good.Kill()
	connect := func() *client.Client { return w.connect(payer.Profile(), client.Options{}) }

	found, err := connect().Open("quill", 1, 1).Transaction(t.Context(), w.saved.ID, 0)
	require.NoError(t, err)
	require.Equal(t, client.StatusVoid, found.Status)
	_, end, err := readEvents(t, connect().Open("quill", 1, 1), client.EventFilter{OneLedger: true})
	require.NoError(t, err)
	require.Equal(t, kept+1, end.Height)
	c, stored := connect(), payer.Profile()
	require.Zero(t, w.paid(c.Open("quill", 1, 1)))
	stored.Merge(c.Profile())
	require.Equal(t, kept, w.connect(stored, client.Options{}).Open("quill", 1, 1).Seen())
}

func TestNoQueryIsAnsweredFromABlockWhichAVoteGaveUp(t *testing.T) {
	w := newRetiredWorld(t)
	kept := w.bad.Blocks().Last()
	w.Edit(func(n *ledgertest.Network) { n.VoteEnd("quill", kept) })
	through := func(urls ...string) *client.Ledger {
		profile := w.profile()
		profile.URLs = map[string][]string{"quill": urls}
		return w.connect(profile, client.Options{}).Open("quill", 1, 1)
	}

	_, err := client.Query(t.Context(), through(w.good.URL), app.Supply, struct{}{})
	require.ErrorContains(t, err, "was undone")
	_, err = through(w.good.URL).QueryUnverified(t.Context(), "supply", []byte("{}"))
	require.ErrorContains(t, err, "was undone")
	require.Zero(t, w.paid(through(w.good.URL, w.bad.URL)))
}

func TestWithoutTheProviderNoQueryIsAnsweredAfterALeaseHasEnded(t *testing.T) {
	w := newRetiredWorld(t)
	w.Edit(func(n *ledgertest.Network) { n.VoteEnd("quill", w.last-1) })
	w.provider.Kill()
	quill := w.connect(w.profile(), client.Options{}).Open("quill", 1, 1).At(w.good.URL)
	answer, err := client.Query(t.Context(), quill, app.Balance, app.BalanceRequest{Account: bob})
	require.ErrorIs(t, err, client.ErrUnknownStanding)
	require.Zero(t, answer)
	_, err = quill.QueryUnverified(t.Context(), "supply", []byte("{}"))
	require.ErrorIs(t, err, client.ErrUnknownStanding)
}

func TestASlowClockOrALiarGetsNoAnswerFromABlockWhichAVoteGaveUp(t *testing.T) {
	w := newRetiredWorld(t)
	var last chain.Time
	w.Edit(func(n *ledgertest.Network) {
		last = n.Consumer("quill").Head().Time
		n.VoteEnd("quill", w.last-1)
	})
	balanceAt := func(clock func() time.Time) error {
		c := w.connect(w.profile(), client.Options{})
		c.SetClock(clock)
		_, err := client.Query(t.Context(), c.Open("quill", 1, 1).At(w.good.URL), app.Balance, app.BalanceRequest{Account: bob})
		return err
	}
	require.ErrorContains(t, balanceAt(last.Std), "was undone")

	for _, leaseEnd := range []chain.Time{0, chain.EndOfTime} {
		w.good.Lie(func(answer proto.Message) {
			if response, ok := answer.(*harborv1.QueryResponse); ok {
				response.LeaseEndMs, response.NodeTimeMs = uint64(leaseEnd), uint64(min(leaseEnd, last))
			}
		})
		require.ErrorContains(t, balanceAt(time.Now), "was undone")
	}
}

func TestAPaymentThatAVoteMayHaveUndoneIsVoidAndNeverExpired(t *testing.T) {
	w := newRetiredWorld(t)
	w.Edit(func(n *ledgertest.Network) { n.VoteEnd("quill", w.bad.Blocks().Last()) })

	// The lagging node shows the same of a payment that was saved, and of one that never was.
	for _, tx := range []*chain.Tx{w.saved, w.lost} {
		require.Equal(t, client.StatusVoid, w.lookUp(w.bad, tx).Status)
		_, err := w.through(w.bad).Send(t.Context(), tx)
		require.ErrorIs(t, err, client.ErrVoid)
		require.NotErrorIs(t, err, client.ErrExpired)
	}
	require.Equal(t, client.StatusUndone, w.lookUp(w.good, w.saved).Status)
	require.Equal(t, api.StatusExpired, w.lookUp(w.bad, w.expiringAt(w.retiredAt.Add(chain.MaxTxLifetime)+1)).Status)
}

func TestNoQueryIsAnsweredFromBeforeALedgersEnd(t *testing.T) {
	w := newRetiredWorld(t)
	w.Edit(func(n *ledgertest.Network) { n.Close("quill") })
	lagging := w.connect(w.profile(), client.Options{Patience: 2 * time.Second}).Open("quill", 1, 1).At(w.bad.URL)
	_, err := client.Query(t.Context(), lagging, app.Balance, app.BalanceRequest{Account: bob})
	require.Error(t, err, "the node lacks the last block, and has not heard of it")
	_, err = lagging.QueryUnverified(t.Context(), "supply", []byte("{}"))
	require.Error(t, err)
	require.EqualValues(t, 9, w.paid(w.through(w.good)))
}
