package upkeep

import "cmp"

// A snapshot may be taken at every step, but a busy ledger mostly takes one at its turn, which is every
// fourth. A validator's ledgers have their turns at different heights. So they never write at once, and
// when all restart together they have on average only half a turn's blocks to replay.
const (
	defaultSnapshotStep = 30
	turnBlocks          = 4 * defaultSnapshotStep
	quietBlocks         = 5 * turnBlocks
	// slotOffset spreads the slots evenly over both a step and a turn.
	slotOffset = 37

	// A restart replays txsAtTurn in about a second. txsAtStep is a little over a turn at 2,000 tx/s.
	txsAtTurn = 150_000
	txsAtStep = 260_000
	// txsAtWaypoint are replayed in three seconds. A state in pages takes a checkpoint after as many.
	txsAtWaypoint = 1_000_000
)

// replayCost is for how many transactions a block counts. Quick blocks are so many that even nearly empty ones slow a restart.
func replayCost(txs uint64, isQuick bool) uint64 {
	const leastOfQuick = 100
	if isQuick {
		return max(txs, leastOfQuick)
	}
	return txs
}

// isDue reports whether to take a snapshot at a height, so many transactions after the last. That depends
// only on the blocks, so all nodes hold the same snapshots, and a new one can fetch chunks from many.
func isDue(height uint64, slot uint8, txs, fixedStep uint64) bool {
	place := height + slotOffset*uint64(slot)
	if fixedStep != 0 {
		return place%fixedStep == 0
	}
	return place%quietBlocks == 0 || place%turnBlocks == 0 && txs >= txsAtTurn || place%defaultSnapshotStep == 0 && txs >= txsAtStep
}

// These weigh a snapshot against the blocks that it spares a restart, in bytes of state as a Room counts them.
const (
	// worthOfSeat is written in a fifteenth of the time that each validator adds to the replay of a block.
	worthOfSeat = 1 << 10
	// costOfFile is for a snapshot's flushes.
	costOfFile = 2 << 20
	// costOfTx is for the ids of recent transactions, which a Room leaves out.
	costOfTx = 256
)

// isWorthItsCost reports whether a state is so small, and its set so large, that a snapshot is due at a turn whatever the load.
// Among 150 validators even an empty block takes as long to replay as 300 transactions.
func isWorthItsCost(turn uint64, slot uint8, seats int, txs, stateBytes uint64) bool {
	pays := func(period uint64) bool {
		return (turn+slotOffset*uint64(slot))%period == 0 && period*uint64(seats)*worthOfSeat >= costOfFile+txs*costOfTx+stateBytes
	}
	return pays(defaultSnapshotStep) || pays(turnBlocks)
}

// bytesPerBlock is how much of a large state, as a Room counts it, its snapshots may write for each block.
// That comes to at most 9 GB of files a day.
const bytesPerBlock = 256 << 10

// isRareSnapshotDue is for a state in pages, whose restarts need no snapshot. One is due from every so many blocks on,
// until it is written. That period doubles with the state, and each of its ends is also due by isDue.
func isRareSnapshotDue(height, newest uint64, slot uint8, stateBytes, fixedStep uint64) bool {
	period := cmp.Or(3*fixedStep, quietBlocks)
	for period*bytesPerBlock < stateBytes {
		period *= 2
	}
	offset := slotOffset * uint64(slot)
	return (height+offset)/period > (newest+offset)/period
}

// fetchedPerTurn is how much of a state, as a Room counts it, a link of 200 Mbit/s carries in a turn of one second.
const fetchedPerTurn = 64 << 20

// isOfferDue reports whether peers are to be offered the checkpoint that ends a turn. The period doubles with the state, so
// that a download takes only a few.
func isOfferDue(turn uint64, slot uint8, stateBytes, fixedPeriod uint64) bool {
	period := cmp.Or(fixedPeriod, quietBlocks/2)
	for period*fetchedPerTurn < stateBytes {
		period *= 2
	}
	return (turn+slotOffset*uint64(slot))%period == 0
}
