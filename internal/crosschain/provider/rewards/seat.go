package rewards

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/validators"
)

// A seat is the terms on which a validator's stake earns. Out of the set, its Power is 0.
type seat struct {
	Operator   chain.Address
	Power      uint64
	Commission chain.Fraction
	Offset     vector
}

var (
	seats = app.NewMap[validators.Number, seat]("seat")
	// nextReview is when some seat's commission next changes.
	nextReview = app.NewCell[chain.Time]("seat-review")
)

// holdersWeight is the part of the index that each unit of stake gets.
func (s *seat) holdersWeight() number {
	if s.Power == 0 {
		return number{}
	}
	return number{low: uint64(chain.Whole - s.Commission)}
}

func (s *seat) operatorsWeight() number { return product(s.Power, uint64(s.Commission)) }

// takeIndex returns what a unit of stake with the validator has earned. It uses up the seat's Offset.
func (s *seat) takeIndex(index vector) vector {
	s.Offset.add(index, s.holdersWeight())
	return s.Offset
}

// reseat brings the seats in line with a new set, and with the commissions.
func reseat(c *app.Context, index vector, previous, next *chain.Set) {
	due := nextReview.Get(c)
	if next == previous && c.Time < due {
		return
	}
	for _, member := range previous.Members() {
		if _, stays := next.ByName(member.Name); !stays {
			changeSeat(c, index, validators.Get(c, member.Name), 0, 0)
		}
	}
	soonest := chain.EndOfTime
	for _, member := range next.Members() {
		v := validators.Get(c, member.Name)
		commission := CommissionOf(c, v.Number)
		changeSeat(c, index, v, v.Stake, commission.At(c.Time))
		soonest = min(soonest, commission.NextRise(c.Time))
	}
	if soonest != due {
		nextReview.Set(c, soonest)
	}
}

func changeSeat(c *app.Context, index vector, v *validators.Record, power uint64, commission chain.Fraction) {
	before, _ := seats.Get(c, v.Number)
	if before.Power == power && before.Commission == commission {
		return
	}
	after := seat{v.Operator, power, commission, before.Offset}
	after.Offset.reweigh(index, before.holdersWeight(), after.holdersWeight())
	seats.Set(c, v.Number, after)

	key := offsetKey{v.Operator, v.Number}
	offset, _ := offsets.Get(c, key)
	offset.reweigh(index, before.operatorsWeight(), after.operatorsWeight())
	offsets.Set(c, key, offset)
}
