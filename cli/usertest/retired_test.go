package usertest

import (
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/devnet"
	"harbor/internal/host/supervisor"
)

func TestALedgerThatNeverMadeABlockHasASuccessor(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 0"+briefPeriods)
	var squatters []net.Listener
	for _, node := range sh.json("devnet nodes").list("nodes")[:2] {
		host, base, err := net.SplitHostPort(node["peer"].(string))
		require.NoError(t, err)
		port, err := strconv.Atoi(base)
		require.NoError(t, err)
		taken, err := net.Listen("tcp", net.JoinHostPort(host, strconv.Itoa(port+1)))
		require.NoError(t, err)
		squatters = append(squatters, taken)
	}
	sh.run("consumer launch shop --app payments --from alice --fund bob=1000 --wait 0")
	sh.await("it is approved", func() bool { return sh.json("consumer show shop")["launch_height"] != 0.0 })
	sh.run("transfer send --ledger provider --to-ledger shop --from alice --to carol --amount 500")
	sh.retire("shop")
	sh.awaitLastStates("v2", "v3")
	for _, squatter := range squatters {
		require.NoError(t, squatter.Close())
	}
	sh.control(supervisor.Control.Release, "shop")
	sh.awaitLastStates("v0", "v1")
	sh.awaitEnd("shop")

	path := filepath.Join(t.TempDir(), "state")
	require.Subset(t, sh.json("consumer export shop --out", path), object{"height": 0.0, "final": true})
	sh.run("consumer launch heir --app payments --from alice --wait 0 --state", path)
	sh.vote("consumer approve heir --takes-over shop")
	sh.awaitRunning("heir")
	require.EqualValues(t, 1000, sh.balance("bob", "heir"))
	sh.await("the transfer has come", func() bool { return sh.balance("carol", "heir --asset provider") == 500.0 })
	require.Len(t, sh.deposits("--ledger 1 --account carol --after 0:0"), 1)
}

func TestARetiredLedgerStaysReadableAndStillAcrossRestarts(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 1"+briefPeriods)
	sh.run("pay --ledger quill --from alice --to bob --amount 25")
	owed := sh.balance("bob", "quill")
	sh.control(supervisor.Control.PauseRelay, "quill")
	sh.retire("quill")
	sh.awaitLastStates("v0", "v1", "v2", "v3")
	sh.awaitEnd("quill")
	path := filepath.Join(t.TempDir(), "state")
	before := sh.json("consumer export quill --out", path)

	sh.run("devnet down")
	sh.run("devnet up --detach")
	for _, node := range sh.json("devnet nodes").list("nodes") {
		if node["ledger"] == "quill" {
			sh.await("its node answers", func() bool {
				_, _, err := sh.try("balance bob --ledger quill --node", node["api"].(string))
				return err == nil
			})
		}
	}
	for i := range 4 {
		status := sh.json("validator status --home", string(devnet.ValidatorHome(sh.home, devnet.Name(i))))
		require.Equal(t, 1, strings.Count(fmt.Sprint(status), "retired:true"))
		require.LessOrEqual(t, strings.Count(fmt.Sprint(status), "signing:true"), 1, "only the provider's node signs")
	}
	require.Equal(t, before, sh.json("consumer export quill --out", path))

	sh.control(supervisor.Control.Hold, "quill")
	require.NoError(t, devnet.Control(sh.home, "v2").Release(t.Context(), "quill"))
	sh.await("one node alone answers", func() bool { _, _, err := sh.try("balance bob --ledger quill"); return err == nil })
	require.Equal(t, owed, sh.balance("bob", "quill"))
}
