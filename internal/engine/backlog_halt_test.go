package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/engine"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/storage/state"
)

func TestASuccessorThatIsTakingItsQueueSaysSo(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Stakes: ledgertest.Equal(4, 1000), Accounts: []string{"alice"}, Consumers: []string{"quill", "tessel"}})
	quill, tessel := n.Consumer("quill"), n.Consumer("tessel")
	tessel.Send("alice", app.SendTransfer.With(app.Remittance{Ledger: quill.ID(), To: ledgertest.Address("alice"), Asset: tessel.ID(), Amount: 5}))
	n.Run(10 * chain.Second)
	n.Pass(provider.Motion{Retire: new(quill.ID())})
	n.RunUntil(chain.Hour, func() bool {
		return ledgertest.Ask(n.Provider, provider.LedgerQuery, provider.LedgerRequest{Name: "quill"}).State == provider.StateRetired
	})
	heir := n.LaunchAs(n.NewSuccessor("heir", quill))
	c := &cluster{t: t, origin: func() (ledger.Rules, *chain.Genesis, *state.Tree) {
		return heir.Rules(), heir.Genesis, heir.FirstState()
	}}
	for i := range 4 {
		c.start(keyOf(i))
	}
	c.linkEachPair()
	c.until(func() bool { return c.members[0].Status().CaughtUp })
	refusal := c.members[0].submit(c.payment(func(*chain.TxBody) {}).Raw)[0].Err
	require.Equal(t, engine.RefusedHalted, refusal.Code)
	require.Contains(t, refusal.Detail, "queued for its predecessor")
}
