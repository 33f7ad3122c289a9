package pace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
)

func newSteady(took time.Duration) *Pace {
	p := New()
	p.SetInterval(time.Second)
	for range 50 {
		p.Observe(took)
	}
	return p
}

func TestPatienceFollowsTheNetworkAndNotAMinorityOfLeaders(t *testing.T) {
	p := newSteady(300 * time.Millisecond)
	usual := p.Patience()
	require.Greater(t, usual, 300*time.Millisecond)
	for range 10 {
		for _, took := range []time.Duration{time.Minute, 300 * time.Millisecond, 300 * time.Millisecond} {
			p.Observe(took)
			require.Equal(t, usual, p.Patience())
		}
	}
	require.Equal(t, mostPatience, newSteady(time.Minute).Patience())
	require.Equal(t, leastPatience, newSteady(time.Millisecond).Patience())
}

func TestNoClockMakesABlockWaitLong(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		head := &ledger.Head{Time: ledgertest.Epoch}
		head.Settings.BlockInterval = chain.Duration(rapid.IntRange(100, 10_000).Draw(t, "interval"))
		clock := ledgertest.Epoch + chain.Time(rapid.IntRange(0, 200_000).Draw(t, "clock")) - 100_000
		wait, _ := Due(head, rapid.Byte().Draw(t, "slot"), clock, false)
		require.Positive(t, wait)
		require.Less(t, wait, 2*head.Settings.BlockInterval.Std())
	})
}

func TestTheBenchHoldsUnderAThirdAndNobodyForEver(t *testing.T) {
	var members []chain.Validator
	for i := range 9 {
		name := ledgertest.Validator(i)
		members = append(members, chain.Validator{Name: name, Power: 1, Key: ledgertest.SigningKey(name).Public()})
	}
	set, err := chain.NewSet(members)
	require.NoError(t, err)
	var bench Bench
	held := func(now time.Duration) (count int) {
		for _, member := range members {
			if bench.Holds(member.Name, now) {
				count++
			}
		}
		return count
	}
	for _, late := range []bool{true, false, true} {
		bench.Observe(set, 0, late, 0)
	}
	require.Zero(t, held(0), "late turns count only in a row")
	for turn := range 1000 {
		bench.Observe(set, turn%len(members), true, 0)
	}
	require.Equal(t, 2, held(0))
	require.Zero(t, held(longestBench))
}

func TestBlocksThatComeEarlyLeaveNoMark(t *testing.T) {
	const quick = 100 * time.Millisecond
	calm, p := newSteady(quick), newSteady(-700*time.Millisecond)
	require.Zero(t, p.Usual())
	for range 4 {
		p.Observe(quick)
	}
	require.Equal(t, calm.Usual(), p.Usual())
}
