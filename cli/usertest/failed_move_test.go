package usertest

import (
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/devnet"
	"harbor/internal/host/supervisor"
)

func TestAMoveThatFailsStillRelaysForTheNodesThatItSpared(t *testing.T) {
	t.Parallel()
	var ports devnet.Reservation
	t.Cleanup(ports.Release)
	sh := startDevnet(t, "--validators 1 --consumers 2 --set block_interval=200ms")
	hosts, err := ports.Choose(sh.home, 1)
	require.NoError(t, err)
	operator := shell{t, devnet.ValidatorHome(sh.home, "v0")}
	// The restart's check would find a port that is taken. This stops only the next start of quill's node.
	obstacle := operator.home.Path(supervisor.DefaultData, "1-quill", "lock")
	require.NoError(t, os.Remove(obstacle))
	require.NoError(t, os.Symlink("absent/lock", obstacle))
	config, err := supervisor.LoadConfig(operator.home)
	require.NoError(t, err)
	oldURL := config.API.URL(2)
	config.APIListen = hosts[0].API
	require.NoError(t, config.Save(operator.home))
	tessel := func() supervisor.Node {
		status, err := devnet.Control(sh.home, "v0").Status(t.Context())
		require.NoError(t, err)
		return status.Nodes[2]
	}
	awaitUpdate := func() {
		staked := sh.json("stake delegate --from alice --validator v0 --amount 5 --node", hosts[0].API.URL(0))["height"].(float64)
		sh.await("tessel has the update", func() bool {
			report := tessel().Report
			return report != nil && report.ProviderHeight >= uint64(staked)
		})
	}

	operator.refuse("later ones were left running", "validator restart")
	require.NoError(t, os.Remove(obstacle))
	awaitUpdate()
	require.Equal(t, oldURL, tessel().API)

	operator.run("validator restart --ledger tessel")
	awaitUpdate()
}

// A node that no restart has come to is where a spared one is: not at the port in validator.toml.
func TestAnApproverAsksItsNodeWhereThatRuns(t *testing.T) {
	t.Parallel()
	var ports devnet.Reservation
	t.Cleanup(ports.Release)
	sh := startDevnet(t, "--validators 1 --consumers 1"+briefPeriods)
	sh.run("consumer retire quill --from v0")
	sh.await("quill is retired", func() bool { return sh.json("consumer show quill")["state"] == "retired" })
	state := filepath.Join(t.TempDir(), "state")
	sh.await("quill is closed", func() bool { return sh.json("consumer export quill --out", state)["final"] == true })
	// No validator approves such a limit unasked.
	sh.run("consumer launch quill --app payments --from alice --state-limit 5000 --wait 0 --state", state)

	hosts, err := ports.Choose(sh.home, 1)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", hosts[0].API.At(1))
	require.NoError(t, err)
	var strayed atomic.Int64
	newPort := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		strayed.Add(1)
		http.NotFound(w, r)
	}), Protocols: new(http.Protocols), ReadHeaderTimeout: time.Minute}}
	newPort.Config.Protocols.SetHTTP1(true)
	newPort.Config.Protocols.SetUnencryptedHTTP2(true)
	newPort.Start()
	t.Cleanup(newPort.Close)
	h := devnet.ValidatorHome(sh.home, "v0")
	config, err := supervisor.LoadConfig(h)
	require.NoError(t, err)
	config.APIListen = hosts[0].API
	require.NoError(t, config.Save(h))

	sh.run("consumer approve 2 --takes-over 1 --from v0")
	require.Zero(t, strayed.Load())
}
