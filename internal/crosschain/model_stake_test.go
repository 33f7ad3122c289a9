package crosschain

import (
	"maps"
	"slices"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

type position struct{ holder, validator string }

// A place is where units of stake are: bonded if left is 0, or unbonding since that block.
type place struct {
	position
	left uint64
}

type move struct {
	from           position
	to             string
	height, amount uint64
}

// books say where every unit on the provider is.
type books struct {
	// holders are in order of address.
	holders   []string
	liquid    map[string]uint64
	bonded    map[position]uint64
	unbonding map[place]uint64
	moves     []move
	// losses[holder][h] is what the slashes of block h burned.
	losses map[string]map[uint64]uint64
	supply uint64
}

func newBooks(holders []string) books {
	b := books{
		liquid: map[string]uint64{}, bonded: map[position]uint64{}, unbonding: map[place]uint64{},
		losses: map[string]map[uint64]uint64{},
		holders: slices.SortedFunc(slices.Values(holders), func(a, b string) int {
			first, second := ledgertest.Address(a), ledgertest.Address(b)
			return slices.Compare(first[:], second[:])
		}),
	}
	for _, holder := range holders {
		b.liquid[holder], b.losses[holder] = ledgertest.Funds, map[uint64]uint64{}
		b.supply += ledgertest.Funds
	}
	return b
}

func stakeOf(bonded map[position]uint64, validator string) (stake uint64) {
	for p, amount := range bonded {
		if p.validator == validator {
			stake += amount
		}
	}
	return stake
}

func (b *books) lostAfter(holder string, height uint64) (lost uint64) {
	for at, amount := range b.losses[holder] {
		if at > height {
			lost += amount
		}
	}
	return lost
}

// minus stops at zero.
func minus(a, b uint64) uint64 { return a - min(a, b) }

// An intent is what a transaction asks for. Kind is that of its operation.
type intent struct {
	kind string
	position
	to     string
	amount uint64
}

// transact checks that a transaction had to end as it did, or might, and applies it.
func (m *model) transact(i intent, failure string) {
	var must, may bool
	switch i.kind {
	case provider.Delegate.Kind():
		may = m.standings[i.validator].banned
	case provider.Undelegate.Kind():
		must = i.amount > m.bonded[i.position]
	case provider.Redelegate.Kind():
		least, most := m.stillMoving(i.position)
		must = i.amount > minus(m.bonded[i.position], least)
		may = i.amount > minus(m.bonded[i.position], most) || m.standings[i.to].banned
	case provider.Unjail.Kind():
		s := m.standings[i.validator]
		must = !s.jailed || s.banned
		may = s.jailed && s.open[provider.OffenceDowntime].slashHeight >= m.height()
	}
	if failure != "" {
		require.True(m.t, must || may, "block %d failed %+v with %s", m.height(), i, failure)
		m.seen["failed "+i.kind]++
		return
	}
	require.False(m.t, must, "block %d allowed %+v", m.height(), i)
	m.seen[i.kind]++
	switch i.kind {
	case provider.Delegate.Kind():
		m.liquid[i.holder] -= i.amount
		m.bonded[i.position] += i.amount
	case provider.Undelegate.Kind():
		m.bonded[i.position] -= i.amount
		m.unbonding[place{i.position, m.height()}] += i.amount
	case provider.Redelegate.Kind():
		m.bonded[i.position] -= i.amount
		m.bonded[position{i.holder, i.to}] += i.amount
		m.moves = append(m.moves, move{i.position, i.to, m.height(), i.amount})
	case provider.Unjail.Kind():
		m.standings[i.validator].unjail(m.height())
	}
}

// stillMoving bounds the units of a position that came by a redelegation above the horizon. It is a
// range because nothing says which units an undelegation takes first.
func (m *model) stillMoving(p position) (least, most uint64) {
	for _, mv := range m.moves {
		if (position{mv.from.holder, mv.to}) == p && mv.height > m.horizon {
			most += mv.amount
		}
	}
	least = minus(most, m.lostAfter(p.holder, m.horizon))
	for at, amount := range m.unbonding {
		if at.position == p {
			least = minus(least, amount)
		}
	}
	return least, most
}

// mayHoldStakeOf reports whether a place can hold units that backed a penalty's offence.
func (m *model) mayHoldStakeOf(at place, p *penalty) bool {
	backed := position{at.holder, p.validator}
	switch {
	case m.past[p.providerHeight].bonded[backed] == 0:
		return false
	case at.validator == p.validator:
		return at.left == 0 || at.left > p.providerHeight
	}
	return slices.ContainsFunc(m.moves, func(mv move) bool {
		return mv.from == backed && mv.to == at.validator && mv.height > p.providerHeight && (at.left == 0 || at.left >= mv.height)
	})
}

// reconcile pays what is due and compares every holder's funds with the provider's. What a holder
// loses is fixed, and so are the places that may pay it, but not the split among them; the model
// checks the provider's split and then adopts it.
func (m *model) reconcile(slashes []*penalty) {
	liable := func(at place) bool {
		return slices.ContainsFunc(slashes, func(p *penalty) bool { return m.mayHoldStakeOf(at, p) })
	}
	for _, holder := range m.holders {
		actual := m.placesOf(holder)
		var lost, due, dueAndLiable uint64
		for at, amount := range m.expectedPlacesOf(holder) {
			if at.left != 0 && at.left <= m.horizon {
				delete(m.unbonding, at)
				m.seen["payouts"]++
				if due += amount; liable(at) {
					dueAndLiable += amount
				}
				continue
			}
			if actual[at] != amount {
				require.True(m.t, actual[at] < amount && liable(at), "after block %d, %+v holds %d and not %d", m.height(), at, actual[at], amount)
				lost += amount - actual[at]
				m.charged(at, actual[at], slashes)
			}
			delete(actual, at)
		}
		require.Empty(m.t, actual, "after block %d these should be paid or absent", m.height())

		paid := m.network.Provider.Balance(holder) - m.liquid[holder]
		require.True(m.t, paid <= due && due-paid <= dueAndLiable, "block %d paid %s %d of %d", m.height(), holder, paid, due)
		m.liquid[holder] += paid
		lost += due - paid
		m.checkLoss(holder, lost, slashes)
		if lost > 0 {
			m.losses[holder][m.height()] = lost
			m.supply -= lost
		}
	}
	m.checkSupply()
}

func (m *model) charged(at place, remains uint64, slashes []*penalty) {
	kind := "charges on bonded stake"
	if at.left == 0 {
		m.bonded[at.position] = remains
	} else {
		m.unbonding[at], kind = remains, "charges on unbonding stake"
	}
	if !slices.ContainsFunc(slashes, func(p *penalty) bool { return p.validator == at.validator }) {
		kind += " that was redelegated"
	}
	m.seen[kind]++
}

func (m *model) expectedPlacesOf(holder string) map[place]uint64 {
	places := maps.Clone(m.unbonding)
	for p, amount := range m.bonded {
		places[place{position: p}] = amount
	}
	maps.DeleteFunc(places, func(at place, _ uint64) bool { return at.holder != holder })
	return places
}

func (m *model) placesOf(holder string) map[place]uint64 {
	places := map[place]uint64{}
	for request := (&provider.StakeRequest{Account: ledgertest.Address(holder)}); request != nil; {
		page := ledgertest.Ask(m.network.Provider, provider.StakeQuery, *request)
		for _, d := range page.Delegations {
			places[place{position: position{holder, d.Validator}}] += d.Amount
		}
		for _, w := range page.Withdrawals {
			places[place{position{holder, w.Validator}, w.Height}] += w.Amount
		}
		request = page.Next
	}
	return places
}

func (m *model) checkSupply() {
	var staked uint64
	for _, amount := range m.bonded {
		staked += amount
	}
	for _, amount := range m.unbonding {
		staked += amount
	}
	require.Equal(m.t, staked, ledgertest.Ask(m.network.Provider, app.Balance, app.BalanceRequest{Account: provider.StakePool}))
	require.Equal(m.t, m.supply, ledgertest.Ask(m.network.Provider, app.Supply, struct{}{}))
}
