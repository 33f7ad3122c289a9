// Package deliveries holds the packets from other ledgers, and the evidence of double-signs, that wait for a block.
//
// They come from the validator's relay, from peers (Forward), and from the node's own tallies (evidence.go). Each is
// tried on the newest state before it is kept, and again after every block. Package intake sends them to the coming leaders.
//
// A delivery proves itself, and every validator checks it again in its block. So it does not matter who brings one, and
// one that is lost here is brought again by a relay.
package deliveries

import (
	"errors"
	"time"

	"harbor/chain"
	"harbor/internal/engine/execute"
	"harbor/internal/engine/height"
	"harbor/internal/engine/mempool"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/part"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/seat"
	"harbor/internal/engine/voting"
	"harbor/internal/ledger"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/blockstore"
)

// A Desk takes one node's deliveries.
type Desk struct {
	*part.Env
	Seat     *seat.Seat
	Tallies  *voting.Tallies
	Pipeline *execute.Pipeline
	Blocks   *blockstore.Store
	// OnTurn is called when Turn or Evidence has changed.
	OnTurn func()
	// Held are those that wait.
	Held mempool.Deliveries

	detected voting.Detected
	turn     bool
}

// Deliver takes a relay's delivery. Unless the node stops first, it calls done with the outcome, now or when a job ends.
func (d *Desk) Deliver(delivery *chain.Delivery, done func(error)) {
	d.take(delivery, func(err error) {
		if errors.Is(err, mempool.ErrHeld) {
			// A relay forgets what is redundant, and the pool may yet lose this.
			err = nil
		}
		done(err)
	})
}

// OnForward takes a peer's delivery, which may be nil.
func (d *Desk) OnForward(p *peerset.Peer, delivery *chain.Delivery) {
	if delivery != nil && d.Held.Wants(delivery) == nil && d.Affords(p, peerset.CostOfDelivery) {
		// The sender's state may differ by a block, so a refusal blames nobody.
		d.take(delivery, func(err error) {
			if err == nil || errors.Is(err, ledger.ErrRedundant) {
				d.Peers.Refund(p, peerset.CostOfDelivery*9/10)
			}
		})
	}
}

func (d *Desk) take(delivery *chain.Delivery, done func(error)) {
	if err := d.Held.Wants(delivery); err != nil {
		done(err)
		return
	}
	d.Pipeline.Vet(delivery, d.Now(), func(trimmed *chain.Delivery, err error) {
		if err == nil {
			err = d.Held.Add(trimmed)
		}
		done(err)
	})
}

// Sweep drops those that a block has saved, and tries the others on its state.
func (d *Desk) Sweep(saved []chain.Delivery) {
	d.Held.RemoveSaved(saved)
	for _, delivery := range d.Held.All() {
		d.Pipeline.Try(delivery, d.Now(), func(err error) {
			if err != nil && !errors.Is(err, execute.ErrBusy) {
				d.Held.Remove(delivery)
			}
		})
	}
}

// SharePackets sends every validator of a halted ledger the packets that wait. They run no timers until they hold one.
func (d *Desk) SharePackets(h *height.Height) {
	if !d.IsHalted(h.Parent) {
		return
	}
	for _, delivery := range d.Held.Fairest(h.Number) {
		if delivery.Packet != nil {
			d.Out.Send(outbox.Forward, d.Peers.Everyone(), &wire.Message{Forward: &wire.Forward{Delivery: delivery}})
		}
	}
}

// Turn reports whether the node wants a relay's packets now: it is about to lead, or it is halted.
func (d *Desk) Turn() bool { return d.turn }

// WatchTurn keeps Turn up to date. isOpen means that the node takes deliveries at all, and work is how long a block keeps it busy.
func (d *Desk) WatchTurn(h *height.Height, isOpen bool, work time.Duration, alarm *pace.Alarm) {
	leadsSoon := h.Leads() && alarm.Reached(h.Due-pace.RelayLead-pace.Lead(work)/2)
	if turn := isOpen && !h.Behind && (d.IsHalted(h.Parent) || leadsSoon); turn != d.turn {
		d.turn = turn
		d.OnTurn()
	}
}
