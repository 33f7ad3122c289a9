package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/devnet"
	"harbor/internal/host/supervisor"
	"harbor/internal/lab/netview"
)

// Alice issues the currency of the first of these, and has frozen the account of carol.
const issued, moduleLedger = "usd", "bazaar"

// changeTerms has the validators vote with `consumer upgrade`.
func (l *life) changeTerms(ledger netview.Ledger, flags string, isInForce func(provider.LedgerDetail) bool) error {
	return l.agree(ledger.Name()+" has "+flags, func() (bool, error) {
		detail, err := ask(l.stage, provider.LedgerDetailQuery, provider.LedgerRequest{ID: ledger.Record.ID})
		return isInForce(detail), err
	}, func(validator string) error {
		return l.harbor("consumer upgrade "+flags, idOf(ledger), "--from", validator)
	})
}

// quicken gives every consumer that runs a gap of its own.
func (l *life) quicken() error {
	running, err := l.consumersIn(provider.StateRunning)
	gaps := map[string]chain.Duration{}
	for _, ledger := range running {
		gaps[ledger.Name()] = []chain.Duration{20, 70, 200}[l.dice.IntN(3)] * chain.Millisecond
	}
	l.say("gaps: %v", gaps)
	return cmp.Or(err, together(running, func(ledger netview.Ledger) error {
		gap := gaps[ledger.Name()]
		return l.changeTerms(ledger, fmt.Sprint("--block-gap ", gap), func(d provider.LedgerDetail) bool { return d.BlockGap == gap })
	}))
}

// moveApart puts each validator up to 200 ms from those that dial it.
func (l *life) moveApart() error {
	roundTrips := map[string]time.Duration{}
	for _, validator := range l.present {
		roundTrips[validator] = time.Duration(10+l.dice.IntN(191)) * time.Millisecond
	}
	l.say("round trips: %v", roundTrips)
	if err := l.expectNoCrash(); err != nil {
		return err
	}
	if err := together(l.hostsOf(l.present...), func(host string) error {
		return l.faults.MoveAway(l.ctx, host, roundTrips[validatorOf(host)])
	}); err != nil {
		return err
	}
	return l.settle(l.present...)
}

// launch starts a ledger on which the users have funds, and loads it.
func (l *life) launch(name string, flags ...string) error {
	line := fmt.Sprintf("consumer launch %s --from alice --wait %v", name, patience)
	for _, user := range devnet.Users {
		line += fmt.Sprintf(" --fund %s=%d", user, devnet.Balance)
	}
	if err := l.harbor(line, flags...); err != nil {
		return err
	}
	return l.takeUp(name)
}

// takeUp waits until every host runs a ledger that has just launched, since a launch waits only for a quorum.
func (l *life) takeUp(name string) error {
	err := l.insist("every host runs "+name, func() error {
		return together(l.hostsOf(l.present...), func(host string) error {
			status, err := devnet.Control(l.home, host).Status(l.ctx)
			if err == nil && !slices.ContainsFunc(status.Nodes, func(n supervisor.Node) bool { return n.Ledger == name && n.Report.Working() && !n.Retired }) {
				return fmt.Errorf("%s does not", host)
			}
			return err
		})
	})
	if err != nil {
		return err
	}
	return l.reload()
}

func (l *life) launchModule() error { return l.launch(moduleLedger, "--module", l.Module) }

func (l *life) launchIssuer() error {
	if err := l.launch(issued, "--app", "payments", "--issuer", "alice"); err != nil {
		return err
	}
	if err := l.harbor("asset freeze --from alice --account carol --ledger", issued); err != nil {
		return err
	}
	return l.allowEverywhere()
}

// allowEverywhere lets the issued currency go to each ledger that runs.
func (l *life) allowEverywhere() error {
	live, err := l.live()
	return cmp.Or(err, together(live, func(to netview.Ledger) error {
		if to.Name() == issued {
			return nil
		}
		return l.harbor("asset allow --from alice --ledger "+issued, "--to-ledger", idOf(to))
	}))
}

const officers = " --from treasury --sign-with alice --sign-with bob"

// shareAccount makes an account of two in three keys on the provider, and opens it on a consumer that has room.
func (l *life) shareAccount() error {
	abroad, err := l.pick(func(c netview.Ledger) bool { return c.Name() != l.full })
	if err != nil {
		return err
	}
	l.sharedOn = namesOf(l.provider, abroad)
	return l.inTurn(
		"account create treasury --key alice --key bob --key carol --threshold 2 --ledger provider --from alice",
		"pay --ledger provider --from alice --to treasury --amount 1000",
		"account invite --to-ledger "+idOf(abroad)+officers,
		"account open treasury --from alice --ledger "+idOf(abroad),
		"pay --from alice --to treasury --amount 1000 --ledger "+idOf(abroad),
	)
}

// fillState lowers a founding consumer's limit to under what its accounts take.
func (l *life) fillState() error {
	ledger, err := l.pick(func(c netview.Ledger) bool { return slices.Contains(namesOf(l.consumers...), c.Name()) })
	if err != nil {
		return err
	}
	l.full = ledger.Name()
	return l.changeTerms(ledger, "--state-limit 1", func(d provider.LedgerDetail) bool { return d.StateTerms.LimitMiB == 1 })
}
