package audit

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/knownbug"
	"harbor/internal/ledger/ledgertest"
)

func foundWithCloseSlashes(t *testing.T, rules uint32) *recording {
	config := ledgertest.Config{Settings: ledgertest.Settings(), Stakes: ledgertest.Equal(7, 10_000), Consumers: []string{"quill", "tessel"}, Rules: rules}
	config.Settings.DowntimeWindow, config.Settings.DowntimeSlash, config.Settings.DoubleSignSlash = 10, 10*chain.Percent, 11*chain.Percent
	return found(t, config)
}

// outgrownBan bans v1, and brings a report of downtime that the ban excuses. A larger one is then on its way.
func outgrownBan(t *testing.T) *recording {
	r := foundWithCloseSlashes(t, chain.NewestRules)
	n, quill, tessel := r.net, r.net.Consumer("quill"), r.net.Consumer("tessel")
	trifle := quill.DoubleSign("v1", 1)
	n.Do("bob", delegate("v1", 500))
	n.Run(3 * chain.Second)
	quill.Cut = true
	n.Do("bob", undelegate("v1", 500))
	n.Do("alice", delegate("v1", 5000))
	n.Run(3 * chain.Second)
	tessel.Cut, quill.Absent, tessel.Absent = true, []string{"v1"}, []string{"v1"}
	n.Provider.Offer(trifle)
	n.Run(15 * chain.Second)
	quill.Cut = false
	n.Run(5 * chain.Second)
	tessel.Cut = false
	return r
}

func TestTheAuditNoticesAnExcusedReportThatALaterPenaltyForgets(t *testing.T) {
	r := outgrownBan(t)
	r.net.Run(15 * chain.Second)
	r.take(t)
	_, err := r.audit()
	require.NoError(t, err)

	r.take(t)
	b, _ := r.ledgers[chain.ProviderName].find(t, provider.OffenceDowntime)
	own := &b.results[len(b.txs)]
	isProven := func(e chain.Event) bool { return e.Kind == provider.EventProven }
	// The report that opens the penalty comes first.
	excused := slices.IndexFunc(own.Events, isProven) + 1
	require.True(t, isProven(own.Events[excused]))
	own.Events, r.certified = slices.Delete(own.Events, excused, excused+1), true
	_, err = r.audit()
	require.ErrorContains(t, err, "its penalty ignores that")
}

func TestTheAuditNoticesAnExcusedReportThatOutweighsTheBan(t *testing.T) {
	r := outgrownBan(t)
	// The record ends before the slash, so that no balance gives the doctoring away.
	r.net.RunUntil(15*chain.Second, func() bool {
		return len(ledgertest.Ask(r.net.Provider, provider.PenaltiesQuery, provider.PenaltiesRequest{}).Penalties) == 2
	})
	r.take(t)
	_, err := r.audit()
	require.NoError(t, err)

	r.take(t)
	b, _ := r.ledgers[chain.ProviderName].find(t, provider.OffenceDowntime)
	b.drop(provider.OffenceDowntime, provider.EventProven)
	r.claims = slices.DeleteFunc(r.claims, func(p provider.Penalty) bool { return p.Offence == provider.OffenceDowntime })
	r.certified = true
	_, err = r.audit()
	require.ErrorContains(t, err, "proved downtime of v1, and it goes unpunished")
}

// lateRaise fixes the slash of v1 on a trifle. One packet then brings graver evidence and a report of downtime, whose
// slash lies between the old one and the new. The record ends before the raise.
func lateRaise(t *testing.T, rules uint32) *recording {
	r := foundWithCloseSlashes(t, rules)
	n, quill := r.net, r.net.Consumer("quill")
	trifle := quill.DoubleSign("v1", 1)
	n.Do("alice", delegate("v1", 5000))
	n.Run(3 * chain.Second)
	quill.Cut = true
	n.Provider.Offer(trifle)
	quill.Offer(quill.DoubleSign("v1", quill.Head().Height))
	quill.Absent = []string{"v1"}
	n.Run(15 * chain.Second)
	quill.Cut = false
	n.Run(3 * chain.Second)
	return r
}

func TestARaiseThatWaitsForItsSweepExcusesDowntime(t *testing.T) {
	r := lateRaise(t, chain.NewestRules)
	r.net.Run(10 * chain.Second)
	r.take(t)
	require.Len(t, r.claims, 1)
	require.EqualValues(t, 1650, r.claims[0].Amount)
	_, err := r.audit()
	require.NoError(t, err)
}

// Blocks that were made under those rules must replay as they ran.
func TestUnderTheThirdRulesARaiseThatWaitsExcusesNothing(t *testing.T) {
	r := lateRaise(t, chain.FairRules)
	r.net.Run(10 * chain.Second)
	r.take(t)
	require.Len(t, r.claims, 2)
	_, err := r.audit()
	require.NoError(t, err)
}

func TestTheAuditNoticesAPenaltyForDowntimeThatTheBanExcuses(t *testing.T) {
	r := lateRaise(t, chain.NewestRules)
	r.take(t)
	var graver *block
	for b, err := range r.ledgers[chain.ProviderName].blocks {
		require.NoError(t, err)
		if b.count(provider.EventProven) > 0 {
			graver = b
		}
	}
	own := &graver.results[len(graver.txs)]
	own.Events = append(own.Events, chain.Event{Kind: provider.OffenceDowntime, Subject: "v1"})
	r.requireViolation(t, OnePenalty, "which its ban with a slash of 1650 excuses")
}

func TestAnExcusedOutageOfTheProvidersOwnMayJoinALaterPenalty(t *testing.T) {
	r := foundWithCloseSlashes(t, chain.NewestRules)
	n, quill := r.net, r.net.Consumer("quill")
	trifle := quill.DoubleSign("v1", 1)
	n.Do("alice", delegate("v1", 5000))
	n.Run(3 * chain.Second)
	quill.Cut, quill.Absent = true, []string{"v1"}
	n.Do("alice", undelegate("v1", 5000))
	n.Provider.Absent = []string{"v1"}
	// The ban comes in the last block of the window.
	n.Run(9 * chain.Second)
	n.Provider.Offer(trifle)
	n.Run(8 * chain.Second)
	quill.Cut = false
	n.Run(10 * chain.Second)
	r.take(t)
	ban, _ := r.ledgers[chain.ProviderName].find(t, provider.OffenceDoubleSign)
	b, _ := r.ledgers[chain.ProviderName].find(t, provider.OffenceDowntime)
	require.Contains(t, b.ownEvents(), chain.Event{Kind: provider.EventProven, Subject: fmt.Sprint("v1/downtime/", ban.Height-1)})
	_, err := r.audit()
	require.NoError(t, err)
}

// withOutageAmidASweep ends as the report of an outage sets off for the provider.
// Alice backs one double-sign and the outage, and bob the double-sign that brings the ban. One packet brings both of hers.
func withOutageAmidASweep(t *testing.T, inOutage uint64) *recording {
	r := foundWithCloseSlashes(t, chain.NewestRules)
	n, quill := r.net, r.net.Consumer("quill")
	n.Do("bob", delegate("v1", 5000))
	n.Run(3 * chain.Second)
	ofBob := quill.DoubleSign("v1", quill.Head().Height)
	n.Do("bob", undelegate("v1", 5000))
	n.Do("alice", delegate("v1", 5000))
	n.Run(3 * chain.Second)
	ofAlice := quill.DoubleSign("v1", quill.Head().Height)
	n.Do("alice", delegate("v1", inOutage-5000))
	n.Run(3 * chain.Second)
	quill.Cut, quill.Absent = true, []string{"v1"}
	quill.Offer(ofAlice)
	n.Provider.Offer(ofBob)
	n.Run(15 * chain.Second)
	quill.Cut = false
	return r
}

func TestDowntimeIsWeighedAgainstTheSumOfThePeaksThatASweepHasYetToFind(t *testing.T) {
	for inOutage, penalties := range map[uint64]int{8000: 1, 15_000: 2} {
		r := withOutageAmidASweep(t, inOutage)
		r.net.Run(30 * chain.Second)
		r.take(t)
		require.Len(t, r.claims, penalties)
		_, err := r.audit()
		require.NoError(t, err)
	}
}

// The record ends with the block that had to weigh the outage, and the doctored provider has not yet done so.
func TestDowntimeThatIsWeighedLateIsCaught(t *testing.T) {
	r := withOutageAmidASweep(t, 15_000)
	r.net.RunUntil(30*chain.Second, func() bool {
		return len(ledgertest.Ask(r.net.Provider, provider.PenaltiesQuery, provider.PenaltiesRequest{}).Penalties) == 2
	})
	r.take(t)
	_, err := r.audit()
	require.NoError(t, err)

	r.take(t)
	own := r.ledgers[chain.ProviderName]
	weighed, _ := own.find(t, provider.OffenceDowntime)
	require.Same(t, own.all[len(own.all)-1], weighed)
	weighed.drop(provider.OffenceDowntime, provider.EventProven)
	r.claims = slices.DeleteFunc(r.claims, func(p provider.Penalty) bool { return p.Offence == provider.OffenceDowntime })
	r.certified = true
	_, err = r.audit()
	knownbug.Expect(t, "audit-misses-late-penalty", func(t require.TestingT) { require.ErrorContains(t, err, "goes unpunished") })
}

// The provider rightly excuses this outage. An audit that is told of a higher slash for downtime must miss its penalty,
// though more evidence keeps a sweep of the ban waiting until the record ends.
func TestLaterEvidenceDoesNotPutOffTheDemandForAPenaltyForDowntime(t *testing.T) {
	r := foundWithCloseSlashes(t, chain.NewestRules)
	n, quill := r.net, r.net.Consumer("quill")
	var evidence []*chain.Delivery
	for range 12 {
		n.Do("bob", delegate("v1", 1))
		n.Run(2 * chain.Second)
		evidence = append(evidence, quill.DoubleSign("v1", quill.Head().Height))
	}
	quill.Cut, quill.Absent = true, []string{"v1"}
	n.Run(15 * chain.Second)
	n.Provider.Offer(evidence[:2]...)
	n.Step()
	quill.Cut = false
	for _, further := range evidence[2:] {
		n.Provider.Offer(further)
		n.Run(2 * chain.Second)
	}
	r.take(t)
	require.Len(t, r.claims, 1)
	_, err := r.audit()
	require.NoError(t, err)

	r.take(t)
	own := &r.ledgers[chain.ProviderName].record
	own.genesis = new(*own.genesis)
	var launches []launch
	for _, c := range n.Consumers {
		launches = append(launches, launch{c.ID(), c.Genesis.Name, c.Genesis.ProviderHeight, r.lineages[c.Genesis.Name]})
	}
	checkers, _, err := providerCheckers(own, launches, r.claims)
	require.NoError(t, err)
	own.genesis.Settings.DowntimeSlash = 50 * chain.Percent
	_, err = inspect(own, checkers)
	require.ErrorContains(t, err, "proved downtime of v1, and it goes unpunished")
}
