package audit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	rule "harbor/internal/crosschain/attendance"
	"harbor/internal/lab/stakemodel"
	"harbor/internal/ledger"
	"harbor/internal/storage/state"
)

// setsWithAndWithoutV0 have unequal powers, and v0 in the first seat.
func setsWithAndWithoutV0(t *testing.T, random *rand.Rand) (with, without *chain.Set) {
	members := make([]chain.Validator, []int{4, 7, 70, 80, 90, 100}[random.IntN(6)])
	for i := range members {
		members[i] = chain.Validator{Name: fmt.Sprint("v", i), Power: 10 + random.Uint64N(3), Key: chain.PublicKey{byte(i)}}
	}
	with, err := chain.NewSet(slices.Clone(members))
	require.NoError(t, err)
	without, err = chain.NewSet(members[1:])
	require.NoError(t, err)
	return with, without
}

// Each history is one window of v0. The audit must accept a report at the block where the rule makes it, and at no earlier one.
func TestTheAuditEndsAWindowAndFindsItsOnsetExactlyAsTheRuleDoes(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		with, without := setsWithAndWithoutV0(t, random)
		window := []uint64{25, 61, 81, 101}[seed%4]
		if seed%100 == 0 {
			window = hearingBlocks + 50
		}
		c := app.NewRun(state.New().Draft()).Context("c/", app.Moment{Rules: chain.StrictRules})
		a := &attendance{timeline: new(timeline)}
		pausesEvery, attendsEvery, phase := 10+random.IntN(int(window)), 20+random.Uint64N(12), random.Uint64N(32)
		for height := uint64(1); height < 2*window; height++ {
			set, signers := with, slices.Repeat([]byte{0xff}, (with.Len()+7)/8)
			if height > 1 && random.IntN(pausesEvery) == 0 {
				set = without
			} else if height == 1 || (height+phase)%attendsEvery > 0 {
				signers[0] &^= 1
			}
			record := attended{
				providerHeight: height - 1, signers: chain.Certificate{Signers: signers},
				recorder: without.Members()[int(height)%without.Len()].Name, rules: chain.StrictRules,
			}
			a.timeline.moments = append(a.timeline.moments, moment{set: set, settings: &chain.Settings{DowntimeWindow: window}})
			a.records = append(a.records[:height-1], record, attended{})
			reports := rule.Observe(c, &ledger.Attendance{
				Height: height, Time: chain.Time(height), ProviderHeight: height - 1, Signers: set, Certificate: &record.signers, Recorder: record.recorder,
			}, window, 0)
			if set == without {
				continue
			}
			report := &chain.Downtime{Validator: "v0", FirstTime: 1, Height: height, ProviderHeight: height - 1}
			c.Height = height + 1
			if len(reports) == 0 && rule.WindowOf(&c.View, "v0") == (rule.Window{}) {
				break
			}
			err := a.confirm(report, []uint64{1}, chain.StrictRules)
			require.Equal(t, len(reports) > 0, err == nil, "seed %d, block %d: %v", seed, height, err)
			if err != nil {
				continue
			}
			onset, _ := rule.Onset(c, &reports[0])
			require.Equal(t, &onset.ProviderHeight, a.onset(report, 1), "seed %d", seed)
			require.Equal(t, onset.ProviderHeight+1, stakemodel.Onset(1, height, func(height uint64) stakemodel.Duty {
				seated, attended := a.deed("v0", height)
				return stakemodel.Duty{Seated: seated, Attended: attended, Window: window}
			}), "seed %d", seed)
			if onset.ProviderHeight > 0 {
				seen["a later onset"]++
			}
			if !a.isWitnessed(report, 1) {
				seen["an end by the count of misses"]++
			}
			break
		}
	}
	require.Len(t, seen, 2, "%v", seen)
}

func TestTheAuditDemandsAConsumersExactOnset(t *testing.T) {
	a := &attendance{timeline: new(timeline)}
	set, _ := setsWithAndWithoutV0(t, rand.New(rand.NewPCG(0, 0)))
	for height := range uint64(41) {
		signers := make([]byte, (set.Len()+7)/8)
		if height == 2 {
			signers[0] = 1
		}
		a.timeline.moments = append(a.timeline.moments, moment{set: set, settings: &chain.Settings{DowntimeWindow: 40}})
		a.records = append(a.records, attended{time: chain.Time(height), providerHeight: height, signers: chain.Certificate{Signers: signers}, rules: chain.StrictRules})
	}
	window := chain.Downtime{Validator: "v0", Height: 40, ProviderHeight: 39}
	require.NoError(t, a.confirmOnset(&outage{window, new(uint64(3))}))
	for _, onset := range []*uint64{nil, new(uint64(0)), new(uint64(4))} {
		require.ErrorContains(t, a.confirmOnset(&outage{window, onset}), "began on the stake of provider block 3")
	}
}
