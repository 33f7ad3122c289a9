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

// leastForInstalments is the fewest changes of stake with which a holder may pay one share in several charges.
const leastForInstalments = 400

// floorOf returns floor(fraction × amount).
func floorOf(fraction chain.Fraction, amount uint64) uint64 {
	return scaled(amount, uint64(fraction), 1_000_000)
}

// scaled returns floor(amount × numerator ÷ denominator).
func scaled(amount, numerator, denominator uint64) uint64 {
	product := new(big.Int).Mul(new(big.Int).SetUint64(amount), new(big.Int).SetUint64(numerator))
	return product.Quo(product, new(big.Int).SetUint64(denominator)).Uint64()
}

// lastCharges says when a holder last paid, toward which penalty, and when last toward any other.
type lastCharges struct {
	toward       *penalty
	last, before uint64
}

func (l lastCharges) apartFrom(o *penalty) (height uint64) {
	if l.toward == o {
		return l.before
	}
	return l.last
}

// A collection is what each holder owes for one slash.
type collection struct {
	offender       string
	providerHeight uint64
	// owed holds the shares that are still to pay, and firm counts those that must be paid in full.
	owed map[chain.Address]share
	firm int
	// Stake that was bonded after liableSince or later may pay, and moves holds where its holders redelegated to.
	liableSince             uint64
	moves                   map[move]bool
	blocksAllowed, deadline uint64
}

// noteMoves makes the stake since a height liable.
func (c *collection) noteMoves(offender *validator, since uint64) {
	c.liableSince, c.moves = since, map[move]bool{}
	c.noteNewMoves(offender, since+1)
}

func (c *collection) noteNewMoves(offender *validator, from uint64) {
	for _, change := range slices.Backward(offender.journal) {
		if change.height < from {
			return
		}
		if change.to != "" {
			c.moves[move{change.holder, change.to}] = true
		}
	}
}

func inOrder(held map[chain.Address]uint64) []chain.Address {
	return slices.SortedFunc(maps.Keys(held), func(a, b chain.Address) int { return bytes.Compare(a[:], b[:]) })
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
// What it has paid toward the penalty already counts, and what is left of the slash is spread in
// proportion over what the holders then lack.
func (p *penalties) newCollection(o *penalty, providerHeight uint64) *collection {
	offender := p.inbox.book.validators[o.validator]
	held := offender.after(providerHeight)
	c := &collection{
		offender: offender.Name, providerHeight: providerHeight, owed: map[chain.Address]share{},
		blocksAllowed: uint64(len(held) / slowestCollection),
	}
	holders := inOrder(held)
	lacks := make([]uint64, len(holders))
	var running, slashed, lacking uint64
	for i, holder := range holders {
		running += held[holder]
		whole := floorOf(o.fraction, running) - slashed
		lacks[i] = whole - min(whole, o.paid[holder])
		slashed, lacking = slashed+whole, lacking+lacks[i]
	}
	left := slashed
	for _, amount := range o.paid {
		left -= amount
	}
	var passed, spread uint64
	for i, holder := range holders {
		if lacks[i] == 0 {
			continue
		}
		passed += lacks[i]
		rise := scaled(left, passed, lacking) - spread
		spread += rise
		// Under version 1 the provider kept no payments. It may credit one that had too little left in full.
		unsure := o.oldRules && o.raises > 0 && o.othersTook
		if unsure {
			rise = lacks[i]
		}
		if rise == 0 {
			continue
		}
		c.owed[holder], c.firm = share{amount: rise}, c.firm+1
		if unsure || p.charged[holder].apartFrom(o) > providerHeight {
			c.excuse(holder)
			o.othersTook = o.othersTook || o.raises == 0
		}
	}
	c.noteMoves(offender, providerHeight)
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
	toward, c := p.open[i], p.open[i].collection
	s := c.owed[holder]
	inPart := event.Amount < s.amount && b.rules >= chain.FairRules && p.inbox.book.changesBy(holder) >= leastForInstalments
	if event.Amount > s.amount || event.Amount < s.amount && !s.mayFallShort && !inPart {
		return fmt.Errorf("%v is charged %d for %s, and its share is %d", holder, event.Amount, event.Subject, s.amount)
	}
	for _, o := range p.open {
		if o.collection != nil && (o != toward || !inPart) {
			o.excuse(holder)
			o.othersTook = o.othersTook || o != toward && o.raises == 0
		}
	}
	if c.owed[holder] = (share{s.amount - event.Amount, s.mayFallShort}); !inPart {
		delete(c.owed, holder)
	}
	toward.paid[holder] += event.Amount
	p.charged[holder], p.paying = lastCharges{toward, b.Height, p.charged[holder].apartFrom(toward)}, payment{c, holder, event.Amount}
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
	if err != nil || height <= paying.liableSince {
		return fmt.Errorf("%v pays with stake that left at height %q, not after provider block %d", event.From, left, paying.liableSince)
	}
	return v.reduceExit(event.From, height, event.Amount)
}
