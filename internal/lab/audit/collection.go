package audit

import (
	"bytes"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// slowestCollection is the fewest holders that a slash may be collected from in one block.
const slowestCollection = 50

// floorOf returns floor(fraction × amount).
func floorOf(fraction chain.Fraction, amount uint64) uint64 {
	product := new(big.Int).Mul(new(big.Int).SetUint64(amount), big.NewInt(int64(fraction)))
	return product.Quo(product, big.NewInt(1_000_000)).Uint64()
}

// A collection is what each holder owes for one slash.
type collection struct {
	offender       string
	providerHeight uint64
	// owed holds the shares that are still to pay, and firm counts those that must be paid in full.
	owed map[chain.Address]share
	firm int
	// moves holds where each holder redelegated to since providerHeight.
	moves                   map[move]bool
	blocksAllowed, deadline uint64
}

type share struct {
	amount uint64
	// mayFallShort means that another slash has taken from the holder since, so it may have less left.
	mayFallShort bool
}

type move struct {
	holder chain.Address
	to     string
}

// newCollection gives each holder, in order of address, the rise in the slash of the running total.
func newCollection(offender *validator, providerHeight uint64, fraction chain.Fraction, chargedAt map[chain.Address]uint64) *collection {
	held := offender.after(providerHeight)
	c := &collection{
		offender: offender.Name, providerHeight: providerHeight, owed: map[chain.Address]share{}, moves: map[move]bool{},
		blocksAllowed: uint64(len(held) / slowestCollection),
	}
	var running, slashed uint64
	for _, holder := range slices.SortedFunc(maps.Keys(held), func(a, b chain.Address) int { return bytes.Compare(a[:], b[:]) }) {
		running += held[holder]
		if rise := floorOf(fraction, running) - slashed; rise > 0 {
			slashed += rise
			c.owed[holder], c.firm = share{amount: rise}, c.firm+1
			if chargedAt[holder] > providerHeight {
				c.excuse(holder)
			}
		}
	}
	for _, change := range offender.journal {
		if change.height > providerHeight && change.to != "" {
			c.moves[move{change.holder, change.to}] = true
		}
	}
	return c
}

// excuse lets a holder pay less than its share.
func (c *collection) excuse(holder chain.Address) {
	if s, owes := c.owed[holder]; owes && !s.mayFallShort {
		c.owed[holder], c.firm = share{s.amount, true}, c.firm-1
	}
}

// A payment is one holder's share, while events say which of its funds it came from.
type payment struct {
	*collection
	holder chain.Address
	// unplaced is what no event has accounted for yet.
	unplaced uint64
}

func (p *payment) checkWhole() error {
	if p.unplaced > 0 {
		return fmt.Errorf("%d of the charge to %v came from none of its stake", p.unplaced, p.holder)
	}
	return nil
}

// collect checks one holder's share.
func (p *penalties) collect(b *block, event chain.Event) error {
	if err := p.paying.checkWhole(); err != nil {
		return err
	}
	holder := event.From
	i := slices.IndexFunc(p.open, func(o *penalty) bool {
		return o.validator == event.Subject && o.collection != nil && o.owed[holder].amount > 0
	})
	if i < 0 {
		return fmt.Errorf("%v is charged %d for %s, and owes nothing", holder, event.Amount, event.Subject)
	}
	c := p.open[i].collection
	if s := c.owed[holder]; event.Amount > s.amount || event.Amount < s.amount && !s.mayFallShort {
		return fmt.Errorf("%v is charged %d for %s, and its share is %d", holder, event.Amount, event.Subject, s.amount)
	}
	for _, o := range p.open {
		if o.collection != nil {
			o.excuse(holder)
		}
	}
	delete(c.owed, holder)
	p.chargedAt[holder], p.paying = b.Height, payment{c, holder, event.Amount}
	p.checked++
	return nil
}

// take checks that a part of a share comes from where the liable stake could be, and takes it
// from the book. How a holder's share is spread over those places is the provider's choice.
func (p *penalties) take(b *block, event chain.Event) error {
	paying := &p.paying
	if event.From != paying.holder || event.Amount > paying.unplaced || paying.collection == nil {
		return fmt.Errorf("%d is taken from the stake of %v beyond any charge", event.Amount, event.From)
	}
	name, left, _ := strings.Cut(event.Subject, "/")
	v, err := p.inbox.book.named(name)
	if err != nil {
		return err
	}
	if name != paying.offender && !paying.moves[move{event.From, name}] {
		return fmt.Errorf("%v pays for %s with its stake with %s, which never backed the offence", event.From, paying.offender, name)
	}
	paying.unplaced -= event.Amount
	p.inbox.book.total -= event.Amount
	if event.Kind == provider.EventChargedBond {
		return v.apply(change{height: b.Height, holder: event.From, out: event.Amount})
	}
	height, err := strconv.ParseUint(left, 10, 64)
	if err != nil || height <= paying.providerHeight {
		return fmt.Errorf("%v pays with stake that left at height %q, not after provider block %d", event.From, left, paying.providerHeight)
	}
	return v.reduceExit(event.From, height, event.Amount)
}
