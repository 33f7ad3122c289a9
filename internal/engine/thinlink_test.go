package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/state"
)

// leaderOrders is on how many networks a test runs whose outcome depends on who leads when.
const leaderOrders = 8

// withoutSnapshots founds one of those networks. A snapshot of so small a state would close any gap.
func withoutSnapshots(t *testing.T, members int, order uint64) *cluster {
	c := &cluster{t: t, snapshotStep: 1000, origin: func() (ledger.Rules, *chain.Genesis, *state.Tree) {
		genesis, tree := foundWith(t, slices.Repeat([]uint64{1000 + order}, members), chain.NewestRules)
		return ledger.Rules{Role: provider.NewRole(), Application: provider.Application}, genesis, tree
	}}
	c.launch(members)
	return c
}

func TestAValidatorCatchesUpOnALinkWithLittleToSpare(t *testing.T) {
	t.Parallel()
	var behind []uint64
	for order := range uint64(leaderOrders) {
		behind = append(behind, withoutSnapshots(t, 4, order).behindAfterCatchingUp())
	}
	require.LessOrEqual(t, slices.Max(behind), uint64(2), behind)
}

// behindAfterCatchingUp gives a member that was away for 15 s a link of 1.3 times its need. It returns how far that
// one is behind at most, from 45 s later on.
func (c *cluster) behindAfterCatchingUp() (most uint64) {
	m, entry := c.members[0], c.members[1]
	var paidAt time.Duration
	pay := func() {
		if c.now >= paidAt+time.Second/4 {
			paidAt = c.now
			entry.take(c.payments(25)...)
		}
	}
	const measured = 8 * time.Second
	bytes := 0
	m.readLate(measured, func(l letter) time.Duration { bytes += len(l.raw); return 0 }, pay)

	m.silence()
	for end := c.now + 15*time.Second; c.now < end; c.pass(50 * time.Millisecond) {
		pay()
	}

	perByte, freeAt := measured/time.Duration(bytes)*10/13, c.now
	levelFrom := c.now + 45*time.Second
	// spans has when each peer's letters are on the link.
	spans := map[int][][2]time.Duration{}
	m.arriving = func(from int) bool {
		spans[from] = slices.DeleteFunc(spans[from], func(span [2]time.Duration) bool { return span[1] <= c.now })
		return len(spans[from]) > 0 && spans[from][0][0] < c.now
	}
	m.readLate(time.Minute, func(l letter) time.Duration {
		begins := max(freeAt, c.now)
		freeAt = begins + perByte*time.Duration(len(l.raw))
		spans[l.from] = append(spans[l.from], [2]time.Duration{begins, freeAt})
		return freeAt - c.now
	}, func() {
		pay()
		if c.now > levelFrom {
			most = max(most, entry.Head().Height-min(entry.Head().Height, m.Head().Height))
		}
	})
	return most
}

// shareLink runs the cluster for a span, while the member's peers take turns at a downlink of so many bytes a second.
// It returns the bytes that were sent to the member.
func (m *member) shareLink(span time.Duration, rate int, afterEach func()) (bytes int) {
	const tick, piece = 10 * time.Millisecond, 64
	c := m.cluster
	queues, arrived := make([][]letter, len(c.members)), make([]int, len(c.members))
	c.loses = func(l letter, _ *wire.Message) bool {
		if l.to == m.index {
			queues[l.from], bytes = append(queues[l.from], l), bytes+len(l.raw)
		}
		return l.to == m.index
	}
	m.arriving = func(from int) bool { return arrived[from] > 0 }
	waits := func(queue []letter) bool { return len(queue) > 0 }
	for end, from := c.now+span, 0; c.now < end; afterEach() {
		c.pass(tick)
		for room := rate / int(time.Second/tick); room > 0 && slices.ContainsFunc(queues, waits); from = (from + 1) % len(queues) {
			if queue := queues[from]; waits(queue) {
				size := min(piece, room, len(queue[0].raw)-arrived[from])
				if room, arrived[from] = room-size, arrived[from]+size; arrived[from] == len(queue[0].raw) {
					queues[from], arrived[from] = queue[1:], 0
					m.read(queue[:1], func() {})
				}
			}
		}
	}
	c.loses, m.arriving = nil, nil
	m.read(slices.Concat(queues...), func() {})
	return bytes
}

// onSharedLink runs a cluster under some payments a second, with the first member's downlink at a percentage of what it uses.
// It returns how far that one fell behind, and the most blocks in a row that it did not attend.
func (c *cluster) onSharedLink(rate, percent int, span time.Duration) (mostBehind, mostMissed uint64) {
	m, entry := c.members[0], c.members[1]
	var paidAt time.Duration
	pay := func() {
		if c.now >= paidAt+time.Second/4 {
			paidAt = c.now
			entry.take(c.payments(rate / 4)...)
		}
	}
	const measured = 8
	need := m.shareLink(measured*time.Second, 1<<30, pay) / measured
	require.Zero(c.t, m.Status().Missed)

	m.shareLink(span, need*percent/100, func() {
		pay()
		mostBehind = max(mostBehind, entry.Head().Height-min(entry.Head().Height, m.Head().Height))
		mostMissed = max(mostMissed, m.Status().Missed)
	})
	return mostBehind, mostMissed
}

func TestAValidatorStaysLevelOnALinkThatItsPeersShare(t *testing.T) {
	t.Parallel()
	var behind []uint64
	for order := range uint64(leaderOrders) {
		most, _ := withoutSnapshots(t, 4, order).onSharedLink(200, 150, 30*time.Second)
		behind = append(behind, most)
	}
	require.LessOrEqual(t, slices.Max(behind), uint64(3), behind)
}

// Among four a part comes whole, and among seven in shards.
func TestAValidatorAttendsOnALinkWithAFifthToSpare(t *testing.T) {
	t.Parallel()
	for members, rate := range map[int]int{4: 800, 7: 800} {
		_, mostMissed := withoutSnapshots(t, members, 0).onSharedLink(rate, 120, 80*time.Second)
		require.Less(t, mostMissed, uint64(60))
	}
}

func TestAValidatorThatWronglyTakesItsLinkForThinSoonFetchesAgain(t *testing.T) {
	c := withoutSnapshots(t, 7, 0)
	m, entry := c.members[0], c.members[1]
	pay := func() { entry.take(c.payments(2)...) }
	m.shareLink(30*time.Second, m.shareLink(8*time.Second, 1<<30, pay)/8*3/2, pay)

	c.loses = func(l letter, message *wire.Message) bool {
		return l.to == m.index && (message.Certificate != nil || message.Vote != nil)
	}
	for range 20 {
		c.pass(time.Second)
		require.InDelta(t, entry.Head().Height, m.Head().Height, 5)
	}
}

// asksBeside counts how often a validator that is far behind asks to be spared, while followers show it these keys.
func asksBeside(t *testing.T, followers [][]chain.PublicKey) (asks int) {
	c := withoutSnapshots(t, 4, 0)
	m, entry := c.members[0], c.members[1]
	pay := func() {
		for range 40 {
			entry.take(c.payments(20)...)
			c.pass(time.Second / 4)
		}
	}
	m.silence()
	pay()
	for follower, keys := range followers {
		m.Linked(idOf(len(c.members)+follower), keys)
	}
	c.loses = func(l letter, message *wire.Message) bool {
		if message.Spare != nil {
			asks++
		}
		// Its link brings new blocks, and none of those that it lacks.
		return l.from == m.index && message.Status == nil
	}
	pay()
	return asks
}

func TestFollowersDoNotKeepAValidatorFromAskingToBeSpared(t *testing.T) {
	alone := asksBeside(t, nil)
	require.Positive(t, alone)
	require.GreaterOrEqual(t, asksBeside(t, make([][]chain.PublicKey, 64)), alone)
}

func TestStrangersWithKeysDoNotKeepAValidatorFromAskingToBeSpared(t *testing.T) {
	strangers := make([][]chain.PublicKey, 64)
	for i := range strangers {
		strangers[i] = []chain.PublicKey{ledgertest.Key(fmt.Sprint("stranger", i)).Public()}
	}
	alone, beside := asksBeside(t, nil), asksBeside(t, strangers)
	require.GreaterOrEqual(t, beside, alone)
}
