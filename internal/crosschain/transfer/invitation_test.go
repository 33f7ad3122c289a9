package transfer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
)

var officers, thieves = ledgertest.Keychain(2, "alice", "bob", "carol"), ledgertest.Keychain(1, "carol")

// newTreasury makes an account whose home is quill.
func newTreasury(t *testing.T) (*world, chain.Address) {
	w, created := newWorld(t, chain.NewestRules), app.NewAccount{Keychain: officers}
	treasury := created.Address(w.quill.ID(), ledgertest.Address("alice"))
	w.must(w.quill, "alice", app.CreateAccount.With(created), payments.Pay.With(payments.Payment{To: treasury, Amount: 100}))
	return w, treasury
}

// tryAs returns the failure of an account's operation, once any transfer has ended.
func (w *world) tryAs(l *ledgertest.Ledger, account chain.Address, operation chain.Operation, keys ...string) string {
	sent := l.SendAs(account, operation, keys...)
	if w.Run(10 * chain.Second); sent.Height == 0 {
		return "refused"
	}
	return sent.Failure
}

func sendTo(l *ledgertest.Ledger, account chain.Address, amount uint64, memo string) chain.Operation {
	return app.SendTransfer.With(app.Remittance{Ledger: l.ID(), To: account, Asset: 1, Amount: amount, Memo: memo})
}

func TestOnlyItsHomeGivesASharedAccountKeysElsewhere(t *testing.T) {
	w, treasury := newTreasury(t)
	open := func(l *ledgertest.Ledger, keychain app.Keychain) string {
		return w.try(l, "carol", app.OpenInvited.With(app.Opening{Account: treasury, Keychain: keychain}))
	}
	require.Equal(t, "account_has_no_key", w.fateOf(w.quill, "carol", sendTo(w.tessel, treasury, 1, thieves.Invitation())))
	require.Equal(t, "not_allowed", w.tryAs(w.quill, treasury, sendTo(w.tessel, treasury, 1, thieves.Invitation()), "alice", "bob"))
	require.Equal(t, "account_not_invited", open(w.tessel, officers))

	require.Empty(t, w.tryAs(w.quill, treasury, sendTo(w.tessel, treasury, 9, officers.Invitation()), "alice", "bob"))
	require.Equal(t, "account_not_invited", open(w.tessel, thieves))
	require.Empty(t, open(w.tessel, officers))
	require.Empty(t, w.tryAs(w.tessel, treasury, sendTo(w.Provider, treasury, 1, thieves.Invitation()), "bob", "carol"))
	require.Equal(t, "account_not_invited", open(w.Provider, thieves), "tessel is not its home")

	require.Empty(t, w.tryAs(w.quill, treasury, app.SetKeys.With(thieves), "alice", "bob"))
	require.Empty(t, w.tryAs(w.quill, treasury, sendTo(w.tessel, treasury, 1, thieves.Invitation()), "carol"))
	require.Equal(t, "account_exists", open(w.tessel, thieves), "what happens at home does not reach an open account")
}

func TestKeysSessionsAndProposalsOutliveATakeover(t *testing.T) {
	w, treasury := newTreasury(t)
	require.Empty(t, w.fateOf(w.tessel, "alice", app.SendTransfer.With(app.Remittance{Ledger: 1, To: treasury, Asset: 2, Amount: 50})))
	spend := func(asset chain.Asset, amount uint64) chain.Operation {
		return app.PayAsset.With(app.AssetPayment{To: ledgertest.Address("dave"), Asset: asset, Amount: amount})
	}
	until := w.Now.Add(600 * chain.Minute)
	session := app.Session{Key: ledgertest.Address("phone"), Until: until, Operations: []string{"harbor-pay", "harbor-send"}, Budgets: []app.Budget{{Asset: 1, Amount: 3}, {Asset: 2, Amount: 5}}}
	require.Empty(t, w.tryAs(w.quill, treasury, app.Grant.With(session), "alice", "bob"))
	require.Empty(t, w.tryAs(w.quill, treasury, spend(2, 3), "phone"))
	w.must(w.quill, "bob", app.Propose.With(app.Proposing{Account: treasury, Intent: app.Intent{Operations: []chain.Operation{spend(1, 1)}}, Until: until}), app.SetKeys.With(thieves))
	before := ledgertest.Ask(w.quill, app.AccountKeys, app.BalanceRequest{Account: treasury})

	w.retire(w.quill)
	heir := w.LaunchAs(w.NewSuccessor("heir", w.quill))
	require.Equal(t, before, ledgertest.Ask(heir, app.AccountKeys, app.BalanceRequest{Account: treasury}))
	require.Equal(t, "over_session_budget", w.tryAs(heir, treasury, spend(2, 3), "phone"))
	require.Equal(t, "over_session_budget", w.tryAs(heir, treasury, sendTo(w.tessel, ledgertest.Address("dave"), 4, ""), "phone"))
	require.Empty(t, w.tryAs(heir, treasury, spend(heir.ID(), 3), "phone"))
	replaced := heir.Send("bob", spend(1, 1))
	require.Empty(t, w.tryAs(heir, treasury, sendTo(w.tessel, treasury, 1, officers.Invitation()), "alice", "bob"))
	require.Zero(t, replaced.Height)
	w.must(w.tessel, "carol", app.OpenInvited.With(app.Opening{Account: treasury, Keychain: officers}))
}

func TestAnInvitationLapsesAndLetsNobodyElsePayTheAccount(t *testing.T) {
	w, treasury := newTreasury(t)
	require.Empty(t, w.tryAs(w.quill, treasury, sendTo(w.Provider, treasury, 9, officers.Invitation()), "alice", "bob"))
	require.Equal(t, "account_has_no_key", w.fateOf(w.quill, "carol", sendTo(w.Provider, treasury, 500, "")))
	require.Equal(t, "account_has_no_key", w.Attempt("carol", payments.Pay.With(payments.Payment{To: treasury, Amount: 500})))

	w.Now = w.Now.Add(app.InvitationLifetime)
	w.Step()
	require.Equal(t, "account_not_invited", w.Attempt("carol", app.OpenInvited.With(app.Opening{Account: treasury, Keychain: officers})))
	require.Zero(t, ledgertest.Ask(w.Provider, app.AccountKeys, app.BalanceRequest{Account: treasury}).Invited)
}

// The change of keys comes at each moment of the invitation's way, and at each side of its deadline.
func TestKeysThatWereReplacedAtHomeOpenNoAccountElsewhere(t *testing.T) {
	changes := 0
	for _, wait := range []chain.Duration{0, chain.Second, 2 * chain.Second, 5 * chain.Second, 9 * chain.Minute, 10 * chain.Minute, 12 * chain.Minute} {
		w, treasury := newTreasury(t)
		w.quill.SendAs(treasury, sendTo(w.tessel, treasury, 9, officers.Invitation()), "alice", "bob")
		w.Step()
		w.Run(wait)
		failure := w.tryAs(w.quill, treasury, app.SetKeys.With(ledgertest.Keychain(1, "alice")), "alice", "bob")
		if failure != "" {
			require.Equal(t, "invitation_not_used_yet", failure)
			continue
		}
		changes++
		require.Equal(t, "account_not_invited", w.try(w.tessel, "carol", app.OpenInvited.With(app.Opening{Account: treasury, Keychain: officers})), wait)
	}
	require.Equal(t, 1, changes)
}

func TestKeysCanChangeOnceEachInvitationIsUsedOrBack(t *testing.T) {
	w, treasury := newTreasury(t)
	change := func() string { return w.tryAs(w.quill, treasury, app.SetKeys.With(thieves), "alice", "bob") }
	nowhere := app.Remittance{Ledger: 9, To: treasury, Asset: 1, Amount: 1, Memo: officers.Invitation()}
	require.Empty(t, w.tryAs(w.quill, treasury, app.SendTransfer.With(nowhere), "alice", "bob"))
	ledgers := []*ledgertest.Ledger{w.tessel, w.Provider}
	for _, l := range append(ledgers, w.tessel) {
		require.Empty(t, w.tryAs(w.quill, treasury, sendTo(l, treasury, 1, officers.Invitation()), "alice", "bob"))
	}
	for _, l := range ledgers {
		require.Equal(t, "invitation_not_used_yet", change())
		w.must(l, "carol", app.OpenInvited.With(app.Opening{Account: treasury, Keychain: officers}))
		w.Run(10 * chain.Second)
	}
	require.Empty(t, change())
}

func TestASessionCannotHoldUpAChangeOfKeys(t *testing.T) {
	w, treasury := newTreasury(t)
	session := app.Session{Key: ledgertest.Address("phone"), Until: w.Now.Add(60 * chain.Minute), Operations: []string{"harbor-send"}, Budgets: []app.Budget{{Asset: 1, Amount: 9}}}
	require.Empty(t, w.tryAs(w.quill, treasury, app.Grant.With(session), "alice", "bob"))
	require.Equal(t, "not_allowed", w.tryAs(w.quill, treasury, sendTo(w.tessel, treasury, 1, officers.Invitation()), "phone"))
	require.Empty(t, w.tryAs(w.quill, treasury, app.SetKeys.With(thieves), "alice", "bob"))
}

func TestAnInvitationThatCouldNeverSettleComesBack(t *testing.T) {
	w, treasury := newTreasury(t)
	w.retire(w.tessel)
	heir := w.LaunchAs(w.NewSuccessor("heir", w.tessel))
	invite := func(l *ledgertest.Ledger) {
		require.Empty(t, w.tryAs(w.quill, treasury, sendTo(l, treasury, 1, officers.Invitation()), "alice", "bob"))
	}
	requireKeysFree := func(why string) {
		require.Empty(t, w.tryAs(w.quill, treasury, app.SetKeys.With(officers), "alice", "bob"), why)
	}
	opening := app.OpenInvited.With(app.Opening{Account: treasury, Keychain: officers})

	invite(heir)
	requireKeysFree("the home cannot know that the successor's transfers come from this id")
	require.Equal(t, "account_not_invited", w.try(heir, "carol", opening))

	invite(w.tessel)
	w.must(heir, "carol", opening)
	requireKeysFree("the first id of the line names the successor")

	invite(w.tessel)
	requireKeysFree("the account is open there already")
}

func TestAFrozenAccountTellsItsHomeLaterThatItIsOpen(t *testing.T) {
	w, usd := newIssued(t, chain.NewestRules, 0)
	created := app.NewAccount{Keychain: officers}
	treasury := created.Address(usd.ID(), alice)
	toItself := func(l *ledgertest.Ledger, memo string) chain.Operation {
		return app.SendTransfer.With(app.Remittance{Ledger: l.ID(), To: treasury, Asset: usd.ID(), Amount: 1, Memo: memo})
	}
	w.must(usd, "alice", app.CreateAccount.With(created), mint(treasury, 5), allow(w.tessel.ID(), true))
	require.Empty(t, w.tryAs(usd, treasury, toItself(w.tessel, officers.Invitation()), "alice", "bob"))
	w.must(usd, "alice", freeze(treasury, true))
	w.must(w.tessel, "carol", app.OpenInvited.With(app.Opening{Account: treasury, Keychain: officers}))
	require.Equal(t, "invitation_not_used_yet", w.tryAs(usd, treasury, app.SetKeys.With(thieves), "alice", "bob"))

	w.must(usd, "alice", freeze(treasury, false))
	require.Empty(t, w.tryAs(w.tessel, treasury, toItself(usd, ""), "alice", "bob"))
	require.Empty(t, w.tryAs(usd, treasury, app.SetKeys.With(thieves), "alice", "bob"))
}

func TestAProposedChangeOfKeysOutlastsAnInvitation(t *testing.T) {
	w, treasury := newTreasury(t)
	change := app.SetKeys.With(thieves)
	w.must(w.quill, "alice", app.Propose.With(app.Proposing{Account: treasury, Intent: app.Intent{Operations: []chain.Operation{change}}, Until: w.Now.Add(60 * chain.Minute)}))
	carryOut := func() *ledgertest.Sent {
		sent := w.quill.Pool(ledgertest.Seal(w.quill.Draft(treasury, chain.TxBody{Operations: []chain.Operation{change}, Proposal: 1}), chain.AsSender, "bob"))
		w.Run(10 * chain.Second)
		return sent
	}
	require.Empty(t, w.tryAs(w.quill, treasury, sendTo(w.tessel, treasury, 1, officers.Invitation()), "alice", "bob"))
	require.Zero(t, carryOut().Height)
	w.must(w.tessel, "carol", app.OpenInvited.With(app.Opening{Account: treasury, Keychain: officers}))
	require.Empty(t, carryOut().Failure)
	require.Equal(t, thieves, ledgertest.Ask(w.quill, app.AccountKeys, app.BalanceRequest{Account: treasury}).Keychain)
}
