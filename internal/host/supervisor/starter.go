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

	"harbor/api"
	"harbor/chain"
	"harbor/internal/host/child"
	"harbor/internal/node"
	"harbor/internal/sleep"
)

// A starter adds ledgers to the fleet, and starts each process of their nodes.
type starter struct{ common }

// add starts ledgers. A retired one whose slot a newer one takes runs on as a lodger. One whose genesis was mended replaces itself.
func (s *starter) add(held bool, geneses ...*chain.Genesis) {
	var starting []*ledger
	for _, genesis := range geneses {
		l := &ledger{runner: runner{genesis: genesis, log: s.Log.With("ledger", genesis.Name)}, custody: custody{changed: sleep.NewBell()}}
		l.keys, l.isLeftOut = l.keyHolder(), func() bool { return s.setups.of(l).config.leavesOut(genesis) }
		l.spared.Store(s.setups.takeSurvivor(genesis.Ledger))
		l.retired.Store(recallRetirement(s.Home, genesis))
		l.spawn = func(blocked []chain.PublicKey) (*process, error) { return s.spawn(l, blocked) }
		replaced, displaced := s.fleet.admit(l, held)
		if replaced != nil {
			replaced.close()
		}
		if displaced != nil && !slices.Contains(starting, displaced) {
			displaced.log.Info("a new ledger takes this retired one's ports, and passes on its calls", "new", genesis.Name)
			starting = append(starting, displaced)
		}
		starting = append(starting, l)
	}
	for _, l := range starting {
		_ = l.restart() // A failure is logged, and tried again.
	}
}

var nodeCommand = []string{"node", "run", "--supervised"}

// StartsNode reports whether a program's arguments are those with which a supervisor starts a node.
func StartsNode(arguments []string) bool {
	return slices.Equal(arguments[:min(len(arguments), len(nodeCommand))], nodeCommand)
}

func (s *starter) spawn(l *ledger, blocked []chain.PublicKey) (*process, error) {
	if err := s.prepareRetired(l); err != nil {
		return nil, err
	}
	from := s.setups.of(l)
	genesis, config := l.genesis, from.config
	program, err := s.setups.programFor(from.installed, config, genesis)
	if err == nil {
		err = s.prepareStart(program, config, genesis)
	}
	var lastState chain.Hash
	if err != nil || l.state().looping {
		if lastState = s.stateToStandIn(l); lastState != (chain.Hash{}) {
			program, err = from.installed.or(s.Program), nil
		} else if err != nil && l.isSettled() {
			err = fmt.Errorf("%w for its last state or its program: %w", errWaits, err)
		}
	}
	if err != nil {
		return nil, err
	}
	s.provider.profile.Check()
	args := slices.Concat(nodeCommand, []string{"--ledger", genesis.Name, "--home", string(s.Home)})
	if s.JSON {
		args = append(args, "--json")
	}
	isConfined, standsIn := s.mustConfine(config, genesis), lastState != chain.Hash{}
	if standsIn {
		// A stand-in runs no builder's program, but reads a folder that one may have written.
		isConfined = !config.Unconfined && config.checkConfinement(s.Home) == nil
	}
	p := &process{domain: genesis.Domain, api: api.Dial(s.fleet.http, config.Node(s.Home, genesis).API)}
	p.onNotice = func(n notice) {
		if n.Changed {
			s.changed.Ring()
		}
		if n.Uses != nil {
			p.used.Store(math.Float64bits(*n.Uses))
			s.fleet.shareCores()
			s.outlook.locate(l, p)
			s.fleet.introduceLodgers()
		}
		if n.LacksState {
			s.states.noteDamaged(genesis.FirstState)
		}
		if n.Outdated {
			s.fleet.stopSparing(l) // What it was kept on can never run again.
		}
		// The next run will be confined, so no node can escape the delay after a crash twice.
		if n.NeedsConfinement && !isConfined && !standsIn && s.mustConfine(config, genesis) {
			p.isHandingOver.Store(true)
		}
	}
	command := child.Command{Program: program.path, Args: args, Env: withoutSecrets(validatorTuning()), TimerSlack: TimerSlack(usualNodes), Output: s.Output}
	first := order{Config: config, Ledger: genesis.Ledger, Blocked: blocked, Signs: true, TakesReach: true, Rules: s.Build.Rules, LastState: lastState}
	if record := l.retired.Load(); record != nil {
		record.tell(&first)
	}
	service, err := l.signerService(Site{Home: s.Home, Log: s.Log}, config, s.keys)
	if err != nil {
		return nil, err
	}
	if isConfined {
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

// prepareRetired finds a lodger its ports. It returns errWaits for a retired ledger's node that could not start yet.
func (s *starter) prepareRetired(l *ledger) error {
	stored, _ := os.ReadDir(s.setups.nodeOf(l).Dir)
	switch isRetired := l.retired.Load() != nil; {
	case !isRetired && l.isLodger():
		return fmt.Errorf("%w for the provider's record of its retirement", errWaits)
	case isRetired && len(stored) == 0 && !s.Home.HasState(l.genesis.FirstState):
		return fmt.Errorf("%w for a validator that has its first state", errWaits)
	case !l.isLodger():
		return nil
	}
	at, err := findLodging(l.genesis.Slot)
	if err == nil {
		l.lodging.Store(at)
	}
	return err
}

// stateToStandIn returns the root of an ended ledger's last state, if the host has that. Harbor's own program can then stand in for
// one that is missing, outdated or broken. It runs no block, and serves all but the application's own queries.
func (s *starter) stateToStandIn(l *ledger) (root chain.Hash) {
	record := l.retired.Load()
	if record == nil || record.End == nil {
		return root
	}
	if end := record.End; end.Height == 0 || isPublished(s.Home, end.State) {
		return end.State
	}
	if kept, err := ReadLastState(s.Home, l.genesis.Domain); err == nil && kept.isAt(record.End) && isPublished(s.Home, kept.Header.State) {
		return kept.Header.State
	}
	return root
}

// askRules refuses a program that lacks the rules which a ledger is on, or the signer. Only its path is pinned, so it is asked afresh.
func (s *starter) askRules(from program, config *Config, genesis *chain.Genesis) (err error) {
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
func (s *starter) prepareStart(from program, config *Config, genesis *chain.Genesis) error {
	if err := s.askRules(from, config, genesis); err != nil {
		return err
	}
	return s.rewriteGenesis(genesis)
}

// rewriteGenesis mends a file that was damaged while the supervisor ran, before a node reads it.
func (s *starter) rewriteGenesis(genesis *chain.Genesis) error {
	if _, damage := s.Home.Genesis(genesis.Ledger); damage != nil {
		s.Log.Warn("writing a genesis again", "ledger", genesis.Name, "cause", damage)
		return s.Home.SaveGenesis(genesis)
	}
	return nil
}
