package upkeep

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// backlogs returns how many blocks a restart would replay at each height, and how many snapshots were taken.
func backlogs(slot uint8, txsPerBlock, blocks uint64) (behind []uint64, snapshots int) {
	var since uint64
	for height := range blocks {
		if since++; isDue(height+1, slot, since*txsPerBlock, 0) {
			since, snapshots = 0, snapshots+1
		}
		behind = append(behind, since)
	}
	return behind, snapshots
}

func TestSnapshotsFollowTheLoad(t *testing.T) {
	for txsPerBlock, apart := range map[uint64]int{0: 600, 200: 600, 1900: 120, 2000: 120, 2100: 120, 20_000: 30} {
		_, snapshots := backlogs(3, txsPerBlock, 6000)
		require.InDelta(t, 6000/apart, snapshots, 1, "at %d a block", txsPerBlock)
	}
}

func TestARestartReplaysLittleAtAnyLoad(t *testing.T) {
	for txsPerBlock := uint64(0); txsPerBlock <= 20_000; txsPerBlock += 250 {
		behind, _ := backlogs(5, txsPerBlock, 1200)
		for _, blocks := range behind {
			require.LessOrEqual(t, blocks*txsPerBlock, txsAtStep+defaultSnapshotStep*txsPerBlock)
		}
	}
}

func TestAValidatorsLedgersAreNeverAllFarFromASnapshot(t *testing.T) {
	const ledgers, blocks, settled = 13, 1200, 240
	var total [blocks]uint64
	for slot := range uint8(ledgers) {
		behind, _ := backlogs(slot, 2000, blocks)
		for height := range behind {
			total[height] += behind[height]
		}
	}
	for _, sum := range total[settled:] {
		require.LessOrEqual(t, sum, uint64(ledgers*turnBlocks*3/5))
	}
}

func TestALargeSetSavesASmallStateOften(t *testing.T) {
	const blocks, never = 6000, 0
	for _, c := range []struct {
		seats                int
		txsPerBlock, stateMB uint64
		apart                int
	}{
		{150, 30, 1, 30}, {150, 30, 10, 120}, {40, 30, 1, 120},
		{150, 30, 100, never}, {150, 2000, 1, never}, {10, 0, 0, never},
	} {
		since, snapshots := uint64(0), 0
		for turn := range uint64(blocks) {
			since++
			if isWorthItsCost(turn+1, 0, c.seats, since*c.txsPerBlock, c.stateMB<<20) {
				since, snapshots = 0, snapshots+1
			}
		}
		if c.apart == never {
			require.Zero(t, snapshots, "%+v", c)
		} else {
			require.Equal(t, blocks/c.apart, snapshots, "%+v", c)
		}
	}
}
