package supervisor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"harbor/api"
	"harbor/chain"
	"harbor/client/staking"
	"harbor/internal/crosschain/relay"
	"harbor/internal/host/child"
)

// A ledger is one that this validator runs.
type ledger struct {
	runner
	// retired is the provider's record of the ledger, once that says so.
	retired     atomic.Pointer[staking.Ledger]
	relayPaused atomic.Bool
	// remote is the node as the relay sees it. The supervisor's mu guards it.
	remote relay.Node
}

// add starts ledgers. A retired ledger stays readable until a newer one takes
// its slot, and so its ports. Its data stays even then.
func (s *supervisor) add(held bool, geneses ...*chain.Genesis) {
	for _, genesis := range geneses {
		if slices.ContainsFunc(geneses, func(other *chain.Genesis) bool {
			return other.Slot == genesis.Slot && other.ProviderHeight > genesis.ProviderHeight
		}) {
			continue
		}
		l := &ledger{runner: runner{genesis: genesis, log: s.Log.With("ledger", genesis.Name)}}
		l.spawn = func(blocked []chain.PublicKey) (*process, error) { return s.spawn(genesis, blocked) }

		s.mu.Lock()
		l.held, l.blocked = held, s.blockedAll
		l.relayPaused.Store(s.pausedAll)
		var displaced *ledger
		if at := slices.IndexFunc(s.ledgers, func(old *ledger) bool { return old.genesis.Slot == genesis.Slot }); at >= 0 {
			displaced = s.ledgers[at]
			s.ledgers = slices.Delete(s.ledgers, at, at+1)
		}
		s.ledgers = append(s.ledgers, l)
		slices.SortFunc(s.ledgers, func(a, b *ledger) int { return int(a.genesis.Ledger) - int(b.genesis.Ledger) })
		s.updateRelay()
		s.mu.Unlock()

		if displaced != nil {
			displaced.log.Info("a new ledger takes this retired one's ports", "new", genesis.Name)
			displaced.close()
		}
		if !held {
			_ = l.release() // A failure is logged, and tried again.
		}
	}
}

var nodeCommand = []string{"node", "run", "--supervised"}

// StartsNode reports whether a program's arguments are those with which a supervisor starts a node.
func StartsNode(arguments []string) bool {
	return slices.Equal(arguments[:min(len(arguments), len(nodeCommand))], nodeCommand)
}

func (s *supervisor) spawn(genesis *chain.Genesis, blocked []chain.PublicKey) (*process, error) {
	program := s.Program
	if genesis.Ledger != chain.ProviderID {
		var err error
		if program, err = s.programFor(genesis.Terms.Application); err != nil {
			return nil, err
		}
	}
	args := slices.Concat(nodeCommand, []string{"--ledger", genesis.Name, "--home", string(s.Home)})
	if s.JSON {
		args = append(args, "--json")
	}
	config := s.config.Load()
	p := &process{domain: genesis.Domain, api: api.Dial(s.http, config.Node(s.Home, genesis).API), changed: s.changed}
	command := child.Command{Program: program, Args: args, Env: validatorTuning(), TimerSlack: TimerSlack(usualNodes), Output: s.Output}
	return p, p.start(command, order{Config: config, Ledger: genesis.Ledger, Blocked: blocked})
}

// programFor returns the installed program that runs an application. Nothing is ever downloaded.
func (s *supervisor) programFor(application string) (string, error) {
	if program, named := s.config.Load().Programs[application]; named {
		return program, nil
	}
	if _, builtIn := s.Applications[application]; builtIn {
		return s.Program, nil
	}
	return "", fmt.Errorf("the application %q is not installed; name its program under [programs] in %s and run `harbor validator restart`",
		application, ConfigPath(s.Home))
}

func (s *supervisor) all() []*ledger {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.ledgers)
}

// ledger returns the ledger with an id, or nil.
func (s *supervisor) ledger(id chain.LedgerID) *ledger {
	for _, l := range s.all() {
		if l.genesis.Ledger == id {
			return l
		}
	}
	return nil
}

// choose returns the ledgers of some names, or all for none.
func (s *supervisor) choose(names []string) ([]*ledger, error) {
	all := s.all()
	var known []string
	for _, l := range all {
		known = append(known, l.genesis.Name)
	}
	for _, name := range names {
		if !slices.Contains(known, name) {
			return nil, fmt.Errorf("this validator runs no ledger %q; choose from %s", name, strings.Join(known, ", "))
		}
	}
	return slices.DeleteFunc(all, func(l *ledger) bool { return len(names) > 0 && !slices.Contains(names, l.genesis.Name) }), nil
}

// block waits only briefly for the nodes to hear, since a paused one cannot. It will when it wakes.
func (s *supervisor) block(ctx context.Context, chosen []*ledger, keys []chain.PublicKey, everywhere bool) {
	if everywhere {
		s.mu.Lock()
		s.blockedAll = keys
		s.mu.Unlock()
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_ = each(chosen, func(_ int, l *ledger) error { l.block(ctx, keys); return nil })
}

// each acts on ledgers all at once, so that a slow one delays no other.
func each(ledgers []*ledger, act func(index int, l *ledger) error) error {
	failures := make([]error, len(ledgers))
	var group sync.WaitGroup
	for i, l := range ledgers {
		group.Go(func() { failures[i] = act(i, l) })
	}
	group.Wait()
	return errors.Join(failures...)
}
