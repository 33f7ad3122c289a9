package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// twelve has equal validators, and its users at the sites 12 to 14.
var twelve = &Layout{Regions: Place(12, Near), Stakes: slices.Repeat([]uint64{1}, 12), Loaded: []string{"quill"}}

func aim(text string) ([]*Blow, error) {
	s, err := Parse(text)
	if err != nil {
		return nil, err
	}
	return twelve.Aim(s)
}

func TestEveryNamedPhaseIsReadBackFromItsText(t *testing.T) {
	s, err := Named(append(PhaseNames(), "cut:1100ms"), Options{Rate: 2000, Burst: DefaultBurst, LeadIn: 2 * time.Second})
	require.NoError(t, err)
	last := s.Faults[len(s.Faults)-1]
	require.Equal(t, Phase{"cut", 3100 * time.Millisecond}, s.Phases[len(s.Phases)-1])
	require.Equal(t, s.Length(), last.End())
	read, err := Parse(s.String())
	require.NoError(t, err)
	require.Equal(t, s, read)
	_, err = twelve.Aim(read)
	require.NoError(t, err)
}

func TestAScheduleIsReadAsPeopleSaveIt(t *testing.T) {
	s, err := Parse("\ufeff# Mine\r\nphase\tall  1m\r\n\r\nat 0.5s for 2s clock v1,v2 -700 # behind")
	require.NoError(t, err)
	require.Equal(t, []Fault{{At: 500 * time.Millisecond, For: 2 * time.Second, Kind: Clock, On: "v1,v2", Amount: -700}}, s.Faults)
}

func TestAWrongScheduleIsRefusedWithItsCause(t *testing.T) {
	for line, cause := range map[string]string{
		"cut A C":                           "line 2",
		"at soon for 1s cut A":              "line 2",
		"at 0s for 1s flood A":              `no fault "flood"`,
		"at 0s for 1s freeze v1 5":          "takes no amount",
		"at 0s for 1s slow-disk v1":         "operations a second",
		"at 0s for 1s loss v1 NaN":          "percent",
		"at 9s for 2s cut A":                "within the 10s",
		"at 0s for 1s cut v12":              "v0 to v11",
		"at 0s for 1s cut A D":              `"D" is none`,
		"at 0s for 1s cut v1,":              `"" is none`,
		"at 0s for 1s burst tessel 9":       "with a load are quill",
		"at 0s for 1s freeze-leaders all 1": "with a load are quill",
		"phase long 3h":                     "at most 2h",
	} {
		_, err := aim("phase one 10s\n" + line)
		require.ErrorContains(t, err, cause, line)
	}
}

func TestACutDropsWhatItNamesAndNoMore(t *testing.T) {
	const inA, inB, inC, usersA, usersB = 0, 1, 2, 12, 13
	blows, err := aim("phase one 1s\nat 0s for 1s cut A C\nat 0s for 1s unheard B\nat 0s for 1s cut-links all 25\nat 0s for 1s freeze minority")
	require.NoError(t, err)
	cable, unheard, links, frozen := blows[0], blows[1], blows[2], blows[3]
	require.True(t, cable.Drops(inA, inC) && cable.Drops(inC, inA) && cable.Drops(usersA, inC))
	require.False(t, cable.Drops(inA, inB) || cable.Drops(inB, inC) || cable.Drops(usersA, inA))
	require.True(t, unheard.Drops(inB, inA))
	require.False(t, unheard.Drops(inA, inB) || unheard.Drops(inB, usersB))
	dropped := 0
	for from := range twelve.Sites() {
		for to := range twelve.Sites() {
			if links.Drops(from, to) {
				dropped++
			}
		}
	}
	require.Equal(t, 2*17, dropped, "a quarter of 66 links, both ways")
	require.Equal(t, []bool{false, true, true, true, false}, frozen.Hits[:5])
}
