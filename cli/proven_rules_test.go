package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/home"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

func TestALaunchNamesWhatTheProvidersRulesLack(t *testing.T) {
	t.Parallel()
	n := servertest.NewOf(t, ledgertest.Config{Start: chain.TimeOf(time.Now()), Rules: chain.StrictRules})
	n.Run()
	h, checkpoint := home.Home(t.TempDir()), n.Checkpoint()
	require.NoError(t, h.SetProfile(client.Profile{Network: checkpoint.Network, Checkpoint: checkpoint, Providers: []string{n.Serve("provider").URL}}))
	mustRunOffline(t, h, "keys new dave")
	for flag, cause := range map[string]string{"--issuer dave": "issuers need version 5", "--block-gap 70ms": "quick blocks need version 5"} {
		_, failure := runOffline(t, h, "", "consumer launch mint --app payments --from dave --fund dave=5 "+flag)
		require.Contains(t, failure, cause)
	}
}

func TestAnOldNodesRefusalOfANewTransactionIsExplained(t *testing.T) {
	refusal := &client.Refusal{Code: "malformed", Detail: "the transaction has a malformed encoding: 157 bytes follow the value"}
	require.ErrorContains(t, explainRefusal(refusal), "needs version 5 of Harbor's rules")
}
