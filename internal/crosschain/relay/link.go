package relay

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harbor/chain"
	"harbor/internal/ledger"
	"harbor/internal/sleep"
)

const (
	// tripTimeout bounds one trip, so that a frozen node holds up only its own link, and not for long.
	tripTimeout = 10 * time.Second
	// failuresToWarn keeps the log quiet about a node that is merely restarting.
	failuresToWarn = 10
)

// A link serves one consumer, both ways. Links share nothing, so a slow one delays no other.
type link struct {
	id                     chain.LedgerID
	provider, consumer     Node
	toConsumer, toProvider sleep.Bell
	stop                   context.CancelFunc
	running                sync.WaitGroup
	// turned means that the consumer's node has had a turn since the provider's last block.
	turned atomic.Bool

	mu sync.Mutex
	// unsettled is the consumer node's list of evidence, less what the provider has applied.
	unsettled []*chain.Evidence
}

func startLink(ctx context.Context, id chain.LedgerID, provider, consumer Node, log *slog.Logger) *link {
	l := &link{id: id, provider: provider, consumer: consumer, toConsumer: sleep.NewBell(), toProvider: sleep.NewBell()}
	ctx, l.stop = context.WithCancel(ctx)
	l.running.Go(func() { watchTurns(ctx, consumer, l.onTurn) })
	l.running.Go(func() { answer(ctx, l.toConsumer, l.carryUpdates, log.With("to", "consumer")) })
	l.running.Go(func() { answer(ctx, l.toProvider, l.carryReports, log.With("to", "provider")) })
	return l
}

func (l *link) close() {
	l.stop()
	l.running.Wait()
}

func (l *link) ringBoth() {
	l.toConsumer.Ring()
	l.toProvider.Ring()
}

// refresh follows a turn's trip with one more at the provider's next block, which may still be in time.
func (l *link) refresh() {
	if l.turned.Swap(false) {
		l.toConsumer.Ring()
	}
}

func (l *link) onTurn(turn Turn, newEvidence bool) {
	if turn.Wanted {
		l.turned.Store(true)
		l.toConsumer.Ring()
	}
	if newEvidence {
		l.mu.Lock()
		l.unsettled = slices.Clone(turn.Evidence)
		l.mu.Unlock()
		l.toProvider.Ring()
	}
}

func (l *link) carryUpdates(ctx context.Context) error {
	return Carry(ctx, chain.ProviderID, l.provider, l.consumer)
}

// carryReports takes detected evidence straight to the provider, so that a consumer which makes no
// blocks hides nothing. A pool can be lost, so each piece is offered until it has been applied.
func (l *link) carryReports(ctx context.Context) error {
	l.mu.Lock()
	unsettled := slices.Clone(l.unsettled)
	l.mu.Unlock()
	var failure error
	for _, evidence := range unsettled {
		switch err := l.provider.Deliver(ctx, &chain.Delivery{Evidence: evidence}); {
		case errors.Is(err, ledger.ErrRedundant):
			l.mu.Lock()
			l.unsettled = slices.DeleteFunc(l.unsettled, func(other *chain.Evidence) bool { return other == evidence })
			l.mu.Unlock()
		case err != nil:
			failure = err
		}
	}
	return errors.Join(Carry(ctx, l.id, l.consumer, l.provider), failure)
}

// answer makes one trip for each ring. A failed one is not repeated: the next leader's relay, or the
// next ring, asks afresh where the receiver stands.
func answer(ctx context.Context, b sleep.Bell, trip func(context.Context) error, log *slog.Logger) {
	for failures := 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-b:
		}
		tripCtx, cancel := context.WithTimeout(ctx, tripTimeout)
		err := trip(tripCtx)
		cancel()
		if err == nil {
			if failures >= failuresToWarn {
				log.Info("relaying works again")
			}
			failures = 0
		} else if failures++; failures == failuresToWarn && ctx.Err() == nil {
			log.Warn("relaying keeps failing", "error", err)
		}
	}
}
