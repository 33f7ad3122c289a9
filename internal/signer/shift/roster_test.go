package shift

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const beatsPerBlock = 5

// A pair is a primary on shift and its standby, which have both kept up so far.
type pair struct {
	*Roster
	primary, standby *Host
	beats            int
}

func newPair(t *testing.T) *pair {
	p := &pair{Roster: NewRoster(7)}
	p.standby, p.primary = p.Join("b", true), p.Join("a", false)
	require.Equal(t, []string{"no host was on shift"}, p.run(100, p.level, p.level))
	require.NotZero(t, p.primary.Shift, "a standby that speaks first still lets the primary begin")
	return p
}

// A conduct gives a host's next beat, or nil if it is silent.
type conduct func() *Beat

func (p *pair) level() *Beat { return &Beat{Height: uint64(p.beats / beatsPerBlock), InTouch: true} }

func silent() *Beat { return nil }

func steady(beat Beat) conduct { return func() *Beat { return &beat } }

// run returns the reason for each change of shift.
func (p *pair) run(beats int, primary, standby conduct) (reasons []string) {
	for range beats {
		p.beats++
		for i, beat := range []*Beat{standby(), primary()} {
			if beat == nil {
				continue
			}
			host := []*Host{p.standby, p.primary}[i]
			beat.AtWork = host.Shift != 0
			if reason := p.Beat(host, *beat); reason != "" {
				reasons = append(reasons, reason)
			}
		}
	}
	return reasons
}

func TestAStandbyTakesOverFromAPrimaryThatFailsAndHandsBackOnceItIsWell(t *testing.T) {
	for reason, failure := range map[string]func(*pair) (primary, standby conduct){
		"a has gone silent":   func(p *pair) (conduct, conduct) { return silent, p.level },
		"a has fallen behind": func(p *pair) (conduct, conduct) { return steady(*p.level()), p.level },
		"a is cut off from the other validators": func(p *pair) (conduct, conduct) {
			return steady(Beat{Height: p.level().Height}), steady(*p.level())
		},
	} {
		p := newPair(t)
		first := p.primary.Shift
		primary, standby := failure(p)
		require.Empty(t, p.run(patience, primary, standby), "a hiccup changes nothing")
		require.Equal(t, []string{reason}, p.run(beatsPerBlock+1, primary, standby))
		require.Zero(t, p.primary.Shift)

		require.Empty(t, p.run(1000, primary, standby), reason)
		require.Empty(t, p.run(settling, p.level, p.level), reason)
		require.Equal(t, []string{"the primary is back"}, p.run(1000, p.level, p.level))
		require.Equal(t, first+2, p.primary.Shift)
	}
}

func TestAStandbyTakesOverAtItsNextBeatFromAPrimaryThatHasHungUp(t *testing.T) {
	p := newPair(t)
	p.Leave(p.primary)
	require.Len(t, p.run(1, silent, p.level), 1)
	require.Len(t, p.Hosts(), 1)
}

func (p *pair) lonely() *Beat { return &Beat{Height: p.level().Height, Lonely: true} }

func TestAPrimaryThatGetsItsBlocksOnlyFromItsStandbyIsReplaced(t *testing.T) {
	p := newPair(t)
	require.Empty(t, p.run(1000, p.lonely, p.lonely), "the others may all be down")
	require.Empty(t, p.run(100, p.level, p.level), "the standby may be the first to hear them again")
	require.Equal(t, []string{"a is cut off from the other validators"}, p.run(3, p.lonely, p.level))
	require.Empty(t, p.run(1000, p.lonely, p.level))
}

func TestAHostThatIsAlwaysALittleLateKeepsItsShift(t *testing.T) {
	p := newPair(t)
	late := func() *Beat { return &Beat{Height: uint64((p.beats - patience + 1) / beatsPerBlock), InTouch: true} }
	require.Empty(t, p.run(1000, late, p.level))
}

func TestANewShiftHasTimeToGetInTouchOnlyWhileItHearsOthersAndKeepsUp(t *testing.T) {
	const cutOff, behind = "b is cut off from the other validators", "b has fallen behind"
	for _, each := range []struct {
		standby func(*pair) conduct
		spared  int
		reason  string
	}{
		{func(p *pair) conduct { return p.lonely }, linking, cutOff},
		{func(*pair) conduct { return steady(Beat{}) }, linking, behind},
		{func(p *pair) conduct { return func() *Beat { return &Beat{Height: p.level().Height} } }, settling, cutOff},
	} {
		p := newPair(t)
		require.Len(t, p.run(patience+1, silent, p.level), 1)
		require.Empty(t, p.run(each.spared-1, p.level, each.standby(p)))
		require.Equal(t, []string{each.reason}, p.run(2, p.level, each.standby(p)))
	}
}

func TestHostsThatAreSlowToLinkDoNotReplaceEachOtherForEver(t *testing.T) {
	p := newPair(t)
	slow := func(h *Host) conduct {
		shift, since := h.Shift, 0
		return func() *Beat {
			if shift != h.Shift {
				shift, since = h.Shift, p.beats
			}
			if shift != 0 && p.beats < since+3*linking {
				return p.lonely()
			}
			return p.level()
		}
	}
	primary, standby := slow(p.primary), slow(p.standby)
	require.Len(t, p.run(patience+1, silent, standby), 1)
	require.Len(t, p.run(5000, primary, standby), 3, "two false starts, and the primary's return")
	require.NotZero(t, p.primary.Shift)
}

func TestAPrimaryThatKeepsFailingOnShiftIsTriedEverMoreSeldom(t *testing.T) {
	p := newPair(t)
	weak := func() *Beat {
		if p.primary.Shift != 0 {
			return nil
		}
		return p.level()
	}
	const hour = 5 * 3600
	changes := len(p.run(hour, weak, p.level))
	require.Less(t, changes, 40)
	require.Greater(t, changes, 10)
}

func TestAVacancyGoesToAHostThatHasCaughtUp(t *testing.T) {
	p := newPair(t)
	p.Leave(p.primary)
	p.primary = p.Join("a", false)
	wiped := steady(Beat{})
	require.Empty(t, p.run(2, wiped, silent))
	require.Len(t, p.run(1000, wiped, p.level), 1)
	require.NotZero(t, p.standby.Shift)
}

func TestAPrimaryGetsItsShiftBackWhereSeveralBlocksComeBetweenTwoBeats(t *testing.T) {
	p := newPair(t)
	behindBy := func(blocks int) conduct {
		return func() *Beat { return &Beat{Height: uint64(5*p.beats - blocks), InTouch: true} }
	}
	require.Equal(t, []string{"a has gone silent"}, p.run(100, silent, behindBy(0)))
	require.Empty(t, p.run(1000, behindBy(20), behindBy(0)))
	require.Equal(t, []string{"the primary is back"}, p.run(1000, behindBy(3), behindBy(0)))
}

// waitAfterCrash returns how many beats a primary that has crashed on shift waits to get it back.
func (p *pair) waitAfterCrash() (beats int) {
	p.Leave(p.primary)
	p.run(1, silent, p.level)
	for p.primary = p.Join("a", false); p.primary.Shift == 0; beats++ {
		p.run(1, p.level, p.level)
	}
	return beats
}

func TestAPrimaryThatKeepsCrashingWaitsTwiceAsLongUntilItHasWorkedSteadily(t *testing.T) {
	p := newPair(t)
	for crashes := range 8 {
		require.Equal(t, settling<<min(crashes, mostDoublings)+1, p.waitAfterCrash())
	}
	p.run(settling<<mostDoublings, p.level, p.level)
	require.Equal(t, settling+1, p.waitAfterCrash())
}

func TestHostsThatReachNobodyTakeEverLongerTurnsOnALedgerThatStandsStill(t *testing.T) {
	p := newPair(t)
	stranded := steady(*p.lonely())
	for turn := range 4 {
		require.Empty(t, p.run(settling<<turn-patience, stranded, stranded))
		require.Len(t, p.run(patience+2, stranded, stranded), 1)
	}
}
