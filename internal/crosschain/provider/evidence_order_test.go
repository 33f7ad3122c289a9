package provider_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
)

var backers = []string{"v1", "alice", "bob", "carol"}

// A spree is v1's offences, and all that its test knows: who backed each with how much.
type spree struct {
	*world
	evidence []*chain.Delivery
	backing  []map[string]uint64
}

// newSpree lets the offender and its delegators move stake, in multiples of a unit, between offences on any ledger.
func newSpree(t *testing.T, seed, unit uint64, slash string) *spree {
	s := &spree{world: foundWorld(t, consumers("quill", "tessel"), setting("double_sign_slash", slash), setting("unbonding_period", "10m"))}
	random, held := rand.New(rand.NewPCG(seed, 0)), map[string]uint64{"v1": 1000}
	for range 2 + random.IntN(5) {
		for _, holder := range backers {
			// The operator keeps enough for its seat.
			spare := held[holder]
			if holder == "v1" {
				spare -= 200
			}
			out, in, refuge := unit*random.Uint64N(spare/unit+1), unit*(1+random.Uint64N(2000/unit)), ledgertest.Validator(2+random.IntN(3))
			var moves []chain.Operation
			if way := random.IntN(4); out > 0 && way > 0 {
				held[holder] -= out
				moves = [][]chain.Operation{
					{undelegate("v1", out)}, {redelegate("v1", refuge, out)}, {redelegate("v1", refuge, out), undelegate(refuge, (out+1)/2)},
				}[way-1]
			}
			if random.IntN(2) == 0 {
				held[holder], moves = held[holder]+in, append(moves, delegate("v1", in))
			}
			if len(moves) > 0 {
				s.Provider.Send(holder, moves...)
			}
		}
		s.Run(3 * chain.Second)
		scene := []*ledgertest.Ledger{s.Provider, s.Consumer("quill"), s.Consumer("tessel")}[random.IntN(3)]
		s.evidence, s.backing = append(s.evidence, scene.DoubleSign("v1", scene.Head().Height)), append(s.backing, maps.Clone(held))
	}
	return s
}

// wealth returns all that an account owns on the provider.
func (w *world) wealth(account string) uint64 {
	sum := w.Provider.Balance(account)
	for request := (&provider.StakeRequest{Account: ledgertest.Address(account)}); request != nil; {
		page := ledgertest.Ask(w.Provider, provider.StakeQuery, *request)
		for _, d := range page.Delegations {
			sum += d.Amount
		}
		for _, withdrawal := range page.Withdrawals {
			sum += withdrawal.Amount
		}
		request = page.Next
	}
	return sum
}

func (w *world) losses(account string) []provider.Loss {
	return ledgertest.Ask(w.Provider, provider.LossesQuery, provider.LossesRequest{Account: ledgertest.Address(account)}).Losses
}

// report brings the evidence in a random order, by either route and with copies, while holders flee. It
// returns what each has lost.
func (s *spree) report(random *rand.Rand) map[string]uint64 {
	lost := map[string]uint64{}
	for _, holder := range backers {
		lost[holder] = s.wealth(holder)
	}
	for _, i := range append(random.Perm(len(s.evidence)), random.IntN(len(s.evidence))) {
		route := s.Provider
		if id := s.evidence[i].Evidence.Ledger; id != chain.ProviderID && random.IntN(2) == 0 {
			route = s.Consumers[id-1]
		}
		route.Offer(s.evidence[i])
		holder := backers[random.IntN(len(backers))]
		if amount := s.bonded(holder, "v1") / 2; amount > 0 {
			s.Provider.Send(holder, []chain.Operation{undelegate("v1", amount), redelegate("v1", "v5", amount)}[random.IntN(2)])
		}
		s.Run(chain.Duration(random.IntN(9)) * chain.Second)
	}
	s.Run(10 * chain.Second)
	for _, holder := range backers {
		lost[holder] -= s.wealth(holder)
	}
	return lost
}

func TestEveryOrderOfEvidenceCostsEachHolderTheFractionOfTheMostThatItBacked(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			unit, percent := []uint64{20, 1}[seed%2], []uint64{5, 60, 100}[seed%3]
			for order := range uint64(5) {
				s := newSpree(t, seed, unit, fmt.Sprint(percent, "%"))
				lost := s.report(rand.New(rand.NewPCG(seed, 1+order)))
				var peaks, burned uint64
				for _, holder := range backers {
					var peak, rises uint64
					for _, held := range s.backing {
						peak, rises = max(peak, held[holder]), rises+min(held[holder], 1)
					}
					peaks, burned = peaks+peak, burned+lost[holder]
					if unit == 20 || peak == 0 {
						require.Equal(t, peak*percent/100, lost[holder], "%s, order %d", holder, order)
					} else {
						// The odd units of a share go to one holder or another, once for each offence at most.
						require.Less(t, max(100*lost[holder], peak*percent)-min(100*lost[holder], peak*percent), 100*rises, "%s, order %d", holder, order)
					}
					if listed := s.losses(holder); lost[holder] > 0 || len(listed) > 0 {
						require.Equal(t, []uint64{lost[holder], peak}, []uint64{listed[0].Amount, listed[0].Stake})
					}
				}
				got := s.onlyPenalty("v1")
				require.Equal(t, []uint64{peaks, peaks * percent / 100, burned, burned}, []uint64{got.Stake, burned, got.Amount, got.Burned}, "order %d", order)
				require.EqualValues(t, len(s.evidence), got.ProvenHeights)
				require.Len(t, slices.Concat(s.events(provider.EventBan), s.events(provider.EventSlash)), 2)
				for _, evidence := range s.evidence {
					require.ErrorIs(t, s.Provider.Try(evidence), ledger.ErrRedundant)
				}
			}
		})
	}
}
