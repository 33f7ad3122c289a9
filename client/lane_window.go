package client

import (
	"cmp"

	"harbor/api/harborv1"
)

// leastCutBytes is the least that a stream must have carried for its break to be put down to its size.
const leastCutBytes = 256 << 10

// A window keeps a lane's streams from running far ahead of their receipts, once one has broken for that. A proxy may
// end a stream after so many bytes, as nginx does at 1 MiB. The next would carry the same transactions, and end at the same place.
type window struct {
	// opening, unless zero, is how many transactions a stream may carry before it has brought a receipt.
	opening int
	// These count on the present stream. letGo are those that the node has refused or dropped.
	carried, carriedBytes, receipts, letGo int
}

// hasRoom gives two places for each receipt, so a stream that is never cut soon has no limit to speak of.
func (w *window) hasRoom() bool { return w.opening == 0 || w.carried < w.opening+2*w.receipts+w.letGo }

func (w *window) carry(bytes int) { w.carried, w.carriedBytes = w.carried+1, w.carriedBytes+bytes }

func (w *window) credit(progress *harborv1.Progress, receipts int) {
	w.receipts += receipts
	w.letGo += len(progress.Refusals) + len(progress.Dropped) + len(progress.Expired) + len(progress.Unknown)
}

// next returns the window of the next stream.
func (w *window) next(wasCut bool) window {
	half := min(cmp.Or(w.opening, w.carried), w.carried) / 2
	if wasCut && w.carriedBytes > leastCutBytes && w.receipts < half {
		return window{opening: half}
	}
	return window{opening: w.opening}
}
