package cli

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbor/api/harborv1"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/home"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

var bob = ledgertest.Address("bob")

// A world is a simulated network that was founded an hour ago, with quill and tessel, and a home that joined then.
type world struct {
	*servertest.Network
	t                       *testing.T
	home                    home.Home
	provider, quill, tessel *servertest.Port
}

func newWorld(t *testing.T) *world {
	t.Parallel()
	settings := ledgertest.Settings()
	settings.MaturityPeriod = chain.Second
	n := servertest.NewOf(t, ledgertest.Config{Start: chain.TimeOf(time.Now().Add(-time.Hour)), Settings: settings, Consumers: []string{"quill", "tessel"}})
	w := &world{n, t, home.Home(t.TempDir()), n.Serve("provider"), n.Serve("quill"), n.Serve("tessel")}
	w.join()
	return w
}

// join writes the home's first profile. It lists more nodes under the name quill, if any are given.
func (w *world) join(more ...string) {
	checkpoint := w.Checkpoint()
	require.NoError(w.t, home.WriteJSON(w.home.ProfilePath(), client.Profile{
		Network: checkpoint.Network, Checkpoint: checkpoint, Providers: []string{w.provider.URL},
		URLs:    map[string][]string{"quill": append(more, w.quill.URL), "tessel": {w.tessel.URL}},
		Ledgers: map[string]client.Known{"quill": {ID: 1, Slot: 1, Currency: 1}, "tessel": {ID: 2, Slot: 2, Currency: 2}},
	}))
}

// keepRunning makes a block after each proof of standing at a port. One block that is an hour old shows no ledger to be running.
func (w *world) keepRunning(port *servertest.Port) {
	port.Lie(func(answer proto.Message) {
		if _, isProof := answer.(*harborv1.GetStandingResponse); isProof {
			w.Edit(func(n *ledgertest.Network) { n.Step() })
		}
	})
}

func (w *world) json(line string) (result map[string]any) {
	w.t.Helper()
	require.NoError(w.t, json.Unmarshal([]byte(mustRunOffline(w.t, w.home, line)), &result))
	return result
}

func (w *world) refuse(cause, line string) {
	w.t.Helper()
	out, failure := runOffline(w.t, w.home, "", line)
	require.Contains(w.t, failure, cause, out)
}

func payBob(amount uint64) chain.Operation {
	return payments.Pay.With(payments.Payment{To: bob, Amount: amount})
}

func retireQuill(n *ledgertest.Network) {
	n.Pass(provider.Motion{Retire: new(chain.LedgerID(1))})
	n.RunUntil(chain.Hour, func() bool {
		return ledgertest.Ask(n.Provider, provider.LedgerQuery, provider.LedgerRequest{ID: 1}).State == provider.StateRetired
	})
}

// takeOverQuill launches ledger 3, under the same name and with all that quill has saved.
func takeOverQuill(n *ledgertest.Network) {
	quill := n.Consumer("quill")
	quill.Send("alice", payBob(1))
	n.Step()
	launch := n.NewSuccessor("quill", quill)
	retireQuill(n)
	n.LaunchAs(launch)
	n.Step()
}
