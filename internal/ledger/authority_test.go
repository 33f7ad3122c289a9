package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/lending"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
)

var carol, dave = ledgertest.Key("carol"), ledgertest.Key("dave")

func payTo(to chain.Address, amount uint64) chain.Operation {
	return payments.Pay.With(payments.Payment{To: to, Amount: amount})
}

// newTreasury makes an account of alice, bob and carol that holds 1,000. The fee is 1, and a KiB of state costs 2.
func newTreasury(t *testing.T, threshold uint8) (*pair, chain.Address) {
	p := newPairUnder(t, chain.NewestRules, chain.StateTerms{Price: 2}, nil)
	created := app.NewAccount{Keychain: ledgertest.Keychain(threshold, "alice", "bob", "carol")}
	treasury := created.Address(1, alice.Address())
	require.Equal(t, "account_has_no_key", p.failureOf(payTo(treasury, 1)))
	require.Empty(t, p.failureOf(app.CreateAccount.With(created), payTo(treasury, 1000), payTo(bob.Address(), 99), payTo(carol.Address(), 100)))
	require.Equal(t, "account_exists", p.failureOf(app.CreateAccount.With(created)))
	return p, treasury
}

// of returns an account's transaction, which nobody has signed.
func (p *pair) of(account chain.Address, operation chain.Operation, change ...func(*chain.TxBody)) *chain.Tx {
	body := p.sign(alice, operation).TxBody
	for _, each := range change {
		each(&body)
	}
	tx, err := chain.NewTx(p.genesis.Network, chain.AccountSigner(account), body)
	require.NoError(p.t, err)
	return tx
}

func paidBy(payer chain.Address) func(*chain.TxBody) {
	return func(b *chain.TxBody) { b.Payer = &payer }
}

func by(tx *chain.Tx, keys ...string) *chain.Tx { return ledgertest.Seal(tx, chain.AsSender, keys...) }

func (p *pair) saves(failure string, tx *chain.Tx) {
	p.t.Helper()
	_, err := p.admit(tx)
	require.NoError(p.t, err)
	require.Equal(p.t, map[chain.TxID]string{tx.ID: failure}, p.block(tx))
	requireSizeIsExact(p.t, p.voter)
}

// refuses checks that no pool takes or keeps a transaction, and no block holds it.
func (p *pair) refuses(cause string, tx *chain.Tx) {
	p.t.Helper()
	gate := p.voter.OpenGate(p.now)
	_, err := gate.Admit(tx)
	require.ErrorIs(p.t, err, ledger.ErrUnauthorized)
	require.ErrorContains(p.t, err, cause)
	require.False(p.t, gate.Renew(tx, new(ledger.Pledge)))
	gate.Close()
	require.Empty(p.t, p.block(tx))
}

func TestTwoQuorumsThatSignOnePaymentPayItOnce(t *testing.T) {
	p, treasury := newTreasury(t, 2)
	payment := p.of(treasury, payTo(dave.Address(), 5))
	p.refuses("no key of", payment)
	p.refuses("needs 2 of its keys", by(payment, "alice", "alice"))
	p.refuses("neither a key", by(payment, "alice", "bob", "dave"))
	require.Len(t, p.block(by(payment, "alice"), by(payment, "alice", "bob"), by(payment, "bob", "carol")), 1)
	require.Empty(t, p.block(by(payment, "alice", "carol")))
	require.Equal(t, []uint64{994, 5}, []uint64{p.balance(treasury), p.balance(dave.Address())})
}

func TestAReplacedKeyCanDoNothingFromTheNextTransactionOn(t *testing.T) {
	p, _ := newTreasury(t, 2)
	p.saves("", p.sign(bob, app.Grant.With(app.Session{Key: player.Address(), Until: chain.EndOfTime - 1, Operations: []string{"put"}, Budgets: []app.Budget{{Asset: 1, Amount: 9}}})))
	pooled, ofSession := p.pay(bob, dave.Address(), 1), by(p.of(bob.Address(), put.With(blob{})), "player")
	replacing := p.sign(bob, app.SetKeys.With(ledgertest.Keychain(1, "dave")))
	require.Equal(t, map[chain.TxID]string{replacing.ID: ""}, p.block(replacing, pooled, ofSession))
	p.refuses("neither a key", pooled)
	p.refuses("neither a key", ofSession)
	p.refuses("neither a key", ledgertest.Seal(by(p.of(dave.Address(), put.With(blob{}), paidBy(bob.Address())), "dave"), chain.AsPayer, "bob"))
	p.saves("", by(p.of(bob.Address(), payTo(dave.Address(), 1)), "dave"))
	p.saves("", p.pay(alice, dave.Address(), 1))
}

func TestASessionIsLimitedByOperationAmountAndTime(t *testing.T) {
	p, treasury := newTreasury(t, 2)
	session := app.Session{
		Key: player.Address(), Until: p.now.Add(chain.Minute), Operations: []string{"pay", "deposit", "put", "harbor-sponsor"}, Budgets: []app.Budget{{Asset: 1, Amount: 20}},
	}
	grant := func() { p.saves("", by(p.of(treasury, app.Grant.With(session)), "alice", "bob")) }
	inSession := func(operation chain.Operation) *chain.Tx { return by(p.of(treasury, operation), "player") }
	grant()
	p.refuses("does not allow", inSession(app.Grant.With(session)))
	p.saves("", inSession(payTo(dave.Address(), 9)))
	for _, ten := range []chain.Operation{payTo(dave.Address(), 10), lending.Deposit.With(lending.Sum{Amount: 10}), sponsor(dave.Address(), 10)} {
		p.saves("over_session_budget", inSession(ten))
	}
	p.saves("", inSession(put.With(blob{1, 2048})))
	p.saves("over_session_budget", inSession(put.With(blob{2, 1024})))
	require.Len(t, p.block(inSession(put.With(blob{})), inSession(put.With(blob{}))), 1)
	p.refuses("0 left of its budget", inSession(put.With(blob{})))
	require.EqualValues(t, 1000-1-20, p.balance(treasury))

	grant()
	p.saves("", by(p.of(treasury, app.Revoke.With(app.Revocation{Key: session.Key})), "alice", "bob"))
	p.refuses("nor in a session", inSession(put.With(blob{})))
	grant()
	p.now = session.Until
	late := inSession(put.With(blob{}))
	require.Empty(t, p.block(late))
	p.refuses("nor in a session", late)

	for _, kind := range []app.AnyOperation{app.SetKeys, app.Grant, app.Revoke, app.Propose, app.Approve} {
		session.Operations = []string{kind.Kind()}
		require.ErrorContains(t, session.Check(), "cannot allow")
	}
}

func TestAPayerPaysOnlyWithItsConsent(t *testing.T) {
	p, treasury := newTreasury(t, 2)
	move := func(key uint32, payers ...string) *chain.Tx {
		return ledgertest.Seal(by(p.of(player.Address(), put.With(blob{key, 1024}), paidBy(treasury)), "player"), chain.AsPayer, payers...)
	}
	p.refuses("no key of", move(1))
	p.refuses("neither a key", move(1, "player"))
	p.refuses("needs 2", move(1, "alice"))
	p.saves("", move(1, "alice", "carol"))
	require.EqualValues(t, 997, p.balance(treasury))

	session := app.Session{Key: dave.Address(), Until: p.now.Add(chain.Minute), Operations: []string{"put"}, Budgets: []app.Budget{{Asset: 1, Amount: 4}}}
	p.saves("", by(p.of(treasury, app.Grant.With(session)), "alice", "bob"))
	p.refuses("may not pay others' fees", move(2, "dave"))
	session.Operations, session.PaysFees = nil, true
	p.saves("", by(p.of(treasury, app.Grant.With(session)), "alice", "bob"))
	p.saves("", move(2, "dave"))
	p.saves("over_session_budget", move(3, "dave"))
	p.refuses("0 left of its budget", move(3, "dave"))
	require.EqualValues(t, 997-2-4, p.balance(treasury))
}

func TestOfficersApproveApartAndAProposalIsCarriedOutOnce(t *testing.T) {
	p, treasury := newTreasury(t, 3)
	payment := payTo(dave.Address(), 600)
	propose := func(officer chain.PrivateKey) *chain.Tx {
		return p.sign(officer, app.Propose.With(app.Proposing{Account: treasury, Intent: app.Intent{Operations: []chain.Operation{payment}}, Until: p.now.Add(300 * chain.Minute)}))
	}
	approve := func(number uint64, withdraw bool) *chain.Tx {
		return p.sign(bob, app.Approve.With(app.Approval{Account: treasury, Number: number, Withdraw: withdraw}))
	}
	enact := func(number uint64, operation chain.Operation, key string) *chain.Tx {
		return by(p.of(treasury, operation, func(b *chain.TxBody) { b.Proposal = number }), key)
	}
	for number := range uint64(3) {
		p.saves("", propose(alice))
		p.saves("", approve(number+1, false))
	}
	p.now = p.now.Add(180 * chain.Minute)
	p.saves("", approve(1, false))
	p.refuses("the consent of 2", enact(1, payment, "bob"))
	p.refuses("not those of proposal 1", enact(1, payTo(carol.Address(), 600), "carol"))
	p.saves("", approve(1, true))
	p.refuses("the consent of 2", enact(1, payment, "carol"))
	p.saves("", approve(1, false))
	require.Len(t, p.block(enact(1, payment, "carol"), enact(1, payment, "carol")), 1)
	p.saves("not_a_key_of_the_account", propose(dave))

	p.saves("insufficient_funds", enact(2, payment, "carol"))
	p.refuses("no open proposal 2", enact(2, payment, "carol"))
	p.now = p.now.Add(180 * chain.Minute)
	require.Empty(t, p.block(enact(3, payment, "carol")))
	require.EqualValues(t, 1000-600-2, p.balance(treasury))

	for range app.MaxProposalsOfAKey {
		p.saves("", propose(alice))
	}
	p.saves("too_many_proposals", propose(alice))
	p.saves("", propose(carol))
	p.saves("", by(p.of(treasury, app.SetKeys.With(ledgertest.Keychain(2, "bob", "carol"))), "alice", "bob", "carol"))
	p.refuses("no open proposal 4", enact(4, payment, "carol"))
}

func TestEarlierRulesTakeOnlyPlainTransactions(t *testing.T) {
	p := newPairUnder(t, chain.StrictRules, chain.StateTerms{}, nil)
	sealed := by(p.of(alice.Address(), payTo(bob.Address(), 1)), "alice")
	_, err := p.admit(sealed)
	require.ErrorContains(t, err, "needs version 5")
	require.Empty(t, p.block(sealed, p.sign(alice, app.SetKeys.With(ledgertest.Keychain(1, "bob")))))
}
