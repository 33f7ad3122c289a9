package audit

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
)

func TestFeeCreditMustBePaidForAndSpentByItsOwner(t *testing.T) {
	r := found(t, ledgertest.Config{Consumers: []string{"quill"}, Fee: 1})
	r.net.Run(5 * chain.Second)
	for _, l := range []*ledgertest.Ledger{r.net.Provider, r.net.Consumer("quill")} {
		l.Send("alice", app.Sponsor.With(app.Sponsorship{Account: ledgertest.Address("player"), Amount: 50}))
		l.Send("player", payments.Pay.With(payments.Payment{To: ledgertest.Address("bob"), Amount: 1}))
	}
	r.net.Run(5 * chain.Second)
	r.take(t)
	_, err := r.audit()
	require.NoError(t, err)

	for want, doctor := range map[string]func(*chain.Event){
		"nobody paid for":      func(e *chain.Event) { e.Amount++ },
		"was not its sender's": func(e *chain.Event) { e.To = ledgertest.Address("bob") },
	} {
		r.take(t)
		blocks := r.ledgers["quill"].all
		events := blocks[slices.IndexFunc(blocks, func(b *block) bool { return len(b.txs) > 0 })].results[0].Events
		doctor(&events[len(events)-1])
		_, err := r.audit()
		require.ErrorContains(t, err, want)
	}
}
