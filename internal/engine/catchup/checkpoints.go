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

	// isAwake says that Saved may hold memory, and isBusy that it has been read since the last RestIdle.
	isAwake, isBusy bool
}

// Offer takes over a checkpoint. It keeps those that peers are fetching, so that slow downloads can finish, or else the last one.
// It returns the closing of the others as work for another goroutine, since that frees files.
func (s *Snapshots) Offer(newest *Checkpoint) (closeOld func()) {
	newest.Saved.Forget()
	older := s.checkpointHeights()
	stay := s.checkpointDemands.renew(newest.Height, older)
	if len(stay) == 0 {
		stay = older[:min(len(older), 1)]
	}
	kept, dropped := []*Checkpoint{newest}, []*Checkpoint(nil)
	for _, c := range s.checkpoints {
		if slices.Contains(stay, c.Height) {
			kept = append(kept, c)
		} else {
			dropped = append(dropped, c)
			delete(s.checkpointDemands, c.Height)
		}
	}
	s.checkpoints = kept
	return func() {
		for _, c := range dropped {
			c.Saved.Close()
		}
	}
}

func (s *Snapshots) checkpointHeights() (heights []uint64) {
	for _, c := range s.checkpoints {
		heights = append(heights, c.Height)
	}
	return heights
}

// Offered returns the two heights that a status has room for, the newest first. The other is the oldest that is kept.
func (s *Snapshots) Offered() []uint64 {
	heights := s.checkpointHeights()
	for _, height := range s.heights {
		if (len(heights) < keptSnapshots || len(s.checkpoints) == 0) && !slices.Contains(heights, height) {
			heights = append(heights, height)
		}
	}
	slices.Sort(heights)
	slices.Reverse(heights)
	if len(heights) > keptSnapshots {
		return []uint64{heights[0], heights[len(heights)-1]}
	}
	return heights
}

// Oldest returns the lowest height of a snapshot or of a checkpoint that is served, or 0 without a snapshot. The blocks since are needed.
func (s *Snapshots) Oldest() uint64 {
	if len(s.heights) == 0 {
		return 0
	}
	return slices.Min(append(s.checkpointHeights(), s.heights...))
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
	clear(s.checkpointDemands)
}

// reader is that of Snapshots.
func (c *Checkpoint) reader(want wire.WantChunk) func() *wire.Chunk {
	if want.Piece == 0 {
		return func() *wire.Chunk { return &wire.Chunk{WantChunk: want, Data: c.Outline.Manifest()} }
	}
	c.isAwake, c.isBusy = true, true
	tree := c.Saved.Tree()
	return func() *wire.Chunk {
		defer tree.Close()
		// A chunk that cannot be cut is reported as absent.
		data, _ := c.Outline.Chunk(tree.Pin(), int(want.Piece)-1)
		return &wire.Chunk{WantChunk: want, Data: data}
	}
}
