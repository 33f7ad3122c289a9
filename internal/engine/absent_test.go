package engine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/wire"
)

func TestStatusNamesWhoIsDownWhetherOrNotBlocksGoOn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.reach(3)
	// Two of four stop the ledger. A frozen validator keeps its links, which is the harder case.
	for _, down := range [][]int{{3}, {2, 3}, {3}, nil} {
		var names []string
		for _, index := range down {
			names = append(names, ledgertest.Validator(index))
		}
		c.loses = func(l letter, _ *wire.Message) bool {
			return slices.Contains(down, l.from) || slices.Contains(down, l.to)
		}
		c.pass(12 * time.Second)
		end := c.now + 20*time.Second
		c.until(func() bool {
			require.Equal(t, names, c.members[0].Status().Absent, "at %v", c.now)
			return c.now >= end
		})
		require.Equal(t, len(down) == 2, c.members[0].Status().Stalled)
	}
}

// In a large set votes go through collectors, so a node hears nothing from most healthy validators.
func TestOneMissedBlockDoesNotMakeAValidatorAbsent(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 40)
	c.reach(12)
	watcher := c.members[0]
	for _, late := range c.members[1:6] {
		missed := late.Head().Height + 1
		c.loses = func(l letter, m *wire.Message) bool { return l.from == late.index && m.Vote != nil }
		c.reach(missed)
		c.loses = nil
		c.until(func() bool {
			require.Empty(t, watcher.Status().Absent)
			return watcher.Head().Height >= missed+2
		})
	}
}

func TestAStallNamesNoHealthyValidatorAtAnyMoment(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 40)
	c.reach(12)
	var dead []string
	for index := 26; index < 40; index++ {
		dead = append(dead, ledgertest.Validator(index))
	}
	c.loses = func(l letter, _ *wire.Message) bool { return l.from >= 26 }
	for range 8 {
		end := c.now + 2*time.Second
		c.until(func() bool {
			// Each step is a moment at which a question may be out and its answer not yet back.
			require.Subset(t, dead, c.members[0].Status().Absent, "at %v", c.now)
			return c.now >= end && len(c.letters) == 0
		})
		// On a crowded machine every timer is late.
		c.now += 1500 * time.Millisecond
	}
	require.ElementsMatch(t, dead, c.members[0].Status().Absent)
}

// docs/explorer.md promises 15 s, and a few questions at random find the last of many only after a minute.
func TestAStallAmongManyNamesAllWhoAreFrozenInTime(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a large set on one goroutine")
	}
	t.Parallel()
	const validators, alive = 150, 90
	c := newCluster(t, validators)
	var frozen []string
	for index := alive; index < validators; index++ {
		frozen = append(frozen, ledgertest.Validator(index))
	}
	c.loses = func(l letter, _ *wire.Message) bool { return l.from >= alive || l.to >= alive }
	c.pass(15 * time.Second)
	for _, m := range c.members[:alive] {
		require.ElementsMatch(t, frozen, m.Status().Absent)
	}
}

func TestAStallNamesInTimeHoweverManyFreezeAndWhenever(t *testing.T) {
	t.Parallel()
	const validators, watchers = 48, 8
	c := newCluster(t, validators)
	// More freeze during the stall, then so many that the rest are out of touch, and then some return.
	for _, alive := range []int{30, 27, 12, watchers, 30} {
		var frozen []string
		for index := alive; index < validators; index++ {
			frozen = append(frozen, ledgertest.Validator(index))
		}
		c.loses = func(l letter, _ *wire.Message) bool { return l.from >= alive || l.to >= alive }
		c.pass(15 * time.Second)
		for _, m := range c.members[:watchers] {
			require.ElementsMatch(t, frozen, m.Status().Absent, "with %d alive", alive)
		}
	}
}

func TestAValidatorThatCameBackWhileBlocksHadStoppedIsNotNamedAsTheyResume(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7)
	c.reach(3)
	for _, down := range [][]int{{6}, {3, 4, 5, 6}, {3, 4, 5}} {
		c.loses = func(l letter, _ *wire.Message) bool {
			return slices.Contains(down, l.from) || slices.Contains(down, l.to)
		}
		c.pass(20 * time.Second)
	}
	c.loses = nil
	watcher := c.members[0]
	resumed := watcher.Head().Height + 10
	c.until(func() bool {
		require.NotContains(t, watcher.Status().Absent, ledgertest.Validator(6))
		return watcher.Head().Height >= resumed
	})
}
