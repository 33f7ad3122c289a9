package devnet

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/host/home"
	"harbor/internal/host/signingkeys"
	"harbor/internal/host/supervisor"
)

func planForHosts(t *testing.T, seed uint64) *Plan {
	options := DefaultOptions()
	options.Accounts, options.Delegations, options.Uneven = 50, 80, true
	plan, err := ForHosts(options, seed, chain.Time(1_800_000_000_000), []string{"a.test", "b.test", "c.test", "c.test"}, DefaultBasePort)
	require.NoError(t, err)
	return plan
}

func TestHostsDeriveTheSameNetworkByThemselves(t *testing.T) {
	first, last := home.Home(t.TempDir()), home.Home(t.TempDir())
	require.NoError(t, planForHosts(t, 7).Prepare(first, 0))
	require.NoError(t, planForHosts(t, 7).Prepare(last, 3))

	ours, err := ValidatorHome(first, "v0").Ledgers()
	require.NoError(t, err)
	theirs, err := ValidatorHome(last, "v3").Ledgers()
	require.NoError(t, err)
	require.Len(t, ours, 4)
	require.Equal(t, ours, theirs)
	require.FileExists(t, ValidatorHome(last, "v3").StatePath(theirs[3].FirstState))

	nodes, err := Nodes(t.Context(), last)
	require.NoError(t, err)
	require.Len(t, nodes, 4, "only this host's validator is here")
	require.Equal(t, "c.test:26065", nodes[1].Peer)
	keys, err := signingkeys.Read(ValidatorHome(last, "v3"))
	require.NoError(t, err)
	require.Equal(t, theirs[0].Validators[3].Key, keys[0].Public())
}

func TestPreparingAgainKeepsTheDataAndAnotherPlanIsRefused(t *testing.T) {
	h := home.Home(t.TempDir())
	require.NoError(t, planForHosts(t, 7).Prepare(h, 0))
	data := ValidatorHome(h, "v0").Path(supervisor.DefaultData)
	require.NoError(t, os.Mkdir(data, 0o700))
	require.NoError(t, planForHosts(t, 7).Prepare(h, 0))
	require.DirExists(t, data)
	require.ErrorContains(t, planForHosts(t, 8).Prepare(h, 0), "another network")
}
