package scenario

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/client/transfers"
	"harbor/internal/host/devnet"
	"harbor/internal/host/supervisor"
	"harbor/internal/lab/load"
	"harbor/internal/lab/netview"
)

// checkAll ends every life, under load. The audit checks that what happened was right, and this that things still happen.
func (l *life) checkAll() error {
	l.say("checking the network")
	if err := l.takeOverAll(); err != nil {
		return err
	}
	live, err := l.live()
	if err == nil && !slices.Contains(namesOf(live...), issued) {
		err = l.launchIssuer()
	} else if err == nil {
		err = l.allowEverywhere()
	}
	if err == nil {
		live, err = l.live()
	}
	if err != nil {
		return err
	}
	for _, check := range []func([]netview.Ledger) error{l.checkNodes, l.checkSharedAccount, l.checkTransfers, l.checkPause} {
		if err := check(live); err != nil {
			return err
		}
	}
	// The load that has run so far does not wait for its last receipts.
	l.traffic.Drain = load.DefaultConfig().Drain
	if err := l.reload(); err != nil {
		return err
	}
	// Queues keep their order. So the first crossing follows the load's last transfers out, and the second their returns.
	return cmp.Or(l.expectCalm(), l.crossAll(live), l.crossAll(live), l.expectNoPenalty())
}

// checkNodes has each host's node of each ledger prove an answer from a new block.
func (l *life) checkNodes(live []netview.Ledger) error {
	if err := l.settle(l.present...); err != nil {
		return err
	}
	since, hosts := chain.TimeOf(time.Now()), l.hostsOf(l.present...)
	for _, host := range hosts {
		nodes, err := devnet.Control(l.home, host).Nodes(l.ctx)
		if err != nil {
			return err
		}
		if err := together(live, func(ledger netview.Ledger) error {
			i := slices.IndexFunc(nodes, func(n supervisor.Node) bool { return n.LedgerID == ledger.Record.ID })
			if i < 0 {
				return fmt.Errorf("%s has no node of %s", host, ledger.Name())
			}
			return l.await(host+" serves "+ledger.Name(), patience, func() (bool, error) {
				answer, err := client.Query(l.ctx, ledger.At(nodes[i].API), app.OwnCurrency, struct{}{})
				return answer.Time > since, err
			})
		}); err != nil {
			return err
		}
	}
	l.expect(true, "each of %d hosts serves %v", len(hosts), namesOf(live...))
	return nil
}

func (l *life) checkSharedAccount([]netview.Ledger) error {
	for _, name := range l.sharedOn {
		if err := l.harbor("pay --to bob --amount 5"+officers, "--ledger", name); err != nil {
			return err
		}
		l.expect(true, "the shared account pays on %s", name)
	}
	return nil
}

func (l *life) checkTransfers(live []netview.Ledger) error {
	if err := l.crossAll(live); err != nil {
		return err
	}
	l.expect(true, "a transfer crossed each of %d links", len(live)*(len(live)-1))
	return nil
}

// crossAll sends each ledger's currency to every other.
func (l *life) crossAll(live []netview.Ledger) error {
	alice, err := l.home.Key("alice")
	if err != nil {
		return err
	}
	return together(live, func(from netview.Ledger) error {
		return together(live, func(to netview.Ledger) error {
			if to.Record.ID == from.Record.ID {
				return nil
			}
			return l.insist(fmt.Sprintf("a transfer from %s crosses to %s", from.Name(), to.Name()), func() error { return l.cross(alice, from, to) })
		})
	})
}

// cross lets a full ledger send a transfer back, since that too has crossed.
func (l *life) cross(sender chain.PrivateKey, from, to netview.Ledger) error {
	ctx, cancel := context.WithTimeout(l.ctx, patience)
	defer cancel()
	asset, err := from.Currency(ctx)
	if err != nil {
		return err
	}
	send := app.SendTransfer.With(app.Remittance{Ledger: to.Record.ID, To: sender.Address(), Asset: asset, Amount: 1})
	tx, err := from.Sign(ctx, sender, client.Draft{Operations: []chain.Operation{send}})
	if err != nil {
		return err
	}
	receipt, err := from.Send(ctx, tx)
	if err != nil {
		return err
	}
	if !receipt.Succeeded() {
		return fmt.Errorf("it failed with %s", receipt.Failure)
	}
	progress, err := transfers.Await(ctx, l.net.Client, from.Ledger, transfers.SentBy(receipt)[0])
	if err != nil {
		return fmt.Errorf("it is %s, and waits for %s: %w", progress.Status, progress.WaitingFor, err)
	}
	if progress.Status != transfers.Delivered && (to.Name() != l.full || progress.Refusal != app.FailureCode(app.ErrStateFull)) {
		return fmt.Errorf("it came back with %s", progress.Refusal)
	}
	return nil
}

// checkPause also wants the freeze wherever there is room for it.
func (l *life) checkPause(live []netview.Ledger) error {
	asset, err := l.net.Asset(l.ctx, issued)
	if err != nil {
		return err
	}
	for _, order := range []string{"pause", "unpause"} {
		if err := l.harbor("asset "+order+" --from alice --ledger", issued); err != nil {
			return err
		}
		if err := together(live, func(ledger netview.Ledger) error {
			return l.await(fmt.Sprintf("the %s and the freeze reach %s", order, ledger.Name()), patience, func() (bool, error) {
				bans, err := client.Query(l.ctx, ledger.Ledger, app.Bans, app.Ban{Asset: asset})
				return bans.Value.Paused == (order == "pause") && (len(bans.Value.Frozen) == 1 || ledger.Name() == l.full), err
			})
		}); err != nil {
			return err
		}
	}
	l.expect(true, "a pause and its end reached each of %d ledgers", len(live))
	return nil
}
