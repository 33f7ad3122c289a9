package devnet

import (
	"errors"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"harbor/chain"
	"harbor/internal/genesis/firststate"
	"harbor/internal/genesis/network"
	"harbor/internal/host/home"
	"harbor/internal/storage/largestate"
)

// providerAccounts is the most Accounts that are funded on the provider too. It is no ledger for payments, and
// a second large state would double a devnet's disk.
const providerAccounts = 1_000_000

// AccountsOn returns how many accounts are funded on one of the founding ledgers.
func (o *Options) AccountsOn(ledger chain.LedgerID) int {
	if ledger == chain.ProviderID {
		return min(o.Accounts, providerAccounts)
	}
	return o.Accounts
}

// consumerBalance is Balance, unless the accounts are so many that they would take over half of the largest supply.
func (o *Options) consumerBalance() uint64 {
	return min(Balance, chain.MaxAmount/2/uint64(max(o.Accounts, 1)))
}

// AccountKey derives the key of account i. The first AccountsOn are funded on a ledger, and the
// first Delegations on the provider at least.
func (p *Plan) AccountKey(i int) chain.PrivateKey { return p.key("account", i) }

// grantsPerRun bounds the memory of one core that derives accounts, to about 16 MB.
const grantsPerRun = 1 << 18

// eachRun derives the accounts from first up to end on every core, and shows take a run of them at a time.
func (p *Plan) eachRun(first, end int, amount uint64, take func(first int, run []firststate.Grant) error) error {
	var group errgroup.Group
	cores := runtime.GOMAXPROCS(0)
	group.SetLimit(cores)
	size := min((end-first)/cores+1, grantsPerRun)
	for from := first; from < end; from += size {
		group.Go(func() error {
			run := make([]firststate.Grant, min(size, end-from))
			for i := range run {
				run[i] = firststate.Grant{Account: p.AccountKey(from + i).Address(), Amount: amount}
			}
			return take(from, run)
		})
	}
	return group.Wait()
}

// providerGrants returns those of the accounts that the provider funds, in order.
func (p *Plan) providerGrants() ([]firststate.Grant, error) {
	grants := make([]firststate.Grant, max(p.AccountsOn(chain.ProviderID), p.Delegations))
	return grants, p.eachRun(0, len(grants), Balance, func(first int, run []firststate.Grant) error {
		copy(grants[first:], run)
		return nil
	})
}

// saveConsumerState writes the first state that all consumers share. derived holds the first accounts, which it
// need not derive again.
func (p *Plan) saveConsumerState(h home.Home, users, derived []firststate.Grant) (root chain.Hash, size uint64, err error) {
	known := slices.Clone(derived[:min(len(derived), p.Accounts)])
	for i := range known {
		known[i].Amount = p.consumerBalance()
	}
	var roll firststate.Roll
	defer roll.Close()
	err = p.eachRun(len(known), p.Accounts, p.consumerBalance(), func(_ int, run []firststate.Grant) error { return roll.Add(run) })
	if err := errors.Join(err, roll.Add(known), roll.Add(slices.Clone(users))); err != nil {
		return root, 0, err
	}
	tree, err := largestate.Scratch(roll.Entries)
	if err != nil {
		return root, 0, err
	}
	defer tree.Close()
	roll.Close()
	return network.SaveState(h, tree)
}
