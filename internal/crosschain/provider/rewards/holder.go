package rewards

import (
	"cmp"
	"iter"
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/ledgers"
	"harbor/internal/crosschain/provider/validators"
)

// ErrNothingEarned refuses a claim that would pay nothing.
var ErrNothingEarned = app.NewFailure("no_rewards")

// An offsetKey with no Validator holds the fractions of a unit that the holder's last claim left.
type offsetKey struct {
	Holder    chain.Address
	Validator validators.Number
}

// offsets are apart from the holdings, which clients of release 0.1.0 must still be able to decode. A
// holder has none until its stake first changes after a fee.
var offsets = app.NewMap[offsetKey, vector]("o")

// Restake keeps what a holder has earned with a validator as its bonded stake changes.
func Restake(c *app.Context, validator validators.Number, holder chain.Address, before, after uint64) {
	if c.Rules < Rules {
		return
	}
	index := indexCell.Get(c)
	if len(index) == 0 {
		return
	}
	s, _ := seats.Get(c, validator)
	key := offsetKey{holder, validator}
	offset, _ := offsets.Get(c, key)
	offset.reweigh(s.takeIndex(index), number{low: before}, number{low: after})
	offsets.Set(c, key, offset)
}

// HintRestake names what Restake touches for the sender.
func HintRestake(h *app.Hints, validator validators.Number) {
	offsets.Hint(h, offsetKey{h.Sender, validator})
}

// Sources yields, in order and from first on, the validators with which an account may have earned
// something although it has no stake with them.
func Sources(s app.State, holder chain.Address, first validators.Number) iter.Seq[validators.Number] {
	return func(yield func(validators.Number) bool) {
		for key := range offsets.Within(s, offsetKey{holder, max(first, 1)}, 1) {
			if !yield(key.Validator) {
				return
			}
		}
	}
}

// A Reward is whole units of one asset.
type Reward struct {
	Asset  chain.Asset
	Amount uint64
}

// Earnings adds up what one account has earned, validator by validator.
type Earnings struct {
	holder     chain.Address
	index, sum vector
}

// NewEarnings starts from nothing.
func NewEarnings(s app.State, holder chain.Address) *Earnings {
	return &Earnings{holder: holder, index: indexCell.Get(s)}
}

// AddFractions adds what the account's last claim left.
func (e *Earnings) AddFractions(s app.State) {
	fractions, _ := offsets.Get(s, offsetKey{Holder: e.holder})
	e.sum.add(fractions, number{low: 1})
}

// Add adds what the account has earned with a validator, to which it has so much bonded.
func (e *Earnings) Add(s app.State, validator validators.Number, bonded uint64) {
	e.add(s, validator, bonded)
}

// add returns the offset at which the account would have earned nothing, or nil if it is not earning there.
func (e *Earnings) add(s app.State, validator validators.Number, bonded uint64) (cleared vector) {
	offset, _ := offsets.Get(s, offsetKey{e.holder, validator})
	terms, _ := seats.Get(s, validator)
	if bonded > 0 {
		cleared.reweigh(terms.takeIndex(e.index), number{}, number{low: bonded})
	}
	if terms.Operator == e.holder && terms.Power > 0 {
		cleared.reweigh(e.index, number{}, terms.operatorsWeight())
	}
	e.sum.add(offset, number{low: 1})
	e.sum.reweigh(cleared, number{}, number{low: 1})
	return cleared
}

// Take is Add for a claim, after which the account has earned nothing with that validator.
func (e *Earnings) Take(c *app.Context, validator validators.Number, bonded uint64) {
	key := offsetKey{e.holder, validator}
	if cleared := e.add(c, validator, bonded); cleared != nil {
		offsets.Set(c, key, cleared)
	} else {
		offsets.Delete(c, key)
	}
}

// Rewards returns the whole units of the sum, in order of asset.
func (e *Earnings) Rewards(s app.State) []Reward {
	rewards, _ := e.split(potsCell.Get(s))
	return rewards
}

// Weight is about the work of adding one validator, which grows with the assets.
func (e *Earnings) Weight() int { return 4 + 2*(len(e.index)/256) }

func (e *Earnings) split(all pots) (rewards []Reward, fractions vector) {
	fractions.extend(e.sum.len())
	for i := range e.sum.len() {
		units, fraction := e.sum.at(i).split()
		if fractions.set(i, fraction); units > 0 {
			rewards = append(rewards, Reward{all[i].Asset, units})
		}
	}
	slices.SortFunc(rewards, func(a, b Reward) int { return cmp.Compare(a.Asset, b.Asset) })
	return rewards, fractions
}

// AssetsPerClaim bounds the assets that one claim pays, from version 3 of the rules. It is twice as many
// as can have a running ledger.
const AssetsPerClaim = 2 * chain.MaxLedgers

// lastInTurn is the last asset that a holder was paid by a claim that left some.
var lastInTurn = app.NewMap[chain.Address, chain.Asset]("claim-turn")

// putInTurn puts the currencies of running ledgers first. The others take turns from one claim to the next,
// so that no dust keeps any from being paid.
func (e *Earnings) putInTurn(c *app.Context, rewards []Reward) {
	running := map[chain.Asset]bool{chain.ProviderID: true}
	for _, r := range ledgers.Consumers(c) {
		running[ledgers.CurrencyOf(c, r.ID)] = true
	}
	last, _ := lastInTurn.Get(c, e.holder)
	turn := func(r Reward) int {
		switch {
		case running[r.Asset]:
			return 0
		case r.Asset > last:
			return 1
		}
		return 2
	}
	slices.SortStableFunc(rewards, func(a, b Reward) int { return turn(a) - turn(b) })
	lastInTurn.Set(c, e.holder, rewards[AssetsPerClaim-1].Asset)
}

// Pay ends a claim. It moves the whole units of all that was taken to the account, and keeps for it the
// fractions and the assets that one claim has no room for.
func (e *Earnings) Pay(c *app.Context) error {
	e.AddFractions(c)
	all := potsCell.Get(c)
	rewards, fractions := e.split(all)
	if len(rewards) == 0 {
		return ErrNothingEarned.Because("the account has not earned a whole unit since its last claim")
	}
	if c.Rules >= chain.FairRules && len(rewards) > AssetsPerClaim {
		e.putInTurn(c, rewards)
		places := all.places()
		for _, later := range rewards[AssetsPerClaim:] {
			fractions.set(places[later.Asset], e.sum.at(places[later.Asset]))
		}
		rewards = rewards[:AssetsPerClaim]
	}
	for _, reward := range rewards {
		if err := c.TransferAsset(chain.FeePool, e.holder, reward.Asset, reward.Amount); err != nil {
			return err
		}
		all.of(reward.Asset).Held -= reward.Amount
		c.Emit(assetEvent(EventClaim, e.holder, reward.Asset, reward.Amount))
	}
	potsCell.Set(c, all)
	offsets.Set(c, offsetKey{Holder: e.holder}, fractions)
	return nil
}
