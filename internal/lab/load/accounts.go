package load

import (
	"math/rand/v2"
	"sync/atomic"

	"harbor/chain"
)

// An Account is a key that the load signs with.
type Account struct {
	Key     chain.PrivateKey
	Address chain.Address
}

// Accounts are the funded accounts of a network. A key is derived when it is first used, since a
// million take many seconds and a short load touches few of them.
type Accounts struct {
	derive  func(index int) chain.PrivateKey
	derived []atomic.Pointer[Account]
}

// NewAccounts describes count accounts, of which derive gives each one's key.
func NewAccounts(count int, derive func(index int) chain.PrivateKey) *Accounts {
	return &Accounts{derive, make([]atomic.Pointer[Account], count)}
}

// Len returns the number of accounts.
func (a *Accounts) Len() int { return len(a.derived) }

// At returns the account of an index.
func (a *Accounts) At(index int) *Account {
	account := a.derived[index].Load()
	if account == nil {
		key := a.derive(index)
		account = &Account{key, key.Address()}
		a.derived[index].Store(account)
	}
	return account
}

// A draw makes the random choices of one mix.
type draw struct {
	*rand.Rand
	accounts *Accounts
	zipf     *rand.Zipf
	// validators are those that take delegations.
	validators []string
}

// zipfExponent makes the busiest of a million accounts send about an eighth of all transactions.
const zipfExponent = 1.1

func newDraw(rng *rand.Rand, accounts *Accounts, validators []string) *draw {
	return &draw{rng, accounts, rand.NewZipf(rng, zipfExponent, 1, uint64(accounts.Len()-1)), validators}
}

// account draws by popularity.
func (d *draw) account() *Account { return d.accounts.At(int(d.zipf.Uint64())) }

// another draws by popularity among all accounts but one.
func (d *draw) another(than *Account) *Account {
	index := int(d.zipf.Uint64())
	if d.accounts.At(index).Address == than.Address {
		index = (index + 1) % d.accounts.Len()
	}
	return d.accounts.At(index)
}

// amount draws from 1 to most.
func (d *draw) amount(most uint64) uint64 { return 1 + d.Uint64N(most) }

// chance is true with a probability in percent.
func (d *draw) chance(percent int) bool { return d.IntN(100) < percent }
