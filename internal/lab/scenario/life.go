package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/lab/fault"
	"harbor/internal/lab/netview"
)

var chaosWithLife = &Scenario{
	Name:            "chaos",
	sizes:           Sizes{Validators: 4, Consumers: 2, Rate: 50, Duration: 20 * time.Second},
	leastValidators: 4,
	prepare: func(o *devnet.Options, _ Sizes) {
		// A retirement takes about 15 s, and no checkpoint grows too old for a new host.
		o.Settings.BlockInterval, o.Settings.TrustPeriod = 500*chain.Millisecond, 10*chain.Second
		o.Settings.MaturityPeriod, o.Settings.UnbondingPeriod = 3*chain.Second, 2*chain.Hour
		// The standby takes the leaver's seat, and the accounts outgrow the least limit of state.
		o.Standby, o.Accounts = 1, 15_000
	},
	found: foundLife,
	play:  playLife,
	Steps: append(stepNames(lifeSteps), standbysStep),
}

// These steps are not dealt like the others. Standby hosts are there from the founding.
const standbysStep, upgradeStep = "standbys", "upgrade"

var lifeSteps = []step[*life]{
	{"gap", (*life).quicken}, {"distance", (*life).moveApart}, {"module", (*life).launchModule}, {"issuer", (*life).launchIssuer},
	{"shared", (*life).shareAccount}, {"full", (*life).fillState}, {"faults", (*life).dealFaults}, {upgradeStep, (*life).upgrade},
	{"replace", (*life).replaceHosts}, {"leave", (*life).leave}, {"abandon", (*life).abandonBlock}, {"retire", (*life).retireOne},
	{"reuse", (*life).reuseSlot}, {"take-over", (*life).takeOverAll},
}

// safeOnOldRelease leaves out the acts in which release 0.4.0 has known bugs. The upgrade comes before them.
var safeOnOldRelease = []string{"gap", "distance", "module", "issuer", "shared", "full", "faults", "retire", "take-over"}

// A fate is what a seed has drawn for a network.
type fate struct {
	hasStandbys bool
	steps       []string
}

// drawFate deals three quarters of the steps, or all that are named, in any order. So any two meet in over half of all lives.
func drawFate(o Options) (f fate) {
	rng := rand.New(rand.NewPCG(o.Seed, 1))
	isDrawn := func(name string) bool { return rng.IntN(4) > 0 && len(o.Only) == 0 || slices.Contains(o.Only, name) }
	f.hasStandbys = isDrawn(standbysStep)
	for _, i := range rng.Perm(len(lifeSteps)) {
		if name := lifeSteps[i].name; isDrawn(name) && name != upgradeStep && (name != "module" || o.Module != "") {
			f.steps = append(f.steps, name)
		}
	}
	if o.OldProgram != "" {
		latest := slices.IndexFunc(append(f.steps, ""), func(name string) bool { return !slices.Contains(safeOnOldRelease, name) })
		f.steps = slices.Insert(f.steps, latest, upgradeStep)
	}
	return f
}

// installed is the link through which the network and its operators run harbor.
func installed(h home.Home) string { return h.Path("harbor") }

func install(h home.Home, program string) error {
	path, err := filepath.Abs(program)
	if err != nil {
		return err
	}
	return cmp.Or(os.Symlink(path, installed(h)+".new"), os.Rename(installed(h)+".new", installed(h)))
}

func foundLife(start *devnet.Start, h home.Home, o Options) error {
	if slices.Contains(o.Only, "module") && o.Module == "" || slices.Contains(o.Only, upgradeStep) && o.OldProgram == "" {
		return errors.New("the step module needs --module, and the step upgrade needs --old-program")
	}
	start.StandbyHosts, start.Program = drawFate(o).hasStandbys, installed(h)
	return install(h, cmp.Or(o.OldProgram, o.Program))
}

// A life is a network whose operators follow the manual, under load. A successor keeps its predecessor's name, so a
// name stands for a whole line of ledgers.
type life struct {
	*stage
	// present are the validators that have not left.
	present []string
	// full names the line whose state is full, and sharedOn those on which the shared account has keys.
	full     string
	sharedOn []string
	// dice are the present step's own, so that what it draws does not depend on how the steps before it went.
	dice *rand.Rand
}

// patience ends a wait that would otherwise hang. It is no bound on speed.
const patience = 4 * time.Minute

func playLife(s *stage) error {
	l, f := &life{stage: s, present: s.plan.Names()}, drawFate(s.Options)
	s.say("the life: %s; standby hosts: %v", strings.Join(f.steps, ", "), f.hasStandbys)
	s.traffic.Lifetime, s.traffic.Drain, s.traffic.Transfers = 15*time.Second, time.Second, 10*chain.Percent
	if err := l.reload(); err != nil {
		return err
	}
	for _, name := range f.steps {
		i := slices.Index(stepNames(lifeSteps), name)
		s.step, l.dice = name, rand.New(rand.NewPCG(s.Seed, uint64(2+i)))
		s.say("step %s", name)
		if err := lifeSteps[i].play(l); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	s.step = ""
	return l.checkAll()
}

// hostsOf lists the machines of validators.
func (l *life) hostsOf(validators ...string) []string {
	return slices.DeleteFunc(l.plan.HostNames(), func(host string) bool { return !slices.Contains(validators, validatorOf(host)) })
}

// consumersIn lists the consumers that are in one of some states, without those that only fill slots.
func (l *life) consumersIn(states ...string) (found []netview.Ledger, _ error) {
	err := l.await("the provider lists its ledgers", patience, func() (_ bool, err error) {
		found, err = l.net.Ledgers(l.ctx)
		return true, err
	})
	return slices.DeleteFunc(found, func(c netview.Ledger) bool {
		return c.Record.ID == chain.ProviderID || isFiller(c.Name()) || !slices.Contains(states, c.Record.State)
	}), err
}

// live lists the provider and the consumers that run.
func (l *life) live() ([]netview.Ledger, error) {
	running, err := l.consumersIn(provider.StateRunning)
	return append([]netview.Ledger{l.provider}, running...), err
}

// pick draws a running consumer that is suited. If there is none, a successor brings one back.
func (l *life) pick(isSuited func(netview.Ledger) bool) (none netview.Ledger, _ error) {
	for range 2 {
		running, err := l.consumersIn(provider.StateRunning)
		if err != nil {
			return none, err
		}
		if running = slices.DeleteFunc(running, func(c netview.Ledger) bool { return !isSuited(c) }); len(running) > 0 {
			picked := running[l.dice.IntN(len(running))]
			l.say("on %s", picked.Name())
			return picked, nil
		}
		if err := l.takeOverAll(); err != nil {
			return none, err
		}
	}
	return none, errors.New("no consumer suits this step; use more --consumers")
}

func anyLedger(netview.Ledger) bool { return true }

// reload aims the load at the ledgers that run now, but for some.
func (l *life) reload(spared ...string) error {
	if l.run != nil {
		l.stopLoad()
	}
	live, err := l.live()
	if err != nil {
		return err
	}
	var ids []string
	for _, ledger := range live {
		if !slices.Contains(spared, ledger.Name()) {
			ids = append(ids, idOf(ledger))
		}
	}
	l.traffic.Seed++
	if err := l.insist("the load finds its ledgers", func() error {
		l.traffic.Targets = nil
		return l.traffic.Aim(l.ctx, l.net, ids, l.Rate)
	}); err != nil {
		return err
	}
	return l.startLoad()
}

// settle waits until every node of some validators is at work.
func (l *life) settle(validators ...string) error {
	since, hosts := time.Now(), l.hostsOf(validators...)
	return l.await("every node is at work", patience, func() (bool, error) {
		for _, host := range hosts {
			status, err := devnet.Control(l.home, host).Status(l.ctx)
			if err != nil || !status.Ready {
				_, cause := l.atWork(of(host), since)
				return false, cmp.Or(err, cause, fmt.Errorf("%s is not ready", host))
			}
		}
		return l.atWork(fault.Selection{Validators: hosts}, since)
	})
}

// dealFaults makes nobody double-sign, since the only standby is the leaver's.
func (l *life) dealFaults() error {
	live, err := l.live()
	if err != nil {
		return err
	}
	if err := (&havoc{stage: l.stage}).deal(drawBlows(l.dice, l.Duration, l.present, live)); err != nil {
		return err
	}
	return l.settle(l.present...)
}
