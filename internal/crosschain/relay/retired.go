package relay

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/sleep"
)

// longestSalvagePause is how seldom a retired ledger's evidence is offered again, in case a pool lost it.
const longestSalvagePause = 30 * time.Second

// Retired is the Node of a retired consumer. Nothing is carried to it. Its signers are liable until the
// horizon reaches the retirement, so a relay brings the provider its reports and its last header.
type Retired struct {
	Node
	// Reports counts the entries of its outbox that the provider has read, and At is the provider
	// height of the retirement.
	Reports, At uint64
}

// A salvage is a relay's work for one retired ledger.
type salvage struct {
	Retired
	id       chain.LedgerID
	provider Node
	// turn is the last answer about detected evidence. A remote that gets the same again moves to another node.
	turn Turn
}

// errNoOutbox ends a trip at once. The next then has the next node to itself, so none is passed over.
var errNoOutbox = errors.New("the node does not give its outbox")

// run ends when none of the ledger's signers is liable any more, or with ctx.
func (s *salvage) run(ctx context.Context, log *slog.Logger) {
	for pause := time.Second; ; pause = min(2*pause, longestSalvagePause) {
		tripCtx, cancel := context.WithTimeout(ctx, tripTimeout)
		newest, err := s.provider.Header(tripCtx, 0)
		over := err == nil && newest.Header.MaturedThrough >= s.At
		if err == nil && !over {
			err = s.trip(tripCtx, newest.Header.MaturedThrough)
		}
		cancel()
		if err != nil {
			// Its nodes may be gone for good.
			log.Debug("a retired ledger may still have evidence", "error", err)
		}
		if errors.Is(err, errNoOutbox) {
			pause = time.Second
		}
		if over || !sleep.For(ctx, pause) {
			return
		}
	}
}

// trip brings the double-signs that the provider never read, the last packet, and what the node has detected.
// Double-signs need no packet, which a provider before version 4 of the rules would refuse.
func (s *salvage) trip(ctx context.Context, horizon uint64) error {
	var failure error
	for after := s.Reports; ; {
		entries, err := s.Entries(ctx, after)
		if err != nil {
			return errors.Join(errNoOutbox, err)
		}
		if len(entries) == 0 {
			failure = errors.Join(failure, Carry(ctx, s.id, s.Node, s.provider))
			break
		}
		recorded := pouch{unsettled: doubleSignsIn(entries)}
		err = recorded.offer(ctx, s.Node, s.provider)
		// In a packet, the provider would pass over a piece whose anchor is too old, and count it as read.
		if failure = errors.Join(failure, err); err == nil && recorded.holdsOldAnchor(horizon) {
			break
		}
		after += uint64(len(entries))
	}
	var err error
	if s.turn, err = s.AwaitTurn(ctx, Turn{Digest: s.turn.Digest}, 0); err == nil {
		detected := pouch{unsettled: slices.Clone(s.turn.Evidence)}
		err = detected.offer(ctx, s.Node, s.provider)
	}
	return errors.Join(failure, err)
}

func doubleSignsIn(entries []chain.Bytes) (evidence []*chain.Evidence) {
	for _, entry := range entries {
		if report, err := codec.Decode[chain.Report](entry); err == nil && report.DoubleSign != nil {
			evidence = append(evidence, report.DoubleSign)
		}
	}
	return evidence
}
