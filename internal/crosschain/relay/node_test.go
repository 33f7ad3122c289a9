package relay_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"harbor/chain"
	"harbor/internal/crosschain/relay"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/ledger/ledgertest"
)

// A node shows a ledger of the harness to a relay's goroutines. The test says when its turn comes.
type node struct {
	// mutex guards the whole network, and is shared by its nodes.
	mutex   *sync.Mutex
	ledger  *ledgertest.Ledger
	changed chan struct{}

	leading, down, frozen bool
	evidence              []*chain.Evidence
	// calls counts all but the long polls, and deliveries those that brought something.
	calls, deliveries int
}

// change alters the node or the network, and wakes the node's long polls.
func (n *node) change(do func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	do()
	close(n.changed)
	n.changed = make(chan struct{})
}

func serve[T any](ctx context.Context, n *node, do func() (T, error)) (none T, _ error) {
	n.mutex.Lock()
	if n.calls++; n.frozen {
		n.mutex.Unlock()
		<-ctx.Done()
		return none, ctx.Err()
	}
	defer n.mutex.Unlock()
	if n.down {
		return none, errDown
	}
	return do()
}

var errDown = errors.New("the node is down")

func (n *node) Header(ctx context.Context, height uint64) (*chain.CertifiedHeader, error) {
	return serve(ctx, n, func() (*chain.CertifiedHeader, error) { return n.ledger.Header(ctx, height) })
}

func (n *node) Entries(ctx context.Context, after uint64) ([]chain.Bytes, error) {
	return serve(ctx, n, func() ([]chain.Bytes, error) { return n.ledger.Entries(ctx, after) })
}

func (n *node) Transfers(ctx context.Context, to transfer.Place) (transfer.Offer, error) {
	return serve(ctx, n, func() (transfer.Offer, error) { return n.ledger.Transfers(ctx, to) })
}

func (n *node) Place(ctx context.Context, from chain.LedgerID) (relay.Place, error) {
	return serve(ctx, n, func() (relay.Place, error) { return n.ledger.Place(ctx, from) })
}

func (n *node) Deliver(ctx context.Context, delivery *chain.Delivery) error {
	_, err := serve(ctx, n, func() (bool, error) {
		n.deliveries++
		return true, n.ledger.Deliver(ctx, delivery)
	})
	return err
}

func await[T any](ctx context.Context, n *node, wait time.Duration, look func() (T, bool)) (T, error) {
	for timeout := time.After(wait); ; {
		n.mutex.Lock()
		answer, news := look()
		down, changed := n.down, n.changed
		n.mutex.Unlock()
		if down {
			return answer, errDown
		}
		if news {
			return answer, nil
		}
		select {
		case <-ctx.Done():
			return answer, ctx.Err()
		case <-timeout:
			return answer, nil
		case <-changed:
		}
	}
}

func (n *node) AwaitTurn(ctx context.Context, last relay.Turn, wait time.Duration) (relay.Turn, error) {
	return await(ctx, n, wait, func() (relay.Turn, bool) {
		turn := relay.Turn{Halted: n.ledger.Halted(), Height: n.ledger.Head().Height + 1, Evidence: n.evidence}
		if turn.Wanted = n.leading || turn.Halted; len(n.evidence) > 0 {
			turn.Digest = fmt.Sprint(len(n.evidence))
		}
		return turn, turn.Wanted && turn.Height > last.Height || turn.Digest != last.Digest
	})
}

func (n *node) AwaitHeight(ctx context.Context, last uint64, wait time.Duration) (uint64, error) {
	return await(ctx, n, wait, func() (uint64, bool) {
		if height := n.ledger.Head().Height; height > last {
			return height, true
		}
		return 0, false
	})
}
