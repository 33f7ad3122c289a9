package usertest

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/devnet"
	"harbor/internal/host/supervisor"
)

func TestALedgerWhoseNodesNeverStartedIsEndedAndItsSuccessorKeepsItsGap(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--validators 1 --consumers 0 --set block_interval=200ms --set trust_period=3s --set maturity_period=1s")
	host := devnet.ValidatorHome(sh.home, "v0")
	config, err := supervisor.LoadConfig(host)
	require.NoError(t, err)
	config.Programs = map[string]string{"payments": filepath.Join(t.TempDir(), "absent")}
	sh.run("devnet down")
	require.NoError(t, config.Save(host))
	sh.run("devnet up --detach")
	sh.run("consumer launch mint --app payments --from alice --fund alice=5 --block-gap 70ms --wait 0")
	sh.run("consumer approve mint --force --from v0")
	sh.run("consumer retire mint --from v0")
	sh.await("mint is retired", func() bool { return sh.json("consumer show mint")["state"] == "retired" })

	sh.run("consumer end mint --height 0 --force --from v0")
	require.Subset(t, sh.awaitEnd("mint"), object{"height": 0.0, "by": "vote"})
	state := filepath.Join(t.TempDir(), "state")
	sh.run("consumer export mint --out", state)
	sh.run("consumer launch heir --app payments --from alice --wait 0 --state", state)
	require.Equal(t, "70ms", sh.json("consumer show heir")["block_gap"])
}
