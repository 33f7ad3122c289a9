package upkeep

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
)

// isDue reports whether to take a snapshot at a height, so many transactions after the last. That depends
// only on the blocks, so all nodes hold the same snapshots, and a new one can fetch chunks from many.
func isDue(height uint64, slot uint8, txs, fixedStep uint64) bool {
	place := height + slotOffset*uint64(slot)
	if fixedStep != 0 {
		return place%fixedStep == 0
	}
	return place%quietBlocks == 0 || place%turnBlocks == 0 && txs >= txsAtTurn || place%defaultSnapshotStep == 0 && txs >= txsAtStep
}
