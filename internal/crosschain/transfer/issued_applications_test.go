package transfer_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/votes"
	"harbor/internal/ledger/ledgertest"
)

var (
	vault = chain.ReservedAddress("vault")
	// vaulted keeps deposits, and gives the stakers a tenth of what is taken out.
	vaulted = &app.Application{
		Name: "payments", Version: 1, IsKeyless: func(_ *app.View, account chain.Address) bool { return account == vault },
		Operations: []app.AnyOperation{payments.Pay, putIn, takeOut},
	}
	putIn   = app.NewOperation("put", func(c *app.Context, amount uint64) error { return c.Transfer(c.Sender, vault, amount) })
	takeOut = app.NewOperation("take", func(c *app.Context, amount uint64) error {
		return errors.Join(c.Transfer(vault, chain.FeePool, amount/10), c.Transfer(vault, c.Sender, amount-amount/10))
	})
)

func newVault(t *testing.T, rules uint32) (*world, *ledgertest.Ledger) {
	n := ledgertest.New(t, ledgertest.Config{
		Consumers: []string{"usd"}, Application: vaulted, Rules: rules, Issues: map[string]app.Issue{"usd": {Issuer: alice, Cap: chain.MaxAmount}},
	})
	w, usd := &world{Network: n, t: t}, n.Consumer("usd")
	w.must(usd, "bob", putIn.With(100))
	return w, usd
}

func TestAnApplicationsCommissionToTheStakersLocksNoDeposit(t *testing.T) {
	w, usd := newVault(t, chain.GuardedRules)
	w.must(usd, "bob", takeOut.With(100))

	gift := payments.Pay.With(payments.Payment{To: chain.FeePool, Amount: 1})
	require.Equal(t, "account_has_no_key", w.try(usd, "bob", gift))
	w.must(usd, "alice", allow(chain.ProviderID, true))
	w.must(usd, "bob", gift)
}

func TestAFreezeOfAnApplicationsAccountEndsWithVersionFive(t *testing.T) {
	w, usd := newVault(t, chain.ProvenRules)
	w.must(usd, "alice", freeze(vault, true))
	require.Equal(t, "account_frozen", w.try(usd, "bob", putIn.With(1)))
	usd.MoveTo = chain.GuardedRules
	w.Run(2 * chain.Second)
	w.must(usd, "bob", putIn.With(1))
	require.Empty(t, frozenOn(usd, usd.ID()))
}

func TestASuccessorsOwnIDNamesItsCurrencysBans(t *testing.T) {
	w, usd := newIssued(t, 0, 0)
	w.must(usd, "alice", freeze(carol, true))
	w.retire(usd)
	heir := w.LaunchAs(w.NewSuccessor("usd2", usd))
	require.Equal(t, []chain.Address{carol}, frozenOn(heir, heir.ID()))
}

func TestASuccessorKnowsWhatFreezesHaveAddedBeyondTheLimit(t *testing.T) {
	w, usd := newIssued(t, 0, 0)
	w.Pass(provider.Motion{Terms: &provider.TermsChange{Ledger: usd.ID()}, Settings: []provider.SettingChange{{Name: votes.StateLimit, Value: "1"}}})
	w.Run(2 * chain.Second)
	for usd.Head().Room.Size < 1100<<10 {
		for i := range 500 {
			usd.Send("alice", freeze(chain.ReservedAddress(fmt.Sprint(usd.Head().Height, i)), true))
		}
		w.Step()
	}
	guardBytesOf := func(l *ledgertest.Ledger) (bytes uint64) {
		l.Read(app.Namespace, func(v *app.View) { bytes = app.GuardBytes(v) })
		return bytes
	}
	w.retire(usd)
	require.NotZero(t, guardBytesOf(usd))
	require.Equal(t, guardBytesOf(usd), guardBytesOf(w.LaunchAs(w.NewSuccessor("usd2", usd))))
}
