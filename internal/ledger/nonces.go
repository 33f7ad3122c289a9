package ledger

import (
	"errors"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/storage/state"
)

// foldedNonces is the fold of the newest mark of nonces. The header commits to it through the state, so it needs
// no new field, and no reader of events sees it.
var foldedNonces = app.NewCell[chain.Hash]("nonces")

// TakesNonces reports whether the block after the head may hold a mark of nonces.
func (h *Head) TakesNonces() bool { return h.Rules >= chain.ProvenRules }

func (x *execution) markNonces(mark *chain.Delivery, isLast bool) error {
	nonces := mark.Nonces()
	switch {
	case !x.head.TakesNonces():
		return errors.New("these rules take no nonces")
	case !isLast || len(nonces) == 0 || len(nonces) > x.head.NextSigners.Len():
		return errors.New("a mark of nonces comes last, with at most one nonce for each validator")
	case len(x.body.Deliveries) == chain.MaxBlockDeliveries:
		return errBlockFull
	}
	foldedNonces.Set(x.own, chain.FoldOf(nonces).Root())
	// Made afresh, so that a leader can store nothing in its other fields.
	x.body.Deliveries = append(x.body.Deliveries, chain.NonceMark(nonces))
	return nil
}

// NonceTrail leads from the fold of the newest mark of nonces to the root of a state.
func NonceTrail(version *state.Version) chain.Trail {
	recorder := version.Record()
	// A view without rules would read those too, and the proof must be of one entry.
	foldedNonces.Get(app.NewUnmeteredView(recorder, namespace, app.Moment{Rules: chain.ProvenRules}))
	return state.TrailOf(recorder.Proof())
}
