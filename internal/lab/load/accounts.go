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
	count  int
	derive func(index int) chain.PrivateKey
	// derived keeps the first accounts, which are the most popular.
	derived []atomic.Pointer[Account]
}

const mostKept = 1_000_000

// NewAccounts describes count accounts, of which derive gives each one's key.
func NewAccounts(count int, derive func(index int) chain.PrivateKey) *Accounts {
	return &Accounts{count, derive, make([]atomic.Pointer[Account], min(count, mostKept))}
}

// first returns so many of the accounts.
func (a *Accounts) first(count int) *Accounts { return &Accounts{count, a.derive, a.derived} }

// Len returns the number of accounts.
func (a *Accounts) Len() int { return a.count }

// At returns the account of an index.
func (a *Accounts) At(index int) *Account {
	kept := new(atomic.Pointer[Account])
	if index < len(a.derived) {
		kept = &a.derived[index]
	}
	account := kept.Load()
	if account == nil {
		key := a.derive(index)
		account = &Account{key, key.Address()}
		kept.Store(account)
	}
	return account
}

// Traffic says which accounts a load uses. The zero value draws funded ones by Zipf's law.
type Traffic struct {
	// Uniform makes every account as popular as any other. That is the worst case for a node's cache.
	Uniform bool
	// NewPayees is the share of payments that go to an account which has never been used.
	NewPayees chain.Fraction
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
	if d.accounts.At(index).Address == than.Address {
		index = (index + 1) % d.accounts.Len()
	}
	return d.accounts.At(index)
}

// payee draws another account, or now and then a new one. Nobody has the key of that.
func (d *draw) payee(payer *Account) (payee chain.Address) {
	if d.NewPayees == 0 || d.Uint64N(uint64(chain.Whole)) >= uint64(d.NewPayees) {
		return d.another(payer).Address
	}
	for i := range payee {
		payee[i] = byte(d.Uint32())
	}
	return payee
}

// amount draws from 1 to most.
func (d *draw) amount(most uint64) uint64 { return 1 + d.Uint64N(most) }

// chance is true with a probability in percent.
func (d *draw) chance(percent int) bool { return d.IntN(100) < percent }
