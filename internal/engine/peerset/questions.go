package peerset

import (
	"time"

	"harbor/internal/engine/pace"
)

// FewMembers is the size of set up to which certificates are so small that a copy from each peer does no harm.
const FewMembers = 16

// Unoccupied returns those of an audience to whom a question may be repeated. A link loses nothing, so another question
// would only queue behind one that is unanswered. But a peer passes over what its sender cannot afford, so that wait has an end.
func Unoccupied(s *Set, to Audience, p *pace.Pace, now time.Duration) (free Audience) {
	for _, id := range to {
		if each := s.byID[id]; each != nil && (!each.OwesStatus || now >= each.QuestionedAt+max(pace.AskAgainAfter, p.AskGap())) {
			free = append(free, id)
		}
	}
	return free
}
