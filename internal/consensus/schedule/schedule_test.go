package schedule

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func name(i int) string { return fmt.Sprintf("v%03d", i) }

// setOf leaves out those without power.
func setOf(t testing.TB, powers ...uint64) *chain.Set {
	var members []chain.Validator
	for i, power := range powers {
		if power > 0 {
			members = append(members, chain.Validator{Name: name(i), Power: power, Key: chain.PublicKey{byte(i)}})
		}
	}
	set, err := chain.NewSet(members)
	require.NoError(t, err)
	return set
}

func equal(count int) []uint64 { return slices.Repeat([]uint64{1000}, count) }

// A ledger is a rota and the blocks that drive it.
type ledger struct {
	rota   *Rota
	set    *chain.Set
	height uint64
	// fails names those that build no block.
	fails []string
	// led counts blocks, and skipped the rounds that gave none.
	led     map[string]int
	skipped int
}

func newLedger(set *chain.Set) *ledger {
	return &ledger{rota: Start(0, chain.Hash{}, set), set: set, led: map[string]int{}}
}

func (l *ledger) leader() (name string, round uint32) {
	for s := l.rota.Schedule(l.height+1, 0, l.set); ; round++ {
		if name = l.set.Members()[s.Leader(round)].Name; !slices.Contains(l.fails, name) {
			return name, round
		}
	}
}

func (l *ledger) block(next *chain.Set, absent []string) Block {
	leader, _ := l.leader()
	parent := sha256.Sum256(fmt.Append(nil, l.height))
	return Block{Height: l.height + 1, Parent: parent, Leader: leader, Absent: absent, Signers: l.set, Next: next}
}

func (l *ledger) commit(b Block) {
	_, round := l.leader()
	l.led[b.Leader]++
	l.rota, l.set, l.height, l.skipped = l.rota.Next(b), b.Next, b.Height, l.skipped+int(round)
}

func (l *ledger) run(blocks int, absent ...string) {
	for range blocks {
		l.commit(l.block(l.set, absent))
	}
}

func (l *ledger) share(names []string) (share float64) {
	for _, name := range names {
		share += float64(l.led[name]) / float64(l.height)
	}
	return share
}

func names(from, to int) (all []string) {
	for i := from; i < to; i++ {
		all = append(all, name(i))
	}
	return all
}

func TestEachValidatorLeadsInProportionToItsPower(t *testing.T) {
	powers := []uint64{500, 300, 150, 49, 1}
	l := newLedger(setOf(t, powers...))
	l.run(10_000)
	for i, power := range powers {
		require.InDelta(t, 10*power, l.led[name(i)], 25)
	}
}

func TestAFirstLeaderIsKnownThreeHeightsAhead(t *testing.T) {
	l := newLedger(setOf(t, equal(7)...))
	l.fails = names(0, 2)
	var foretold []int
	for height := range 300 {
		foretold = append(foretold, l.rota.Schedule(l.height+Horizon, Horizon-1, l.set).Leader(0))
		if height >= Horizon-1 {
			require.Equal(t, foretold[height-Horizon+1], l.rota.Schedule(l.height+1, 0, l.set).Leader(0))
		}
		l.run(1, name(height/20%7))
	}
}

func TestAMinorityThatLeavesOthersOutChangesNoTurn(t *testing.T) {
	for _, count := range []int{4, 15, 60, 150} {
		set, cheats := setOf(t, equal(count)...), names(0, (count-1)/3)
		calm, l := newLedger(set), newLedger(set)
		for range 3000 {
			b := l.block(set, nil)
			if slices.Contains(cheats, b.Leader) {
				b.Absent = names(count-len(cheats), count)
			}
			l.commit(b)
			calm.run(1)
			require.Equal(t, calm.rota.Coming, l.rota.Coming)
		}
	}
}

func TestHoweverLongAMinorityLeadsItsWordPutsNobodyAway(t *testing.T) {
	l := newLedger(setOf(t, equal(10)...))
	l.run(20)
	leftOutBy := func(leader string) {
		l.rota = l.rota.Next(Block{Height: l.height + 1, Leader: leader, Absent: names(9, 10), Signers: l.set, Next: l.set})
		l.height++
	}
	for i := range 100 {
		// The turn is the leader's own, so only the attendance is judged.
		l.rota.Coming[0] = name(i % 3)
		leftOutBy(name(i % 3))
		require.False(t, l.rota.IsAway(name(9)))
	}
	l.rota.Coming[0] = name(3)
	leftOutBy(name(3))
	require.True(t, l.rota.IsAway(name(9)))
}

// The cheats have 30% under many names. In every block they move nearly all of it to whichever name is
// next on the line, and they try many parents for each block that draws a line.
func TestMovingStakeAndTryingDrawsBuysLittle(t *testing.T) {
	for _, count := range []int{15, 60, 150} {
		own := count / 3
		cheats := names(0, own)
		stake := func(favourite int) *chain.Set {
			powers := slices.Concat(slices.Repeat([]uint64{1}, own), equal(count-own))
			spare := uint64(count-own)*1000*3/7 - uint64(own)
			for i := range own {
				if favourite < 0 {
					powers[i] += spare / uint64(own)
				} else if i == favourite {
					powers[i] += spare
				}
			}
			return setOf(t, powers...)
		}
		worth := func(r *Rota, set *chain.Set) (turns int) {
			line := r.Line.ends()
			for i := range uint64(blocksPerStretch * set.Len()) {
				if r.Line.Stretches[line.at(r.Point+i*goldenStep)].Name < name(own) {
					turns++
				}
			}
			return turns
		}
		l := newLedger(stake(-1))
		for range 4 * blocksPerStretch * count {
			b := l.block(stake(slices.Index(cheats, l.rota.Coming[1])), nil)
			if b.Height >= l.rota.Line.Until {
				b.Next = stake(-1)
				best, most := b, 0
				for try := range 200 {
					b.Parent[0] = byte(try)
					if turns := worth(l.rota.Next(b), b.Next); turns > most {
						best, most = b, turns
					}
				}
				b = best
			}
			l.commit(b)
		}
		t.Logf("%d validators: %.3f", count, l.share(cheats))
		require.Less(t, l.share(cheats), 0.33)
	}
}

func TestNamesSideBySideLeadNoLongRun(t *testing.T) {
	l, run := newLedger(setOf(t, equal(150)...)), 0
	for range 10_000 {
		if leader, _ := l.leader(); leader >= name(49) {
			run = 0
		}
		run++
		require.Less(t, run, 12)
		l.run(1)
	}
}

func TestTheDeadMissFewTurnsAndOneSignatureBringsThemBack(t *testing.T) {
	for _, count := range []int{4, 15, 150} {
		l, dead := newLedger(setOf(t, equal(count)...)), names(0, count*3/10)
		l.run(20)
		l.fails = dead
		l.run(70, dead...)
		skipped := l.skipped
		require.LessOrEqual(t, skipped, 2*len(dead))
		l.run(2000, dead...)
		require.Equal(t, skipped, l.skipped)

		l.fails = nil
		clear(l.led)
		l.run(4 * count)
		for _, name := range dead {
			require.Positive(t, l.led[name])
		}
	}
}

func TestAValidatorThatVotesButNeverProposesLosesItsTurns(t *testing.T) {
	l := newLedger(setOf(t, equal(10)...))
	l.fails = names(0, 3)
	l.run(3000)
	require.Less(t, l.skipped, 60, "they have 900 turns")

	l.fails = nil
	l.run(400)
	require.Empty(t, l.rota.Lapses)
}

func TestABlockOutsideTheSetClearsNoRecord(t *testing.T) {
	whole, without := setOf(t, equal(10)...), setOf(t, append(equal(9), 0)...)
	l := newLedger(whole)
	l.fails = names(9, 10)
	for range 300 {
		l.run(8)
		l.commit(l.block(without, nil))
		l.commit(l.block(whole, nil))
	}
	require.Less(t, l.skipped, 20)
}

func TestFailedTurnsNeverLeaveTheLedgerToAMinority(t *testing.T) {
	l := newLedger(setOf(t, equal(10)...))
	l.fails = names(3, 10)
	for range 500 {
		l.run(1)
		resting := 0
		for _, lapse := range l.rota.Lapses {
			resting += min(int(lapse.Forfeits), 1)
		}
		require.LessOrEqual(t, resting, 3)
	}
}

func TestANewcomerLeadsFromTheNextLineAndALargeChangeDrawsOneAtOnce(t *testing.T) {
	l := newLedger(setOf(t, equal(4)...))
	l.commit(l.block(setOf(t, equal(5)...), nil))
	l.run(4*blocksPerStretch + 10)
	require.Positive(t, l.led[name(4)])

	l.commit(l.block(setOf(t, 0, 0, 0, 0, 0, 7, 7), nil))
	l.run(10)
	require.Equal(t, 10, l.led[name(5)]+l.led[name(6)])
}

func TestEveryValidatorOnTheLineLeadsSomeRoundOfEveryHeight(t *testing.T) {
	l := newLedger(setOf(t, equal(7)...))
	l.run(50, names(0, 2)...)
	s, seen := l.rota.Schedule(l.height+1, 0, l.set), map[int]bool{}
	for round := range uint32(30) {
		require.True(t, round >= carefulRounds || s.Leader(round) >= 2 && !seen[s.Leader(round)])
		seen[s.Leader(round)] = true
	}
	require.Len(t, seen, 7)
}

func TestBeforeFairRulesTheAbsentArePassedOverInTheFirstRoundOnly(t *testing.T) {
	set, later := setOf(t, equal(4)...), 0
	for height := range uint64(100) {
		s := ByAttendance(0, height+1, set, names(2, 3))
		require.NotEqual(t, 2, s.Leader(0))
		require.ElementsMatch(t, []int{0, 1, 3}, s.Seats(0, func(seat int) bool { return seat != 2 }))
		if s.Leader(1) == 2 {
			later++
		}
	}
	require.InDelta(t, 25, later, 3)
}

func TestBeforeFairRulesTurnsFollowPowerAndACensoringThirdLeadsUnderHalf(t *testing.T) {
	set, led := setOf(t, 500, 300, 150, 49, 1), make([]float64, 5)
	for height := range uint64(1000) {
		led[ByAttendance(3, height+1, set, nil).Leader(0)]++
	}
	require.InDeltaSlice(t, []float64{500, 300, 150, 49, 1}, led, 3)

	set, censored := setOf(t, equal(100)...), 0
	var absent []string
	for height := range uint64(3000) {
		leader := ByAttendance(0, height+1, set, absent).Leader(0)
		if absent = nil; leader < 33 {
			censored++
			absent = names(67, 100)
		}
	}
	require.Less(t, censored, 1500)
}

func BenchmarkABlockOf150(b *testing.B) {
	l, absent := newLedger(setOf(b, equal(150)...)), names(0, 45)
	for b.Loop() {
		l.run(1, absent...)
	}
}
