package load

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"

	"harbor/chain"
)

// An Account is a key that the load signs with. It holds no pointer, so a million cost the garbage collector nothing.
type Account struct {
	Address chain.Address
	index   int
	key     testKey
}

// Accounts are the funded accounts of a network. A key is derived when it is first used, since a
// million take many seconds and a short load touches few of them.
type Accounts struct {
	count  int
	derive func(index int) chain.PrivateKey
	// areDisposable means that the keys guard nothing, so they may sign in the quick way that gives them away.
	areDisposable bool
	// kept has the first accounts, which are the most popular.
	kept []keptAccount
}

type keptAccount struct {
	isTaken, isReady atomic.Bool
	Account
}

const mostKept = 1_000_000

// NewAccounts describes count accounts, of which derive gives each one's key.
func NewAccounts(count int, derive func(index int) chain.PrivateKey) *Accounts {
	return &Accounts{count: count, derive: derive, kept: make([]keptAccount, min(count, mostKept))}
}

// first returns so many of the accounts.
func (a *Accounts) first(count int) *Accounts {
	return &Accounts{count, a.derive, a.areDisposable, a.kept}
}

// Len returns the number of accounts.
func (a *Accounts) Len() int { return a.count }

// At returns the account of an index.
func (a *Accounts) At(index int) *Account {
	if index < len(a.kept) && a.kept[index].isReady.Load() {
		return &a.kept[index].Account
	}
	key := a.derive(index)
	account := &Account{key.Address(), index, testKeyOf(key)}
	if index < len(a.kept) {
		a.kept[index].keep(account)
	}
	return account
}

func (k *keptAccount) keep(account *Account) {
	wasTaken := k.isTaken.Swap(true)
	if !wasTaken {
		k.Account = *account
		k.isReady.Store(true)
	}
}

// deriveAhead derives the most popular accounts on every core, until it has so many or ctx ends.
// A key costs as much as three transactions, which a fast load should not pay while it is timed.
func (a *Accounts) deriveAhead(ctx context.Context, count int) {
	var group sync.WaitGroup
	count, cores := min(count, a.count, len(a.kept)), runtime.GOMAXPROCS(0)
	for first := range cores {
		group.Go(func() {
			for i := first; i < count && ctx.Err() == nil; i += cores {
				a.At(i)
			}
		})
	}
	group.Wait()
}

// Traffic says which accounts a load uses. The zero value draws funded ones by Zipf's law.
type Traffic struct {
	// Uniform makes every account as popular as any other. That is the worst case for a node's cache.
	Uniform bool
	// NewPayees is the share of payments that go to an account which has never been used.
	NewPayees chain.Fraction
	// OnePayee is the share of payments that go to the first account, which pays others meanwhile.
	OnePayee chain.Fraction
}

// A draw makes the random choices of one mix.
type draw struct {
	*rand.Rand
	Traffic
	accounts *Accounts
	zipf     *rand.Zipf
	// validators are those that take delegations.
	validators []string
}

// zipfExponent makes the busiest of a million accounts send about an eighth of all transactions.
const zipfExponent = 1.1

func newDraw(rng *rand.Rand, accounts *Accounts, validators []string) *draw {
	return &draw{rng, Traffic{}, accounts, rand.NewZipf(rng, zipfExponent, 1, uint64(accounts.Len()-1)), validators}
}

func (d *draw) index() int {
	if d.Uniform {
		return d.IntN(d.accounts.Len())
	}
	return int(d.zipf.Uint64())
}

// account draws by popularity.
func (d *draw) account() *Account { return d.accounts.At(d.index()) }

// another draws by popularity among all accounts but one.
func (d *draw) another(than *Account) *Account {
	index := d.index()
	if index == than.index {
		index = (index + 1) % d.accounts.Len()
	}
	return d.accounts.At(index)
}

// payment draws a payer and a payee. Nobody has the key of a new payee.
func (d *draw) payment() (payer *Account, payee chain.Address) {
	lot := chain.Whole
	if d.NewPayees+d.OnePayee > 0 {
		lot = chain.Fraction(d.Uint64N(uint64(chain.Whole)))
	}
	switch {
	case lot < d.OnePayee:
		shop := d.accounts.At(0)
		return d.another(shop), shop.Address
	case lot < d.OnePayee+d.NewPayees:
		for i := range payee {
			payee[i] = byte(d.Uint32())
		}
		return d.account(), payee
	}
	payer = d.account()
	return payer, d.another(payer).Address
}

// amount draws from 1 to most.
func (d *draw) amount(most uint64) uint64 { return 1 + d.Uint64N(most) }

// chance is true with a probability in percent.
func (d *draw) chance(percent int) bool { return d.IntN(100) < percent }
