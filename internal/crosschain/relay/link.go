package relay

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"harbor/chain"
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
	turned   atomic.Bool
	detected pouch
}

func startLink(ctx context.Context, id chain.LedgerID, provider, consumer Node, turned sleep.Bell, log *slog.Logger) *link {
	l := &link{id: id, provider: provider, consumer: consumer, toConsumer: sleep.NewBell(), toProvider: sleep.NewBell()}
	ctx, l.stop = context.WithCancel(ctx)
	if retired, is := consumer.(Retired); is {
		l.running.Go(func() { (&salvage{Retired: retired, id: id, provider: provider}).run(ctx, log) })
		return l
	}
	l.running.Go(func() {
		watchTurns(ctx, consumer, func(turn Turn, newEvidence bool) {
			if l.onTurn(turn, newEvidence); turn.Wanted {
				turned.Ring()
			}
		})
	})
	l.running.Go(func() { answer(ctx, l.toConsumer, log.With("to", "consumer"), l.carryUpdates) })
	l.running.Go(func() { answer(ctx, l.toProvider, log.With("to", "provider"), l.carryEvidence, l.carryReports) })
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
		l.detected.fill(turn.Evidence)
		l.toProvider.Ring()
	}
}

func (l *link) carryUpdates(ctx context.Context) error {
	return Carry(ctx, chain.ProviderID, l.provider, l.consumer)
}

// carryEvidence takes detected evidence straight to the provider, so that a consumer which makes no
// blocks hides nothing. It goes before the packet, whose acknowledgement can move the horizon.
func (l *link) carryEvidence(ctx context.Context) error {
	return l.detected.offer(ctx, l.consumer, l.provider)
}

func (l *link) carryReports(ctx context.Context) error {
	return Carry(ctx, l.id, l.consumer, l.provider)
}

// answer makes the trips in order for each ring, each with its own time. A failed one is not repeated: the
// next leader's relay, or the next ring, asks afresh where the receiver stands.
func answer(ctx context.Context, b sleep.Bell, log *slog.Logger, trips ...func(context.Context) error) {
	for failures := make([]int, len(trips)); ; {
		select {
		case <-ctx.Done():
			return
		case <-b:
		}
		for i, trip := range trips {
			tripCtx, cancel := context.WithTimeout(ctx, tripTimeout)
			err := trip(tripCtx)
			cancel()
			if err == nil {
				if failures[i] >= failuresToWarn {
					log.Info("relaying works again")
				}
				failures[i] = 0
			} else if failures[i]++; failures[i] == failuresToWarn && ctx.Err() == nil {
				log.Warn("relaying keeps failing", "error", err)
			}
		}
	}
}
