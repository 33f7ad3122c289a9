package flow

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlocksThatRunOutOfWorkShutTheDoorThoughTheyHaveSpareBytes(t *testing.T) {
	r := newRig(t)
	r.work(5, mega, 4*mega)
	for range 3 {
		allowance := r.OnFinal(Outcome{Bytes: 20_000, Saved: 2000, Spare: mega, IsExhausted: true})
		require.Equal(t, 2000, allowance.Sure)
		require.LessOrEqual(t, allowance.Held, 30*2000)
	}
	for range 10 {
		r.OnFinal(Outcome{Spare: mega})
	}
	require.Greater(t, r.OnFinal(Outcome{Spare: mega}).Held, mega, "the door opens again")
}

func TestADoorCountsOnLittleMoreThanBlocksHaveLatelyCarried(t *testing.T) {
	r := newRig(t)
	r.work(5, mega, 40*mega)
	var quiet Allowance
	for range 30 {
		quiet = r.OnFinal(Outcome{Spare: 10 * mega})
	}
	require.LessOrEqual(t, 10*quiet.Sure, unprovenRate, "the links may have become slower since")
	require.GreaterOrEqual(t, r.OnFinal(Outcome{Bytes: mega / 2, Saved: mega / 2, Spare: 10 * mega}).Sure, mega/2)
}
