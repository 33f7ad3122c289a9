package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/apps/lending"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

func TestALaunchFundsNoAccountThatItsApplicationCallsKeyless(t *testing.T) {
	h, launch := homeOn(t, payments.Application), "consumer launch bank --from dave --sign-only --fund dave=1 --fund "
	_, failure := runOffline(t, h, "", launch+lending.Pool.String()+"=5 --app lending")
	require.Contains(t, failure, "no key controls "+lending.Pool.String())
	mustRunOffline(t, h, launch+chain.FeePool.String()+"=5 --app lending")
}

func TestALedgerThatIsRetiringIsCopiedOnlyOnRequest(t *testing.T) {
	w := newWorld(t)
	w.Edit(func(n *ledgertest.Network) {
		n.Pass(provider.Motion{Retire: new(chain.LedgerID(1))})
		n.Step()
	})
	path := filepath.Join(t.TempDir(), "state")
	w.json("consumer export quill --out " + path)
	w.json("keys new dave")
	w.refuse("wait until it is retired", "consumer launch heir --app payments --from dave --state "+path)
}
