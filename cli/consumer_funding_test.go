package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/apps/lending"
	"harbor/apps/payments"
	"harbor/chain"
)

func TestALaunchFundsNoAccountThatItsApplicationCallsKeyless(t *testing.T) {
	h, launch := homeOn(t, payments.Application), "consumer launch bank --from dave --sign-only --fund dave=1 --fund "
	_, failure := runOffline(t, h, "", launch+lending.Pool.String()+"=5 --app lending")
	require.Contains(t, failure, "no key controls "+lending.Pool.String())
	mustRunOffline(t, h, launch+chain.FeePool.String()+"=5 --app lending")
}
