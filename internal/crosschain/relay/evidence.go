package relay

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/ledger"
	"harbor/internal/sleep"
)

// longestSalvagePause is how seldom a retired ledger's evidence is offered again, in case a pool lost it.
const longestSalvagePause = 30 * time.Second

// A pouch is a node's list of evidence, less what the provider has applied.
type pouch struct {
	mu        sync.Mutex
	unsettled []*chain.Evidence
}

func (p *pouch) fill(evidence []*chain.Evidence) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unsettled = slices.Clone(evidence)
}

// offer takes each piece straight to the provider. A pool can be full or be lost, so a piece stays until
// it has been applied.
func (p *pouch) offer(ctx context.Context, provider Receiver) (failure error) {
	p.mu.Lock()
	unsettled := slices.Clone(p.unsettled)
	p.mu.Unlock()
	for _, evidence := range unsettled {
		err := provider.Deliver(ctx, &chain.Delivery{Evidence: evidence})
		if errors.Is(err, ledger.ErrRedundant) {
			p.mu.Lock()
			p.unsettled = slices.DeleteFunc(p.unsettled, func(other *chain.Evidence) bool { return other == evidence })
			p.mu.Unlock()
		} else if err != nil {
			failure = err
		}
	}
	return failure
}

// Retired is the Node of a retired consumer. Nothing is carried to it. Its signers are liable until the
// horizon reaches the retirement, so a relay brings the provider its reports and its last header.
type Retired struct {
	Node
	// Reports counts the entries of its outbox that the provider has read, and At is the provider
	// height of the retirement.
	Reports, At uint64
}

// salvage ends when none of the ledger's signers is liable any more, or with ctx.
func (r Retired) salvage(ctx context.Context, id chain.LedgerID, provider Node, log *slog.Logger) {
	for pause := time.Second; ; pause = min(2*pause, longestSalvagePause) {
		tripCtx, cancel := context.WithTimeout(ctx, tripTimeout)
		newest, err := provider.Header(tripCtx, 0)
		over := err == nil && newest.Header.MaturedThrough >= r.At
		if err == nil && !over {
			err = errors.Join(r.offerAll(tripCtx, provider, newest.Header.MaturedThrough), Carry(tripCtx, id, r.Node, provider))
		}
		cancel()
		if err != nil {
			// Its nodes may be gone for good.
			log.Debug("a retired ledger may still have evidence", "error", err)
		}
		if over || !sleep.For(ctx, pause) {
			return
		}
	}
}

// offerAll brings what the node has detected, and each double-sign in the outbox that the provider never read.
// These need no packet, which a provider before version 4 of the rules would refuse.
func (r Retired) offerAll(ctx context.Context, provider Receiver, horizon uint64) error {
	turn, failure := r.AwaitTurn(ctx, Turn{}, 0)
	for evidence, after := slices.Clone(turn.Evidence), r.Reports; ; evidence = nil {
		entries, err := r.Entries(ctx, after)
		for _, entry := range entries {
			if report, err := codec.Decode[chain.Report](entry); err == nil && report.DoubleSign != nil {
				evidence = append(evidence, report.DoubleSign)
			}
		}
		inTime := pouch{unsettled: slices.DeleteFunc(evidence, func(e *chain.Evidence) bool {
			return e.Anchor != nil && e.Anchor.Header.ProviderHeight < horizon
		})}
		if failure = errors.Join(failure, err, inTime.offer(ctx, provider)); len(entries) == 0 {
			return failure
		}
		after += uint64(len(entries))
	}
}
