package catchup

import (
	"time"

	"harbor/internal/engine/pace"
)

const (
	wideningShare = 100
)

// A search is for the blocks that the node needs next, and that no credible source is giving.
type search struct {
	// heights are those of the last turn, and since is when the search began.
	heights         []uint64
	since, widensAt time.Duration
	logged          bool
}

func (s *search) isFor(height uint64) bool {
	return len(s.heights) > 0 && s.heights[len(s.heights)-1] == height
}

// seek goes beyond those who claim a block that has not come.
func (s *Sync) seek(r request) {
	if s.asker.probe(r) {
		s.search.heights = append(s.search.heights, r.block.Height)
		s.asker.wakeBy(s.asker.now + pace.AnswerWait)
	}
}

// WantsOtherPeers reports, at intervals, that the node's peers have been failing to give a block that it needs.
func (s *Sync) WantsOtherPeers(now time.Duration) bool {
	search := &s.search
	if len(search.heights) == 0 {
		search.widensAt = 0
		return false
	}
	if search.widensAt == 0 {
		search.since, search.widensAt, search.logged = now, now+pace.AnswerWait, false
	}
	if now < search.widensAt {
		return false
	}
	if now >= search.since+slowestAnswer && !search.logged {
		search.logged = true
		s.config.Log.Warn("no peer has given a block that this node lacks, and it goes on trying other validators; "+
			"--seed names a node that keeps every block", "height", search.heights[0])
	}
	search.widensAt = now + min(max(pace.AnswerWait, (now-search.since)/wideningShare), slowestAnswer)
	return true
}
