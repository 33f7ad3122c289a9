package exam

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/host/devnet"
	"harbor/internal/lab/figures"
	"harbor/internal/lab/schedule"
)

// examOf has the hosts a0, a1, ... for the validators of region A, and a for its load.
func examOf(t *testing.T, placement string, counts ...int) *Exam {
	var text strings.Builder
	for i, region := range schedule.Regions {
		fmt.Fprintf(&text, "%s %s load\n", region, strings.ToLower(region))
		for j := range counts[i] {
			fmt.Fprintf(&text, "%s %s%d\n", region, strings.ToLower(region), j)
		}
	}
	hosts, err := ParseHosts(text.String())
	require.NoError(t, err)
	e := &Exam{
		Hosts: hosts, Placement: placement, Network: devnet.DefaultOptions(), BasePort: devnet.DefaultBasePort,
		Rates: map[string]float64{"quill": 1}, Calm: 40 * time.Second, Outage: 30 * time.Second, Faults: AllFaults, ProfilePhase: CalmPhase,
	}
	e.Network.Uneven = true
	return e
}

func TestTheScheduleOf150ValidatorsIsFixed(t *testing.T) {
	for placement, want := range map[string]struct {
		largest string
		farCut  float64
	}{schedule.Near: {"a0 b0 c0 a1 b1 a2 c1 b2", 0.23}, schedule.Far: {"c0 b0 a0 a1 b1 a2 c1 b2", 0.31}} {
		e := examOf(t, placement, 60, 50, 40)
		require.NoError(t, e.Settle())
		largest, phases := strings.Fields(want.largest), e.Phases()
		require.Equal(t, largest, e.Schedule().Validators[:8])
		require.Equal(t, largest[:1], phases[1].Fault.Hosts)
		require.Equal(t, largest[1:], phases[3].Fault.Hosts)
		require.Len(t, phases[6].Fault.Hosts, 41)
		require.InDelta(t, want.farCut, phases[6].Fault.Power, 0.01)
		var spans []string
		for _, p := range phases {
			spans = append(spans, fmt.Sprint(p.Name, " ", p.To-p.From))
		}
		require.Equal(t, "calm 40, leader-cut 32, leader-back 15, frozen 32, thawed 15, loss 22, region-cut 22, region-back 32", strings.Join(spans, ", "))
	}
}

func TestAnExamThatCannotBeHeldIsRefused(t *testing.T) {
	require.ErrorContains(t, examOf(t, schedule.Near, 5, 5, 5).Settle(), "need 6 hosts in region A, 5 in B and 4 in C")
	require.ErrorContains(t, examOf(t, schedule.Far, 6, 5, 4).Settle(), "region-cut would take out 34% of the power")
	for cause, spoil := range map[string]func(*Exam){
		"near or far":             func(e *Exam) { e.Placement = "middle" },
		"needs one host for the":  func(e *Exam) { e.Hosts = e.Hosts[1:] },
		`no ledger "mint"`:        func(e *Exam) { e.Rates["mint"] = 5 },
		"must be above 0":         func(e *Exam) { e.Rates["quill"] = 0 },
		`no fault "flood"`:        func(e *Exam) { e.Faults = []string{"flood"} },
		`no validator "v15"`:      func(e *Exam) { e.Profiled = []string{"v15"} },
		`no phase "loss"`:         func(e *Exam) { e.Faults, e.ProfilePhase = nil, "loss" },
		"--calm must be from 1s ": func(e *Exam) { e.Calm = 0 },
	} {
		e := examOf(t, schedule.Near, 6, 5, 4)
		spoil(e)
		require.ErrorContains(t, e.Settle(), cause)
	}
}

func playing(t *testing.T, phases ...string) *Exam {
	e := examOf(t, schedule.Near, 6, 5, 4)
	var err error
	e.Played, err = schedule.Named(phases, schedule.Options{Burst: 9000, LeadIn: LeadIn})
	require.NoError(t, err)
	return e
}

func TestEachHostIsToldItsOwnPartOfAFault(t *testing.T) {
	e := playing(t, "cable-cut", "healed", "unheard", "healed", "wrong-clocks", "links-cut", "burst")
	require.NoError(t, e.Settle())
	cable, unheard, clocks, links, burst := e.faults[0], e.faults[1], e.faults[2], e.faults[3], e.faults[4]
	require.Equal(t, []int{7, 37}, []int{cable.At, cable.Until})
	require.Equal(t, strings.Fields("a0 a1 a2 a3 a4 a5 a"), cable.Hosts)
	require.Equal(t, strings.Fields("cut c0 c1 c2 c3 c"), e.arguments(cable, "a1"))
	require.Empty(t, cable.Validators, "all can still reach a quorum")
	require.Equal(t, strings.Fields("unheard a0 c0 a1 a2 c1 a3 c2 a4 a5 c3 a c"), e.arguments(unheard, "b"))
	require.Equal(t, []string{"clock", "-700"}, e.arguments(clocks, clocks.Hosts[0]))
	for host, peers := range links.Peers {
		require.Contains(t, links.Peers[peers[0]], host)
	}
	require.Empty(t, burst.Hosts)
	var spans []string
	for _, p := range e.Phases() {
		spans = append(spans, p.Name+":"+p.Away)
	}
	require.Equal(t, "cable-cut: healed: unheard:B healed-2:B wrong-clocks: links-cut: burst:", strings.Join(spans, " "))
}

func TestAScheduleThatHostsCannotPlayIsRefused(t *testing.T) {
	require.ErrorContains(t, playing(t, "leaders-freeze").Settle(), "only the simulator")
	require.ErrorContains(t, playing(t, "calm:1500ms").Settle(), "whole seconds")
	e := playing(t, "cut")
	e.Played.Faults = append(e.Played.Faults, schedule.Fault{For: 3 * time.Second, Kind: schedule.Freeze, On: "v0"})
	require.ErrorContains(t, e.Settle(), "one fault at a time")
}

func TestHostsAreReadAsPeopleSaveThem(t *testing.T) {
	hosts, err := ParseHosts("\ufeff# Europe\r\na\tone.example  # big\r\n\r\nC two.example load")
	require.NoError(t, err)
	require.Equal(t, []Host{{"one.example", "A", false}, {"two.example", "C", true}}, hosts)
	for text, cause := range map[string]string{"one.example": "line 1", "A a\nD d": "line 2", "A a\nB a": "repeats", "A a lode": "line 1"} {
		_, err := ParseHosts(text)
		require.ErrorContains(t, err, cause)
	}
}

func TestAClockIsJudgedByTheShortestRoundTrip(t *testing.T) {
	l := &line{opened: time.Now()}
	// This clock is 70 ms ahead. The way out takes 40 ms, and the way back that and a queue.
	for i, roundTrip := range []time.Duration{380 * time.Millisecond, 80 * time.Millisecond, 170 * time.Millisecond} {
		sent := time.Duration(i) * time.Second
		l.hear(reply{Sent: sent, Now: l.opened.Add(sent - 30*time.Millisecond).UnixNano()}, l.opened.Add(sent+roundTrip))
	}
	require.Equal(t, 70*time.Millisecond, l.ahead())
}

func TestTheReportKeepsLedgersAndRegionsApart(t *testing.T) {
	const start = chain.Time(1_800_000_000_000)
	e := examOf(t, schedule.Near, 6, 5, 4)
	e.Faults = []string{Region}
	require.NoError(t, e.Settle())
	// Region C is to be cut off from 47 s to 67 s, but comes back 2 s late.
	wait := func(region, ledger string, at int) uint64 {
		switch {
		case region == "C" && at >= 46 && (at < 73 || ledger == "tessel" && at == 80):
			return 9000
		case region == "B" && ledger == "brightwater":
			return 250
		default:
			return 100
		}
	}
	papers := &Papers{exam: e, start: start, results: map[string]*Result{}, summaries: map[string]*figures.Summary{}}
	for _, region := range schedule.Regions {
		summary := &figures.Summary{Start: start, End: second(start, e.length())}
		for _, ledger := range []string{"quill", "tessel", "brightwater"} {
			for at := range e.length() {
				summary.Ledger(ledger).AddWait(second(start, at), wait(region, ledger, at), "")
			}
		}
		papers.summaries[region] = summary
	}
	for _, host := range e.Hosts[1:] {
		papers.results[host.Name] = &Result{}
	}
	papers.results["c"].Silences = []figures.Window{{From: start, To: second(start, 2)}, {From: second(start, 47), To: second(start, 69)}}

	report := papers.Mark()
	calm, cut, back := report.Phases[0], report.Phases[1], report.Phases[2]
	require.Equal(t, Waits{100, 250, "brightwater"}, calm.Users)
	require.EqualValues(t, 100, calm.Regions["C"].WorstMs, "what was sent just before the cut counts in the cut's phase")
	require.Equal(t, calm.Users, cut.Users)
	require.EqualValues(t, 9000, cut.Regions["C"].MedianMs)
	require.Equal(t, map[string]uint64{"quill": 4000, "tessel": 12000, "brightwater": 4000}, back.Back)
	require.Equal(t, []string{"a left no result"}, report.Problems)

	papers.summaries["C"].Ledger("quill").AddWait(second(start, e.length()-1), figures.Endless, "")
	report = papers.Mark()
	require.Equal(t, figures.Endless, report.Phases[2].Back["quill"])
	require.Contains(t, report.Problems, "1 transactions were not saved")
}
