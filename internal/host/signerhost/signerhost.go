// Package signerhost runs a validator's signers on a machine of their own, for the hosts and ledgers that its operator has
// allowed. Package remotesigner describes the protocol, and package shift says which host is served.
package signerhost

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"harbor/chain"
	"harbor/internal/budget"
	"harbor/internal/genesis/network"
	"harbor/internal/host/home"
	"harbor/internal/host/remotesigner"
	"harbor/internal/host/signed"
	"harbor/internal/sleep"
)

const (
	// maxConnections has room for 16 hosts of every ledger. Strangers have as many places of their own, so they can cut off no allowed host.
	maxConnections = 16 * chain.MaxLedgers
	requestWithin  = 5 * time.Second
	reloadEvery    = time.Second
)

// Options are what a signer needs besides its home's files.
type Options struct {
	Home home.Home
	// Keys are the home's, the newest first. Passphrase encrypts the next one, unless it is empty.
	Keys       []chain.PrivateKey
	Passphrase string
	Log        *slog.Logger
}

type server struct {
	Options
	id      chain.PublicKey
	config  atomic.Pointer[Config]
	keyring *keyring
	ledgers *ledgers
	metrics *metrics
	refused *refusals
	// reloading keeps an older file from replacing a newer one, and guards isDamaged.
	reloading sync.Mutex
	isDamaged bool
	// sessions is held for reading by each connection that the HTTP server has given up.
	sessions sync.RWMutex
}

// LockPath returns the file that a running signer has locked.
func LockPath(h home.Home) string { return h.Path("run", "lock") }

// Run serves until ctx ends, and leaves every record at rest.
func Run(ctx context.Context, options Options) (err error) {
	config, err := LoadConfig(options.Home)
	if err != nil {
		return err
	}
	if err := signed.Prepare(); err != nil {
		return err
	}
	lock, err := home.Lock(LockPath(options.Home))
	if errors.Is(err, home.ErrLocked) {
		return fmt.Errorf("the signer in %s is running already; see `harbor signer status`", options.Home)
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	identity, err := remotesigner.Identity(options.Home)
	if err != nil {
		return err
	}
	secure, err := remotesigner.TLS(identity)
	if err != nil {
		return err
	}
	keys, err := newKeyring(options)
	if err != nil {
		return err
	}
	defer keys.mend(options.Log)
	s := newServer(options, identity.Public(), config, keys)

	ctx, stop := context.WithCancel(ctx)
	tasks, ctx := errgroup.WithContext(ctx)
	err = s.listen(ctx, tasks, config.Listen, secure, s.routes())
	if err == nil && config.Metrics != "" {
		err = s.listen(ctx, tasks, config.Metrics, nil, promhttp.HandlerFor(s.metrics.registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	}
	if err == nil {
		s.Log.Info("the signer is running", "id", s.id, "listen", config.Listen, "hosts", len(config.Hosts))
		_, _ = daemon.SdNotify(false, daemon.SdNotifyReady) // It does nothing outside systemd.
		tasks.Go(func() error { s.keepRenewed(ctx); return nil })
		for sleep.For(ctx, reloadEvery) {
			s.reload()
			keys.mend(s.Log)
		}
	}
	stop()
	err = errors.Join(err, tasks.Wait())
	s.sessions.Lock()
	return err
}

func newServer(options Options, id chain.PublicKey, config *Config, keys *keyring) *server {
	s := &server{Options: options, id: id, keyring: keys, metrics: newMetrics()}
	s.config.Store(config)
	s.ledgers = &ledgers{home: s.Home, log: s.Log, keys: s.keyring, metrics: s.metrics, byID: map[chain.LedgerID]*ledger{}}
	s.ledgers.recall()
	s.refused = &refusals{log: s.Log, metrics: s.metrics}
	s.metrics.registry.MustRegister(gauges{s.ledgers})
	return s
}

func (s *server) listen(ctx context.Context, tasks *errgroup.Group, address string, secure *tls.Config, handler http.Handler) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("%w; stop what uses that address, or choose another in %s", err, ConfigPath(s.Home))
	}
	if listener = budget.Limit(listener, maxConnections); secure != nil {
		listener = tls.NewListener(listener, secure)
	}
	served := &http.Server{
		Handler: handler, ReadTimeout: requestWithin, MaxHeaderBytes: 4 << 10, ErrorLog: slog.NewLogLogger(s.Log.Handler(), slog.LevelDebug),
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, c)
		},
	}
	context.AfterFunc(ctx, func() { _ = served.Close() }) // Serve tells of any failure.
	tasks.Go(func() error {
		if err := served.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	return nil
}

// keepRenewed waits for a network first, since a founder's signer runs before there is one.
func (s *server) keepRenewed(ctx context.Context) {
	for !s.Home.HasNetwork() {
		if !sleep.For(ctx, reloadEvery) {
			return
		}
	}
	network.KeepRenewed(ctx, s.Home, nil, func(err error) {
		s.Log.Warn("the signer's checkpoint could not be renewed; it needs to reach the provider's API at some validator", "cause", err)
	})
}

// reload goes by the last sound configuration while the file is damaged.
func (s *server) reload() {
	s.reloading.Lock()
	defer s.reloading.Unlock()
	config, err := LoadConfig(s.Home)
	if err == nil {
		s.config.Store(config)
	} else if !s.isDamaged {
		s.Log.Error("the configuration cannot be used, so the hosts stay as they were", "cause", err)
	}
	s.isDamaged = err != nil
}

// Dial returns a client of the signer that runs in a home, on this machine. It may only ask for the status.
func Dial(h home.Home, config *Config) (*remotesigner.Client, error) {
	identity, err := remotesigner.Identity(h)
	if err != nil {
		return nil, err
	}
	host, port, _ := net.SplitHostPort(config.Listen) // It has been checked.
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = "127.0.0.1"
	}
	return remotesigner.NewClient(h, remotesigner.NewAddress(identity.Public(), net.JoinHostPort(host, port)))
}
