package audit

import (
	"bytes"
	"encoding/binary"
	"iter"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/storage/state"
)

var balancePrefix = []byte(app.BankNamespace + "/")

// balances are those of a state, with some changes on top. Only the changes take memory.
type balances struct {
	state   *state.Version
	view    *app.View
	changed map[chain.Address]uint64
}

func balancesIn(version *state.Version) balances {
	return balances{version, app.NewUnmeteredView(version, app.Namespace, app.Moment{}), map[chain.Address]uint64{}}
}

func (b balances) of(account chain.Address) uint64 {
	if balance, isChanged := b.changed[account]; isChanged {
		return balance
	}
	return b.view.Balance(account)
}

// stored yields the state's balances in order, without the changes and without those of 0. A view would search for each.
func (b balances) stored(yield func(chain.Address, uint64) bool) {
	for key, value := range b.state.Entries {
		account, isBalance := bytes.CutPrefix(key, balancePrefix)
		if balance, _ := binary.Uvarint(value); isBalance && balance > 0 && !yield(chain.Address(account), balance) {
			return
		}
	}
}

// withoutBalances copies the rest of a state into memory.
func withoutBalances(version *state.Version) (*state.Version, error) {
	rest := state.NewBuilder()
	for key, value := range version.Entries {
		if bytes.HasPrefix(key, balancePrefix) {
			continue
		}
		if err := rest.Add(key, value); err != nil {
			return nil, err
		}
	}
	return rest.Tree().Pin(), nil
}

// mayDiffer yields every account that two sets of balances do not agree on, among others.
func mayDiffer(a, b balances) iter.Seq[chain.Address] {
	return func(yield func(chain.Address) bool) {
		for _, changed := range []map[chain.Address]uint64{a.changed, b.changed} {
			for account := range changed {
				if !yield(account) {
					return
				}
			}
		}
		storedApart(a, b, yield)
	}
}

// storedApart goes through two states side by side, and yields the accounts whose stored balances differ.
func storedApart(a, b balances, yield func(chain.Address) bool) {
	next, stop := iter.Pull2(b.stored)
	defer stop()
	other, otherBalance, more := next()
	for account, balance := range a.stored {
		for ; more && bytes.Compare(other[:], account[:]) < 0; other, otherBalance, more = next() {
			if !yield(other) {
				return
			}
		}
		if more && other == account && otherBalance == balance {
			other, otherBalance, more = next()
		} else if !yield(account) {
			return
		}
	}
	for more && yield(other) {
		other, _, more = next()
	}
}
