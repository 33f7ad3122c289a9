package flow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// save plays a block, and takes its room from the disk.
func (r *rig) save(bytes int) Allowance {
	r.free -= int64(bytes)
	r.work(1, 0, 100*mega)
	return r.OnFinal(Outcome{Bytes: bytes, Spare: 1})
}

func TestAFloodStopsAtAThirdOfANearlyFullDiskAndTheDoorShutsFirst(t *testing.T) {
	r := newRig(t)
	r.free = 2 * diskReserve
	var shutAt int64
	for blocks := 0; r.BlockBytes(0, r.now) > 0; blocks++ {
		require.Less(t, blocks, 1000)
		if r.save(r.BlockBytes(0, r.now)).Held == 0 && shutAt == 0 {
			shutAt = r.free
		}
	}
	require.Greater(t, r.free, int64(diskReserve*6/10))
	require.Greater(t, shutAt-r.free, int64(4*leastBlockBytes), "what was accepted has no room")
	require.False(t, r.IsOutOfDisk(), "empty blocks go on, so that pruning does")

	r.free = diskReserve * 9 / 10
	require.Positive(t, r.save(0).Held)
	r.save(0)
	require.Positive(t, r.BlockBytes(0, r.now))
}

func TestAQuietLedgerIsNotShutForWhatAnotherHasFilled(t *testing.T) {
	r := newRig(t)
	for r.free = diskReserve; r.free > 20*mega; r.free -= 10 * mega {
		require.Positive(t, r.save(1000).Held)
		require.False(t, r.IsOutOfDisk())
	}
}

func TestANodeStopsSavingAFloodThatAQuorumHasRoomFor(t *testing.T) {
	r := newRig(t)
	r.free = 30 * mega
	for !r.IsOutOfDisk() {
		r.save(mega / 2)
		require.Greater(t, r.free, int64(15*mega))
	}
	r.free, r.now = 100*mega, r.now+time.Second
	require.False(t, r.IsOutOfDisk(), "the operator has made room")
}

func TestOnlyAQuorumsFullDisksEmptyABlockAndShutADoorThatHasRoom(t *testing.T) {
	r := newRig(t)
	r.work(5, mega, 100*mega)
	r.hear(noRoom, noRoom, noRoom)
	require.Equal(t, r.OwnBytes(), r.BlockBytes(0, r.now))
	r.hear(noRoom, noRoom, noRoom, noRoom)
	require.Zero(t, r.BlockBytes(0, r.now))
	for range blocksToDrain - 1 {
		require.Positive(t, r.OnFinal(Outcome{}).Held)
	}
	require.Zero(t, r.OnFinal(Outcome{}).Held)
}
