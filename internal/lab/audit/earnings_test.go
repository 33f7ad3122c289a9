package audit

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

var feeForgeries = []forgery{
	{"fees are never shared out", Rewards, "700 of asset 0 has not been shared out", func(_ *testing.T, _ *recording, own, _ *recorded) {
		own.all[0].drop(provider.EventFeesShared)
	}},
}

// rewarding plays a history in which fees of two ledgers are shared out through a slash and a rising
// commission, and are claimed in full and in part.
func rewarding(t *testing.T) *recording {
	r := found(t, ledgertest.Config{Stakes: ledgertest.Equal(5, 1000), Consumers: []string{"quill"}, Fee: 10_007})
	n, quill := r.net, r.net.Consumer("quill")
	work := func() {
		quill.Send("bob", payments.Pay.With(payments.Payment{To: ledgertest.Address("carol"), Amount: 1}))
		n.Run(20 * chain.Second)
	}
	n.Do("alice", delegate("v1", 333), delegate("v4", 777))
	n.Do("v1", provider.SetCommission.With(provider.CommissionChange{Validator: "v1", Rate: 50 * chain.Percent}))
	work()
	evidence := n.Provider.DoubleSign("v4", n.Provider.Head().Height)
	n.Do("alice", redelegate("v4", "v2", 500))
	n.Provider.Offer(evidence)
	work()
	n.Do("alice", undelegate("v1", 33), provider.Claim.With(provider.RewardClaim{Validators: []string{"v1"}}))
	n.Now = n.Now.Add(chain.Day)
	work()
	work()
	for _, holder := range []string{"alice", "v1", "v4"} {
		n.Do(holder, provider.Claim.With(provider.RewardClaim{}))
	}
	return r
}

func TestEveryUnitOfTheFeesIsFollowed(t *testing.T) {
	r := rewarding(t)
	r.take(t)
	checked, err := r.audit()
	require.NoError(t, err)
	require.Greater(t, checked[Rewards], uint64(40))

	// A claim's events are its fee, and then a transfer and a claim for each asset.
	firstClaim := func(own *recorded) *chain.Result {
		return &own.earliest(t, func(b *block) bool {
			return slices.ContainsFunc(b.results[0].Events, func(e chain.Event) bool { return e.Kind == provider.EventClaim })
		}).results[0]
	}
	payment := func(claim *chain.Result) *chain.Event {
		return &claim.Events[slices.IndexFunc(claim.Events, func(e chain.Event) bool { return e.From == chain.FeePool })]
	}
	for says, doctor := range map[string]func(own *recorded){
		"had 0 to claim": func(own *recorded) {
			claim := firstClaim(own)
			claim.Events = append(claim.Events, *payment(claim))
		},
		"1 too little": func(own *recorded) { payment(firstClaim(own)).Amount-- },
		"only 10007 has come": func(own *recorded) {
			_, shared := own.find(t, provider.EventFeesShared)
			shared.Amount++
		},
	} {
		r.take(t)
		doctor(r.ledgers[chain.ProviderName])
		r.requireViolation(t, Rewards, says)
	}
}
