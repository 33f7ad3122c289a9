package transfer_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/votes"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/ledger/ledgertest"
)

func pause(paused bool) chain.Operation { return app.Pause.With(app.Pausing{Paused: paused}) }

func isPausedOn(l *ledgertest.Ledger, asset chain.Asset) bool {
	return ledgertest.Ask(l, app.Bans, app.Ban{Asset: asset}).Paused
}

func refusalOfQuill(usd *ledgertest.Ledger) string {
	return ledgertest.Ask(usd, app.OwnCurrency, struct{}{}).Destinations[1].Refusal
}

func (w *world) limitQuill(mib string) {
	w.Pass(provider.Motion{Terms: &provider.TermsChange{Ledger: w.quill.ID()}, Settings: []provider.SettingChange{{Name: votes.StateLimit, Value: mib}}})
	w.Run(2 * chain.Second)
}

// newCrowded allows usd on quill, whose state is over three quarters full.
func newCrowded(t *testing.T, rules uint32) (*world, *ledgertest.Ledger) {
	n := ledgertest.New(t, ledgertest.Config{
		Consumers: []string{"quill", "usd"}, Application: picky, Rules: rules, Issues: map[string]app.Issue{"usd": {Issuer: alice, Cap: chain.MaxAmount}},
	})
	w, usd := &world{Network: n, t: t, quill: n.Consumer("quill")}, n.Consumer("usd")
	w.must(usd, "alice", allow(w.quill.ID(), true))
	w.limitQuill("1")
	for w.quill.Head().Room.Size < 800<<10 {
		for i := range 1000 {
			w.quill.Send("alice", payIn(w.quill.ID(), chain.ReservedAddress(fmt.Sprint(w.quill.Head().Height, i))))
		}
		w.Step()
	}
	return w, usd
}

func TestAPauseGoesAheadOfFreezesThatWait(t *testing.T) {
	w, usd := newIssued(t, 0, 0)
	w.must(usd, "alice", allow(w.quill.ID(), true), allow(w.tessel.ID(), true))
	freezeMany(usd, 3200)
	w.Step()
	for _, paused := range []bool{true, false} {
		w.must(usd, "alice", pause(paused))
		require.Equal(t, paused, isPausedOn(w.quill, usd.ID()))
	}
	w.Run(8 * chain.Second)
	require.Equal(t, 3200, len(frozenOn(w.tessel, usd.ID())), "each of three destinations gets 256 a block")
}

func TestAFullLedgerTakesAPauseAndAnUnfreezeBehindTheFreezesThatItRefuses(t *testing.T) {
	w, usd := newCrowded(t, chain.GuardedRules)
	w.limitQuill("16")
	w.must(usd, "alice", freeze(bob, true))
	w.limitQuill("1")
	freezeMany(usd, 1600)
	w.Run(15 * chain.Second)
	require.Equal(t, []chain.Address{bob}, frozenOn(w.quill, usd.ID()))
	for _, paused := range []bool{true, false} {
		w.must(usd, "alice", pause(paused))
		require.Equal(t, paused, isPausedOn(w.quill, usd.ID()))
	}
	w.must(usd, "alice", freeze(bob, false))
	require.Empty(t, frozenOn(w.quill, usd.ID()))
}

func TestARefusalShowsUntilEveryFreezeHasGotThrough(t *testing.T) {
	for _, rules := range []uint32{chain.ProvenRules, chain.GuardedRules} {
		w, usd := newCrowded(t, rules)
		freezeMany(usd, 700)
		w.Run(15 * chain.Second)
		for _, l := range w.ledgers() {
			l.MoveTo = chain.GuardedRules
		}
		w.Run(4 * chain.Second)
		for second := range 60 {
			// The relay of the issuer's ledger stops for a while, so that a try is long under way.
			usd.Cut = second/20 == 1
			w.Step()
			require.Equal(t, "state_full", refusalOfQuill(usd))
		}
		w.limitQuill("16")
		w.RunUntil(chain.Minute, func() bool { return refusalOfQuill(usd) == "" })
		require.Equal(t, 700, len(frozenOn(w.quill, usd.ID())))
		sent := w.line(usd.ID()).Received
		w.Run(chain.Minute)
		require.Equal(t, sent, w.line(usd.ID()).Received, "nothing more is sent")
	}
}

func TestASuccessorRepeatsTheFreezesThatWereRefused(t *testing.T) {
	w, usd := newCrowded(t, chain.GuardedRules)
	w.must(usd, "alice", freeze(bob, true))
	w.retire(usd)
	heir := w.LaunchAs(w.NewSuccessor("usd2", usd))
	w.limitQuill("16")
	w.RunUntil(chain.Minute, func() bool { return refusalOfQuill(heir) == "" })
	require.Equal(t, []chain.Address{bob}, frozenOn(w.quill, usd.ID()))
}

func TestNoGiftToAFeePoolTakesAnIssuedCurrencyToTheProvider(t *testing.T) {
	w, usd := newIssued(t, chain.ProvenRules, 0)
	id := usd.ID()
	w.quill.MoveTo = chain.GuardedRules
	w.must(usd, "alice", allow(w.quill.ID(), true), allow(w.tessel.ID(), true))
	w.must(usd, "alice", remit(w.quill, id, 50, ""), remit(w.tessel, id, 50, ""))
	// Tessel's rules still take the gift, so the provider must turn it back.
	w.must(w.tessel, "bob", payIn(id, chain.FeePool))
	w.Run(2 * chain.FeeInterval)
	w.Provider.Read(app.Namespace, func(v *app.View) { require.Zero(t, v.AssetBalance(chain.FeePool, id)) })

	require.Equal(t, "account_has_no_key", w.try(usd, "bob", payIn(id, chain.FeePool)))
	require.Equal(t, "account_has_no_key", w.try(w.quill, "bob", payIn(id, chain.FeePool)))
	gift := app.SendTransfer.With(app.Remittance{Ledger: w.quill.ID(), To: chain.FeePool, Asset: id, Amount: 1})
	require.Equal(t, "account_has_no_key", w.fateOf(usd, "bob", gift))
}

func TestAFloodFromAFeePoolFillsOnlyItsOriginsShareOfAQueue(t *testing.T) {
	w := newWorld(t, 0)
	w.quill.Stopped = true
	for range 9 {
		for range 2048 {
			w.tessel.Send("alice", poseAsFees.With(app.Remittance{Ledger: w.quill.ID(), To: bob, Asset: w.tessel.ID(), Amount: 1}))
		}
		w.Step()
	}
	w.Run(4 * chain.Second)
	require.EqualValues(t, transfer.QueueRoom/2, w.line(w.quill.ID()).Sent)
}

func TestBansFromBeforeVersionSixAreTimedFromTheMove(t *testing.T) {
	for _, order := range []func(bool) chain.Operation{pause, func(on bool) chain.Operation { return freeze(bob, on) }} {
		w, usd := newCrowded(t, chain.ProvenRules)
		w.must(usd, "alice", order(true))
		usd.MoveTo = chain.GuardedRules
		w.Run(30 * chain.Second)
		w.must(usd, "alice", order(false))
		usd.Read(app.Namespace, func(v *app.View) {
			_, still := app.Standstill(v, bob)
			require.Equal(t, 30*chain.Second, still.Total)
		})
	}
}

func TestADestinationOnVersionFiveIsSaidToHaveBeenSentAllAgain(t *testing.T) {
	w, usd := newCrowded(t, chain.ProvenRules)
	w.Provider.MoveTo, usd.MoveTo = chain.GuardedRules, chain.GuardedRules
	freezeMany(usd, 700)
	w.Run(15 * chain.Second)
	require.Equal(t, "state_full", refusalOfQuill(usd))
	w.limitQuill("16")
	w.Run(chain.Minute)
	require.Len(t, frozenOn(w.quill, usd.ID()), 700)
	require.Equal(t, []chain.LedgerID{w.quill.ID()}, ledgertest.Ask(usd, app.OwnCurrency, struct{}{}).SentAgain)
}

// Blocks of release 0.4.0 must replay.
func TestUnderVersionFiveAFreezeWaivesNothingThatAnApplicationCanSee(t *testing.T) {
	w, usd := newCrowded(t, chain.ProvenRules)
	w.must(usd, "alice", freeze(bob, true), failIfWaived.With(struct{}{}))
}

func TestAnAccountThatWasFrozenBeforeASuccessorsLaunchCannotSpendThere(t *testing.T) {
	w, usd := newIssued(t, chain.GuardedRules, 0)
	w.must(usd, "alice", allow(w.quill.ID(), true))
	w.must(usd, "alice", remit(w.quill, usd.ID(), 50, ""))
	w.retire(w.quill)
	w.must(usd, "alice", freeze(bob, true))
	w.Provider.Cut = true
	heir := w.LaunchAs(w.NewSuccessor("heir", w.quill))
	early := heir.Send("bob", payIn(usd.ID(), carol))
	w.steps(3)
	w.Provider.Cut = false
	w.steps(4)
	require.Equal(t, "account_frozen", early.Failure)
	heir.Replay(func(uint64) bool { return true })
}

func TestASuccessorForWhichNothingIsQueuedRunsAfterItsFirstPacket(t *testing.T) {
	w, usd := newIssued(t, chain.GuardedRules, 0)
	w.must(usd, "alice", allow(w.quill.ID(), true))
	w.must(usd, "alice", remit(w.quill, usd.ID(), 50, ""))
	w.retire(w.quill)
	heir := w.LaunchAs(w.NewSuccessor("heir", w.quill))
	w.must(heir, "bob", payIn(usd.ID(), carol))
}
