// Package prove gets a node's callers the proof of its ledger's standing, which light.Decide checks.
//
// The node folds the nonces of all who wait into one hash, so its peers' work does not grow with its callers.
// That hash gets its proof in one of three ways:
//
//	block.go     while blocks come, a validator sends it to the coming leaders, and a block commits to it
//	roll.go      once they have ceased, or before they take nonces, a quorum signs its whereabouts over it
//	delegate.go  a node without a seat, or one for which those fail, becomes a caller of a validator
package prove

import (
	"errors"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/engine/height"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/part"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/seat"
	"harbor/internal/ledger"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/state"
	"harbor/light"
)

var (
	// ErrBusy means that a node holds as many nonces as it may.
	ErrBusy = errors.New("too many callers wait for a proof at this node; ask another, or try again shortly")
	// ErrNoProof means that the caller's time has run out.
	ErrNoProof = errors.New("this node got no proof in time: it is behind or cut off, or a third of the validators are down; ask another, or try again")
)

// mostCallers is more than the API's budget of memory lets in, so that one decides fairly who is refused.
const mostCallers = 2048

// A Prover is one node's part in proofs of standing, for its own callers and for its peers'.
type Prover struct {
	*part.Env
	Seat   *seat.Seat
	Blocks *blockstore.Store
	// Salt is drawn at random for each start.
	Salt chain.Hash
	// Pin returns the head and its state.
	Pin     func() (*ledger.Head, *state.Version)
	Watcher interface {
		IsStalled(*height.Height) bool
		// OnProven takes an uptime at which no block above the head was final.
		OnProven(asOf time.Duration)
	}

	waiting []*Request
	// batches are in the order of their making, and each holds all who waited then.
	batches []*batch
	made    uint64

	forwarded forwarding
	offers    map[chain.PublicKey]offer
	// roll is the newest batch for which the roll was called.
	roll       *batch
	delegation delegation
}

// A Request is a caller that waits for a proof.
type Request struct {
	nonce       chain.Hash
	since, till time.Duration
	// after counts the batches that were made before it came.
	after uint64
	// peer is nil for a caller of the node's own API.
	peer *peerset.Peer
	// done is nil once the request has ended.
	done func(*light.Proof, error)
}

// Cancel ends the request without an answer.
func (r *Request) Cancel() { r.done = nil }

func (r *Request) hasEnded() bool { return r.done == nil }

func (r *Request) end(proof *light.Proof, err error) {
	if done := r.done; done != nil {
		r.done = nil
		done(proof, err)
	}
}

// Ask takes a caller's nonce. Unless the request is cancelled, done is called once within wait. It must not block.
func (pr *Prover) Ask(nonce chain.Hash, wait time.Duration, done func(*light.Proof, error)) *Request {
	return pr.admit(&Request{nonce: nonce, done: done}, wait, mostCallers)
}

// admit gives each peer, and the API, room of its own.
func (pr *Prover) admit(r *Request, wait time.Duration, room int) *Request {
	r.since = pr.Uptime()
	r.till = r.since + wait
	for _, other := range pr.waiting {
		if other.peer == r.peer && !other.hasEnded() {
			room--
		}
	}
	if room > 0 {
		pr.waiting, r.after = append(pr.waiting, r), pr.made
	} else {
		r.end(nil, ErrBusy)
	}
	return r
}

// Receive takes a message of this package. Any other is passed over.
func (pr *Prover) Receive(h *height.Height, p *peerset.Peer, m *wire.Message) (taken bool) {
	switch {
	case m.Nonce != nil:
		pr.takeOffer(p.Seat, m.Nonce.Hash)
	case m.WantWhereabouts != nil:
		pr.answerRoll(h, p, m.WantWhereabouts.Nonce)
	case m.Whereabouts != nil:
		pr.takeWhereabouts(p, m.Whereabouts.Nonce, answer{Whereabouts: m.Whereabouts.Signed})
	case m.WantStanding != nil:
		pr.adopt(h, p, m.WantStanding.Nonce)
	case m.Standing != nil:
		pr.takeStanding(p, m.Standing)
	default:
		return false
	}
	return true
}

// hasCeased reports whether no block is to be expected.
func (pr *Prover) hasCeased(h *height.Height) bool {
	return pr.IsHalted(h.Parent) || pr.Seat.Retired() || pr.Watcher.IsStalled(h)
}

// Advance answers whom it can, and asks on behalf of the rest.
func (pr *Prover) Advance(h *height.Height, alarm *pace.Alarm) {
	if len(pr.waiting) == 0 {
		return
	}
	for _, b := range slices.Backward(pr.batches) {
		pr.judgeRoll(b, h)
		pr.judgeDelegated(b, h)
	}
	if pr.sweep(alarm); len(pr.waiting) == 0 {
		return
	}
	switch {
	case pr.Peers.Self() < 0:
	case h.Parent.TakesNonces() && !pr.hasCeased(h):
		pr.forward(h, alarm)
	case h.Parent.Height > 0:
		pr.callRoll(h, alarm)
	}
	pr.delegate(h, alarm)
}

// sweep ends the requests whose time is over, and forgets what nobody waits for.
func (pr *Prover) sweep(alarm *pace.Alarm) {
	pr.waiting = slices.DeleteFunc(pr.waiting, func(r *Request) bool {
		if alarm.Reached(r.till) || r.peer != nil && pr.Peers.ByID(r.peer.ID) != r.peer {
			r.end(nil, ErrNoProof)
		}
		return r.hasEnded()
	})
	pr.batches = slices.DeleteFunc(pr.batches, func(b *batch) bool { return len(pr.waiting) == 0 || b.number <= pr.waiting[0].after })
}
