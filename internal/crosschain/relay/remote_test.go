package relay_test

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/internal/crosschain/relay"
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
