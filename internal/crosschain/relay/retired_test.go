package relay_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/relay"
	"harbor/internal/ledger/ledgertest"
)

func TestARetiredLedgersLastPacketIsBroughtAndNoneIsCarriedToIt(t *testing.T) {
	withRig(t, relay.Eager, func(t *testing.T, r *rig) {
		r.serve()
		quill := r.quill.ledger
		record := func() provider.Ledger {
			return ledgertest.Ask(r.network.Provider, provider.LedgerQuery, provider.LedgerRequest{ID: quill.ID()})
		}
		r.provider.change(func() {
			r.network.Pass(provider.Motion{Retire: new(quill.ID())})
			r.network.RunUntil(2*chain.Minute, func() bool { return record().State == provider.StateRetired })
		})
		last := quill.Head().Height
		r.SetConsumers(map[chain.LedgerID]relay.Node{quill.ID(): relay.Retired{Node: r.quill, At: record().Deadline.Height}})
		r.steps(3)
		r.provider.change(func() {
			require.Equal(t, last, record().ReportedHeight)
			require.Equal(t, last, quill.Head().Height)
		})
	})
}
