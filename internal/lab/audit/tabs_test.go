package audit

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/votes"
	"harbor/internal/ledger/ledgertest"
)

func TestThePriceOfATabAndItsRefusalsAddUp(t *testing.T) {
	r := found(t, ledgertest.Config{Consumers: []string{"quill", "tessel"}})
	quill, tessel := r.net.Consumer("quill"), r.net.Consumer("tessel")
	for _, to := range []*ledgertest.Ledger{r.net.Provider, tessel} {
		r.net.Pass(provider.Motion{Terms: &provider.TermsChange{Ledger: to.ID()}, Settings: []provider.SettingChange{{Name: votes.StateLimit, Value: "1"}}})
		to.Send("bob", app.PayAsset.With(app.AssetPayment{To: chain.TabAccount(quill.ID()), Asset: to.ID(), Amount: 10}))
		r.net.Run(2 * chain.Second)
		for i := range 600 {
			quill.Send("alice", app.SendTransfer.With(app.Remittance{Ledger: to.ID(), To: chain.ReservedAddress(fmt.Sprint(i)), Asset: quill.ID(), Amount: 1}))
		}
		r.net.Run(5 * chain.Second)
		to.Read(app.Namespace, func(v *app.View) {
			require.True(t, v.HasAccount(chain.TabAccount(quill.ID())))
			require.Zero(t, v.Balance(chain.TabAccount(quill.ID())))
		})
	}
	r.take(t)
	_, err := r.audit()
	require.NoError(t, err)
}
