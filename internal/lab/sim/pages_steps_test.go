package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/storage/disk/memdisk"
	"harbor/internal/storage/pagestore"
	"harbor/internal/storage/state"
)

// A power cut keeps, tears or drops each write that was not flushed.
var diskBlows = map[string]func(*node){
	"power cut":    func(n *node) { n.disk.FailAfter(0) },
	"full disk":    func(n *node) { n.disk.SetCapacity(n.disk.Used() + n.world.rng.Int64N(8)) },
	"failed flush": func(n *node) { n.disk.FailFlush(n.world.rng) },
}

// An ambush deals one node a blow just before some change to its pages. The other nodes keep their states in memory.
type ambush struct {
	script
	victim *node
	blow   func(*node)
	// The blow spares so many changes of its kind. seen counts all kinds, and is nil until the ambush is laid.
	kind   string
	spared int
	seen   map[string]int
}

func newAmbush(t *testing.T, blow func(*node)) *ambush {
	p := calmPlan(4, 1)
	p.ballast, p.snapshotStep = 300, 2
	a := &ambush{script: newScript(t, p), blow: blow}
	a.victim = a.ledgers[1].nodes[0]
	return a
}

// usePages takes effect at the victim's next start.
func (a *ambush) usePages(deltaBytes int) {
	a.plan.paging = &state.Limits{CacheBytes: 8000, DeltaBytes: deltaBytes}
	a.plan.beforePageChange = func(n *node, change string) {
		if n == a.victim && a.seen != nil && !a.isOver() {
			if a.seen[change]++; a.hasStruck() {
				a.blow(n)
			}
		}
	}
}

func (a *ambush) hasStruck() bool { return a.seen[a.kind] > a.spared }

// isOver gives an ambush the time of two whole checkpoints, with the deletions that follow them.
func (a *ambush) isOver() bool { return a.hasStruck() || a.seen["rename"] > 2 }

// atEveryStep strikes the first change of each kind, then the second, and so on. Each time it calls begin, which lays
// the ambush. It returns the changes that it struck.
func (a *ambush) atEveryStep(begin func(lay func())) (struck []string) {
	c := a.victim.ledger
	var orders []*order
	for _, a.kind = range append(stepsOfACheckpoint[:], "remove") {
		for a.spared = 0; ; a.spared++ {
			a.seen, orders = nil, append(orders, a.payThrough(c.nodes[1]))
			begin(func() { a.seen = map[string]int{} })
			a.await("the blow falls", a.isOver)
			if a.survive(); !a.hasStruck() {
				break
			}
			struck = append(struck, a.kind)
		}
	}
	a.seen = nil
	a.recovers()
	for _, o := range orders {
		height, _, err := a.victim.process.engine.Blocks().Find(o.ID)
		require.NoError(a.t, err)
		require.Equal(a.t, c.savedAt[o.ID], height)
	}
	return struck
}

// survive ends any blow with a power cut, since only that shows what the node has wrongly taken for saved.
func (a *ambush) survive() {
	a.grow(a.victim.ledger, 1)
	a.victim.disk.SetCapacity(0)
	a.victim.disk.FailFlush(nil)
	a.victim.cutPower()
	a.victim.start()
	a.awaitLevel(a.victim)
	require.False(a.t, a.hasLogged("will be rebuilt"), "the pages were lost at %s %d", a.kind, a.spared)
	a.requireSoundPages(a.victim)
}

func (s script) hasLogged(text string) bool {
	return strings.Contains(s.trace.(*strings.Builder).String(), text)
}

// requireSoundPages reads every entry, and so checks it against the root.
func (s script) requireSoundPages(n *node) {
	head, version := n.process.engine.PinHead()
	require.Equal(s.t, n.ledger.blocks[head.Height].Header.State, version.Root())
	require.NoError(s.t, readAll(version))
	require.NotEmpty(s.t, pagedFiles(n.disk))
}

func pagedFiles(fs *memdisk.Disk) []string {
	return slices.DeleteFunc(must(fs.List()), func(name string) bool { return !strings.HasPrefix(name, "paged-") })
}

func withEachBlow(t *testing.T, run func(*ambush)) {
	t.Parallel()
	for name, blow := range diskBlows {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(newAmbush(t, blow))
		})
	}
}

var stepsOfACheckpoint = [...]string{"open", "write", "flush", "truncate", "rename"}

func TestABlowAtAnyStepOfACheckpointLosesNothing(t *testing.T) {
	withEachBlow(t, func(a *ambush) {
		// The first budget has files appended to, and the second has each written afresh.
		var struck []string
		for _, deltaBytes := range []int{1 << 20, 0} {
			a.usePages(deltaBytes)
			a.victim.kill()
			a.victim.start()
			struck = a.atEveryStep(func(lay func()) { lay() })
			require.Subset(a.t, struck, stepsOfACheckpoint)
		}
		require.Contains(a.t, struck, "remove")
	})
}

func TestABlowAtAnyStepOfTheMoveToPagesLosesNothing(t *testing.T) {
	withEachBlow(t, func(a *ambush) {
		require.Subset(a.t, a.atEveryStep(func(lay func()) {
			a.victim.kill()
			for _, name := range pagedFiles(a.victim.disk) {
				succeed(a.victim.disk.Remove(name))
			}
			a.plan.paging = nil
			a.victim.start()
			a.grow(a.victim.ledger, 3)
			a.victim.kill()
			a.usePages(2000)
			lay()
			a.victim.start()
		}), stepsOfACheckpoint)
	})
}

func TestABlowAtAnyStepOfFetchingAStateIntoPagesLosesNothing(t *testing.T) {
	withEachBlow(t, func(a *ambush) {
		a.usePages(2000)
		a.grow(a.victim.ledger, 12)
		require.Subset(a.t, a.atEveryStep(func(lay func()) {
			a.grow(a.victim.ledger, 2)
			a.restartFrom(a.victim, memdisk.New())
			lay()
		}), stepsOfACheckpoint)
		require.GreaterOrEqual(a.t, a.counts.Reached["snapshot from peers"], 10)
	})
}

func TestADamagedPageIsFetchedFromPeersAndTheRestKept(t *testing.T) {
	t.Parallel()
	p := calmPlan(4, 1)
	p.ballast, p.paging = 3000, &state.Limits{CacheBytes: 8000, DeltaBytes: 1 << 20}
	s := newScript(t, p)
	victim := s.ledgers[1].nodes[0]
	s.grow(victim.ledger, 10)

	sizeOf := func(name string) int { return int(must(must(victim.disk.Open(name)).Size())) }
	largest := slices.MaxFunc(pagedFiles(victim.disk), func(a, b string) int { return sizeOf(a) - sizeOf(b) })
	// The newest checkpoint may have replaced the pages of any one stretch.
	for quarter := 1; quarter < 4; quarter++ {
		must(must(victim.disk.Open(largest)).WriteAt(make([]byte, 5000), int64(sizeOf(largest)*quarter/4)))
	}
	_, version := victim.process.engine.PinHead()
	require.ErrorIs(t, readAll(version), pagestore.ErrDamaged)

	victim.cutPower()
	victim.start()
	s.awaitLevel(victim)
	s.recovers()
	require.True(t, s.hasLogged("peers have given the state's damaged pages"))
	require.False(t, s.hasLogged("will be rebuilt"))
	require.Zero(t, s.counts.Reached["snapshot from peers"])
	victim.cutPower()
	victim.start()
	s.requireSoundPages(victim)
}

func readAll(version *state.Version) error {
	return version.Use(func() { version.Entries(func(_, _ []byte) bool { return true }) })
}
