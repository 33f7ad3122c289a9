package audit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/codec"
)

// election checks that the provider's next set is the top of the book, and extends the timeline.
type election struct {
	counter
	book     *book
	assembly *assembly
	timeline *timeline
}

func (e *election) check(b *block) error {
	before := e.timeline.newest()
	e.assembly.decide(b, before.set)
	set, err := elect(e.book, before.set, e.assembly.settings.MaxValidators)
	switch {
	case err != nil:
		return err
	case set.Hash() != b.NextSigners:
		return errors.New("the next signers are not the eligible validators with the most stake, each with its stake as power")
	case b.Log != before.log && b.Log.Length != before.log.Length+1:
		return fmt.Errorf("the update log went from %d entries to %d", before.log.Length, b.Log.Length)
	case set.Hash() == before.set.Hash():
		set = before.set
	case b.Log == before.log:
		return errors.New("the set changed and no update tells the consumers")
	}
	e.timeline.moments = append(e.timeline.moments, moment{b.hash, b.Time, b.Log, set, e.assembly.settings, b.rules})
	return nil
}

func elect(b *book, sitting *chain.Set, seats uint64) (*chain.Set, error) {
	var candidates []chain.Validator
	for _, v := range b.validators {
		if v.Power > 0 && !v.banned && !v.jailed && !v.left {
			candidates = append(candidates, v.Validator)
		}
	}
	if len(candidates) == 0 {
		// The last validator keeps its seat, whatever it has done.
		for _, member := range sitting.Members() {
			candidates = append(candidates, b.validators[member.Name].Validator)
		}
		seats = 1
	}
	slices.SortFunc(candidates, func(a, b chain.Validator) int {
		return cmp.Or(cmp.Compare(b.Power, a.Power), strings.Compare(a.Name, b.Name))
	})
	candidates[0].Power = max(candidates[0].Power, 1)
	return chain.NewSet(candidates[:min(seats, uint64(len(candidates)))])
}

// pool checks that the provider holds exactly the funds that the book says are staked, and that
// its own state at a late height gives every holder what the book does.
type pool struct {
	counter
	book    *book
	funds   *funds
	account chain.Address
	late    *statement
	// gifts is what users paid in before chain.FairRules refused that. It stays there, and is nobody's stake.
	gifts uint64
}

// giftsIn reads payments from the signed operations, so that a delegation which takes too much is no gift.
func (p *pool) giftsIn(b *block) (sum uint64) {
	for i, tx := range b.txs {
		for _, operation := range tx.Operations {
			if paid := paymentOf(operation); b.results[i].Failure == "" && paid.To == p.account {
				sum += paid.Amount
			}
		}
	}
	for _, event := range b.ownEvents() {
		if event.Kind == chain.EventTransfer && event.From == chain.Abroad && event.To == p.account {
			sum += event.Amount
		}
	}
	return sum
}

// paymentOf returns what an operation pays in the provider's currency, which may be nothing.
func paymentOf(operation chain.Operation) payments.Payment {
	switch operation.Kind {
	case payments.Pay.Kind():
		if paid, err := codec.DecodeShared[payments.Payment](operation.Body); err == nil {
			return paid
		}
	case app.PayAsset.Kind():
		if paid, err := codec.DecodeShared[app.AssetPayment](operation.Body); err == nil && paid.Asset == chain.ProviderID {
			return payments.Payment{To: paid.To, Amount: paid.Amount}
		}
	}
	return payments.Payment{}
}

func (p *pool) check(b *block) error {
	if b.rules < chain.FairRules {
		p.gifts += p.giftsIn(b)
	}
	if held := p.funds.balances.of(p.account); held != p.book.total+p.gifts {
		return fmt.Errorf("the pool of stake holds %d, and all stake adds up to %d, besides %d of gifts", held, p.book.total, p.gifts)
	}
	if p.late == nil || p.late.height != b.Height {
		return nil
	}
	var total uint64
	for name, delegators := range p.late.delegators {
		v, err := p.book.named(name)
		if err != nil {
			return err
		}
		for _, d := range delegators {
			var unbonding uint64
			for _, e := range v.exits[d.Account] {
				unbonding += e.amount
			}
			if d.Amount != v.bonded[d.Account] || d.Unbonding != unbonding {
				return fmt.Errorf("%v has %d bonded to %s and %d unbonding, where its history gives %d and %d",
					d.Account, d.Amount, name, d.Unbonding, v.bonded[d.Account], unbonding)
			}
			total += d.Amount + d.Unbonding
		}
	}
	if total != p.book.total {
		return fmt.Errorf("the state's holders have %d in all, where their history gives %d", total, p.book.total)
	}
	return nil
}
