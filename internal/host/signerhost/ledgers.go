package signerhost

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/singleflight"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/home"
	"harbor/internal/host/inquiry"
	"harbor/internal/host/remotesigner"
	"harbor/internal/host/signed"
	"harbor/internal/host/signingkeys"
	"harbor/internal/signer"
	"harbor/internal/signer/shift"
	"harbor/light"
)

// ledgers opens each ledger's signer for as long as a host is connected for it. All that a signer takes on trust comes
// from this home and from the provider's proofs, and none of it from a host.
type ledgers struct {
	home     home.Home
	log      *slog.Logger
	keys     *keyring
	metrics  *metrics
	fetching singleflight.Group

	mu   sync.Mutex
	byID map[chain.LedgerID]*ledger
}

type ledger struct {
	genesis   *chain.Genesis
	isRetired func() bool
	// open is nil while no host is connected, and left is how the record then stood.
	open *sitting
	left signer.Status
}

// A sitting lasts from the opening of a signer to its closing.
type sitting struct {
	*shift.Desk
	signer *signed.Signer
	hosts  int
	// lasts ends if all hosts must connect anew, and closed is closed once they have gone.
	lasts  context.Context
	end    context.CancelFunc
	closed chan struct{}
}

// recall lists the ledgers that have a record, so that one whose hosts stay away shows as lacking them.
func (all *ledgers) recall() {
	recorded, err := Recorded(all.home)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		all.log.Warn("the records cannot be listed", "cause", err)
	}
	for _, genesis := range recorded {
		all.byID[genesis.Ledger] = &ledger{genesis: genesis, isRetired: inquiry.Retired(all.home, genesis.Ledger), left: signed.Inspect(all.home, genesis.Ledger)}
	}
}

// genesis returns that of a ledger, from the home or else from the provider.
func (all *ledgers) genesis(domain chain.Domain) (*chain.Genesis, error) {
	own, err := all.home.Genesis(chain.ProviderID)
	if err != nil {
		return nil, errors.New("it knows no network; run `harbor network join` in its home")
	}
	if own.Network != domain.Network {
		return nil, fmt.Errorf("it has joined the network %v, and this host another", own.Network)
	}
	if kept, err := all.home.Genesis(domain.Ledger); err == nil {
		return kept, nil
	}
	_, err, _ = all.fetching.Do(fmt.Sprint(domain.Ledger), func() (any, error) {
		return nil, inquiry.Ask(all.home, func(ctx context.Context, c *client.Client) error {
			answer, err := client.Query(ctx, c.Provider(), provider.GenesisQuery, provider.LedgerRequest{ID: domain.Ledger})
			if err != nil {
				return err
			}
			return all.home.SaveGenesis(answer.Value)
		})
	})
	if err != nil {
		return nil, fmt.Errorf("it cannot get the genesis of ledger %d from the provider's API: %w", domain.Ledger, err)
	}
	return all.home.Genesis(domain.Ledger)
}

// enter returns a ledger's sitting, which the caller must leave.
func (all *ledgers) enter(ctx context.Context, genesis *chain.Genesis) (*sitting, error) {
	for {
		s, isEntered, err := all.tryToEnter(genesis)
		if isEntered || err != nil {
			return s, err
		}
		select {
		case <-s.closed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (all *ledgers) tryToEnter(genesis *chain.Genesis) (_ *sitting, isEntered bool, err error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	l := cmp.Or(all.byID[genesis.Ledger], &ledger{genesis: genesis, isRetired: inquiry.Retired(all.home, genesis.Ledger)})
	if all.byID[genesis.Ledger] = l; l.open == nil {
		// A record that was imported came without one.
		l.genesis = genesis
		if l.open, err = all.open(l); err != nil {
			return nil, false, err
		}
	}
	if isEntered = l.open.lasts.Err() == nil; isEntered {
		l.open.hosts++
	}
	return l.open, isEntered, nil
}

func (all *ledgers) open(l *ledger) (*sitting, error) {
	name, keys := l.genesis.Name, all.keys.private()
	log := all.log.With("ledger", name)
	opened, err := signed.Apart(all.home, l.genesis).Open(signer.Config{Keys: keys, Retired: l.isRetired, Checkpoint: all.checkpoint, Liable: inquiry.Liable(all.home, log)})
	if err != nil {
		return nil, err
	}
	if opened.Status().Lost {
		log.Warn("the record of what this validator has signed is lost or a copy, so it signs only once the other validators have answered; see `harbor signer moved --help`")
	}
	s := &sitting{signer: opened, closed: make(chan struct{}), Desk: &shift.Desk{
		Signer: all.metrics.counting(name, opened), Keys: signingkeys.Public(keys), Roster: shift.NewRoster(rand.Uint32()),
		OnShift: func(host, reason string) {
			all.metrics.shifts.WithLabelValues(name).Inc()
			log.Info("a host has gone on shift", "host", host, "reason", reason)
		},
	}}
	s.lasts, s.end = context.WithCancel(context.Background())
	return s, nil
}

func (all *ledgers) checkpoint() *light.Checkpoint {
	profile, err := all.home.Profile()
	if err != nil {
		return nil
	}
	return &profile.Checkpoint
}

func (all *ledgers) leave(id chain.LedgerID) {
	all.mu.Lock()
	defer all.mu.Unlock()
	l := all.byID[id]
	s := l.open
	if s.hosts--; s.hosts > 0 {
		return
	}
	if err := s.signer.Close(); err != nil {
		all.log.Error("a record could not be closed", "ledger", l.genesis.Name, "cause", err)
	}
	l.open, l.left = nil, s.signer.Status()
	s.end()
	close(s.closed)
}

// reopen makes every host connect anew, to a signer with the present keys.
func (all *ledgers) reopen() {
	for _, l := range all.list() {
		if l.open != nil {
			l.open.end()
		}
	}
}

// list returns copies, in order of id.
func (all *ledgers) list() (list []ledger) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(all.byID)) {
		list = append(list, *all.byID[id])
	}
	return list
}

func (l *ledger) status() remotesigner.Ledger {
	record, hosts := l.left, []shift.Host{}
	if l.open != nil {
		record, hosts = l.open.signer.Status(), append(hosts, l.open.Hosts()...)
	}
	return remotesigner.Ledger{ID: l.genesis.Ledger, Name: l.genesis.Name, Height: record.Position.Height, Lost: record.Lost, Hosts: hosts}
}
