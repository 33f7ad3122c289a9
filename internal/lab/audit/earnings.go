package audit

import (
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strconv"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// earnings follows every unit that enters the provider's fee pool, until someone claims it. It takes from
// a block's events how much that shares out, and works out who has earned it and what each claim must pay.
type earnings struct {
	counter
	book     *book
	timeline *timeline
	pots     map[chain.Asset]*feePot
	// rates are the commissions that operators have asked for.
	rates map[string]askedRate
}

// A feePot counts what is earned in grains, of which a unit has 10^22.
type feePot struct {
	// waiting has come and is not shared out, and must be by the block dueBy.
	waiting, dueBy uint64
	// carried is what dividing left over, in millions of grains.
	carried big.Int
	// perStake is what a unit of stake with each validator has earned since the founding.
	perStake grains[string]
	// besides is what a holder has earned with a validator, less its present stake × perStake.
	besides grains[earner]
}

// An earner without a validator has the fraction that its last claim left.
type earner struct {
	holder    chain.Address
	validator string
}

type grains[K comparable] map[K]*big.Int

func (g grains[K]) of(key K) *big.Int {
	if g[key] == nil {
		g[key] = new(big.Int)
	}
	return g[key]
}

func multiple(n *big.Int, factor uint64) *big.Int {
	return new(big.Int).Mul(n, new(big.Int).SetUint64(factor))
}

var (
	millionsPerUnit = big.NewInt(1e16)
	grainsPerUnit   = multiple(millionsPerUnit, 1e6)
)

const assetsPerClaim = 64

type askedRate struct {
	from, to chain.Fraction
	at       chain.Time
}

func newEarnings(stake *book, t *timeline, first *statement) *earnings {
	e := &earnings{counter{invariant: Rewards}, stake, t, map[chain.Asset]*feePot{}, map[string]askedRate{}}
	e.pot(chain.ProviderID).waiting = first.balances.of(chain.FeePool)
	return e
}

func (e *earnings) pot(asset chain.Asset) *feePot {
	if e.pots[asset] == nil {
		e.pots[asset] = &feePot{perStake: grains[string]{}, besides: grains[earner]{}}
	}
	return e.pots[asset]
}

func (e *earnings) rate(validator string, now chain.Time) chain.Fraction {
	asked, changed := e.rates[validator]
	if !changed {
		return 10 * chain.Percent
	}
	return min(asked.to, asked.from+chain.Fraction(min(now.Since(asked.at)/chain.Day, 100))*chain.Percent)
}

// check comes after the book has the block's changes of stake. Nothing is earned until the end of a
// block, so their order among its claims does not matter.
func (e *earnings) check(b *block) error {
	e.followStake(b.Height)
	now, err := e.timeline.at(b.Height)
	if err != nil {
		return err
	}
	for i, result := range b.results {
		due := map[chain.Asset]uint64{}
		if i < len(b.txs) && result.Failure == "" {
			if err := e.transact(b, b.txs[i], due); err != nil {
				return err
			}
		}
		paid := map[chain.Asset]bool{}
		for _, event := range result.Events {
			asset, moves := assetMoved(event)
			if moves && event.To == chain.FeePool {
				p := e.pot(asset)
				longest := uint64((15*chain.Second + now.settings.TrustPeriod) / now.settings.BlockInterval)
				p.waiting, p.dueBy = p.waiting+event.Amount, max(p.dueBy, b.Height+longest)
			}
			if moves && event.From == chain.FeePool {
				if i == len(b.txs) || event.To != b.txs[i].Sender || event.Amount > due[asset] {
					return fmt.Errorf("the fee pool paid %d of asset %d to %v, which had %d to claim", event.Amount, asset, event.To, due[asset])
				}
				due[asset], paid[asset] = due[asset]-event.Amount, true
			}
			if event.Kind == provider.EventFeesShared {
				if err := e.share(event, now.set, b.Time); err != nil {
					return err
				}
			}
		}
		for _, asset := range slices.Sorted(maps.Keys(due)) {
			if b.rules >= chain.FairRules && len(paid) >= assetsPerClaim && !paid[asset] {
				// A full claim leaves other assets whole, for the next.
				left := e.pot(asset).besides.of(earner{holder: b.txs[i].Sender})
				left.Add(left, multiple(grainsPerUnit, due[asset]))
			} else if due[asset] > 0 {
				return fmt.Errorf("the claim %v paid %d too little of asset %d", result.Tx, due[asset], asset)
			}
		}
	}
	return e.checkNoneWaits(b, now.set)
}

// assetMoved returns the asset whose balances an event of the provider changes, if it changes any.
func assetMoved(event chain.Event) (_ chain.Asset, moves bool) {
	if event.Kind == chain.EventAssetMoved {
		return assetOf(event), true
	}
	return chain.ProviderID, changesBalance(event)
}

func assetOf(event chain.Event) chain.Asset {
	id, _ := strconv.ParseUint(event.Subject, 10, 32) // A Subject that is no id stands for the provider's, and that does not add up.
	return chain.Asset(id)
}

func (e *earnings) followStake(height uint64) {
	for name, v := range e.book.validators {
		for i := len(v.journal) - 1; i >= 0 && v.journal[i].height == height; i-- {
			for _, p := range e.pots {
				if c, past := v.journal[i], p.perStake[name]; past != nil {
					besides := p.besides.of(earner{c.holder, name})
					besides.Add(besides, multiple(past, c.out)).Sub(besides, multiple(past, c.in))
				}
			}
		}
	}
}

// transact adds to due what the transaction's claims must pay.
func (e *earnings) transact(b *block, tx *chain.Tx, due map[chain.Asset]uint64) (err error) {
	for _, operation := range tx.Operations {
		switch operation.Kind {
		case provider.Claim.Kind():
			err = with(operation, func(claim provider.RewardClaim) error {
				e.claim(tx.Sender, claim.Validators, due)
				return nil
			})
		case provider.SetCommission.Kind():
			err = with(operation, func(change provider.CommissionChange) error {
				if v := e.book.validators[change.Validator]; v == nil || v.Operator != tx.Sender {
					return fmt.Errorf("%v set the commission of %s, and is not its operator", tx.Sender, change.Validator)
				}
				if asked, changed := e.rates[change.Validator]; !changed || asked.to != change.Rate {
					e.rates[change.Validator] = askedRate{e.rate(change.Validator, b.Time), change.Rate, b.Time}
				}
				return nil
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *earnings) claim(holder chain.Address, named []string, due map[chain.Asset]uint64) {
	e.checked++
	for asset, p := range e.pots {
		sum := p.besides.of(earner{holder: holder})
		for name, past := range p.perStake {
			at, bonded := earner{holder, name}, e.book.validators[name].bonded[holder]
			if (bonded > 0 || p.besides[at] != nil) && (len(named) == 0 || slices.Contains(named, name)) {
				present := multiple(past, bonded)
				sum.Add(sum, p.besides.of(at)).Add(sum, present)
				p.besides[at] = present.Neg(present)
			}
		}
		units, _ := new(big.Int).QuoRem(sum, grainsPerUnit, sum)
		due[asset] += units.Uint64()
	}
}

func (e *earnings) share(event chain.Event, set *chain.Set, now chain.Time) error {
	p := e.pot(assetOf(event))
	if event.Amount > p.waiting {
		return fmt.Errorf("it shares out %d of asset %s, where only %d has come", event.Amount, event.Subject, p.waiting)
	}
	e.checked++
	p.waiting -= event.Amount
	each := multiple(millionsPerUnit, event.Amount)
	each.QuoRem(each.Add(each, &p.carried), new(big.Int).SetUint64(set.Power()), &p.carried)
	for _, member := range set.Members() {
		rate := e.rate(member.Name, now)
		past, commission := p.perStake.of(member.Name), p.besides.of(earner{member.Operator, member.Name})
		past.Add(past, multiple(each, uint64(chain.Whole-rate)))
		commission.Add(commission, multiple(multiple(each, member.Power), uint64(rate)))
	}
	return nil
}

// checkNoneWaits allows for the first rules, and for a last validator with no stake to pay.
func (e *earnings) checkNoneWaits(b *block, set *chain.Set) error {
	for asset, p := range e.pots {
		if b.rules < chain.AssetRules || e.book.validators[set.Members()[0].Name].Power == 0 {
			p.dueBy++
		} else if p.waiting > 0 && b.Height > p.dueBy {
			return fmt.Errorf("%d of asset %d has not been shared out", p.waiting, asset)
		}
	}
	return nil
}
