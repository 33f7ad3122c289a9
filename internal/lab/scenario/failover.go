package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor/chain"
	"harbor/internal/host/devnet"
	"harbor/internal/host/remotesigner"
	"harbor/internal/host/signed"
	"harbor/internal/host/signerhost"
	"harbor/internal/host/supervisor"
	"harbor/internal/lab/fault"
	"harbor/internal/lab/netview"
)

var failover = &Scenario{
	Name:            "failover",
	Summary:         "validators with remote signers and standby hosts, of which any may be killed, frozen, cut off, wiped or rolled back",
	sizes:           Sizes{Validators: 4, Consumers: 2, Duration: 6 * time.Minute, Size: 200},
	leastValidators: 4,
	prepare: func(o *devnet.Options, _ Sizes) {
		o.Settings.TrustPeriod, o.Settings.MaturityPeriod, o.Settings.UnbondingPeriod = 15*chain.Second, 10*chain.Second, 40*chain.Second
		o.StandbyHosts, o.Settings.RetireAfter = true, chain.Never
	},
	play: playFailover,
	steps: []step{
		{"kill", takeoverAfter(killed)}, {"freeze", takeoverAfter(frozen)}, {"cut", takeoverAfter(cutFromSigner, cutFromPeers)},
		{"cut-from-signer", takeoverAfter(cutFromSigner)}, {"cut-from-peers", takeoverAfter(cutFromPeers)},
		{"dead-consumer", takeOverBesideADeadConsumer}, {"halt", takeOverInAHalt}, {"all-rolled-back", rollAllBack}, {"random", strikeHostsAtRandom},
	},
}

// takeoverWithin is how long a standby may take from its primary's failure to its own first commit.
const takeoverWithin = 5 * time.Second

func playFailover(s *stage) error {
	// The wires outlast the play, since the audit needs a network at work.
	s.wires = map[string]*fault.Wire{}
	hosts := s.plan.HostNames()
	wires := make([]*fault.Wire, len(hosts))
	var laying errgroup.Group
	for i, host := range hosts {
		laying.Go(func() (err error) { wires[i], err = s.faults.LayWire(s.ctx, host, 0); return err })
	}
	if err := laying.Wait(); err != nil {
		return err
	}
	for i, host := range hosts {
		s.wires[host] = wires[i]
	}
	s.traffic.Lifetime, s.traffic.Transfers = 15*time.Second, 10*chain.Percent
	if err := s.startLoad(); err != nil {
		return err
	}
	for _, step := range s.steps {
		if len(s.Only) > 0 && !slices.Contains(s.Only, step.name) {
			continue
		}
		s.step = step.name
		s.say("step %s", step.name)
		if err := step.play(s); err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
	}
	s.step = ""
	if _, err := s.awaitWork(fault.Selection{Validators: hosts}); err != nil {
		return err
	}
	if err := s.expectCalm(); err != nil {
		return err
	}
	penalties, err := s.net.Penalties(s.ctx)
	s.expect(len(penalties) == 0, "%d validators were punished (due: none)", len(penalties))
	return err
}

// A hostFault begins or ends on some of one host's ledgers, or with none on all.
type hostFault func(s *stage, host string, begins bool, ledgers ...netview.Ledger) error

func either(begin, end fault.Action) hostFault {
	return func(s *stage, host string, begins bool, ledgers ...netview.Ledger) error {
		if begins {
			return s.mend(begin, of(host, ledgers...))
		}
		return s.mend(end, of(host, ledgers...))
	}
}

var (
	killed = either((*fault.Devnet).Kill, (*fault.Devnet).Revive)
	frozen = either((*fault.Devnet).Pause, (*fault.Devnet).Resume)
)

func cutFromSigner(s *stage, host string, begins bool, _ ...netview.Ledger) error {
	s.wires[host].IsCut.Store(begins)
	return nil
}

func cutFromPeers(s *stage, host string, begins bool, ledgers ...netview.Ledger) error {
	var keys []chain.PublicKey
	for i := 0; begins && i < s.Validators; i++ {
		keys = append(keys, s.plan.SigningKey(i).Public())
	}
	return devnet.Control(s.home, host).Block(s.ctx, keys, namesOf(ledgers...)...)
}

// signerOf returns a validator as its signer sees it.
func (s *stage) signerOf(validator string) (*remotesigner.Status, error) {
	h := devnet.SignerHome(s.home, validator)
	config, err := signerhost.LoadConfig(h)
	if err != nil {
		return nil, err
	}
	client, err := signerhost.Dial(h, config)
	if err != nil {
		return nil, err
	}
	return client.Status(s.ctx)
}

// readyValidator waits until all hosts are at work, and returns a validator whose primary is on shift on every ledger.
func (s *stage) readyValidator() (found string, _ error) {
	since := time.Now()
	err := s.await("all hosts are at work, and some primary is on shift", recoverWithin, func() (bool, error) {
		for _, found = range s.plan.Names() {
			status, err := s.signerOf(found)
			if err == nil && !slices.ContainsFunc(status.Ledgers, func(l remotesigner.Ledger) bool { return l.OnShift() == nil || l.OnShift().Standby }) {
				return s.atWork(fault.Selection{Validators: s.plan.HostNames()}, since)
			}
		}
		return false, nil
	})
	return found, err
}

// awaitStandby waits until a validator's standby is on shift on some ledgers, and has done something there.
// before is the height at which the signer stood when that shift was first seen.
func (s *stage) awaitStandby(validator, deed string, ledgers []netview.Ledger, isDone func(_ netview.Ledger, before uint64) bool) error {
	heights, left := map[chain.LedgerID]uint64{}, slices.Clone(ledgers)
	return s.await("the standby of "+validator+" "+deed, recoverWithin, func() (bool, error) {
		status, err := s.signerOf(validator)
		left = slices.DeleteFunc(left, func(ledger netview.Ledger) bool {
			seen := status.Ledger(ledger.Record.ID)
			if host := seen.OnShift(); host == nil || !host.Standby {
				return false
			}
			heights[seen.ID] = cmp.Or(heights[seen.ID], seen.Height)
			return isDone(ledger, heights[seen.ID])
		})
		return len(left) == 0, err
	})
}

// awaitCommits waits until the signer's record has a commit from the standby on each ledger.
func (s *stage) awaitCommits(validator string, ledgers ...netview.Ledger) error {
	return s.awaitStandby(validator, "has signed a commit", ledgers, func(ledger netview.Ledger, before uint64) bool {
		record := signed.Inspect(devnet.SignerHome(s.home, validator), ledger.Record.ID)
		return slices.ContainsFunc(record.Statements, func(v chain.Statement) bool { return v.Kind == chain.KindCommit && v.Height > before })
	})
}

func (s *stage) timeTakeover(validator string, ledgers []netview.Ledger, faults ...hostFault) error {
	toggle := func(begins bool) (failures error) {
		for _, apply := range faults {
			failures = errors.Join(failures, apply(s, validator, begins, ledgers...))
		}
		return failures
	}
	// Without this the fault would always come just after a block.
	if err := s.sleep(time.Duration(s.rng.Int64N(int64(time.Second)))); err != nil {
		return err
	}
	s.result.Faults++
	began := time.Now()
	if err := toggle(true); err != nil {
		return err
	}
	if err := s.awaitCommits(validator, ledgers...); err != nil {
		return err
	}
	took := time.Since(began).Round(100 * time.Millisecond)
	s.expectPace(took <= takeoverWithin, "the standby of %s had signed a commit on each of %d ledgers after %v (bound: %v)", validator, len(ledgers), took, takeoverWithin)
	return toggle(false)
}

func takeoverAfter(faults ...hostFault) func(*stage) error {
	return func(s *stage) error {
		validator, err := s.readyValidator()
		if err != nil {
			return err
		}
		return s.timeTakeover(validator, s.ledgers, faults...)
	}
}

func takeOverBesideADeadConsumer(s *stage) error {
	validator, err := s.readyValidator()
	dead, others := s.ledgers[len(s.ledgers)-1], s.ledgers[:len(s.ledgers)-1]
	if err == nil {
		err = s.inject((*fault.Devnet).Kill, on(dead))
	}
	if err == nil {
		err = s.timeTakeover(validator, others, frozen)
	}
	return cmp.Or(err, s.mend((*fault.Devnet).Revive, on(dead)))
}

// takeOverInAHalt also kills so many other validators that the halt cannot end without the standby.
func takeOverInAHalt(s *stage) error {
	ledger := s.consumers[0]
	if _, err := s.readyValidator(); err != nil {
		return err
	}
	if err := s.inject((*fault.Devnet).StopRelays, on(ledger)); err != nil {
		return err
	}
	var last uint64
	err := s.await(ledger.Name()+" has halted on every host", recoverWithin, func() (bool, error) {
		reports, err := s.reportsOf(ledger, s.plan.HostNames())
		if err != nil {
			return false, err
		}
		last = reports[0].Height
		return reports[0].OtherHost == "" && !slices.ContainsFunc(reports, func(r *supervisor.Report) bool { return !r.Halted || r.Height != last }), nil
	})
	validator, down := devnet.Name(0), of(devnet.Name(0), ledger)
	for _, other := range s.plan.Names()[1 : 1+(s.Validators-1)/3] {
		down.Validators = append(down.Validators, other, devnet.StandbyHost(other))
	}
	if err == nil {
		err = s.inject((*fault.Devnet).Kill, down)
	}
	if err == nil {
		err = s.awaitStandby(validator, "is on shift", []netview.Ledger{ledger}, func(netview.Ledger, uint64) bool { return true })
	}
	if err = cmp.Or(err, s.mend((*fault.Devnet).StartRelays, on(ledger))); err != nil {
		return err
	}
	resumed := time.Now()
	err = s.await(ledger.Name()+" has resumed", recoverWithin, func() (bool, error) {
		ctx, cancel := context.WithTimeout(s.ctx, time.Second)
		defer cancel()
		header, err := ledger.Header(ctx, last+1)
		if err == nil {
			seat, _ := header.Signers.ByName(validator)
			s.expect(header.Certificate.Has(seat), "the block that ended the halt came %v after the relays, and bears the vote of the standby of %s: %v",
				time.Since(resumed).Round(100*time.Millisecond), validator, header.Certificate.Has(seat))
		}
		return true, err
	})
	return cmp.Or(err, s.mend((*fault.Devnet).Revive, down))
}

// reportsOf returns what each host's node of a ledger says of itself.
func (s *stage) reportsOf(ledger netview.Ledger, hosts []string) (reports []*supervisor.Report, _ error) {
	for _, host := range hosts {
		status, err := devnet.Control(s.home, host).Status(s.ctx)
		if err != nil {
			return nil, err
		}
		i := slices.IndexFunc(status.Nodes, func(n supervisor.Node) bool { return n.LedgerID == ledger.Record.ID && n.Report != nil })
		if i < 0 {
			return nil, fmt.Errorf("%s of %s does not answer", ledger.Name(), host)
		}
		reports = append(reports, status.Nodes[i].Report)
	}
	return reports, nil
}

// rollAllBack rolls back the disk of every primary while no standby runs. Only the signers then know of the newest
// blocks, and must keep the primaries from making others in their place.
func rollAllBack(s *stage) error {
	const temptation = 8 * time.Second
	ledger, names := s.consumers[0], s.plan.HostNames()
	primaries := fault.Selection{Validators: names[:s.Validators], Ledgers: namesOf(ledger)}
	standbys := fault.Selection{Validators: names[s.Validators:], Ledgers: primaries.Ledgers}
	if _, err := s.readyValidator(); err != nil {
		return err
	}
	s.result.Faults++
	_, err := s.faults.RollbackOver(s.ctx, primaries, func() error {
		// The standbys sign for a while, so that no block is lost with the primaries' disks.
		for _, host := range primaries.Validators {
			s.wires[host].IsCut.Store(true)
			defer s.wires[host].IsCut.Store(false)
		}
		for _, validator := range primaries.Validators {
			if err := s.awaitCommits(validator, ledger); err != nil {
				return err
			}
		}
		return s.mend((*fault.Devnet).Kill, on(ledger))
	})
	if err = cmp.Or(err, s.mend((*fault.Devnet).Revive, primaries), s.sleep(temptation)); err != nil {
		return err
	}
	var reports []*supervisor.Report
	if err := s.await("the primaries answer", recoverWithin, func() (_ bool, err error) {
		reports, err = s.reportsOf(ledger, primaries.Validators)
		return true, err
	}); err != nil {
		return err
	}
	for i, report := range reports {
		known := signed.Inspect(devnet.SignerHome(s.home, names[i]), ledger.Record.ID).Position.Height - 1
		s.expect(report.Height < known && !report.Signing && !report.CaughtUp,
			"%s was rolled back and stands at block %d, where its signer knows of block %d; it signs: %v; it answers: %v", names[i], report.Height, known, report.Signing, report.CaughtUp)
	}
	return s.mend((*fault.Devnet).Revive, standbys)
}
