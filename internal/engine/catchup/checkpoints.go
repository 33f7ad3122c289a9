package catchup

import (
	"slices"

	"harbor/internal/p2p/wire"
	"harbor/internal/storage/snapshot"
	"harbor/internal/storage/state"
)

// A Checkpoint is a state in pages that peers may fetch. To them it is a snapshot like any other, but its chunks
// are cut as they are asked for.
type Checkpoint struct {
	Height  uint64
	Saved   *state.Saved
	Outline *snapshot.Outline

	// asked counts the requests since the newest checkpoint was offered, and turns how many have been since this one.
	asked, turns int
	// isAwake says that Saved may hold memory, and isBusy that it has been read since the last RestIdle.
	isAwake, isBusy bool
}

// mostTurns bounds how long requests can keep a checkpoint's files on the disk.
const mostTurns = 8

// Offer takes over a checkpoint. Of the two that were offered until now it keeps the one that peers have asked for more, so
// that a slow download can finish. It returns the closing of the other as work for another goroutine, since that frees files.
func (s *Snapshots) Offer(newest *Checkpoint) (closeOld func()) {
	newest.Saved.Forget()
	closeOld = func() {}
	if len(s.checkpoints) == keptSnapshots {
		kept, dropped := s.checkpoints[0], s.checkpoints[1]
		if dropped.asked > kept.asked && dropped.turns < mostTurns {
			kept, dropped = dropped, kept
		}
		s.checkpoints, closeOld = []*Checkpoint{kept}, dropped.Saved.Close
	}
	for _, c := range s.checkpoints {
		c.asked, c.turns = 0, c.turns+1
	}
	s.checkpoints = slices.Insert(s.checkpoints, 0, newest)
	return closeOld
}

// Offered returns the heights of the newest states that peers may fetch, the newest first.
func (s *Snapshots) Offered() (heights []uint64) {
	for _, c := range s.checkpoints {
		heights = append(heights, c.Height)
	}
	for _, height := range s.heights {
		if len(heights) < keptSnapshots && !slices.Contains(heights, height) {
			heights = append(heights, height)
		}
	}
	slices.Sort(heights)
	slices.Reverse(heights)
	return heights
}

// RestIdle frees the memory of each checkpoint that nobody has asked for since the last call.
func (s *Snapshots) RestIdle() {
	for _, c := range s.checkpoints {
		if c.isAwake && !c.isBusy {
			c.Saved.Forget()
		}
		c.isAwake, c.isBusy = c.isBusy, false
	}
}

// Withdraw ends the offers of checkpoints.
func (s *Snapshots) Withdraw() {
	for _, c := range s.checkpoints {
		c.Saved.Close()
	}
	s.checkpoints = nil
}

// reader is that of Snapshots.
func (c *Checkpoint) reader(want wire.WantChunk) func() *wire.Chunk {
	if want.Piece == 0 {
		return func() *wire.Chunk { return &wire.Chunk{WantChunk: want, Data: c.Outline.Manifest()} }
	}
	c.asked, c.isAwake, c.isBusy = c.asked+1, true, true
	tree := c.Saved.Tree()
	return func() *wire.Chunk {
		defer tree.Close()
		// A chunk that cannot be cut is reported as absent.
		data, _ := c.Outline.Chunk(tree.Pin(), int(want.Piece)-1)
		return &wire.Chunk{WantChunk: want, Data: data}
	}
}
