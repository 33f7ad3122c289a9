package attendance_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/attendance"
	"harbor/internal/ledger"
	"harbor/internal/storage/state"
)

const window = 100

// What the validator v0 does in one block.
const (
	present = iota
	absent
	outside
)

type counter struct {
	draft          *state.Draft
	context        *app.Context
	with, without  *chain.Set
	start          chain.Time
	height, window uint64
	// recorders is how many validators, from v1 on, lead in turn.
	recorders uint64
	reports   []chain.Downtime
}

func newCounter(t require.TestingT, validators int) *counter {
	return newCounterOn(t, validators, chain.NewestRules)
}

func newCounterOn(t require.TestingT, validators int, rules uint32) *counter {
	members := make([]chain.Validator, validators)
	for i := range members {
		members[i] = chain.Validator{Name: fmt.Sprintf("v%d", i), Power: 1, Key: chain.PublicKey{byte(i)}}
	}
	with, err := chain.NewSet(members)
	require.NoError(t, err)
	without, err := chain.NewSet(members[1:])
	require.NoError(t, err)
	draft := state.New().Draft()
	return &counter{draft: draft, context: app.NewRun(draft).Context("c/", app.Moment{Rules: rules}), window: window, with: with, without: without, recorders: uint64(validators - 1)}
}

// run observes blocks in which v0 does one thing and the others attend.
func (c *counter) run(blocks, deed int) {
	set := c.with
	if deed == outside {
		set = c.without
	}
	certificate := &chain.Certificate{Signers: make([]byte, (set.Len()+7)/8)}
	for i := range certificate.Signers {
		certificate.Signers[i] = 0xff
	}
	if deed == absent {
		certificate.Signers[0] &^= 1
	}
	for range blocks {
		c.height++
		record := &ledger.Attendance{Height: c.height, Time: chain.Time(c.height), ProviderHeight: 2 * c.height, Signers: set, Certificate: certificate}
		record.Recorder = fmt.Sprintf("v%d", 1+c.height%c.recorders)
		c.reports = append(c.reports, attendance.Observe(c.context, record, c.window, c.start)...)
	}
}

func TestNoReportComesBeforeAWholeWindowOfDuty(t *testing.T) {
	c := newCounter(t, 150)
	c.run(499, outside)
	c.run(window-1, absent)
	require.Empty(t, c.reports)
	c.run(1, absent)
	require.Equal(t, []chain.Downtime{{Validator: "v0", FirstProviderHeight: 1000, FirstTime: 500, Height: 599, ProviderHeight: 1198}}, c.reports)
}

func TestFivePercentIsEnoughAndLessIsNot(t *testing.T) {
	for attended, reports := range map[int]int{4: 1, 5: 0} {
		c := newCounter(t, 4)
		c.run(window-attended-2, absent)
		c.run(attended, present)
		c.run(2, absent)
		require.Len(t, c.reports, reports)
	}
}

func TestAWindowShowsWhatThePenaltyCounts(t *testing.T) {
	c := newCounter(t, 4)
	open := func() attendance.Window {
		return attendance.WindowOf(app.NewView(c.draft, "c/", app.Moment{Height: c.height + 1}), "v0")
	}
	c.run(7, present)
	require.Zero(t, open())
	for i := range uint64(3) {
		c.run(24, absent)
		require.Equal(t, attendance.Window{Missed: 24 * (i + 1), Attended: i}, open())
		c.run(1, present)
		require.Equal(t, attendance.Window{Missed: 24 * (i + 1), Attended: i + 1}, open())
	}
	c.run(2, present)
	require.Zero(t, open())
}

func TestLeavingTheSetOnlyPausesAWindow(t *testing.T) {
	for _, stint := range []int{1, 7, window - 1} {
		for _, away := range []int{1, 3 * window} {
			c, served := newCounter(t, 150), 0
			for ; len(c.reports) == 0 && served <= window; served++ {
				if served%stint == 0 {
					c.run(away, outside)
				}
				c.run(1, absent)
			}
			require.Equal(t, window, served)
			require.Equal(t, chain.Time(away+1), c.reports[0].FirstTime)
		}
	}
}

func TestAValidatorThatComesBackMendedIsNotReported(t *testing.T) {
	c := newCounter(t, 4)
	c.run(window-1, absent)
	c.run(50, outside)
	c.run(5, present)
	c.run(window-1, absent)
	require.Empty(t, c.reports)
}

func TestAPausedWindowKeepsItsLengthWhenTheSettingFalls(t *testing.T) {
	c := newCounter(t, 4)
	c.run(10, absent)
	attendance.ChangeWindow(c.context, 2*window, window)
	c.run(5, outside)
	c.run(2*window-11, absent)
	require.Empty(t, c.reports)
	c.run(1, absent)
	require.Len(t, c.reports, 1)
}

func TestTheWordOfAThirdReportsNobody(t *testing.T) {
	c := newCounter(t, 9)
	c.run(10, absent)
	c.run(1, present)
	c.recorders = 3
	for range 10 {
		c.run(window, absent)
		c.run(1, outside)
	}
	require.Empty(t, c.reports)
	c.recorders = 4
	c.run(4, absent)
	require.Len(t, c.reports, 1)
}

func TestBeforeFairRulesLeavingTheSetEndsAWindow(t *testing.T) {
	c := newCounterOn(t, 4, chain.AssetRules)
	c.run(window-1, absent)
	c.run(1, outside)
	c.run(window-1, absent)
	require.Empty(t, c.reports)
}

func TestNoWindowBeginsBeforeTheStart(t *testing.T) {
	c := newCounter(t, 4)
	c.start = 250
	c.run(349, absent)
	require.Len(t, c.reports, 1)
	require.Equal(t, c.start, c.reports[0].FirstTime)
}

func TestTheStateChangesOnlyWhenSomeoneComesOrGoes(t *testing.T) {
	c := newCounter(t, 150)
	empty := c.draft.Root()
	c.run(10, present)
	require.Equal(t, empty, c.draft.Root())
	c.run(60, absent)
	watching := c.draft.Root()
	c.run(30, absent)
	require.Equal(t, watching, c.draft.Root())
}

func TestTheStateOfALongWindowStaysUntilItsHearing(t *testing.T) {
	c := newCounter(t, 150)
	c.run(1, absent)
	attendance.ChangeWindow(c.context, 10*window, window)
	c.run(1, absent)
	watching := c.draft.Root()
	c.run(4*window, absent)
	require.Equal(t, watching, c.draft.Root())
}

func TestEveryReportIsTrueAndNoWholeOutageIsMissed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rules := rapid.SampledFrom([]uint32{chain.AssetRules, chain.FairRules}).Draw(t, "rules")
		c, deeds := newCounterOn(t, 4, rules), []int{outside}
		for range rapid.IntRange(1, 30).Draw(t, "runs") {
			deed := rapid.SampledFrom([]int{present, present, absent, absent, absent, outside}).Draw(t, "deed")
			blocks := rapid.IntRange(1, map[int]int{present: 6, absent: 130, outside: 2}[deed]).Draw(t, "blocks")
			before := len(c.reports)
			c.run(blocks, deed)
			for range blocks {
				deeds = append(deeds, deed)
			}
			if deed == absent && blocks >= window {
				require.Greater(t, len(c.reports), before)
			}
		}
		for _, report := range c.reports {
			count := map[int]int{}
			for _, deed := range deeds[report.FirstTime : report.Height+1] {
				count[deed]++
			}
			require.Less(t, count[present], 5)
			require.GreaterOrEqual(t, count[present]+count[absent], window)
			if rules < chain.FairRules {
				require.Equal(t, chain.Time(report.Height-window+1), report.FirstTime)
				require.Zero(t, count[outside])
			}
		}
	})
}

func BenchmarkBlockOf150(b *testing.B) {
	c := newCounter(b, 150)
	c.run(1, absent)
	b.ResetTimer()
	c.run(b.N, absent)
}
