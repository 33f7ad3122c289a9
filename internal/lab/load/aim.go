package load

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/devnet"
	"harbor/internal/lab/netview"
)

// Aim sets the targets to the named ledgers, each at rate, and the validators to those that take
// stake. Without names it takes every ledger that is served, is not retired and has funds for it.
func (c *Config) Aim(ctx context.Context, net *netview.Network, names []string, rate float64) error {
	ledgers, err := net.Ledgers(ctx)
	if err == nil && len(names) > 0 {
		ledgers, err = netview.Choose(ledgers, names)
	}
	if err != nil {
		return err
	}
	plan, err := devnet.Load(net.Home)
	if err != nil && !errors.Is(err, devnet.ErrNoDevnet) {
		return err
	}
	founders := NewAccounts(0, nil)
	if plan != nil {
		founders = NewAccounts(plan.Accounts, plan.AccountKey)
		founders.areDisposable = true
	}
	for _, ledger := range ledgers {
		served := len(ledger.Nodes()) > 0
		if len(names) == 0 && (!served || ledger.Record.State == provider.StateRetired) {
			continue
		} else if !served {
			return fmt.Errorf("no node of %s is there; pass hosts or URLs from `harbor devnet nodes`", ledger.Name())
		}
		accounts := founders
		if accounts.Len() == 0 || ledger.Record.LaunchHeight > 0 {
			if accounts, err = fundedKeys(ctx, net, ledger); err != nil {
				return err
			}
		} else {
			accounts = founders.first(plan.AccountsOn(ledger.Domain().Ledger))
		}
		if accounts.Len() > 0 {
			c.Targets = append(c.Targets, Target{ledger.Ledger, ledger.Record.Terms, accounts, rate})
		} else if len(names) > 0 {
			return fmt.Errorf("no key in %s has funds on %s; pay one first", net.Home, ledger.Name())
		}
	}
	if len(c.Targets) == 0 {
		return fmt.Errorf("there is no ledger to load: none is served there, or no key in %s has funds on one; see `harbor status`", net.Home)
	}
	if !slices.ContainsFunc(c.Targets, func(t Target) bool { return t.Ledger.Name() == chain.ProviderName }) {
		return nil
	}
	c.Validators, err = net.Active(ctx)
	return err
}

// fundedKeys stands in for a devnet's accounts on a ledger that lacks them.
func fundedKeys(ctx context.Context, net *netview.Network, ledger netview.Ledger) (*Accounts, error) {
	names, err := net.Home.KeyNames()
	if err != nil {
		return nil, err
	}
	var keys []chain.PrivateKey
	for _, name := range names {
		key, err := net.Home.Key(name)
		if err != nil {
			return nil, err
		}
		balance, err := client.Query(ctx, ledger.Ledger, app.Balance, app.BalanceRequest{Account: key.Address()})
		if err != nil {
			return nil, err
		}
		if balance.Value > 0 {
			keys = append(keys, key)
		}
	}
	return NewAccounts(len(keys), func(i int) chain.PrivateKey { return keys[i] }), nil
}
