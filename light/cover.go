package light

import (
	"math/big"
	"slices"

	"harbor/chain"
)

// A Liable reports whether set is the provider's after a block, and its stake can still be slashed.
// It answers at once, and is false until that is proven.
type Liable func(providerHeight uint64, set *chain.Set) bool

// Covers reports whether every quorum of set holds over a third of trusted, so that Verify would
// pass whatever set certifies. It errs toward false, by less than one member's power.
func Covers(trusted, set *chain.Set) bool {
	return trusted.Hash() == set.Hash() || CoversAmong(trusted, set, func(v chain.Validator) (int, bool) { return trusted.ByKey(v.Key) })
}

// CoversAmong is Covers where the caller says which members of set count, and as which seat of trusted.
func CoversAmong(trusted, set *chain.Set, seatOf func(chain.Validator) (seat int, counts bool)) bool {
	type member struct{ power, trusted int64 }
	members := make([]member, set.Len())
	for i, v := range set.Members() {
		members[i].power = int64(v.Power)
		if index, counts := seatOf(v); counts {
			members[i].trusted = int64(trusted.Members()[index].Power)
		}
	}
	// The worst quorum starts with those who bring the least trust for their power.
	slices.SortFunc(members, func(a, b member) int { return product(a.trusted, b.power).Cmp(product(b.trusted, a.power)) })
	lacking, held := int64(2*set.Power()/3+1), uint64(0)
	for _, m := range members {
		taken := min(m.power, lacking)
		share := product(m.trusted, taken)
		held += share.Div(share, big.NewInt(m.power)).Uint64()
		lacking -= taken
	}
	return trusted.IsOverThird(held)
}

func product(a, b int64) *big.Int { return new(big.Int).Mul(big.NewInt(a), big.NewInt(b)) }
