package audit

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
)

func foundQuick(t require.TestingT) *recording {
	settings := ledgertest.Settings()
	settings.UnbondingPeriod, settings.MaturityPeriod, settings.TrustPeriod = 8*chain.Second, 3*chain.Second, 5*chain.Second
	settings.RetireAfter, settings.DowntimeWindow, settings.MaxValidators = 12*chain.Second, 10, 4
	settings.DowntimeOutcome = chain.OutcomeJail
	return found(t, ledgertest.Config{Settings: settings, Stakes: ledgertest.Equal(6, 300), Consumers: []string{"quill", "tessel"}, BlockGap: 70})
}

// stepQuickly has each consumer make some quick blocks before its full one, if it can.
func stepQuickly(n *ledgertest.Network, quickBlocks int) {
	for _, c := range n.Consumers {
		for range min(quickBlocks, int(c.Head().MostQuickBlocks())) {
			c.Send("alice", payments.Pay.With(payments.Payment{To: ledgertest.Address("bob"), Amount: 25}))
			_ = c.MakeQuickBlock()
		}
	}
	n.Step()
}

func TestRandomHistoriesWithQuickBlocksRaiseNoFalseAlarm(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := foundQuick(t)
		for range 20 {
			disturb(t, r.net)
			stepQuickly(r.net, rapid.IntRange(0, 2).Draw(t, "quick blocks"))
		}
		r.take(t)
		_, err := r.audit()
		require.NoError(t, err)
	})
}

func TestAQuickLedgerIsHeldToItsTurns(t *testing.T) {
	r := foundQuick(t)
	r.net.Consumer("quill").Absent = []string{"v1"}
	for range 16 {
		stepQuickly(r.net, 3)
	}
	r.take(t)
	checked, err := r.audit()
	require.NoError(t, err)
	require.NotEmpty(t, r.claims)
	require.NotZero(t, checked[Maturity])

	for _, f := range []struct {
		invariant Invariant
		says      string
		doctor    func(quill *recorded)
	}{
		{Quorum, "more than transactions", func(l *recorded) { l.all[2].add(chain.Event{Kind: chain.EventRules}) }},
		{Quorum, "not a commit of that block", func(l *recorded) { l.all[4].attendance = &l.all[3].certificate }},
		// Block 10 is three seconds and many blocks after that stake first signed, but only two turns.
		{Maturity, "and 2 blocks after", func(l *recorded) {
			l.all[9].MaturedThrough, l.all[9].Time = l.all[1].ProviderHeight, l.all[1].Time.Add(3*chain.Second)
		}},
		{Innocence, "it attended 1 of the 10", func(l *recorded) { l.all[8].attendance.Signers[0] = 0xf }},
	} {
		t.Run(f.says, func(t *testing.T) {
			r.take(t)
			r.certified = f.invariant != Quorum
			f.doctor(r.ledgers["quill"])
			r.requireViolation(t, f.invariant, f.says)
		})
	}
}

func TestAQuickBlockNeedsTheTermAndItsTurnsLeader(t *testing.T) {
	of := func(leader string) *block {
		return &block{Header: chain.Header{Height: 2, Leader: leader}, results: []chain.Result{{}}}
	}
	require.ErrorContains(t, new(turns).check(of("v0")), "has no block gap")

	checker := turns{interval: chain.Second, gap: chain.Second}
	require.NoError(t, checker.check(of("v0")))
	require.ErrorContains(t, checker.check(of("v1")), "in a turn of v0")
	require.ErrorContains(t, checker.check(of("v1")), "quick block 3 of one turn")
}
