package audit

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/storage/state"
)

var consentForgeries = []forgery{
	{"keys are set that nobody asked for", Consent, "none of its operations", func(_ *testing.T, _ *recording, own, _ *recorded) {
		for _, b := range own.all {
			if len(b.txs) > 0 && b.results[0].Failure == "" {
				b.results[0].Events = append(b.results[0].Events, chain.Event{Kind: app.EventKeysSet, To: b.txs[0].Sender})
			}
		}
	}},
}

func TestNoAccountActsOrPaysWithoutItsKeys(t *testing.T) {
	r := found(t, ledgertest.Config{Consumers: []string{"quill"}, Fee: 1})
	r.net.Run(5 * chain.Second)
	quill, created := r.net.Consumer("quill"), app.NewAccount{Keychain: ledgertest.Keychain(2, "alice", "bob", "carol")}
	treasury, until := created.Address(1, ledgertest.Address("alice")), r.net.Now.Add(chain.Minute)
	pay := []chain.Operation{payments.Pay.With(payments.Payment{To: ledgertest.Address("dave"), Amount: 5})}
	session := func(key string, until chain.Time, budget uint64) chain.Operation {
		return app.Grant.With(app.Session{Key: ledgertest.Address(key), Until: until, Operations: []string{"pay"}, PaysFees: true, Budgets: []app.Budget{{Asset: 1, Amount: budget}}})
	}
	quill.Send("alice", app.CreateAccount.With(created), payments.Pay.With(payments.Payment{To: treasury, Amount: 100}))
	quill.SendAs(treasury, session("phone", until, 7), "alice", "carol")
	quill.SendAs(treasury, pay[0], "phone")
	sponsored := quill.Draft(ledgertest.Address("bob"), chain.TxBody{Operations: pay, Payer: &treasury})
	quill.Pool(ledgertest.Seal(ledgertest.Seal(sponsored, chain.AsSender, "bob"), chain.AsPayer, "phone"))
	quill.Send("bob", app.Propose.With(app.Proposing{Account: treasury, Intent: app.Intent{Operations: pay}, Until: until}))
	failed := quill.Send("alice", app.Revoke.With(app.Revocation{})).Tx.ID
	quill.Pool(ledgertest.Seal(quill.Draft(treasury, chain.TxBody{Operations: pay, Proposal: 1, After: &failed}), chain.AsSender, "alice"))
	quill.Pool(ledgertest.Seal(quill.Draft(treasury, chain.TxBody{Operations: pay, Proposal: 1}), chain.AsSender, "carol"))
	quill.Send("bob", app.SetKeys.With(ledgertest.Keychain(1, "bob", "carol")))
	quill.Send("bob", pay...)
	r.net.Run(5 * chain.Second)
	r.take(t)
	_, err := r.audit()
	require.NoError(t, err)

	for _, forgery := range []struct {
		want string
		now  chain.Operation
	}{
		{"lacks the consent", session("tablet", until, 7)},
		{"lacks the consent", session("phone", 1, 7)},
		{"over its budget", session("phone", until, 6)},
		{"no open proposal", app.Propose.With(app.Proposing{Account: treasury, Intent: app.Intent{Operations: pay, Memo: "other"}, Until: until})},
		{"lacks the consent", app.SetKeys.With(ledgertest.Keychain(1, "carol"))},
	} {
		r.take(t)
		for _, b := range r.ledgers["quill"].all {
			for _, tx := range b.txs {
				if tx.Operations[0].Kind == forgery.now.Kind {
					tx.Operations = []chain.Operation{forgery.now}
				}
			}
		}
		_, err := r.audit()
		require.ErrorContains(t, err, forgery.want)
	}
}

func TestOnlyWhatVersion6AllowsPassesForAProposal(t *testing.T) {
	r := found(t, ledgertest.Config{Consumers: []string{"quill"}})
	r.net.Run(5 * chain.Second)
	quill, bob := r.net.Consumer("quill"), ledgertest.Address("bob")
	pay := []chain.Operation{payments.Pay.With(payments.Payment{To: ledgertest.Address("dave"), Amount: 5})}
	quill.Send("bob", app.SetKeys.With(ledgertest.Keychain(2, "alice", "bob", "carol")))
	propose := app.Propose.With(app.Proposing{Account: bob, Intent: app.Intent{Operations: pay}, Until: r.net.Now.Add(chain.Minute)})
	proposal := quill.Draft(bob, chain.TxBody{Operations: []chain.Operation{propose}, Payer: new(ledgertest.Address("alice"))})
	proposed := quill.Pool(ledgertest.Seal(ledgertest.Seal(proposal, chain.AsSender, "bob"), chain.AsPayer, "alice"))
	failed := quill.Send("alice", app.Revoke.With(app.Revocation{})).Tx.ID
	try := func(key string, after *chain.TxID) *chain.Tx {
		return ledgertest.Seal(quill.Draft(bob, chain.TxBody{Operations: pay, Proposal: 1, After: after}), chain.AsSender, key)
	}
	r.net.Step()
	spoiled := quill.Pool(try("alice", &failed))
	r.net.Step()
	done := quill.Pool(try("carol", nil))
	r.net.Run(5 * chain.Second)
	require.NotZero(t, done.Height)
	r.take(t)
	_, err := r.audit()
	require.NoError(t, err)

	failsAtHighestFee := func(failure error) func(*block) {
		return func(b *block) {
			b.results[0].Failure, b.results[0].Events = app.FailureCode(failure), []chain.Event{{Kind: chain.EventFee, From: bob, Amount: b.txs[0].MaxFee}}
		}
	}
	for _, forgery := range []struct {
		want   string
		height uint64
		forge  func(*block)
	}{
		{"no open proposal", spoiled.Height, failsAtHighestFee(app.ErrInsufficientFunds)},
		{"no open proposal", spoiled.Height, failsAtHighestFee(app.ErrOverBudget)},
		{"no open proposal", spoiled.Height, func(b *block) { b.rules = chain.ProvenRules }},
		{"lacks the consent", proposed.Height, func(b *block) { b.rules = chain.ProvenRules }},
		{"has tried", done.Height, func(b *block) { b.txs[0] = try("alice", nil) }},
	} {
		r.take(t)
		view := app.NewUnmeteredView(state.New().Pin(), app.Namespace, app.Moment{Rules: chain.GuardedRules})
		checker := newConsent(&statement{balances: balances{view: view}})
		var found error
		for _, b := range r.ledgers["quill"].all {
			if b.rules = chain.GuardedRules; b.Height == forgery.height {
				forgery.forge(b)
			}
			found = cmp.Or(found, checker.check(b))
		}
		assert.ErrorContains(t, found, forgery.want)
	}
}
