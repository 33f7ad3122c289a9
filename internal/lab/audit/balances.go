package audit

import (
	"bytes"
	"iter"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/storage/state"
)

// balances are those of a state, with some changes on top. Only the changes take memory.
type balances struct {
	stored *balanceList
	// view shows the rest of that state.
	view    *app.View
	changed map[chain.Address]uint64
}

func balancesIn(version *state.Version, stored *balanceList) balances {
	return balances{stored, app.NewUnmeteredView(version, app.Namespace, app.Moment{}), map[chain.Address]uint64{}}
}

func (b balances) of(account chain.Address) uint64 {
	if balance, isChanged := b.changed[account]; isChanged {
		return balance
	}
	return b.stored.of(account)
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
		storedApart(a.stored, b.stored, yield)
	}
}

// storedApart goes through two lists side by side, and yields the accounts whose balances differ.
func storedApart(a, b *balanceList, yield func(chain.Address) bool) {
	next := 0
	for account, balance := range a.all {
		var otherBalance uint64
		for ; next < b.len(); next++ {
			other, held := b.at(next)
			if order := bytes.Compare(other[:], account[:]); order == 0 {
				otherBalance = held
			} else if order > 0 {
				break
			} else if !yield(other) {
				return
			}
		}
		if otherBalance != balance && !yield(account) {
			return
		}
	}
	for ; next < b.len(); next++ {
		if other, _ := b.at(next); !yield(other) {
			return
		}
	}
}
