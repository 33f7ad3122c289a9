package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/knownbug"
	"harbor/internal/p2p/wire"
)

// A sharedLink is one queue for all of a cluster's letters.
type sharedLink struct {
	*cluster
	queue []letter
	// rate is in bytes a second, and room what may still pass in this tick. bytes counts all that has been sent.
	rate, room, bytes int
}

// onTheWire allows for the headers of TLS, TCP and IP, and for an acknowledgement.
func onTheWire(l letter) int { return len(l.raw) + 150 }

func (s *sharedLink) carry(span time.Duration) (blocks uint64) {
	const tick = 20 * time.Millisecond
	before := s.members[0].Head().Height
	s.loses = func(l letter, _ *wire.Message) bool {
		s.queue, s.bytes = append(s.queue, l), s.bytes+onTheWire(l)
		return true
	}
	for end := s.now + span; s.now < end; {
		s.pass(tick)
		for s.room += s.rate / int(time.Second/tick); len(s.queue) > 0 && s.room >= onTheWire(s.queue[0]); {
			first := s.queue[0]
			s.queue, s.room = s.queue[1:], s.room-onTheWire(first)
			s.members[first.to].read([]letter{first}, func() {})
		}
		if len(s.queue) == 0 {
			s.room = 0
		}
	}
	return s.members[0].Head().Height - before
}

func TestValidatorsBehindOneLinkRegainTheirPaceAfterItHasStoodStill(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		validators int
		outage     time.Duration
	}{{4, 15 * time.Second}, {13, 15 * time.Second}, {20, 5 * time.Second}, {31, 15 * time.Second}, {52, 15 * time.Second}} {
		t.Run(fmt.Sprint(c.validators), func(t *testing.T) {
			if testing.Short() && c.validators > 20 {
				t.Skip("it runs a large set on one goroutine")
			}
			t.Parallel()
			s := &sharedLink{cluster: newCluster(t, c.validators), rate: 1 << 30}
			// The need is without the first trials of the uplinks, and without searches for carriers: a queue is no stalled path.
			s.slow = true
			s.carry(7 * time.Second)
			s.bytes = 0
			require.EqualValues(t, 3, s.carry(3*time.Second))
			need := s.bytes / 3

			s.rate = 0
			s.carry(c.outage)
			s.rate = need * 3 / 2
			var blocks []uint64
			for len(blocks) < 12 && !slices.ContainsFunc(blocks, func(made uint64) bool { return made >= 4 }) {
				blocks = append(blocks, s.carry(5*time.Second))
			}
			require.GreaterOrEqual(t, slices.Max(blocks), uint64(4), "no pace within a minute")
		})
	}
}

func TestPastCutsDoNotLengthenTheWaitForAFrozenLeader(t *testing.T) {
	t.Parallel()
	for _, calm := range []time.Duration{3 * time.Second, 15 * time.Second, 45 * time.Second} {
		s := &sharedLink{cluster: newCluster(t, 4)}
		for range 2 {
			s.rate = 1 << 30
			s.carry(calm)
			s.rate = 0
			s.carry(5 * time.Second)
		}
		s.rate = 1 << 30
		for blocks := uint64(0); blocks < 3; {
			require.Less(t, s.now, 3*time.Minute)
			blocks += s.carry(100 * time.Millisecond)
		}
		s.loses = func(l letter, _ *wire.Message) bool { return l.from == 3 || l.to == 3 }
		s.letters = append(s.letters, s.queue...)
		for range 8 {
			height, since := s.members[0].Head().Height, s.now
			s.until(func() bool { return s.members[0].Head().Height > height })
			require.Less(t, s.now-since, 2*time.Second, "after a calm of %v", calm)
		}
	}
}

func TestAShortPauseOnASharedLinkCostsFewBlocks(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a large set on one goroutine")
	}
	t.Parallel()
	s := &sharedLink{cluster: newCluster(t, 31), rate: 1 << 30}
	s.slow = true
	s.carry(7 * time.Second)
	s.bytes = 0
	require.EqualValues(t, 3, s.carry(3*time.Second))
	need := s.bytes / 3

	s.rate = 0
	s.carry(400 * time.Millisecond)
	s.rate = need * 3 / 2
	blocks := s.carry(10 * time.Second)
	knownbug.Expect(t, "pause-on-shared-link-costs-blocks", func(t require.TestingT) {
		require.GreaterOrEqual(t, blocks, uint64(8))
	})
}
