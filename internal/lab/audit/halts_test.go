package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
)

func TestTheHorizonMayNotPassAHaltUntilAnUnbondingPeriodAfterItsEnd(t *testing.T) {
	settings := ledgertest.Settings()
	settings.RetireAfter = chain.Never
	r := found(t, ledgertest.Config{Consumers: []string{"quill"}, Settings: settings})
	quill := r.net.Consumer("quill")
	r.net.Run(5 * chain.Second)
	quill.Cut = true
	r.net.Run(2 * chain.Minute)
	quill.Cut = false
	r.net.Run(2 * chain.Minute)
	r.take(t)
	_, err := r.audit()
	require.NoError(t, err)

	r.take(t)
	own := r.ledgers[chain.ProviderName]
	freed := own.earliest(t, func(b *block) bool { return b.MaturedThrough > 10 })
	own.all[freed.Height-2].MaturedThrough, r.certified = 10, true
	_, err = r.audit()
	require.ErrorContains(t, err, "has had only")
}
