package signerhost

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/remotesigner"
	"harbor/internal/host/signingkeys"
	"harbor/internal/signer/shift"
	"harbor/internal/signer/signerconn"
)

const (
	maxQuestionBytes = 4 << 10
	// forgetAfter is how long a silent host keeps its connection. A standby takes its shift much sooner.
	forgetAfter = 10 * time.Second
)

func (s *server) routes() http.Handler {
	routes := http.NewServeMux()
	routes.Handle("POST "+remotesigner.StatusPath, s.admitting(answering(s.status)))
	routes.Handle("POST "+remotesigner.ProofPath, s.admitting(answering(s.prove)))
	routes.Handle("POST "+remotesigner.KeysPath, s.admitting(answering(s.addKey)))
	routes.Handle("POST "+remotesigner.ShiftsPath, s.admitting(s.serveShifts))
	return routes
}

func read[Question any](w http.ResponseWriter, r *http.Request) (question Question, _ error) {
	text, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxQuestionBytes))
	if err == nil {
		err = json.Unmarshal(text, &question)
	}
	return question, err
}

func answering[Question, Answer any](answer func(caller, Question) (Answer, error)) func(http.ResponseWriter, *http.Request, caller) error {
	return func(w http.ResponseWriter, r *http.Request, c caller) error {
		question, err := read[Question](w, r)
		if err != nil {
			return err
		}
		value, err := answer(c, question)
		if err != nil {
			return err
		}
		return json.NewEncoder(w).Encode(value)
	}
}

func (s *server) status(c caller, _ struct{}) (*remotesigner.Status, error) {
	status := &remotesigner.Status{You: c.name, Keys: signingkeys.Public(s.keyring.private()), Ledgers: []remotesigner.Ledger{}}
	for _, l := range s.ledgers.list() {
		status.Ledgers = append(status.Ledgers, l.status())
	}
	return status, nil
}

// prove and addKey are for the hosts that may sign on the provider, where keys are published.
func (s *server) prove(c caller, claim remotesigner.Claim) (provider.SigningKey, error) {
	if err := s.permit(c, chain.ProviderName, chain.ProviderID); err != nil {
		return provider.SigningKey{}, err
	}
	return provider.ProveKey(s.keyring.private()[0], claim.Network, claim.Validator, claim.Operator), nil
}

func (s *server) addKey(c caller, _ struct{}) (chain.PublicKey, error) {
	if err := s.permit(c, chain.ProviderName, chain.ProviderID); err != nil {
		return chain.PublicKey{}, err
	}
	key, err := s.keyring.add()
	if err == nil {
		s.Log.Info("made a new signing key; back it up", "key", key, "host", c.name, "folder", signingkeys.Folder(s.Home))
		s.ledgers.reopen()
	}
	return key, err
}

func (s *server) serveShifts(w http.ResponseWriter, r *http.Request, c caller) error {
	if spoken := r.Header.Get("Upgrade"); spoken != remotesigner.Upgrade {
		return fmt.Errorf("it speaks %s, and this host %.40q; run the same release of Harbor on both", remotesigner.Upgrade, spoken)
	}
	offer, err := read[remotesigner.Offer](w, r)
	if err != nil {
		return err
	}
	genesis, err := s.ledgers.genesis(offer.Domain)
	if err != nil {
		return err
	}
	permit := func() error { return s.permit(c, genesis.Name, genesis.Ledger) }
	if err := permit(); err != nil {
		return err
	}
	if !s.sessions.TryRLock() {
		return http.ErrServerClosed
	}
	defer s.sessions.RUnlock()
	sitting, err := s.ledgers.enter(r.Context(), genesis)
	if err != nil {
		return err
	}
	defer s.ledgers.leave(genesis.Ledger)
	// The answer comes only after this. Until now the HTTP server reads too, and would swallow a byte of the first frame.
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return err
	}
	for _, ctx := range []context.Context{r.Context(), sitting.lasts} {
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })() // Serving closes it too.
	}
	line := hostLine{Place: sitting.Join(c.name, offer.Standby), sitting: sitting, conn: conn, permit: permit}
	defer line.Leave()
	line.keepAlive()
	const switching = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n"
	if _, err := fmt.Fprintf(conn, switching, remotesigner.Upgrade); err != nil {
		return conn.Close()
	}
	log := s.Log.With("ledger", genesis.Name, "host", c.name)
	log.Info("a host has connected", "standby", offer.Standby, "address", c.address)
	if err := signerconn.ServeShifts(conn, line); err != nil {
		log.Error("a host's connection was ended", "cause", err)
	} else {
		log.Info("a host has gone")
	}
	return nil
}

// A hostLine is one host's place at a sitting.
type hostLine struct {
	*shift.Place
	sitting *sitting
	conn    net.Conn
	permit  func() error
}

// keepAlive fails only on a connection that has ended.
func (l hostLine) keepAlive() { _ = l.conn.SetDeadline(time.Now().Add(forgetAfter)) }

func (l hostLine) Call(call *shift.Call) (*shift.Answer, error) {
	if err := l.permit(); err != nil {
		return nil, err
	}
	l.keepAlive()
	answer, err := l.Place.Call(call)
	if err != nil {
		// A signer that has failed to store its record is of use to no host, until it has been opened again.
		l.sitting.end()
	}
	return answer, err
}
