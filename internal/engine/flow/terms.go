package flow

import (
	"cmp"

	"harbor/chain"
)

// This file names, for the trace, what has set a window.

// nameTerms follows an offer. byCores is what the cores allowed one block, and byJobs what the time of its jobs alone would have.
func (w *Window) nameTerms(byCores, byJobs float64) {
	switch {
	case w.most == noRoom || w.disk.blockBytes() <= w.bytesAt(w.most+1):
		w.mostTerm = "disk"
	case w.most >= linkOffer(w.uplink.limit):
		w.mostTerm = "uplink"
	case byJobs <= byCores:
		w.mostTerm = "jobs' time"
	default:
		w.mostTerm = "cores"
	}
	if w.offeredTerm = w.mostTerm; w.offered < w.most {
		w.offeredTerm = "share of cores"
	}
}

// Limit names what has set the newest BlockBytes. An offer is a bare number, so the leader can only add what holds its own.
func (w *Window) Limit(failed int) string {
	const untimed = "first guess"
	switch {
	case failed > 0:
		return "a failed round"
	case w.bytesAt(w.agreed) == chain.MaxBlockTxBytes:
		return "the rules' bytes"
	case w.agreed >= w.most:
		return "the leader's " + cmp.Or(w.mostTerm, untimed)
	default:
		return "a quorum's offers [the leader's: " + cmp.Or(w.offeredTerm, untimed) + "]"
	}
}
