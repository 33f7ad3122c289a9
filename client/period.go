package client

import (
	"context"

	"connectrpc.com/connect"

	"harbor/chain"
)

// A Period chooses blocks by their time. It includes Since and leaves out Until, so that neighbouring periods
// share no block. A zero field sets no limit.
type Period struct{ Since, Until chain.Time }

func (p Period) isOverAt(t chain.Time) bool { return p.Until != 0 && t >= p.Until }

// firstAt returns the first height from low to high whose block is not before a time, or high+1.
// It passes over a block only on a header's proof. So where headers have been pruned, it may return a height that no node has.
func firstAt(ctx context.Context, l *Ledger, t chain.Time, low, high uint64) (uint64, error) {
	for held := low; held <= high; {
		middle := held + (high-held)/2
		switch header, err := l.verifier.WithUndone().Header(ctx, middle); {
		case connect.CodeOf(err) == connect.CodeOutOfRange:
			held = middle + 1
		case err != nil:
			return 0, err
		case header.Header.Time < t:
			low, held = middle+1, middle+1
		default:
			high = middle - 1
		}
	}
	return low, nil
}
