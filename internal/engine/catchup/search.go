package catchup

import "time"

const (
	// A search widens every firstWidening, and ever more seldom, since it may be that nobody has the block.
	firstWidening   = 2 * time.Second
	longestWidening = time.Minute
	wideningShare   = 100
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
		s.asker.wakeBy(s.asker.now + firstWidening)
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
		search.since, search.widensAt, search.logged = now, now+firstWidening, false
	}
	if now < search.widensAt {
		return false
	}
	if now >= search.since+longestWidening && !search.logged {
		search.logged = true
		s.config.Log.Warn("no peer has given a block that this node lacks, and it goes on trying other validators; "+
			"--seed names a node that keeps every block", "height", search.heights[0])
	}
	search.widensAt = now + min(max(firstWidening, (now-search.since)/wideningShare), longestWidening)
	return true
}
