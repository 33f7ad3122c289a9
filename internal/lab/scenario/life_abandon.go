package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"harbor/chain"
	"harbor/internal/host/devnet"
	"harbor/internal/host/signed"
	"harbor/internal/host/supervisor"
	"harbor/internal/lab/fault"
	"harbor/internal/lab/netview"
	"harbor/internal/signer"
)

const triesToLoseABlock = 5

// abandonBlock has every host lose a consumer's newest block, and the operators give it up. No user and no other
// ledger may have read that block, or the audit would rightly miss it.
func (l *life) abandonBlock() error {
	ledger, err := l.pick(anyLedger)
	if err == nil {
		err = l.reload(ledger.Name())
	}
	if err != nil {
		return err
	}
	keeper, lost := l.present[l.dice.IntN(len(l.present))], uint64(0)
	for try := 0; lost == 0; try++ {
		if try == triesToLoseABlock {
			l.expectPace(false, "the nodes were killed too late to lose just one block, in each of %d tries", try)
			return cmp.Or(l.settle(l.present...), l.reload())
		}
		if lost, err = l.loseBlock(ledger, keeper); err == nil && lost > 0 {
			lost, err = l.awaitMissed(ledger, lost)
		}
		if err != nil {
			return err
		}
	}
	l.say("block %d is lost, and %s has those before", lost, keeper)
	// A node that knew the lost block's certificate rightly stops if the ledger goes on before its operator has agreed.
	// So all are held until then, and no crash has to be excused.
	nodes := fault.Selection{Validators: l.hostsOf(l.present...), Ledgers: []string{idOf(ledger)}}
	if err := l.mend((*fault.Devnet).Kill, nodes); err != nil {
		return err
	}
	for _, validator := range l.present {
		// The command must be able to ask the provider, which one signer more that is down could stall.
		if err := l.awaitProvider(); err != nil {
			return err
		}
		// One whose signer never reached that height is refused, and is not needed.
		if err := l.abandon(validator, ledger, lost); err != nil {
			l.say("%s: %v", validator, err)
		}
	}
	if err := l.mend((*fault.Devnet).Revive, nodes); err != nil {
		return err
	}
	if err := l.settle(l.present...); err != nil {
		return err
	}
	return l.reload()
}

// awaitProvider waits until every host has a block of the provider from after now.
func (l *life) awaitProvider() error {
	since := time.Now()
	return l.await("the provider is at work", patience, func() (bool, error) {
		return l.atWork(fault.Selection{Validators: l.hostsOf(l.present...), Ledgers: namesOf(l.provider)}, since)
	})
}

// awaitMissed returns a height once a validator says that the ledger waits for it. It returns 0 if the ledger goes on
// instead, as it does if the keeper got the block just before it died.
func (l *life) awaitMissed(ledger netview.Ledger, height uint64) (missed uint64, _ error) {
	err := l.await("a validator names the lost block", patience, func() (bool, error) {
		reports, err := reportsOf(l.stage, ledger, l.hostsOf(l.present...))
		for _, report := range reports {
			if strings.Contains(report.Problem, fmt.Sprint("waits for block ", height)) {
				missed = height
			}
		}
		return missed > 0 || slices.ContainsFunc(reports, func(r *supervisor.Report) bool { return r.Height >= height }), err
	})
	return missed, err
}

func (l *life) abandon(validator string, ledger netview.Ledger, height uint64) error {
	line := fmt.Sprint("abandon ", ledger.Record.ID, " ", height)
	if !l.plan.HasSigners() {
		return l.harbor("validator "+line, validator)
	}
	return l.faults.WithoutSigner(l.ctx, validator, func() error { return l.harborAt(devnet.SignerHome(l.home, validator), "signer "+line) })
}

// loseBlock kills the keeper's nodes, and all others once they have committed the next block. If that turns out to be
// the only one that the keeper lacks, it wipes the others and returns its height. Either way it starts them all again.
func (l *life) loseBlock(ledger netview.Ledger, keeper string) (lost uint64, err error) {
	if err := l.settle(l.present...); err != nil {
		return 0, err
	}
	others := slices.DeleteFunc(slices.Clone(l.present), func(name string) bool { return name == keeper })
	nodesOf := func(validators ...string) fault.Selection {
		return fault.Selection{Validators: l.hostsOf(validators...), Ledgers: []string{idOf(ledger)}}
	}
	all := nodesOf(l.present...)
	defer func() {
		err = cmp.Or(err, l.mend((*fault.Devnet).Revive, all), l.mend((*fault.Devnet).StartRelays, all))
	}()
	// Without relays the ledger halts at the end of its lease, and then this try has failed.
	lease := l.plan.Settings.TrustPeriod.Std()
	if err := l.mend((*fault.Devnet).StopRelays, all); err != nil {
		return 0, err
	}
	// The keeper dies just after a block, so that the next is the first that it lacks.
	var before, kept uint64
	_ = l.await(keeper+" has a new block", lease, func() (bool, error) {
		reports, err := reportsOf(l.stage, ledger, []string{keeper})
		if err == nil {
			before, kept = cmp.Or(before, reports[0].Height), reports[0].Height
		}
		return kept > before, err
	})
	if err := l.mend((*fault.Devnet).Kill, nodesOf(keeper)); err != nil {
		return 0, err
	}
	_ = l.await("the others commit a block", lease, func() (bool, error) {
		count, height := l.commitsOn(ledger, others)
		return height > kept && count > 2*l.Validators/3, nil
	})
	if err := l.mend((*fault.Devnet).Kill, nodesOf(others...)); err != nil {
		return 0, err
	}
	// A packet that was under way must have landed, if it is to show below.
	if err := l.awaitProvider(); err != nil {
		return 0, err
	}
	count, height := l.commitsOn(ledger, others)
	record, err := l.net.Record(l.ctx, ledger.Record.ID)
	hasPassed := func(validator string) bool { return l.recordOf(validator, ledger).Position.Height > height }
	if err != nil || height != kept+1 || count <= 2*l.Validators/3 || record.ReportedHeight >= height || slices.ContainsFunc(others, hasPassed) {
		l.say("no use: %s has block %d, and %d others have committed block %d", keeper, kept, count, height)
		return 0, err
	}
	l.result.Faults++
	_, err = l.faults.SparingSigners().Wipe(l.ctx, nodesOf(others...))
	return height, err
}

func (l *life) recordOf(validator string, ledger netview.Ledger) signer.Status {
	return signed.Inspect(l.plan.KeysHome(l.home, validator), ledger.Record.ID)
}

// commitsOn returns the highest block that any of some validators has committed, and how many of them have.
func (l *life) commitsOn(ledger netview.Ledger, validators []string) (count int, height uint64) {
	for _, validator := range validators {
		var newest uint64
		for _, statement := range l.recordOf(validator, ledger).Statements {
			if statement.Kind == chain.KindCommit {
				newest = max(newest, statement.Height)
			}
		}
		if newest > height {
			count, height = 0, newest
		}
		if newest == height {
			count++
		}
	}
	return count, height
}
