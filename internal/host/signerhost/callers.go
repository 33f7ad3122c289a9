package signerhost

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"harbor/chain"
	"harbor/internal/budget"
	"harbor/internal/host/remotesigner"
)

// A caller has proved its id. Its name is empty unless it is an allowed host.
type caller struct {
	id      chain.PublicKey
	name    string
	address string
}

type connectionKey struct{}

// admitting lets only the allowed hosts reach a handler, and the signer's own commands.
func (s *server) admitting(handle func(http.ResponseWriter, *http.Request, caller) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		id, isProven := remotesigner.PeerOf(r.TLS)
		c := caller{id: id, name: s.nameOf(id), address: r.RemoteAddr}
		if !isProven || c.name == "" && id != s.id {
			s.refused.note(unknownHost, c, "")
			http.Error(w, fmt.Sprintf("it does not know this host; on the signer, run `harbor signer allow NAME %v`", id), http.StatusForbidden)
			return
		}
		conn := r.Context().Value(connectionKey{}).(*tls.Conn).NetConn().(*budget.Conn)
		defer conn.Serve()()
		conn.Admit()
		if err := handle(w, r, c); err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
		}
	}
}

// nameOf reads the file again before it gives up, since a host may call as soon as it has been allowed.
func (s *server) nameOf(id chain.PublicKey) string {
	if s.config.Load().nameOf(id) == "" {
		s.reload()
	}
	return s.config.Load().nameOf(id)
}

// permit refuses a host a ledger that the operator has not allowed it, or allows it no longer.
func (s *server) permit(c caller, ledger string, id chain.LedgerID) error {
	if s.config.Load().allows(c, ledger, id) {
		return nil
	}
	s.refused.note(otherLedger, c, ledger)
	return fmt.Errorf("the host %s is not allowed to sign on %s; see `harbor signer allow --help`", c.name, ledger)
}

// refusals counts every one, and logs each kind once a minute, since a host that is refused keeps trying.
type refusals struct {
	log     *slog.Logger
	metrics *metrics

	mu     sync.Mutex
	since  time.Time
	logged map[refusal]bool
}

type refusal struct {
	id     chain.PublicKey
	ledger string
}

// mostLogged bounds a minute's lines, since anyone can draw ids.
const mostLogged = 64

func (r *refusals) note(reason string, c caller, ledger string) {
	r.metrics.refusals.WithLabelValues(reason).Inc()
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.since) > time.Minute {
		r.since, r.logged = time.Now(), map[refusal]bool{}
	}
	if r.logged[refusal{c.id, ledger}] || len(r.logged) >= mostLogged {
		return
	}
	if r.logged[refusal{c.id, ledger}] = true; reason == unknownHost {
		r.log.Warn("refused an unknown host", "id", c.id, "address", c.address)
	} else {
		r.log.Warn("refused a host a ledger that it is not allowed", "host", c.name, "ledger", ledger, "address", c.address)
	}
}
