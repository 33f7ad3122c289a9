package relay_test

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/relay"
	"harbor/internal/ledger/ledgertest"
)

// A refuser is a node's API that refuses every delivery, or is frozen.
type refuser struct {
	harborv1.LedgerServiceClient
	frozen bool
	calls  int
}

func (r *refuser) Deliver(ctx context.Context, _ *harborv1.DeliverRequest) (*harborv1.DeliverResponse, error) {
	if r.calls++; r.frozen || ctx.Err() != nil {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return nil, connect.NewError(connect.CodeFailedPrecondition, errors.New("the delivery is refused"))
}

func TestARemoteLeavesAFrozenNodeAndStaysWithOneThatRefusesEvidence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		frozen, sound := &refuser{frozen: true}, new(refuser)
		remote, delivery := relay.Remote(frozen, sound), &chain.Delivery{Evidence: new(chain.Evidence)}
		trip, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for range 2 {
			require.ErrorIs(t, remote.Deliver(trip, delivery), context.DeadlineExceeded)
		}
		for range 3 {
			trip, cancel := context.WithTimeout(t.Context(), time.Second)
			require.ErrorContains(t, remote.Deliver(trip, delivery), "refused")
			cancel()
		}
		require.Equal(t, 1, frozen.calls)
	})
}

// deafToEvidence is a provider's node that never answers an offer of evidence.
type deafToEvidence struct{ *node }

func (d deafToEvidence) Deliver(ctx context.Context, delivery *chain.Delivery) error {
	if delivery.Evidence != nil || ctx.Err() != nil {
		<-ctx.Done()
		return ctx.Err()
	}
	return d.node.Deliver(ctx, delivery)
}

func TestEvidenceThatUsesUpItsTimeLeavesThePacketItsOwn(t *testing.T) {
	withRig(t, relay.Eager, func(t *testing.T, r *rig) {
		r.Close()
		r.Relay = relay.Start(deafToEvidence{r.provider}, relay.Eager, slog.New(slog.DiscardHandler))
		defer r.Close()
		r.quill.detect("v3")
		r.serve(r.quill)
		r.steps(2)
		r.quill.change(func() { r.quill.ledger.Offer(r.quill.ledger.DoubleSign("v2", 1)) })
		r.steps(25)
		require.True(t, r.banned("v2"))
	})
}

// A witness is the API of a provider's node that has seen a double-sign.
type witness struct {
	harborv1.LedgerServiceClient
	header    *chain.CertifiedHeader
	evidence  *chain.Evidence
	lies      bool
	delivered atomic.Bool
}

func (w *witness) WaitTurn(ctx context.Context, request *harborv1.WaitTurnRequest) (*harborv1.WaitTurnResponse, error) {
	if request.EvidenceDigest != "" {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &harborv1.WaitTurnResponse{Wanted: true, Height: 1, EvidenceDigest: "one", Evidence: [][]byte{codec.Encode(w.evidence)}}, nil
}

func (w *witness) GetHeader(context.Context, *harborv1.GetHeaderRequest) (*harborv1.GetHeaderResponse, error) {
	return &harborv1.GetHeaderResponse{Block: api.CertifiedHeader(w.header)}, nil
}

func (w *witness) Deliver(context.Context, *harborv1.DeliverRequest) (*harborv1.DeliverResponse, error) {
	w.delivered.Store(true)
	return &harborv1.DeliverResponse{Redundant: w.lies}, nil
}

func TestOneLyingNodeKeepsNoEvidenceFromTheProvider(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{})
	n.Run(3 * chain.Second)
	header, evidence := &n.Provider.Last().CertifiedHeader, n.Provider.DoubleSign("v2", 2).Evidence
	farAhead := *header
	farAhead.Header.MaturedThrough = 100
	for name, liar := range map[string]*witness{
		"it is redundant": {header: header, evidence: evidence, lies: true},
		"it is too old":   {header: &farAhead, evidence: evidence},
		"it is taken":     {header: header, evidence: evidence},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				honest := &witness{header: header, evidence: evidence}
				r := relay.Start(relay.Remote(liar, honest), relay.Lazy, slog.New(slog.DiscardHandler))
				defer r.Close()
				synctest.Wait()
				require.True(t, honest.delivered.Load())
			})
		})
	}
}
