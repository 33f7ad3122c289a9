package node

import (
	"encoding/json"
	"net"
	"net/http"
	"strconv"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/ledgers"
	"harbor/internal/node/explorer"
)

// pages serves what is on the API's port beside the API.
func (n *Node) pages() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", explorer.Handler())
	if n.config.Genesis.Ledger == chain.ProviderID && n.config.Validator != "" {
		mux.HandleFunc("GET /targets", n.serveTargets)
	}
	return mux
}

// A targetGroup is one entry in Prometheus's HTTP service discovery.
type targetGroup struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

// serveTargets lists the nodes that this validator must run, whether or not they are up. The addresses follow
// from the one that the caller used, which is the only one known to work from where it is.
func (n *Node) serveTargets(w http.ResponseWriter, r *http.Request) {
	base := r.Host
	if _, _, err := net.SplitHostPort(base); err != nil {
		http.Error(w, "ask at the API's base port, since each ledger's port follows from it", http.StatusBadRequest)
		return
	}
	groups := []targetGroup{}
	add := func(name string, id chain.LedgerID, slot uint8) {
		if concerns := n.metrics.concerns.Load(); concerns != nil && (*concerns)[name].Elsewhere {
			return
		}
		if address, ok := chain.SlotAddress(base, slot); ok {
			groups = append(groups, targetGroup{[]string{address}, map[string]string{
				"__meta_harbor_ledger": name, "__meta_harbor_ledger_id": strconv.Itoa(int(id)), "__meta_harbor_validator": n.config.Validator,
			}})
		}
	}
	add(chain.ProviderName, chain.ProviderID, 0)
	// A node that is behind answers too, since that is when it most needs watching.
	head, version := n.engine.PinHead()
	err := version.Use(func() {
		for id, record := range ledgers.From(app.NewUnmeteredView(version, app.Namespace, head.Moment()), chain.ProviderID+1) {
			if record.State != provider.StateLaunching && record.State != provider.StateRetired {
				add(record.Name, id, record.Slot)
			}
		}
	})
	if err != nil {
		http.Error(w, "this node cannot read its state from its disk", http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(groups) // It fails only if the caller has gone.
}
