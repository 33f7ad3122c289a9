package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/devnet"
	"harbor/internal/lab/burst"
	"harbor/internal/lab/netview"
)

// retireOne only gives notice. The steps that follow meet the ledger as it retires and ends.
func (l *life) retireOne() error {
	ledger, err := l.pick(anyLedger)
	if err != nil {
		return err
	}
	l.dismissed = append(l.dismissed, ledger.Record.ID)
	return l.agree(ledger.Name()+" has its notice", func() (bool, error) {
		record, err := l.net.Record(l.ctx, ledger.Record.ID)
		return record.State != provider.StateRunning, err
	}, func(validator string) error { return l.harbor("consumer retire", idOf(ledger), "--from", validator) })
}

func (l *life) lineageOf(id chain.LedgerID) (provider.Lineage, error) {
	return ask(l.stage, provider.LineageQuery, provider.LedgerRequest{ID: id})
}

// orphans waits until every ledger that has had its notice has ended, and lists those without a successor.
func (l *life) orphans() (orphans []netview.Ledger, _ error) {
	noticed, err := l.consumersIn(provider.StateRetiring, provider.StateRetired)
	if err != nil {
		return nil, err
	}
	for _, ledger := range noticed {
		var lineage provider.Lineage
		if err := l.await(ledger.Name()+" has ended", patience, func() (_ bool, err error) {
			lineage, err = l.lineageOf(ledger.Record.ID)
			return lineage.End != nil, err
		}); err != nil {
			return nil, err
		}
		if lineage.Successor == nil {
			orphans = append(orphans, ledger)
		}
	}
	return orphans, nil
}

func (l *life) takeOverAll() error {
	orphans, err := l.orphans()
	for _, old := range orphans {
		if err == nil {
			err = l.takeOver(old)
		}
	}
	return err
}

// takeOver exports as a user, and has each validator approve on its own host.
func (l *life) takeOver(old netview.Ledger) error {
	file := l.home.Path(idOf(old) + ".state")
	if err := l.insist(old.Name()+" can be exported", func() error { return l.harbor("consumer export", idOf(old), "--out", file) }); err != nil {
		return err
	}
	line := "consumer launch --from alice --wait 0 " + old.Name()
	if old.Name() != moduleLedger {
		line += " --app " + old.Record.Terms.Application
	}
	if err := l.harbor(line, "--state", file); err != nil {
		return err
	}
	var lineage provider.Lineage
	if err := l.agree(old.Name()+" has a successor", func() (_ bool, err error) {
		lineage, err = l.lineageOf(old.Record.ID)
		return lineage.Successor != nil, err
	}, func(validator string) error {
		return l.harborAt(devnet.ValidatorHome(l.home, validator), "consumer approve", old.Name(), "--takes-over", idOf(old), "--from", validator)
	}); err != nil {
		return err
	}
	l.expect(lineage.Successor.Height == lineage.End.Height && lineage.End.By == provider.EndedByClosings,
		"%s ended by %s at block %d, and its successor starts from block %d", old.Name(), lineage.End.By, lineage.End.Height, lineage.Successor.Height)
	return l.takeUp(old.Name())
}

// A filler is a ledger whose first state nobody has. It takes a slot, and no node starts for it.
const fillerPrefix = "filler-"

func isFiller(ledger string) bool { return strings.HasPrefix(ledger, fillerPrefix) }

// reuseSlot has a new ledger take a retired one's slot. Slots that were never used go first, so fillers take those for a while.
func (l *life) reuseSlot() error {
	noticed, err := l.consumersIn(provider.StateRetiring, provider.StateRetired)
	if err == nil && len(noticed) == 0 {
		err = l.retireOne()
	}
	if err != nil {
		return err
	}
	fillers, err := l.launchFillers()
	if err != nil {
		return err
	}
	l.dismissed = append(l.dismissed, fillers...)
	if err := l.voteOnEach(fillers, "the fillers have their notice", func(f provider.Lineage) bool { return f.State != provider.StateRunning },
		func(validator string, id chain.LedgerID) chain.Operation {
			return provider.Vote.With(provider.Ballot{Validator: validator, Motion: provider.Motion{Retire: &id}})
		}); err != nil {
		return err
	}
	if _, err := l.orphans(); err != nil {
		return err
	}
	const tenant = "tenant"
	if err := l.launch(tenant, "--app", "payments"); err != nil {
		return err
	}
	retired, err := l.consumersIn(provider.StateRetired)
	taken, failure := l.net.Ledger(l.ctx, tenant)
	if err = cmp.Or(err, failure); err != nil {
		return err
	}
	record, err := l.net.Record(l.ctx, taken.Domain().Ledger)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(retired, func(old netview.Ledger) bool { return old.Record.Slot == record.Slot }) {
		return fmt.Errorf("%s has slot %d, which was no retired ledger's", tenant, record.Slot)
	}
	return l.voteOnEach(fillers, "the fillers have ended", func(f provider.Lineage) bool { return f.End != nil },
		func(validator string, id chain.LedgerID) chain.Operation {
			return provider.VoteEnd.With(provider.EndBallot{Validator: validator, Ledger: id})
		})
}

func (l *life) launchFillers() (ids []chain.LedgerID, _ error) {
	launched, err := l.net.Ledgers(l.ctx)
	if err != nil {
		return nil, err
	}
	alice, err := l.home.Key("alice")
	if err != nil {
		return nil, err
	}
	// Only so many launches may wait at once.
	for first := len(launched); first < chain.MaxLedgers; first += chain.MaxOperations {
		var orders []burst.Order
		var waiting []chain.LedgerID
		for id := first; id < min(first+chain.MaxOperations, chain.MaxLedgers); id++ {
			waiting = append(waiting, chain.LedgerID(id))
			orders = append(orders, order(alice, provider.Launch.With(provider.NewLedger{
				Name: fmt.Sprint(fillerPrefix, id), Terms: chain.Terms{Application: "absent", Version: 1},
				FirstState: chain.Hash{1}, FirstStateBytes: 1,
			})))
		}
		if _, err := l.do(orders...); err != nil {
			return nil, err
		}
		if err := l.voteOnEach(waiting, "the fillers run", func(f provider.Lineage) bool { return f.State != provider.StateLaunching },
			func(validator string, id chain.LedgerID) chain.Operation {
				return provider.Approve.With(provider.Approval{Validator: validator, Ledger: id})
			}); err != nil {
			return nil, err
		}
		ids = append(ids, waiting...)
	}
	return ids, nil
}

// voteOnEach is agree for many ledgers, which would take too many commands.
func (l *life) voteOnEach(ids []chain.LedgerID, what string, hasPassed func(provider.Lineage) bool, ballot func(string, chain.LedgerID) chain.Operation) error {
	return l.agree(what, func() (bool, error) {
		for _, id := range ids {
			if lineage, err := l.lineageOf(id); err != nil || !hasPassed(lineage) {
				return false, err
			}
		}
		return true, nil
	}, func(validator string) error {
		key := l.operators[slices.Index(l.plan.Names(), validator)]
		var orders []burst.Order
		for _, id := range ids {
			orders = append(orders, order(key, ballot(validator, id)))
		}
		_, err := l.do(orders...)
		return err
	})
}
