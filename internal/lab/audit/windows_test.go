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
	"harbor/internal/crosschain/provider"
	"harbor/internal/lab/stakemodel"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/storage/state"
)

// Each history has several windows of v0 in a row, with pauses, a move to version 4 of the rules, and votes on their length.
func TestAWindowThatFollowsAnotherHasOneOpening(t *testing.T) {
	doubted := 0
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 1))
		with, without := setsWithAndWithoutV0(t, random)
		lengths := []uint64{25, 40, 61, 81}
		window, moves := lengths[seed%4], random.Uint64N(100)
		c := app.NewRun(state.New().Draft()).Context("c/", app.Moment{Rules: chain.FairRules})
		a := &attendance{timeline: &timeline{moments: []moment{{set: with}}}}
		dutyAt := func(height uint64) (duty stakemodel.Duty) {
			duty.Seated, duty.Attended = a.deed("v0", height)
			duty.Window = a.windowAt(height)
			return duty
		}
		pausesEvery, attendsEvery := 10+random.IntN(200), 20+random.IntN(100)
		for height := uint64(1); height < 400; height++ {
			set, next, signers := a.timeline.newest().set, with, slices.Repeat([]byte{0xff}, (with.Len()+7)/8)
			if random.IntN(pausesEvery) == 0 {
				next = without
			}
			if set == with && random.IntN(attendsEvery) > 0 {
				signers[0] &^= 1
			}
			if before := window; random.IntN(100) == 0 {
				window = lengths[random.IntN(4)]
				rule.ChangeWindow(c, before, window)
			}
			if height >= moves {
				c.Rules = chain.StrictRules
			}
			record := attended{
				providerHeight: height - 1, signers: chain.Certificate{Signers: signers},
				recorder: without.Members()[random.IntN(without.Len())].Name, rules: c.Rules,
			}
			a.timeline.moments = append(a.timeline.moments, moment{set: next, settings: &chain.Settings{DowntimeWindow: window}})
			record.newest = height - 1
			a.records = append(a.records[:height-1], record, attended{newest: height})
			for _, report := range rule.Observe(c, &ledger.Attendance{
				Height: height, Time: chain.Time(height), ProviderHeight: height - 1, Signers: set, Certificate: &record.signers, Recorder: record.recorder,
			}, window, 0) {
				require.Equal(t, []uint64{uint64(report.FirstTime)}, a.narrow(&report, dutyAt), "seed %d, block %d", seed, height)
				if len(stakemodel.Openings(height, dutyAt)) > 1 {
					doubted++
				}
			}
		}
	}
	require.Greater(t, doubted, 50)
}

// Under version 3 of the rules a window outlives an unjailing. It counts for nothing, and the next one follows at once.
func TestTheAuditDemandsTheOnsetOfAnOwnWindowThatFollowsAnother(t *testing.T) {
	config := ledgertest.Config{Settings: ledgertest.Settings(), Stakes: ledgertest.Equal(7, 10_000), Rules: chain.FairRules}
	config.Settings.DowntimeWindow, config.Settings.DowntimeOutcome, config.Settings.UnbondingPeriod = 20, chain.OutcomeJail, 10*chain.Minute
	r := found(t, config)
	n := r.net
	n.Provider.Absent = []string{"v1"}
	n.Run(30 * chain.Second)
	n.Do("v1", provider.Unjail.With(provider.ValidatorName{Validator: "v1"}))
	n.Run(3 * chain.Second)
	n.Provider.MoveTo = chain.StrictRules
	n.Run(50 * chain.Second)
	r.take(t)
	require.Len(t, r.claims, 2)
	_, err := r.audit()
	require.NoError(t, err)

	r.take(t)
	claim := &r.claims[0]
	events := r.ledgers[chain.ProviderName].all[claim.BanHeight-1].ownEvents()
	onset := slices.Index(events, chain.Event{Kind: provider.EventProven, Subject: fmt.Sprint("v1/downtime/", claim.ProviderHeight)})
	require.Less(t, claim.ProviderHeight, claim.BanHeight-2)
	events[onset].Kind, claim.ProviderHeight = "nothing", claim.BanHeight-2
	r.requireViolation(t, OnePenalty, "its penalty ignores that")
}
