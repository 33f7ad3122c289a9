package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/knownbug"
	"harbor/internal/ledger/ledgertest"
)

// nextMinute gives a body the guard that all signers of one payment agree on.
func (p *pair) nextMinute() func(*chain.TxBody) {
	minute := chain.Time(chain.Minute)
	guard := chain.Guard{Expiry: (p.now.Add(30*chain.Second)/minute + 1) * minute, Salt: 7}
	return func(b *chain.TxBody) { b.Guard = guard }
}

func TestOfTransactionsThatDifferOnlyInTheirFeeOneSucceeds(t *testing.T) {
	p, _ := newTreasury(t, 2)
	agreed := p.nextMinute()
	pay := func(amount uint64, change func(*chain.TxBody)) *chain.Tx {
		return p.pay(bob, dave.Address(), amount, agreed, change)
	}
	dearer := func(by uint64) func(*chain.TxBody) { return func(b *chain.TxBody) { b.MaxFee += by } }
	first, second := pay(5, dearer(10)), pay(5, dearer(11))
	require.Equal(t, map[chain.TxID]string{first.ID: "", second.ID: "already_done"}, p.block(first, second))
	p.saves("already_done", pay(5, dearer(12)))
	p.saves("already_done", pay(5, func(b *chain.TxBody) { b.Guard.Salt += chain.SaltsPerTry }))
	sponsored := by(p.of(bob.Address(), payTo(dave.Address(), 5), agreed, paidBy(carol.Address())), "bob")
	p.saves("already_done", ledgertest.Seal(sponsored, chain.AsPayer, "carol"))
	require.EqualValues(t, 5, p.balance(dave.Address()))

	p.saves("", pay(6, dearer(0)))
	p.saves("", pay(5, func(b *chain.TxBody) { b.Guard.Salt++ }))
	p.saves("", pay(5, func(b *chain.TxBody) { b.Memo = "again" }))
	p.saves("", p.pay(carol, dave.Address(), 5, agreed))
	p.saves("insufficient_funds", pay(500, dearer(0)))
	require.Empty(t, p.failureOf(payTo(bob.Address(), 500)))
	p.saves("", pay(500, dearer(1)))
}

func TestAPreviewKnowsThatANamesakeHasSucceeded(t *testing.T) {
	p, _ := newTreasury(t, 2)
	agreed := p.nextMinute()
	for more, failure := range []string{"", "already_done"} {
		tx := p.pay(bob, dave.Address(), 5, agreed, func(b *chain.TxBody) { b.MaxFee += uint64(more) })
		require.Equal(t, failure, p.foretold(payments.Application, tx).Failure)
	}
}

func TestEarlierRulesKnowNoNamesakes(t *testing.T) {
	p := newPairUnder(t, chain.ProvenRules, chain.StateTerms{}, nil)
	agreed := p.nextMinute()
	p.saves("", p.pay(alice, bob.Address(), 5, agreed))
	p.saves("", p.pay(alice, bob.Address(), 5, agreed, func(b *chain.TxBody) { b.MaxFee++ }))
}

func TestASessionCannotMakeTheQuorumsPaymentFail(t *testing.T) {
	p, treasury := newTreasury(t, 2)
	session := app.Session{Key: player.Address(), Until: p.now.Add(chain.Minute), Operations: []string{"pay"}, Budgets: []app.Budget{{Asset: 1, Amount: 10}}}
	p.saves("", by(p.of(treasury, app.Grant.With(session)), "alice", "bob"))
	barred := p.of(treasury, payTo(dave.Address(), 50), func(b *chain.TxBody) {
		b.Operations = append(b.Operations, app.ExpectKeys.With(app.Expectation{Fingerprint: ledgertest.Keychain(2, "alice", "bob", "carol").Fingerprint()}))
	})
	p.refuses("does not allow", by(barred, "player"))
	p.saves("", by(barred, "alice", "bob"))

	plain := p.of(treasury, payTo(dave.Address(), 50))
	outcomes := p.block(by(plain, "player"), by(plain, "alice", "bob"))
	knownbug.Expect(t, "session-key-fails-quorums-payment", func(t require.TestingT) { require.Empty(t, outcomes[plain.ID]) })
}
