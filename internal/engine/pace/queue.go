package pace

import "time"

// This file keeps lateness from making more traffic. Where the validators share a full link, their own questions and
// the answers to them are the queue, and would keep the ledger stalled.

// mostQueue bounds what any wait allows for.
const mostQueue = 3 * GiveUpAfter

// SetAnswerTimes takes how long even the quicker peers take over an answer, or 0 if that is not known. Waits grow only
// by what is sure. To ask fewer peers costs little if it was a mistake, and cannot wait for the proof.
func (p *Pace) SetAnswerTimes(sure, likely time.Duration) {
	p.queue, p.likelyQueue = min(max(sure-LongestTrip, 0), mostQueue), max(likely-LongestTrip, 0)
	p.wasQueued = p.wasQueued || p.IsQueued()
}

// WasQueued reports whether IsQueued has held at any time since the node started.
func (p *Pace) WasQueued() bool { return p.wasQueued }

// IsQueued reports whether answers are later than distance can make them.
func (p *Pace) IsQueued() bool { return p.queue > 0 }

// Few is how many peers to ask at a time, in place of so many. No more questions are then on their way than on a sound path.
func (p *Pace) Few(peers int) int {
	return max(int(time.Duration(peers)*LongestTrip/(LongestTrip+p.likelyQueue)), 1)
}

// AskGap is AskEvery for a question that cannot go to fewer peers. It outlasts the answers, even through a carrier.
func (p *Pace) AskGap() time.Duration { return max(AskEvery, 4*p.queue) }
