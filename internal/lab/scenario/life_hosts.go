package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"syscall"

	"harbor/chain"
	"harbor/internal/host/devnet"
	"harbor/internal/host/supervisor"
)

// upgrade moves one validator after another to the new program, and waits for its rules.
func (l *life) upgrade() error {
	if err := cmp.Or(l.settle(l.present...), l.expectNoCrash()); err != nil {
		return err
	}
	if err := install(l.home, l.Program); err != nil {
		return err
	}
	for _, host := range l.hostsOf(l.present...) {
		l.say("upgrading %s", host)
		if err := l.harbor("validator restart", host); err != nil {
			return err
		}
	}
	if l.plan.HasSigners() {
		if err := together(l.present, func(validator string) error { return l.faults.SignalSigner(validator, syscall.SIGTERM) }); err != nil {
			return err
		}
	}
	live, err := l.live()
	if err != nil {
		return err
	}
	for _, ledger := range live {
		if err := l.await(ledger.Name()+" has the newest rules", patience, func() (bool, error) {
			reports, err := reportsOf(l.stage, ledger, l.hostsOf(l.present...))
			return !slices.ContainsFunc(reports, func(r *supervisor.Report) bool { return r.Rules < chain.NewestRules }), err
		}); err != nil {
			return err
		}
	}
	return l.settle(l.present...)
}

// replaceHosts gives one validator new machines, or all of them one at a time. Each starts from the recommended backup.
func (l *life) replaceHosts() error {
	order := l.dice.Perm(len(l.present))
	if l.dice.IntN(3) == 0 {
		order = order[:1]
	}
	for _, i := range order {
		for _, host := range l.hostsOf(l.present[i]) {
			if err := l.replace(host); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *life) replace(host string) error {
	l.say("replacing %s", host)
	file := l.home.Path("network.json")
	if err := cmp.Or(l.expectNoCrash(), l.harbor("network export", file)); err != nil {
		return err
	}
	stopped, err := l.faults.StopHost(l.ctx, host)
	if err != nil {
		return err
	}
	l.result.Faults++
	if err := stopped.KeepOnlyBackup(); err != nil {
		return err
	}
	if err := cmp.Or(l.harborAt(stopped.Home, "network join", file), stopped.Start()); err != nil {
		return err
	}
	return l.settle(validatorOf(host))
}

// leave has a founder leave, and destroys its hosts as soon as they call every ledger safe to stop.
func (l *life) leave() error {
	leaver := devnet.Name(l.dice.IntN(l.Validators))
	l.say("%s leaves", leaver)
	if err := l.harbor("validator leave", leaver); err != nil {
		return err
	}
	for _, host := range l.hostsOf(leaver) {
		if err := l.insist(host+" may stop", func() error {
			status, err := devnet.Control(l.home, host).Status(l.ctx)
			if err != nil {
				return err
			}
			for _, node := range status.AllNodes() {
				if !node.SafeToStop {
					return fmt.Errorf("%s is not safe to stop: %s", node.Ledger, node.Condition())
				}
			}
			return nil
		}); err != nil {
			return err
		}
	}
	if err := l.expectNoCrash(); err != nil {
		return err
	}
	l.present = slices.DeleteFunc(l.present, func(name string) bool { return name == leaver })
	if err := together(l.hostsOf(leaver), func(host string) error {
		stopped, err := l.faults.StopHost(l.ctx, host)
		if err != nil {
			return err
		}
		return stopped.KeepOnlyBackup()
	}); err != nil {
		return err
	}
	return cmp.Or(l.settle(l.present...), l.reload())
}
