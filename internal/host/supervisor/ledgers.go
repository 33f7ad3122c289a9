package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"harbor/api"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/relay"
	"harbor/internal/host/child"
	"harbor/internal/host/signingkeys"
	"harbor/internal/node"
)

// A ledger is one that this validator runs.
type ledger struct {
	runner
	relayPaused atomic.Bool
	// spared is what the node runs on, if the last restart did not come to this one.
	spared atomic.Pointer[setup]
	// keeping is held while its LastState is written, and guards keepFails.
	keeping   sync.Mutex
	keepFails bool
	// remote is the node as the relay sees it, at the URL remoteAt. The supervisor's mu guards both.
	remote   relay.Node
	remoteAt string
	keys     *signingkeys.Holder
}

// add starts ledgers. A retired ledger stays readable until a newer one takes
// its slot, and so its ports. Its data stays even then. One whose genesis was mended replaces itself.
func (s *supervisor) add(held bool, geneses ...*chain.Genesis) {
	for _, genesis := range geneses {
		rivals := slices.Clone(geneses)
		for _, l := range s.all() {
			if l.genesis.Ledger != genesis.Ledger {
				rivals = append(rivals, l.genesis)
			}
		}
		if slices.ContainsFunc(rivals, func(other *chain.Genesis) bool {
			return other.Slot == genesis.Slot && other.ProviderHeight > genesis.ProviderHeight
		}) {
			continue
		}
		l := &ledger{runner: runner{genesis: genesis, log: s.Log.With("ledger", genesis.Name)}}
		l.keys, l.isLeftOut = l.keyHolder(), func() bool { return s.setupOf(l).config.leavesOut(genesis) }
		l.retired.Store(recallRetirement(s.Home, genesis))
		l.spawn = func(blocked []chain.PublicKey) (*process, error) { return s.spawn(l, blocked) }

		s.mu.Lock()
		l.held, l.blocked = held, s.blockedAll
		l.relayPaused.Store(s.pausedAll)
		var displaced []*ledger
		s.ledgers = slices.DeleteFunc(s.ledgers, func(old *ledger) bool {
			switch {
			case old.genesis.Ledger == genesis.Ledger:
				l.held, l.blocked = old.state().held, old.state().blocked
			case old.genesis.Slot == genesis.Slot:
				old.log.Info("a new ledger takes this retired one's ports", "new", genesis.Name)
			default:
				return false
			}
			displaced = append(displaced, old)
			return true
		})
		s.ledgers = append(s.ledgers, l)
		slices.SortFunc(s.ledgers, func(a, b *ledger) int { return int(a.genesis.Ledger) - int(b.genesis.Ledger) })
		s.updateRelay()
		s.mu.Unlock()

		for _, old := range displaced {
			old.close()
		}
		_ = l.restart() // A failure is logged, and tried again.
	}
}

var nodeCommand = []string{"node", "run", "--supervised"}

// StartsNode reports whether a program's arguments are those with which a supervisor starts a node.
func StartsNode(arguments []string) bool {
	return slices.Equal(arguments[:min(len(arguments), len(nodeCommand))], nodeCommand)
}

func (s *supervisor) spawn(l *ledger, blocked []chain.PublicKey) (*process, error) {
	from := s.setupOf(l)
	genesis, config := l.genesis, from.config
	program, err := s.programFor(from.installed, config, genesis)
	if err == nil {
		err = s.prepareStart(program, config, genesis)
	}
	if err != nil {
		return nil, err
	}
	s.profile.Check()
	args := slices.Concat(nodeCommand, []string{"--ledger", genesis.Name, "--home", string(s.Home)})
	if s.JSON {
		args = append(args, "--json")
	}
	p := &process{domain: genesis.Domain, api: api.Dial(s.http, config.Node(s.Home, genesis).API)}
	p.onNotice = func(n notice) {
		if n.Changed {
			s.changed.Ring()
		}
		if n.Uses != nil {
			p.used.Store(math.Float64bits(*n.Uses))
			s.shareCores()
			s.locate(l, p)
		}
		if n.LacksState {
			s.damagedStates.Store(genesis.FirstState, true)
			s.stateWanted.Ring()
		}
	}
	command := child.Command{Program: program.path, Args: args, Env: withoutSecrets(validatorTuning()), TimerSlack: TimerSlack(usualNodes), Output: s.Output}
	first := order{Config: config, Ledger: genesis.Ledger, Blocked: blocked, Signs: true}
	if record := l.retired.Load(); record != nil {
		record.tell(&first)
	}
	service, err := l.signerService(s.site(), config, s.keys)
	if err != nil {
		return nil, err
	}
	if s.mustConfine(config, genesis) {
		if err := s.confine(&command, &first, genesis); err != nil {
			return nil, errors.Join(err, service.close())
		}
	}
	p.otherHost = service.otherHost
	command.Serve = func(conn net.Conn) {
		if err := errors.Join(service.serve(conn), service.close()); err != nil {
			l.log.Error("the signer has stopped, and starts again with its node", "cause", err)
		}
	}
	// The file may have been replaced between its check and its start.
	if err = p.start(command, first, func() error { return s.askRules(program, config, genesis) }); p.Process == nil {
		err = errors.Join(err, service.close())
	}
	return p, err
}

// askRules refuses a program that lacks the rules which a ledger is on, or the signer. Only its path is pinned, so it is asked afresh.
func (s *supervisor) askRules(from program, config *Config, genesis *chain.Genesis) (err error) {
	reached := node.RulesReached(config.Node(s.Home, genesis).Dir)
	if reached <= chain.FirstRules && from.checkSigner() == nil {
		return nil
	}
	if isRunningProgram(from.path) {
		from.Build = s.Build
	} else if from.Build, err = askBuild(context.Background(), s.Home, config.ifNames(genesis), from.path); err != nil {
		return err
	}
	return cmp.Or(from.checkRules(genesis.Name, reached), from.checkSigner())
}

// isRunningProgram reports whether a path leads to the very file that this process runs, which Linux lets nobody
// change. To ask that file before and after a node's start would cost more than the start does.
func isRunningProgram(path string) bool {
	running, err := os.Stat("/proc/self/exe")
	if err != nil {
		return false
	}
	named, err := os.Stat(path)
	return err == nil && os.SameFile(running, named)
}

// prepareStart refuses a start that would do harm, and writes what the node must find.
func (s *supervisor) prepareStart(from program, config *Config, genesis *chain.Genesis) error {
	if err := s.askRules(from, config, genesis); err != nil {
		return err
	}
	return s.rewriteGenesis(genesis)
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

// choose returns the ledgers of some names or ids, or all for none.
func (s *supervisor) choose(names []string) ([]*ledger, error) {
	all, chosen := s.all(), map[*ledger]bool{}
	for _, name := range names {
		request, err := provider.ParseLedger(name)
		var known []string
		found := false
		for _, l := range all {
			if known = append(known, l.genesis.Name); err == nil && request.Matches(l.genesis.Name, l.genesis.Ledger) {
				chosen[l], found = true, true
			}
		}
		if !found {
			return nil, fmt.Errorf("this validator runs no ledger %.40q; choose from %s", name, strings.Join(known, ", "))
		}
	}
	return slices.DeleteFunc(all, func(l *ledger) bool { return len(names) > 0 && !chosen[l] }), nil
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
