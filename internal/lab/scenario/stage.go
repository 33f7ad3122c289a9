package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/host/supervisor"
	"harbor/internal/lab/audit"
	"harbor/internal/lab/fault"
	"harbor/internal/lab/figures"
	"harbor/internal/lab/history"
	"harbor/internal/lab/load"
	"harbor/internal/lab/netview"
	"harbor/internal/sleep"
)

// A stage is a running devnet, and what a scenario has done to it so far.
type stage struct {
	Options
	ctx    context.Context
	home   home.Home
	plan   *devnet.Plan
	net    *netview.Network
	faults *fault.Devnet
	rng    *rand.Rand
	began  time.Time
	result *Result
	// step names the one that is being played, if any.
	step string

	// operators holds the key that controls each validator.
	operators []chain.PrivateKey
	// ledgers are the provider and then the consumers.
	ledgers   []netview.Ledger
	provider  netview.Ledger
	consumers []netview.Ledger
	// dismissed are the ledgers that the scenario itself has voted to retire.
	dismissed []chain.LedgerID
	// traffic is the honest load, which a scenario may adjust before startLoad.
	traffic load.Config
	run     *load.Run
	summary *figures.Summary
}

// recoverWithin is how long a network that has been mended gets to work again.
const recoverWithin = 90 * time.Second

// perform plays a scenario, and audits whatever it left, even if it broke off.
func (s *stage) perform(scenario *Scenario) error {
	if err := s.open(); err != nil {
		return err
	}
	defer s.net.Close()
	played := scenario.play(s)
	if s.run != nil {
		s.stopLoad()
	}
	if err := cmp.Or(s.traffic.History.Close(), s.ctx.Err()); err != nil {
		return err
	}
	s.say("auditing")
	records, err := history.Load(s.result.History)
	if err == nil {
		s.result.Audit, err = audit.Run(s.ctx, s.net, audit.Options{History: records})
	}
	// A broken promise says more than a scenario that could not go on.
	if _, violated := errors.AsType[*audit.Violation](err); violated {
		return err
	}
	if err == nil {
		s.result.Blocks = s.result.Audit.Blocks
		s.expectTransfersEnded()
	}
	return cmp.Or(played, err, s.expectNoCrash())
}

func (s *stage) open() (err error) {
	if s.plan, err = devnet.Load(s.home); err != nil {
		return err
	}
	s.operators = make([]chain.PrivateKey, s.plan.Operators())
	for i := range s.operators {
		if s.operators[i], err = s.home.Key(devnet.Name(i)); err != nil {
			return err
		}
	}
	if s.faults, err = fault.Open(s.home); err != nil {
		return err
	}
	if s.net, err = netview.Open(s.home); err != nil {
		return err
	}
	ledgers, err := s.net.Ledgers(s.ctx)
	if err != nil {
		return err
	}
	s.ledgers, s.provider, s.consumers = ledgers, ledgers[0], ledgers[1:]
	s.traffic = load.DefaultConfig()
	s.traffic.Seed, s.traffic.Duration = s.Seed, 24*time.Hour
	if err := s.traffic.Aim(s.ctx, s.net, nil, s.Rate); err != nil {
		return err
	}
	s.traffic.History, err = history.Create(s.result.History, s.Seed)
	return err
}

func (s *stage) say(format string, arguments ...any) {
	s.Progress("%4.0fs  %s", time.Since(s.began).Seconds(), fmt.Sprintf(format, arguments...))
}

// enters reports whether a step is to be played, and if so announces it.
func (s *stage) enters(step string) bool {
	isChosen := len(s.Only) == 0 || slices.Contains(s.Only, step)
	if isChosen {
		s.step = step
		s.say("step %s", step)
	}
	return isChosen
}

// startLoad starts the honest load, whose stake changes leave some validators alone.
func (s *stage) startLoad(spared ...string) (err error) {
	s.traffic.Validators = slices.DeleteFunc(s.traffic.Validators, func(name string) bool { return slices.Contains(spared, name) })
	s.run, err = load.Start(s.ctx, s.traffic)
	return err
}

// stopLoad waits for what is in flight, after which over can be used.
func (s *stage) stopLoad() {
	s.run.Stop()
	s.summary, s.run = s.run.Wait(), nil
	s.result.Load = s.summary.Report(s.summary.Whole(), false)
	if err := s.summary.Save(s.home.Path("summary")); err != nil {
		s.expect(false, "%v", err)
	}
}

// over returns the honest load's figures between two times.
func (s *stage) over(from, to time.Time) *figures.Report {
	return s.summary.Report(figures.Window{From: chain.TimeOf(from), To: chain.TimeOf(to)}, false)
}

// expect records a finding. The text states what was measured, so that it reads right either way.
func (s *stage) expect(holds bool, format string, arguments ...any) {
	verdict := Held
	if !holds {
		verdict = Failed
	}
	s.find(verdict, fmt.Sprintf(format, arguments...))
}

// expectPace is expect for a bound that a busy machine can break.
func (s *stage) expectPace(holds bool, format string, arguments ...any) {
	if !holds && s.IgnorePace {
		s.find(Missed, fmt.Sprintf(format, arguments...))
		return
	}
	s.expect(holds, format, arguments...)
}

func (s *stage) find(verdict, text string) {
	if s.step != "" {
		text = s.step + ": " + text
	}
	s.result.Findings = append(s.result.Findings, Finding{verdict, text})
	s.say("%s: %s", verdict, text)
}

// expectSteady checks that ledgers made one-second blocks and saved all honest load.
func (s *stage) expectSteady(what string, ledgers []netview.Ledger, from, to time.Time) {
	report, seconds := s.over(from, to), to.Sub(from).Seconds()
	fewest, longest, unsaved := ^uint64(0), uint64(0), uint64(0)
	for _, ledger := range ledgers {
		line := report.Ledger(ledger.Name())
		fewest, longest, unsaved = min(fewest, line.Blocks), max(longest, line.LongestGapMs), unsaved+line.Sent-line.Saved
	}
	s.expectPace(float64(fewest+1) >= 0.95*seconds && longest <= 2000 && unsaved == 0,
		"%s: at least %d blocks in %.0f s, no gap over %d ms, %d transactions unsaved (bounds: 95%%, 2000 ms, 0)", what, fewest, seconds, longest, unsaved)
}

// expectCalm checks that a mended network saves all that it is sent, and ends the load.
func (s *stage) expectCalm() error {
	from := time.Now().Add(time.Second)
	if err := s.sleep(8 * time.Second); err != nil {
		return err
	}
	to := time.Now()
	s.stopLoad()
	var sent, saved uint64
	for _, ledger := range s.over(from, to).Ledgers {
		sent, saved = sent+ledger.Sent, saved+ledger.Saved
	}
	s.expectPace(sent > 0 && saved == sent, "once mended, the network saved %d of %d transactions", saved, sent)
	return nil
}

func (s *stage) expectLittleRise(what string, ledgers []netview.Ledger, calm *figures.Report, from, to time.Time) {
	flooded := s.over(from, to)
	var worst figures.LedgerReport
	var rise float64
	for _, ledger := range ledgers {
		line := flooded.Ledger(ledger.Name())
		if ratio := float64(line.P99Ms) / float64(max(calm.Ledger(line.Name).P99Ms, 1)); ratio >= rise {
			worst, rise = line, ratio
		}
	}
	s.expectPace(rise < floodRise && worst.Sent > 0, "on the %s, honest p99 went at worst from %d to %d ms (bound: 20%% more)", what, calm.Ledger(worst.Name).P99Ms, worst.P99Ms)
}

// expectTransfersEnded allows for fees, which are sent also after the load.
func (s *stage) expectTransfersEnded() {
	if t := s.result.Audit.Transfers; s.traffic.Transfers > 0 && s.summary != nil {
		s.expectPace(t.Delivered > 0 && (t.InFlight == 0 || t.OldestInFlight > s.summary.End),
			"%d transfers were delivered and %d returned; %d are in flight, of which none may be the load's", t.Delivered, t.Returned, t.InFlight)
	}
}

func (s *stage) expectNoPenalty() error {
	penalties, err := s.net.Penalties(s.ctx)
	s.expect(len(penalties) == 0, "%d validators were punished (due: none)", len(penalties))
	return err
}

func (s *stage) expectNoCrash() error {
	nodes, err := s.faults.Nodes(s.ctx, fault.Selection{})
	if i := slices.IndexFunc(nodes, func(n supervisor.Node) bool { return n.Crashes > 0 }); i >= 0 {
		s.expect(false, "%s of %s ended by itself %d times: %s", nodes[i].Ledger, nodes[i].Validator, nodes[i].Crashes, nodes[i].LastCrash)
	}
	return err
}

// inject applies a fault and counts it. mend applies a cure.
func (s *stage) inject(action fault.Action, selection fault.Selection) error {
	s.result.Faults++
	return s.mend(action, selection)
}

func (s *stage) mend(action fault.Action, selection fault.Selection) error {
	_, err := action(s.faults, s.ctx, selection)
	return err
}

func (s *stage) sleep(span time.Duration) error {
	sleep.For(s.ctx, span)
	return s.ctx.Err()
}

// await polls until something has happened. An error of the probe only means not yet.
func (s *stage) await(what string, within time.Duration, happened func() (bool, error)) error {
	for deadline := time.Now().Add(within); ; {
		done, err := happened()
		switch {
		case done && err == nil:
			return nil
		case time.Now().After(deadline) && err != nil:
			return fmt.Errorf("after %v there is still no sign that %s (%w)", within, what, err)
		case time.Now().After(deadline):
			return fmt.Errorf("after %v there is still no sign that %s", within, what)
		}
		if err := s.sleep(100 * time.Millisecond); err != nil {
			return err
		}
	}
}

// atWork reports whether the selected nodes have caught up, vote, and hold a block made after a time.
// If not, the error says which one does not.
func (s *stage) atWork(selection fault.Selection, since time.Time) (bool, error) {
	validators := selection.Validators
	if len(validators) == 0 {
		validators = s.plan.Names()
	}
	for _, name := range validators {
		status, err := devnet.Control(s.home, name).Status(s.ctx)
		if err != nil {
			return false, err
		}
		for _, node := range status.Nodes {
			selected := len(selection.Ledgers) == 0 || slices.Contains(selection.Ledgers, node.Ledger)
			if selected && !s.isAtWork(node, since) {
				return false, fmt.Errorf("%s of %s: %s", node.Ledger, name, node.Condition())
			}
		}
	}
	return true, nil
}

// isAtWork asks of a node whose ledger was retired on purpose only that its end is settled, and that it runs. A filler has no node.
func (s *stage) isAtWork(node supervisor.Node, since time.Time) bool {
	switch {
	case node.Retired && slices.Contains(s.dismissed, node.LedgerID):
		return isFiller(node.Ledger) || node.Report != nil && !node.AwaitsEnd
	case node.Retired || !node.Report.Working():
		return false
	}
	return !node.Report.Halted && node.Report.Time > chain.TimeOf(since)
}

// awaitWork waits until the selected nodes are back at work, and returns how long that took.
func (s *stage) awaitWork(selection fault.Selection) (time.Duration, error) {
	since := time.Now()
	err := s.await("every node is back at work", recoverWithin, func() (bool, error) { return s.atWork(selection, since) })
	return time.Since(since).Round(100 * time.Millisecond), err
}

func namesOf(ledgers ...netview.Ledger) []string {
	names := make([]string, len(ledgers))
	for i, ledger := range ledgers {
		names[i] = ledger.Name()
	}
	return names
}

// on selects every node of some ledgers.
func on(ledgers ...netview.Ledger) fault.Selection {
	return fault.Selection{Ledgers: namesOf(ledgers...)}
}

// of selects a validator's nodes on some ledgers, or with none on all.
func of(validator string, ledgers ...netview.Ledger) fault.Selection {
	return fault.Selection{Validators: []string{validator}, Ledgers: namesOf(ledgers...)}
}
