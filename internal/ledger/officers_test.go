package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
)

func TestAnOfficersSignatureAloneNeverCountsAsASessions(t *testing.T) {
	for rules, grantFailure := range map[uint32]string{chain.ProvenRules: "", chain.GuardedRules: app.FailureCode(app.ErrInvalid)} {
		n := ledgertest.New(t, ledgertest.Config{Rules: rules})
		n.Do("bob", app.SetKeys.With(ledgertest.Keychain(2, "alice", "carol")))
		session := app.Session{Key: carol.Address(), Until: chain.EndOfTime - 1, Operations: []string{"pay"}, Budgets: []app.Budget{{Amount: 10}}}
		grant := n.Provider.SendAs(bob.Address(), app.Grant.With(session), "alice", "carol")
		n.Step()
		require.Equal(t, grantFailure, grant.Failure)

		n.Provider.MoveTo = chain.GuardedRules
		n.Step()
		payment := n.Provider.Draft(bob.Address(), chain.TxBody{Operations: []chain.Operation{payTo(dave.Address(), 500)}})
		n.Provider.Pool(by(payment, "carol"))
		n.Provider.Pool(by(payment, "alice", "carol"))
		before := n.Provider.Balance("dave")
		n.Step()
		require.Equal(t, before+500, n.Provider.Balance("dave"))
		require.Empty(t, ledgertest.Ask(n.Provider, app.AccountKeys, app.BalanceRequest{Account: bob.Address()}).Sessions)
	}
}

func TestAFrozenAccountPaysOnlyItsOwnFees(t *testing.T) {
	for _, rules := range []uint32{chain.ProvenRules, chain.GuardedRules} {
		issues := map[string]app.Issue{"usd": {Issuer: alice.Address(), Cap: chain.MaxAmount}}
		n := ledgertest.New(t, ledgertest.Config{Rules: rules, Fee: 10, Consumers: []string{"usd"}, Issues: issues})
		usd := n.Consumer("usd")
		usd.Send("alice", app.Freeze.With(app.Freezing{Account: bob.Address(), Frozen: true}))
		draft := usd.Draft(carol.Address(), chain.TxBody{Operations: []chain.Operation{payTo(dave.Address(), 1)}, Payer: new(bob.Address())})
		forFriend := usd.Pool(ledgertest.Seal(by(draft, "carol"), chain.AsPayer, "bob"))
		own := usd.SendAs(bob.Address(), app.SetKeys.With(ledgertest.Keychain(1, "dave")), "bob")
		n.Step()
		require.Equal(t, rules == chain.ProvenRules, forFriend.Height > 0)
		require.NotZero(t, own.Height)
	}
}

func TestAFirstKeyAmongOthersCanProposeAndApproveButSpendNothing(t *testing.T) {
	p, _ := newTreasury(t, 2)
	own, payment := bob.Address(), payTo(dave.Address(), 5)
	p.saves("", p.sign(bob, app.SetKeys.With(ledgertest.Keychain(2, "bob", "carol"))))
	funds := p.balance(own)
	propose := app.Propose.With(app.Proposing{Account: own, Intent: app.Intent{Operations: []chain.Operation{payment}}, Until: p.now.Add(chain.Hour)})
	sponsored := func(operation chain.Operation, key string) *chain.Tx {
		return ledgertest.Seal(by(p.of(own, operation, paidBy(alice.Address())), key), chain.AsPayer, "alice")
	}
	p.refuses("needs a payer", p.sign(bob, propose))
	p.refuses("needs 2 of its keys", sponsored(payment, "bob"))
	p.refuses("needs 2 of its keys", sponsored(propose, "carol"))
	p.saves("", sponsored(propose, "bob"))
	p.saves("", sponsored(app.Approve.With(app.Approval{Account: own, Number: 1}), "bob"))
	require.Equal(t, funds, p.balance(own))
	p.saves("", by(p.of(own, payment, func(b *chain.TxBody) { b.Proposal = 1 }), "carol"))
	p.saves("", by(p.of(own, app.SetKeys.With(ledgertest.Keychain(2, "alice", "carol"))), "bob", "carol"))
	p.refuses("neither a key", sponsored(propose, "bob"))
}

func TestEarlierRulesTakeNoBoundPasskey(t *testing.T) {
	p, key := newPairUnder(t, chain.ProvenRules, chain.StateTerms{}, nil), append([]byte{0x12}, make([]byte, 64)...)
	require.Empty(t, p.failureOf(payTo(chain.AddressOf(key), 100)))
	tx, err := p.of(chain.AddressOf(key), payTo(bob.Address(), 1)).WithSeal(chain.AsSender, chain.Seal{Key: key})
	require.NoError(t, err)
	p.refuses("needs version 6", tx)
}

func TestOneOfficerCannotUseUpAProposalByHowItSendsIt(t *testing.T) {
	p, treasury := newTreasury(t, 2)
	failed, proposed := p.pay(carol, bob.Address(), 999), uint64(0)
	p.saves("insufficient_funds", failed)
	p.saves("", p.pay(alice, dave.Address(), 1))
	for failure, spoil := range map[string]func(*chain.TxBody){
		"earlier_transaction_failed": func(b *chain.TxBody) { b.After = &failed.ID },
		"state_costs_over_max_fee":   func(b *chain.TxBody) { b.MaxFee = 1 },
		"insufficient_funds":         paidBy(dave.Address()),
	} {
		proposed++
		operation, named := put.With(blob{uint32(proposed), 1024}), func(b *chain.TxBody) { b.Proposal = proposed }
		p.saves("", p.sign(alice, app.Propose.With(app.Proposing{Account: treasury, Intent: app.Intent{Operations: []chain.Operation{operation}}, Until: p.now.Add(chain.Hour)})))
		spoiled := by(p.of(treasury, operation, named, spoil), "carol")
		if spoiled.Payer != nil {
			spoiled = ledgertest.Seal(spoiled, chain.AsPayer, "dave")
		}
		p.saves(failure, spoiled)
		p.refuses("has tried", by(p.of(treasury, operation, named), "carol"))
		p.saves("", by(p.of(treasury, operation, named), "bob"))
		p.refuses("no open proposal", by(p.of(treasury, operation, named), "alice", "bob"))
	}
}
