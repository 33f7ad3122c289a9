package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/lab/schedule"
	"harbor/internal/p2p/wire"
)

// dealt returns an idle network at the start of a schedule's faults.
func dealt(faults string) *world {
	x := smallExam(faults)
	w := newWorld(x.plan(), nil)
	w.runFor(loadStart)
	d := &dealer{world: w, layout: x.layout(), start: w.now}
	d.blows = must(d.layout.Aim(x.Schedule))
	d.begin(new(load))
	w.runFor(0)
	return w
}

// providerLink returns the end at one validator of its link to another, or nil.
func providerLink(w *world, from, to int) *end {
	return w.validators[from].nodes[0].process.endTo(w.validators[to].nodes[0].process.id)
}

func TestACutInOneDirectionSoonStopsTheOtherAndThenEndsTheLink(t *testing.T) {
	w := dealt("at 0s for 10s unheard v0 v1")
	out, back := providerLink(w, 0, 1), providerLink(w, 1, 0)
	require.True(t, out.stalls(100, func() {}))
	require.False(t, back.stalls(100, func() {}), "the window is still open")
	w.runFor(time.Second)
	require.True(t, back.stalls(100, func() {}), "nothing was acknowledged")
	require.GreaterOrEqual(t, back.owner.Queued(out.owner.id), 100)
	require.False(t, providerLink(w, 0, 2).stalls(100, func() {}))
	w.runFor(8 * time.Second)
	require.Nil(t, providerLink(w, 0, 1))
	require.Nil(t, providerLink(w, 1, 0), "a dial needs both directions")
	w.runFor(time.Second + redialGap + meshPeriod)
	require.NotNil(t, providerLink(w, 0, 1))
}

func TestALinkOutlivesAShortCutAndResendsLate(t *testing.T) {
	w := dealt("at 0s for 1s cut v0 v1")
	e, start := providerLink(w, 0, 1), w.now
	var resent time.Duration
	require.True(t, e.stalls(100, func() { resent = w.now - start }))
	w.runFor(8 * time.Second)
	require.InDelta(t, 7*(leastResend+80*time.Millisecond), resent, float64(50*time.Millisecond), "the third try")
	require.Same(t, e, providerLink(w, 0, 1))
}

func TestAMachinesFaultsSlowWhatUsesThem(t *testing.T) {
	compute := func(p *process) { p.meter.extra += 100 * time.Millisecond }
	flush := func(p *process) { succeed(must(watchedDisk{p.disk, p}.Open("scratch")).Sync()) }
	for _, c := range []struct {
		fault string
		work  func(*process)
		takes time.Duration
	}{
		{"other-work v0 6", compute, 625 * time.Millisecond},
		{"cpu-limit v0 0.25", compute, 400 * time.Millisecond},
		{"cpu-limit v1 0.25", compute, 100 * time.Millisecond},
		{"slow-disk v0 300", flush, 10 * time.Millisecond},
	} {
		w := dealt("at 0s for 9s " + c.fault)
		// Votes would share the machine with the job that is timed.
		for _, n := range w.nodes[1:] {
			n.kill()
		}
		w.runFor(3 * time.Second)
		p, start := w.nodes[0].process, w.now
		var took time.Duration
		p.inBackground(func() {
			c.work(p)
			p.afterWork(func() { took = w.now - start })
		}, func() {})
		w.runFor(time.Second)
		require.InEpsilon(t, c.takes, took, 0.1, c.fault)
	}
}

func TestAThinLinkHoldsUpWhatComesIn(t *testing.T) {
	w := dealt("at 0s for 9s thin-link v0 1")
	e := providerLink(w, 1, 0)
	e.carry(wire.Encode(&wire.Message{Forward: &wire.Forward{Txs: [][]byte{make([]byte, 12_500)}}}), bulkLane)
	w.runFor(120 * time.Millisecond)
	require.GreaterOrEqual(t, e.owner.Queued(e.far.owner.id), 12_500, "40 ms on the way, and 100 on the link")
}

func TestAJobThatShowsABlockAndThenFlushesBreaksAPromise(t *testing.T) {
	w := dealt("")
	p := w.nodes[0].process
	p.shownBeforeJob = new(p.shown() - 1)
	succeed(must(watchedDisk{p.disk, p}.Open("scratch")).Sync())
	require.Equal(t, promiseReceipts, w.violation.Promise)
}

func TestUsersLeaveANodeThatIsKilledFrozenOrCutOff(t *testing.T) {
	t.Parallel()
	for _, kind := range []schedule.Kind{schedule.Kill, schedule.PowerCut, schedule.Freeze, schedule.Cut} {
		x := smallExam("")
		x.EvenEntries = true
		s := x.sit(t, must(schedule.Parse("phase faults 6s\nat 1s for 5s "+string(kind)+" v0"))).sitting
		require.Zero(t, s.open)
		moved := 0
		for _, o := range s.ledgers[0].crowds[regionA].errands {
			if at := o.sentAt - s.start; o.chosen.validator.index == 0 && at > time.Second+silentAfter+usersPeriod && at < 5*time.Second {
				moved++
				require.NotContains(t, o.visited, o.chosen, kind)
			}
		}
		require.Positive(t, moved)
	}
}
