package prove

import (
	"maps"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/consensus/schedule"
	"harbor/internal/engine/height"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/ledger"
	"harbor/internal/p2p/wire"
	"harbor/light"
)

// forwardGap is the wait before a new batch, for each that is unanswered. So slow blocks bring few messages.
const forwardGap = pace.Moment / 4

// forwarding is the newest batch that leaders were sent, and the position at which they last were.
type forwarding struct {
	batch *batch
	at    chain.Position
}

// An offer is what a validator has asked this one to put in its next block, when this one's log ended at a height.
type offer struct {
	nonce  chain.Hash
	height uint64
}

// forward keeps the coming leaders supplied with a batch of all who wait.
func (pr *Prover) forward(h *height.Height, alarm *pace.Alarm) {
	f, position := &pr.forwarded, h.Round.Position
	if f.batch == nil || pr.hasNewCallers(f.batch) && alarm.Reached(f.batch.at+forwardGap*time.Duration(1+len(pr.batches))) {
		*f = forwarding{batch: pr.seal(alarm.Now)}
	}
	if f.at == position {
		return
	}
	f.at = position
	pr.takeOffer(pr.Peers.Self(), f.batch.nonce)
	seats := append(slices.Concat(h.Forecast[:]...), h.Leader())
	leaders := pr.Peers.Seats(func(seat int) bool { return slices.Contains(seats, seat) })
	pr.Out.Send(outbox.Control, leaders, &wire.Message{Nonce: &wire.Nonce{Hash: f.batch.nonce}})
}

// takeOffer gives each validator one place, which nobody else can take.
func (pr *Prover) takeOffer(seat int, nonce chain.Hash) {
	if pr.offers == nil {
		pr.offers = map[chain.PublicKey]offer{}
	}
	if seat >= 0 {
		pr.offers[pr.Peers.Members().Members()[seat].Key] = offer{nonce, pr.Blocks.Last()}
	}
}

// Mark adds the offered nonces to the deliveries of a block that this validator opens after head. If need be they take
// the place of the last, which then waits for another block.
func (pr *Prover) Mark(head *ledger.Head, deliveries []chain.Delivery) []chain.Delivery {
	var nonces []chain.Hash
	for _, member := range head.NextSigners.Members() {
		if offer, found := pr.offers[member.Key]; found {
			nonces = append(nonces, offer.nonce)
		}
	}
	if len(nonces) == 0 || !head.TakesNonces() {
		return deliveries
	}
	return append(deliveries[:min(len(deliveries), chain.MaxBlockDeliveries-1)], chain.NonceMark(nonces))
}

// OnBlock takes the nonces of the block that has just become the head.
func (pr *Prover) OnBlock(nonces []chain.Hash, commit *chain.Certificate) {
	maps.DeleteFunc(pr.offers, func(_ chain.PublicKey, o offer) bool {
		return commit.Height > o.height+schedule.Horizon || slices.Contains(nonces, o.nonce)
	})
	for _, b := range pr.batches {
		if place := slices.Index(nonces, b.nonce); place >= 0 {
			head, version := pr.Pin()
			trail := append(chain.FoldOf(nonces).Trail(place), ledger.NonceTrail(version)...)
			version.Release()
			pr.prove(b, light.Proof{Block: chain.CertifiedHeader{Header: *head.Header, Certificate: *commit}, Trail: trail})
		}
	}
}
