package pace

import "time"

// These time what a node asks of its peers outside the life of a block: old blocks, positions and proofs. Every such
// wait is one of them, or follows from one.
const (
	// Moment is a delay that no user notices. Work may gather for that long, and what sends no event is looked at that often.
	Moment = 100 * time.Millisecond
	// AskEvery is how often a node that still lacks something turns to further peers.
	AskEvery = time.Second
	// AnswerWait is how long a sound peer may take over an answer, on a cold connection and a busy machine. A later one still counts.
	AnswerWait = 2 * time.Second
	// AskAgainAfter is how long a peer that has not answered is left alone.
	AskAgainAfter = 7 * time.Second
	// GiveUpAfter is the longest that anything which brings no result may hold up something else.
	GiveUpAfter = 10 * time.Second
)
