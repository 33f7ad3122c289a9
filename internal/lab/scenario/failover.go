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
	play:  playFailover,
	Steps: stepNames(failoverSteps),
}

var failoverSteps = []step[*drill]{
	{"kill", takeoverAfter(killed)}, {"freeze", takeoverAfter(frozen)}, {"cut", takeoverAfter(cutFromSigner, cutFromPeers)},
	{"cut-from-signer", takeoverAfter(cutFromSigner)}, {"cut-from-peers", takeoverAfter(cutFromPeers)},
	{"dead-consumer", takeOverBesideADeadConsumer}, {"halt", takeOverInAHalt}, {"all-rolled-back", rollAllBack}, {"random", strikeHostsAtRandom},
}

// takeoverWithin is how long a standby may take from its primary's failure to its own first commit.
const takeoverWithin = 5 * time.Second

// A drill makes hosts fail. Its wires lead from each host to its remote signer.
type drill struct {
	*stage
	wires map[string]*fault.Wire
}

func playFailover(s *stage) error {
	// The wires outlast the play, since the audit needs a network at work.
	d := &drill{s, map[string]*fault.Wire{}}
	hosts := d.plan.HostNames()
	wires := make([]*fault.Wire, len(hosts))
	var laying errgroup.Group
	for i, host := range hosts {
		laying.Go(func() (err error) { wires[i], err = d.faults.LayWire(d.ctx, host, 0); return err })
	}
	if err := laying.Wait(); err != nil {
		return err
	}
	for i, host := range hosts {
		d.wires[host] = wires[i]
	}
	d.traffic.Lifetime, d.traffic.Transfers = 15*time.Second, 10*chain.Percent
	if err := d.startLoad(); err != nil {
		return err
	}
	for _, step := range failoverSteps {
		if !d.enters(step.name) {
			continue
		}
		if err := step.play(d); err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
	}
	d.step = ""
	if _, err := d.awaitWork(fault.Selection{Validators: hosts}); err != nil {
		return err
	}
	if err := d.expectCalm(); err != nil {
		return err
	}
	return d.expectNoPenalty()
}

// A hostFault begins or ends on some of one host's ledgers, or with none on all.
type hostFault func(d *drill, host string, begins bool, ledgers ...netview.Ledger) error

func either(begin, end fault.Action) hostFault {
	return func(d *drill, host string, begins bool, ledgers ...netview.Ledger) error {
		if begins {
			return d.mend(begin, of(host, ledgers...))
		}
		return d.mend(end, of(host, ledgers...))
	}
}

var (
	killed = either((*fault.Devnet).Kill, (*fault.Devnet).Revive)
	frozen = either((*fault.Devnet).Pause, (*fault.Devnet).Resume)
)

func cutFromSigner(d *drill, host string, begins bool, _ ...netview.Ledger) error {
	d.wires[host].IsCut.Store(begins)
	return nil
}

func cutFromPeers(d *drill, host string, begins bool, ledgers ...netview.Ledger) error {
	var keys []chain.PublicKey
	for i := 0; begins && i < d.Validators; i++ {
		keys = append(keys, d.plan.SigningKey(i).Public())
	}
	return devnet.Control(d.home, host).Block(d.ctx, keys, namesOf(ledgers...)...)
}

// signerOf returns a validator as its signer sees it.
func (d *drill) signerOf(validator string) (*remotesigner.Status, error) {
	h := devnet.SignerHome(d.home, validator)
	config, err := signerhost.LoadConfig(h)
	if err != nil {
		return nil, err
	}
	client, err := signerhost.Dial(h, config)
	if err != nil {
		return nil, err
	}
	return client.Status(d.ctx)
}

// readyValidator waits until all hosts are at work, and returns a validator whose primary is on shift on every ledger.
func (d *drill) readyValidator() (found string, _ error) {
	since := time.Now()
	err := d.await("all hosts are at work, and some primary is on shift", recoverWithin, func() (bool, error) {
		for _, found = range d.plan.Names() {
			status, err := d.signerOf(found)
			if err == nil && !slices.ContainsFunc(status.Ledgers, func(l remotesigner.Ledger) bool { return l.OnShift() == nil || l.OnShift().Standby }) {
				return d.atWork(fault.Selection{Validators: d.plan.HostNames()}, since)
			}
		}
		return false, nil
	})
	return found, err
}

// awaitStandby waits until a validator's standby is on shift on some ledgers, and has done something there.
// before is the height at which the signer stood when that shift was first seen.
func (d *drill) awaitStandby(validator, deed string, ledgers []netview.Ledger, isDone func(_ netview.Ledger, before uint64) bool) error {
	heights, left := map[chain.LedgerID]uint64{}, slices.Clone(ledgers)
	return d.await("the standby of "+validator+" "+deed, recoverWithin, func() (bool, error) {
		status, err := d.signerOf(validator)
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
func (d *drill) awaitCommits(validator string, ledgers ...netview.Ledger) error {
	return d.awaitStandby(validator, "has signed a commit", ledgers, func(ledger netview.Ledger, before uint64) bool {
		record := signed.Inspect(devnet.SignerHome(d.home, validator), ledger.Record.ID)
		return slices.ContainsFunc(record.Statements, func(v chain.Statement) bool { return v.Kind == chain.KindCommit && v.Height > before })
	})
}

func (d *drill) timeTakeover(validator string, ledgers []netview.Ledger, faults ...hostFault) error {
	toggle := func(begins bool) (failures error) {
		for _, apply := range faults {
			failures = errors.Join(failures, apply(d, validator, begins, ledgers...))
		}
		return failures
	}
	// Without this the fault would always come just after a block.
	if err := d.sleep(time.Duration(d.rng.Int64N(int64(time.Second)))); err != nil {
		return err
	}
	d.result.Faults++
	began := time.Now()
	if err := toggle(true); err != nil {
		return err
	}
	if err := d.awaitCommits(validator, ledgers...); err != nil {
		return err
	}
	took := time.Since(began).Round(100 * time.Millisecond)
	d.expectPace(took <= takeoverWithin, "the standby of %s had signed a commit on each of %d ledgers after %v (bound: %v)", validator, len(ledgers), took, takeoverWithin)
	return toggle(false)
}

func takeoverAfter(faults ...hostFault) func(*drill) error {
	return func(d *drill) error {
		validator, err := d.readyValidator()
		if err != nil {
			return err
		}
		return d.timeTakeover(validator, d.ledgers, faults...)
	}
}

func takeOverBesideADeadConsumer(d *drill) error {
	validator, err := d.readyValidator()
	dead, others := d.ledgers[len(d.ledgers)-1], d.ledgers[:len(d.ledgers)-1]
	if err == nil {
		err = d.inject((*fault.Devnet).Kill, on(dead))
	}
	if err == nil {
		err = d.timeTakeover(validator, others, frozen)
	}
	return cmp.Or(err, d.mend((*fault.Devnet).Revive, on(dead)))
}

// takeOverInAHalt also kills so many other validators that the halt cannot end without the standby.
func takeOverInAHalt(d *drill) error {
	ledger := d.consumers[0]
	if _, err := d.readyValidator(); err != nil {
		return err
	}
	if err := d.inject((*fault.Devnet).StopRelays, on(ledger)); err != nil {
		return err
	}
	var last uint64
	err := d.await(ledger.Name()+" has halted on every host", recoverWithin, func() (bool, error) {
		reports, err := reportsOf(d.stage, ledger, d.plan.HostNames())
		if err != nil {
			return false, err
		}
		last = reports[0].Height
		return reports[0].OtherHost == "" && !slices.ContainsFunc(reports, func(r *supervisor.Report) bool { return !r.Halted || r.Height != last }), nil
	})
	validator, down := devnet.Name(0), of(devnet.Name(0), ledger)
	for _, other := range d.plan.Names()[1 : 1+(d.Validators-1)/3] {
		down.Validators = append(down.Validators, other, devnet.StandbyHost(other))
	}
	if err == nil {
		err = d.inject((*fault.Devnet).Kill, down)
	}
	if err == nil {
		err = d.awaitStandby(validator, "is on shift", []netview.Ledger{ledger}, func(netview.Ledger, uint64) bool { return true })
	}
	if err = cmp.Or(err, d.mend((*fault.Devnet).StartRelays, on(ledger))); err != nil {
		return err
	}
	resumed := time.Now()
	err = d.await(ledger.Name()+" has resumed", recoverWithin, func() (bool, error) {
		ctx, cancel := context.WithTimeout(d.ctx, time.Second)
		defer cancel()
		header, err := ledger.Header(ctx, last+1)
		if err == nil {
			seat, _ := header.Signers.ByName(validator)
			d.expect(header.Certificate.Has(seat), "the block that ended the halt came %v after the relays, and bears the vote of the standby of %s: %v",
				time.Since(resumed).Round(100*time.Millisecond), validator, header.Certificate.Has(seat))
		}
		return true, err
	})
	return cmp.Or(err, d.mend((*fault.Devnet).Revive, down))
}

// reportsOf returns what each host's node of a ledger says of itself.
func reportsOf(s *stage, ledger netview.Ledger, hosts []string) (reports []*supervisor.Report, _ error) {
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
func rollAllBack(d *drill) error {
	const temptation = 8 * time.Second
	ledger, names := d.consumers[0], d.plan.HostNames()
	primaries := fault.Selection{Validators: names[:d.Validators], Ledgers: namesOf(ledger)}
	standbys := fault.Selection{Validators: names[d.Validators:], Ledgers: primaries.Ledgers}
	if _, err := d.readyValidator(); err != nil {
		return err
	}
	d.result.Faults++
	_, err := d.faults.RollbackOver(d.ctx, primaries, func() error {
		// The standbys sign for a while, so that no block is lost with the primaries' disks.
		for _, host := range primaries.Validators {
			d.wires[host].IsCut.Store(true)
			defer d.wires[host].IsCut.Store(false)
		}
		for _, validator := range primaries.Validators {
			if err := d.awaitCommits(validator, ledger); err != nil {
				return err
			}
		}
		return d.mend((*fault.Devnet).Kill, on(ledger))
	})
	if err = cmp.Or(err, d.mend((*fault.Devnet).Revive, primaries), d.sleep(temptation)); err != nil {
		return err
	}
	var reports []*supervisor.Report
	if err := d.await("the primaries answer", recoverWithin, func() (_ bool, err error) {
		reports, err = reportsOf(d.stage, ledger, primaries.Validators)
		return true, err
	}); err != nil {
		return err
	}
	for i, report := range reports {
		known := signed.Inspect(devnet.SignerHome(d.home, names[i]), ledger.Record.ID).Position.Height - 1
		d.expect(report.Height < known && !report.Signing && !report.CaughtUp,
			"%s was rolled back and stands at block %d, where its signer knows of block %d; it signs: %v; it answers: %v", names[i], report.Height, known, report.Signing, report.CaughtUp)
	}
	return d.mend((*fault.Devnet).Revive, standbys)
}
