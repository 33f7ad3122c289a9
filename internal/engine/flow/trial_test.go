package flow

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/knownbug"
	"harbor/internal/p2p/peer"
)

// padOver lets new nodes share an uplink of so many bytes a second for ten minutes, with a part from the leader every
// quarter of a second. It returns the nodes, and the longest that their padding made anything else wait.
func padOver(t *testing.T, nodes int, rate float64) (rigs []*rig, longestQueue time.Duration) {
	type answer struct {
		to     *rig
		from   *peerset.Peer
		number uint32
		at     time.Duration
	}
	for range nodes {
		rigs = append(rigs, newRig(t))
	}
	var answers []answer
	var freeAt time.Duration
	for now := time.Second; now < 10*time.Minute; now += time.Second / 4 {
		slices.SortStableFunc(answers, func(a, b answer) int { return int(a.at - b.at) })
		for ; len(answers) > 0 && answers[0].at <= now; answers = answers[1:] {
			answers[0].to.now = answers[0].at
			answers[0].to.OnProbed(answers[0].from, answers[0].number)
		}
		for _, r := range rigs {
			r.now = now
			for _, letter := range r.Time(nil) {
				for _, id := range letter.To {
					probe, p := letter.Message.Probe, r.Peers.ByID(id)
					freeAt = max(freeAt, now) + time.Duration(float64(len(probe.Padding))/rate*float64(time.Second))
					answers = append(answers, answer{r, p, probe.Number, freeAt + r.Peers.RoundTrip(p)})
				}
			}
		}
		longestQueue = max(longestQueue, freeAt-now)
	}
	return rigs, longestQueue
}

func TestPaddingHoldsUpAThinUplinkOnlyBriefly(t *testing.T) {
	for _, c := range []struct {
		ledgers int
		rate    float64
	}{{1, 5_000}, {1, 50_000}, {4, 100_000}, {13, 250_000}, {32, 250_000}, {32, mega}, {1, mega}} {
		rigs, longestQueue := padOver(t, c.ledgers, c.rate)
		require.Less(t, longestQueue, 3*time.Second, "%+v", c)
		for _, r := range rigs {
			require.Positive(t, r.uplink.proven, "%+v", c)
			require.LessOrEqual(t, r.uplink.limit, c.rate*1.01, "%+v", c)
		}
	}
}

// A quarter of 52 validators take their turn together, behind one link of 1.5 times their need.
func TestPaddingHoldsUpASharedLinkForLessThanANewNodesPatience(t *testing.T) {
	_, longestQueue := padOver(t, 13, 925_000)
	require.Less(t, longestQueue, pace.New().Patience())
}

// A round trip that was measured in the queue makes every answer seem prompt.
func TestPaddingDoesNotWidenOnALinkThatWasFullBeforeItWasTimed(t *testing.T) {
	for late, want := range map[time.Duration]int{0: mostPadding, 2 * time.Second: leastPadding} {
		r, largest := newRig(t), 0
		r.Pace.SetAnswerTimes(late, late)
		r.Pace.SetAnswerTimes(0, 0)
		for r.now = time.Second; r.now < time.Minute; r.now += time.Second / 4 {
			for _, letter := range r.Time(nil) {
				largest = max(largest, len(letter.Message.Probe.Padding))
				r.OnProbed(r.Peers.ByID(letter.To[0]), letter.Message.Probe.Number)
			}
		}
		require.Equal(t, want, largest)
	}
}

// A busy machine holds up every answer a little, whatever the padding.
func TestAQueueThatHasPassedDoesNotMakeAFastUplinkSeemSlow(t *testing.T) {
	limitAfter := func(queue time.Duration) float64 {
		r := newRig(t)
		r.Pace.SetAnswerTimes(queue, queue)
		r.Pace.SetAnswerTimes(0, 0)
		for sentAt := time.Second; sentAt < time.Minute; sentAt += time.Second / 4 {
			r.now = sentAt
			for _, letter := range r.Time(nil) {
				p := r.Peers.ByID(letter.To[0])
				r.now = sentAt + r.Peers.RoundTrip(p) + 50*time.Millisecond
				r.OnProbed(p, letter.Message.Probe.Number)
			}
		}
		return r.uplink.limit
	}
	calm, queued := limitAfter(0), limitAfter(2*time.Second)
	knownbug.Expect(t, "early-queue-underrates-uplink", func(t require.TestingT) { require.InEpsilon(t, calm, queued, 0.01) })
}

func TestANodeWhosePeersAreFarFindsItsUplinksRate(t *testing.T) {
	const trip = 450 * time.Millisecond
	for _, rate := range []float64{300_000, 1.25 * mega} {
		r := newRig(t)
		r.network.nearest = trip
		r.Pace.SetAnswerTimes(trip, trip)
		r.Pace.SetAnswerTimes(0, 0)
		for sentAt := time.Second; sentAt < time.Minute; sentAt += time.Second {
			r.now = sentAt
			var sent float64
			for _, letter := range r.Time(nil) {
				p := r.Peers.ByID(letter.To[0])
				sent += float64(len(letter.Message.Probe.Padding))
				r.now = sentAt + r.Peers.RoundTrip(p) + time.Duration(sent/rate*float64(time.Second))
				r.OnProbed(p, letter.Message.Probe.Number)
			}
		}
		require.InEpsilon(t, rate, r.uplink.limit, 0.01)
	}
}

func TestANodeWhoseAnswersComeFromAfarCountsOnNoUnlimitedUplink(t *testing.T) {
	const trip = 800 * time.Millisecond
	r := newRig(t)
	r.network.nearest = trip
	r.Pace.SetAnswerTimes(trip, trip)
	for sentAt := time.Second; sentAt < 10*time.Second; sentAt += time.Second {
		r.now = sentAt
		for _, letter := range r.Time(nil) {
			p := r.Peers.ByID(letter.To[0])
			r.now = sentAt + r.Peers.RoundTrip(p) + 50*time.Millisecond
			r.OnProbed(p, letter.Message.Probe.Number)
		}
	}
	knownbug.Expect(t, "far-node-times-uplink-late", func(t require.TestingT) { require.Less(t, r.uplink.limit, float64(mostOffer)) })
}

func TestPaddingGrowsUntilItShowsTheUplinksRate(t *testing.T) {
	for _, rate := range []float64{500, 5_000, 50_000, 300_000, 2 * mega} {
		rigs, _ := padOver(t, 1, rate)
		require.InEpsilon(t, rate, rigs[0].uplink.limit, 0.01)
	}
}

func TestUnansweredTrialsGrowRare(t *testing.T) {
	r, trials := newRig(t), 0
	for r.now = time.Second; r.now < 10*time.Minute; r.now += time.Second / 4 {
		if len(r.Time(nil)) > 0 {
			trials++
		}
	}
	require.Equal(t, 5, trials)
}

func TestATrialWhoseLinksHaveEndedIsNotWaitedFor(t *testing.T) {
	r := newRig(t)
	r.now = 4 * time.Second
	require.NotEmpty(t, r.Time(nil))
	for _, p := range slices.Clone(r.Peers.All()) {
		r.Peers.Remove(p)
		r.Peers.Add(peer.ID{p.ID[0], 1}, p.Keys, r.now)
	}
	r.now *= 2
	require.NotEmpty(t, r.Time(nil))
}
