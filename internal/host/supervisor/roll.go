package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"harbor/chain"
	"harbor/internal/node"
	"harbor/internal/sleep"
)

const (
	// rollTimeout is how long a restarted node may go without getting any nearer to its work.
	rollTimeout = 2 * time.Minute
	rollPoll    = 100 * time.Millisecond
)

// A roller moves the nodes to the configuration and the programs that are on the disk now.
type roller struct {
	common
	rolling sync.Mutex
}

// readInstallation returns the configuration and the program that are on the disk now, unless the nodes
// could not start from them.
func (r *roller) readInstallation(ctx context.Context) (*Config, *installation, error) {
	config, err := LoadConfig(r.Home)
	if err != nil {
		return nil, nil, err
	}
	if name := r.setups.config.Load().Name; config.Name != name {
		return nil, nil, fmt.Errorf("a validator's name cannot change; set it back to %q in %s", name, ConfigPath(r.Home))
	}
	if err := config.checkPlaces(r.Home, r.fleet.places()); err != nil {
		return nil, nil, err
	}
	if err := r.keys.Keep(ctx); err != nil {
		return nil, nil, err
	}
	if err := config.checkKeys(r.Home); err != nil {
		return nil, nil, err
	}
	if _, err := r.provider.profile.Keep(); err != nil {
		return nil, nil, err
	}
	installed := &installation{program{path: followLinks(r.Program)}, pinPrograms(ctx, r.Home, config)}
	if installed.Build, err = askBuild(ctx, r.Home, nil, installed.path); err != nil {
		return nil, nil, err
	}
	rules := node.RulesReached(config.Node(r.Home, r.fleet.ledger(chain.ProviderID).genesis).Dir)
	if report := r.fleet.ledger(chain.ProviderID).state().process.ask(ctx); report != nil {
		rules = max(rules, report.Rules)
	}
	if err := installed.checkRules(chain.ProviderName, rules); err != nil {
		return nil, nil, err
	}
	if err := each(r.fleet.all()[1:], func(_ int, l *ledger) error { return r.checkProgram(ctx, installed, config, l) }); err != nil {
		return nil, nil, err
	}
	return config, installed, nil
}

// checkLinks refuses an installation on which a ledger's node could not talk to the peers that it has now, or to this supervisor.
func (r *roller) checkLinks(installed *installation, config *Config) error {
	if installed.checkSigner() != nil {
		return fmt.Errorf("the nodes of %s (%s) cannot use the running supervisor's signer; nothing was restarted: "+
			"run `harbor validator restart --at now`, which replaces the supervisor too", installed.path, installed.Version)
	}
	for _, l := range r.fleet.all() {
		// A program that is missing has no version to compare.
		running, _ := r.setups.programFor(r.setups.program.Load(), r.setups.config.Load(), l.genesis)
		next, _ := r.setups.programFor(installed, config, l.genesis)
		if next.Links != 0 && running.Links != 0 && next.Links != running.Links && l.retired.Load() == nil {
			return fmt.Errorf("%s (%s) has peer links of version %d, and the running nodes (%s) of version %d, so the two cannot talk; "+
				"nothing was restarted: agree on a time with the other validators, and pass it to `harbor validator restart --at`",
				next.path, next.Version, next.Links, running.Version, running.Links)
		}
	}
	return nil
}

// roll restarts nodes one at a time, and stops at the first that was running and does not come back, so that a bad
// program or configuration takes down one ledger's node and not all. Only amid a rotation may a node
// come back without the published key, which is then about to be replaced.
func (r *roller) roll(ctx context.Context, ledgers []*ledger, rotating bool) error {
	if !r.rolling.TryLock() {
		return errors.New("the nodes are already being restarted; wait for that to finish")
	}
	defer r.rolling.Unlock()
	config, installed, err := r.readInstallation(ctx)
	if err != nil {
		return err
	}
	old := r.setups.config.Load()
	whole := len(ledgers) >= len(r.fleet.all())
	if !whole && (config.apiListen() != old.apiListen() || config.Data != old.Data) {
		return errors.New("the API's address or the data folder has changed for all nodes; restart them all")
	}
	if err := r.checkLinks(installed, config); err != nil {
		return err
	}
	r.setups.forgetSurvivors()
	// One node may be restarted as a trial, so those that were not named are spared too.
	for _, l := range r.fleet.all() {
		l.spared.Store(r.setups.of(l))
	}
	r.setups.config.Store(config)
	r.setups.program.Store(installed)
	// A node that is held has nothing running to keep.
	for _, l := range r.fleet.all() {
		if l.state().held {
			r.fleet.stopSparing(l)
		}
	}
	defer r.changed.Ring()
	var rolled []chain.LedgerID
	for _, l := range r.inOrderOfFreePorts(ledgers, config) {
		r.fleet.stopSparing(l)
		if err := r.rollOne(ctx, l, rotating); err != nil {
			r.setups.rememberSurvivors(r.fleet.all())
			return fmt.Errorf("%w; later ones were left running as they were", err)
		}
		rolled = append(rolled, l.genesis.Ledger)
	}
	if rotating {
		return nil
	}
	if err := r.settle(ctx, rolled...); err != nil || !whole {
		return err
	}
	// A provider that has only now caught up may name ledgers that had no node to restart.
	return r.settleAll(ctx)
}

func (r *roller) rollOne(ctx context.Context, l *ledger, rotating bool) (err error) {
	// A node that the last restart took down still counts as running, or each retry would take down one more.
	state := l.state()
	before := state.process.ask(ctx)
	if !before.Working() {
		before = cmp.Or(state.beforeFailedRoll, before)
	}
	defer l.change(func(s *runnerState) {
		if s.beforeFailedRoll = nil; err != nil {
			s.beforeFailedRoll = before
		}
	})
	err = l.restart()
	// A node that was down says nothing about the installation, and a retired ledger needs none. Once the
	// others have had their turn, settle reports a live one that is still down.
	if l.retired.Load() != nil || before == nil && err != nil {
		return nil // The runner has logged it.
	}
	if err != nil {
		return fmt.Errorf("the node of %s did not start (%w)", l.genesis.Name, err)
	}
	p := l.state().process
	return r.await(ctx, l.genesis.Ledger, func(report *Report) (bool, error) {
		switch {
		case p != nil && p.ended() && before == nil:
			return true, nil
		case p != nil && p.ended():
			return false, fmt.Errorf("stopped at once (%s)", p.cause())
		case report == nil:
			return false, nil
		// One that was not at work may be waiting for a later one's restart, as a consumer's does for the provider's.
		case !before.Working(), report.WrongKey && rotating:
			return true, nil
		case report.WrongKey:
			return false, fmt.Errorf("came back unable to sign (%s)", report.Problem)
		}
		return report.settled(), nil
	})
}

// AwaitCaughtUp returns once every node is back at work after a start. It waits for as long as they make progress.
func (c Control) AwaitCaughtUp(ctx context.Context) error {
	return c.order(ctx, "settle", controlRequest{})
}

// settleAll is settle for every node, and for every live ledger, which only the provider can name.
func (r *roller) settleAll(ctx context.Context) error {
	var live []chain.LedgerID
	err := r.await(ctx, chain.ProviderID, func(report *Report) (bool, error) {
		live = r.outlook.liveLedgers()
		return live != nil && report.settled(), nil
	})
	if err != nil {
		return fmt.Errorf(restartedBut, err)
	}
	ids := slices.Clone(live)
	for _, l := range r.fleet.all() {
		if l.retired.Load() != nil {
			ids = append(ids, l.genesis.Ledger)
		}
	}
	return r.settle(ctx, ids...)
}

const restartedBut = "the restart is done, but %w"

// settle waits until nodes are at work, and otherwise returns what keeps the first of them from it.
func (r *roller) settle(ctx context.Context, ids ...chain.LedgerID) error {
	for _, id := range ids {
		if err := r.await(ctx, id, func(report *Report) (bool, error) { return report.settled(), nil }); err != nil {
			return fmt.Errorf(restartedBut, err)
		}
	}
	return nil
}

// await asks a node for its report until that will do, unless the node is held or elsewhere. A retired ledger's need only answer.
// A node that is catching up gets all the time that it needs, and one that knows what is wrong with it only enough for that to pass.
func (r *roller) await(ctx context.Context, id chain.LedgerID, judge func(*Report) (done bool, _ error)) error {
	var height uint64
	for progressed := time.Now(); sleep.For(ctx, rollPoll); {
		name, state := fmt.Sprint("ledger ", id), runnerState{lastCrash: "it has not been started"}
		if l := r.fleet.ledger(id); l != nil {
			if name, state = l.genesis.Name, l.state(); state.held || l.isElsewhere() || l.retired.Load() != nil {
				state.process.awaitAnswer(ctx)
				return ctx.Err()
			}
		}
		node := Node{Report: state.process.ask(ctx)}
		if done, err := judge(node.Report); err != nil {
			return fmt.Errorf("the node of %s %w", name, err)
		} else if done {
			return nil
		}
		report := cmp.Or(node.Report, new(Report))
		if !report.CaughtUp && report.Height > height {
			height, progressed = report.Height, time.Now()
		}
		if waited := time.Since(progressed); waited > rollTimeout || waited > adviseAfter && (report.needsOperator() || state.failing()) {
			state.describe(&node)
			return fmt.Errorf("the node of %s is not back at work (%s)", name, cmp.Or(node.Advice, node.Condition()))
		}
	}
	return ctx.Err()
}

// release starts nodes that were held. If all were, the data folder may have been moved meanwhile, and the old path would
// look like a lost disk. All else stays as it was for a node that is spared.
func (r *roller) release(ctx context.Context, chosen []*ledger, order controlRequest) error {
	written, err := LoadConfig(r.Home)
	if err != nil {
		return err
	}
	differs := func(config *Config) bool { return written.dataFolder(r.Home) != config.dataFolder(r.Home) }
	switch {
	case !slices.ContainsFunc(r.fleet.all(), func(l *ledger) bool { return !l.state().held }):
		moved := func(config Config) *Config {
			config.Data = written.Data
			return &config
		}
		r.setups.config.Store(moved(*r.setups.config.Load()))
		for _, l := range r.fleet.all() {
			if spared := l.spared.Load(); spared != nil {
				l.spared.CompareAndSwap(spared, &setup{moved(*spared.config), spared.installed})
			}
		}
	case differs(r.setups.config.Load()) && slices.ContainsFunc(chosen, func(l *ledger) bool { return differs(r.setups.of(l).config) }):
		return errors.New("the data folder has changed for all nodes; hold them all before you move it, or set it back")
	}
	release := (*ledger).releaseBrief
	if !order.Brief {
		release = (*ledger).release
		r.fleet.forgetHolds(chosen)
	}
	return each(chosen, func(_ int, l *ledger) error {
		before := l.state().process
		err := release(l)
		if started := l.state().process; order.Await && started != before {
			started.awaitAnswer(ctx)
		}
		return err
	})
}

// inOrderOfFreePorts keeps the order of a restart, except that a node waits for any whose port it is to take.
func (r *roller) inOrderOfFreePorts(ledgers []*ledger, next *Config) (ordered []*ledger) {
	ports := func(c *Config, l *ledger) []int {
		return []int{int(c.peerListen().Port) + int(l.genesis.Slot), int(c.apiListen().Port) + int(l.genesis.Slot)}
	}
	for waiting := slices.Clone(ledgers); len(waiting) > 0; {
		isFree := func(l *ledger) bool {
			return !slices.ContainsFunc(waiting, func(other *ledger) bool {
				taken := ports(r.setups.of(other).config, other)
				return other != l && slices.ContainsFunc(ports(next, l), func(port int) bool { return slices.Contains(taken, port) })
			})
		}
		first := max(slices.IndexFunc(waiting, isFree), 0)
		ordered = append(ordered, waiting[first])
		waiting = slices.Delete(waiting, first, first+1)
	}
	return ordered
}
