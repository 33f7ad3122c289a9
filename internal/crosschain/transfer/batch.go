// Package transfer carries funds between ledgers. Every transfer goes through the provider:
//
//	origin's outgoing queue ──▶ provider's books ──▶ its queue for the destination ──▶ account
//
// Each queue is numbered and lives in its sender's state. A packet brings a proof of the next entries under
// its header's state root (batch.go), and the receiver counts what it has taken, so an entry is taken once
// and in order whatever relays do. The same proof shows the sender's own count, which lets the receiver drop
// what it had sent. Whoever takes a transfer and cannot pass it on sends it back through the same queues, so
// there is no timeout, and no transfer is ever in two places.
//
// The provider's books (hub.go) say how much of each asset each ledger holds. Package app has a ledger's
// own end, which the provider has too, since it also has accounts.
package transfer

import (
	"fmt"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/ledgers"
	"harbor/internal/ledger"
	"harbor/internal/storage/state"
)

// A limit bounds a batch, in transfers and in bytes, and its proof. That has room besides for the paths to
// the queue, and for a batch that began earlier.
type limit struct{ count, bytes, proofBytes int }

// provenBytes is the most that a transfer takes in a proof, apart from its texts.
const provenBytes = 88

// limitOf returns what a ledger takes in one packet, under its own version of the rules.
func limitOf(rules uint32, receiver chain.LedgerID) limit {
	switch {
	case rules >= chain.FairRules:
		return limit{4096, 480 << 10, 504 << 10}
	case receiver == chain.ProviderID:
		return limit{512, 44 << 10, 256 << 10}
	}
	return limit{2048, 176 << 10, 256 << 10}
}

// A Batch is what one ledger's state has for another.
type Batch struct {
	// Currency names the line at the other end from the provider.
	Currency chain.Asset
	// Supply is that line's, in a batch to the provider.
	Supply uint64
	// Sent and Received count all that the sender has for the receiver, and has taken from it.
	Sent, Received uint64
	// Confirmed counts those that the sender has dropped, since it saw the receiver take them.
	Confirmed uint64
	// Time is that of the header which proves it.
	Time chain.Time
	// Heard is a height of the provider from which the sender has had a packet, in a batch to the provider.
	Heard uint64
	// Dating says from which of the receiver's blocks the sender has taken transfers, if the proof has it.
	Dating *app.Dating
	// Rules is the sender's version, if the provider awaits a proof of it.
	Rules uint32
	// Transfers follow those that the receiver has taken.
	Transfers []chain.Transfer
	// Forewarnings are the freezes and pauses in the whole of the provider's queue.
	Forewarnings []app.Forewarning
	// IsCutShort means that the proof ends before they do, and that the sender may retain more.
	IsCutShort bool
}

// readCounts and readTransfers are what a prover and a receiver both run, on a state and on its proof.
func readCounts(v *app.View, to chain.LedgerID, fromQueue bool) *Batch {
	if fromQueue {
		currency := ledgers.CurrencyOf(v, to)
		l, _ := links.Get(v, currency)
		return &Batch{Currency: currency, Sent: l.Sent, Received: l.Received, Confirmed: l.Confirmed}
	}
	port := v.Port()
	return &Batch{Currency: port.Currency, Supply: v.Supply(), Sent: port.Sent, Received: port.Received, Confirmed: port.Confirmed}
}

func (b *Batch) readTransfers(v *app.View, after uint64, fromQueue bool, room limit) {
	next := func(after uint64) (chain.Transfer, bool) { return app.Offered(v, after) }
	if fromQueue {
		next = func(after uint64) (chain.Transfer, bool) { return queues.Get(v, queueKey{b.Currency, after}) }
	}
	b.readOn(after, &room, next)
}

// readOffer reads what a packet brings a receiver, which last took from the sender's block of a time.
func (b *Batch) readOffer(v *app.View, to Place, fromQueue bool, lastTakenFrom chain.Time) {
	room, isGuarded := limitOf(to.Rules, to.Ledger), to.Rules >= chain.GuardedRules
	if isGuarded {
		// This keeps it in the proof.
		b.readDating(v, fromQueue)
	}
	if to.Rules >= chain.WideRules && fromQueue && b.Sent > to.Received {
		b.readForewarnings(v, &room)
	}
	if isGuarded && !fromQueue {
		b.readWithheld(v, to.Received, lastTakenFrom, room)
	} else {
		b.readTransfers(v, to.Received, fromQueue, room)
	}
}

func (b *Batch) readOn(after uint64, room *limit, next func(after uint64) (chain.Transfer, bool)) {
	for ; after < b.Sent && len(b.Transfers) < room.count && room.bytes > 0; after++ {
		t, found := next(after)
		if !found {
			return
		}
		b.Transfers = append(b.Transfers, t)
		room.bytes -= provenBytes + len(t.Memo) + len(t.Refusal)
	}
}

func (b *Batch) readRules(sender app.Reader, to Place) {
	if to.AwaitsProof {
		b.Rules = app.RulesOf(sender)
	}
}

// A Place is where a receiver stands with one sender.
type Place struct {
	// Ledger is the receiver.
	Ledger chain.LedgerID
	// Received counts what it has taken, and Confirmed what it knows the sender to have taken of its own.
	Received, Confirmed uint64
	// Rules is the receiver's version, which says how much it takes at once.
	Rules uint32
	// AwaitsProof means that the provider has yet to see that the sender's rules have transfers, or freezes,
	// or that the receiver needs the sender's counts before it goes on.
	AwaitsProof bool
}

// PlaceOf returns where a state stands with a sender, or nil if it takes no transfers from that one.
func PlaceOf(reader app.Reader, moment app.Moment, from chain.LedgerID) *Place {
	if moment.Rules < app.AssetRules {
		return nil
	}
	v := app.NewUnmeteredView(reader, app.Namespace, moment)
	if v.Ledger == chain.ProviderID {
		if sender, err := ledgers.Get(v, from); err == nil && sender.State == ledgers.Retired {
			return nil
		}
	}
	place := placeOf(v, from)
	place.AwaitsProof = place.AwaitsProof || withholdsFrom(v, from) || HasBacklog(app.NewUnmeteredView(reader, ledger.ConsumerNamespace, moment))
	return &place
}

func placeOf(v *app.View, from chain.LedgerID) Place {
	if v.Ledger == chain.ProviderID {
		currency := ledgers.CurrencyOf(v, from)
		l, _ := links.Get(v, currency)
		return Place{v.Ledger, l.Received, l.Confirmed, v.Rules, unproven.Has(v, from) || owesProofOfRules(v, currency)}
	}
	port := v.Port()
	return Place{v.Ledger, port.Received, port.Confirmed, v.Rules, false}
}

// An Offer is a proven batch, for a relay to put in a packet with the header at Height.
type Offer struct {
	Sent, Received uint64
	Proof          []byte
	Height         uint64
}

// Prove returns what a state has for a receiver.
func Prove(version *state.Version, moment app.Moment, to Place) Offer {
	if moment.Rules < app.AssetRules {
		return Offer{}
	}
	recorder, fromQueue := version.Record(), moment.Ledger == chain.ProviderID
	v := app.NewUnmeteredView(recorder, app.Namespace, moment)
	batch := readCounts(v, to.Ledger, fromQueue)
	batch.readOffer(v, to, fromQueue, chain.EndOfTime)
	batch.readRules(recorder, to)
	return Offer{Sent: batch.Sent, Received: batch.Received, Proof: recorder.Proof(), Height: moment.Height + app.QuickBlocksOf(version)}
}

// Unpack returns a packet with only the entries of its log, and the batch that it proves for the ledger of
// v, if any. The batch is as good as the packet's header, which the caller must still check.
func Unpack(v *app.View, packet *chain.Packet) (*chain.Packet, *Batch, error) {
	log, proof := packet.SplitTransfers()
	if proof == nil || v.Rules < app.AssetRules {
		return packet, nil, nil
	}
	header, room := &packet.Header, limitOf(v.Rules, v.Ledger)
	if len(proof) > room.proofBytes {
		return nil, nil, fmt.Errorf("the proof of transfers has %d bytes, over the limit of %d", len(proof), room.proofBytes)
	}
	proven, err := state.OpenProof(header.State, proof)
	if err != nil {
		return nil, nil, err
	}
	sender, fromQueue := app.NewUnmeteredView(proven, app.Namespace, app.Moment{Domain: header.Domain, Rules: v.Rules}), header.Ledger == chain.ProviderID
	batch := readCounts(sender, v.Ledger, fromQueue)
	if err := proven.Err(); err != nil {
		return nil, nil, err
	}
	if fromQueue && batch.Currency != v.Currency() || !fromQueue && batch.Currency != ledgers.CurrencyOf(v, header.Ledger) {
		// The first state claims a line that the provider did not give it. Its log must go on all the same.
		return log, nil, nil
	}
	if v.Rules >= chain.GuardedRules {
		if d := batch.readDating(sender, fromQueue); proven.Err() == nil {
			batch.Dating = &d
		}
	}
	// A proof may end anywhere, since the receiver may have gone on while the relay fetched it.
	place := placeOf(v, header.Ledger)
	batch.readOffer(sender, place, fromQueue, batch.lastTakenBy(v))
	batch.IsCutShort = proven.Err() != nil && batch.Dating != nil && batch.Dating.Retains
	batch.readRules(proven, place)
	batch.Time, batch.Heard = header.Time, header.ProviderHeight
	return log, batch, nil
}

// The reasons for which a transfer is returned, besides the failures of the destination's application.
var (
	ErrNoSuchLedger = app.ErrNoSuchLedger
	ErrQueueFull    = app.NewFailure("destination_queue_full")
	ErrFirstRules   = app.NewFailure("destination_on_first_rules")
	ErrOverdrawn    = app.NewFailure("ledger_overdrawn")
)

// Accept takes a verified batch from the provider into a block. All of a block's batches start at the same transfer.
func Accept(b *ledger.Block, batch *Batch) {
	b.Reconfirm(batch.Received, batch.Time)
	rejoinProvider(b, batch)
	noteBacklog(b, batch)
	before := b.Port().Confirmed
	b.Confirm(paced(b, batch.Received))
	b.Freed += int(b.Port().Confirmed - before)
	if len(batch.Transfers) > len(b.Arriving) {
		b.Arriving, b.ArrivingFrom, b.ArrivingDating = batch.Transfers, batch.Time, batch.Dating
	}
	if len(batch.Forewarnings) > 0 {
		// A block's packets are in order, so the last has the newest list.
		b.Forewarn(batch.Forewarnings)
	}
}

// Adds reports whether Accept would change anything on a consumer. The batch may be nil.
func Adds(b *ledger.Block, batch *Batch) bool {
	if batch == nil {
		return false
	}
	// Otherwise whoever brought each header first, and without the list, could keep freezes in their turn.
	forewarns := len(batch.Transfers) > 0 && len(batch.Forewarnings) > len(b.Forewarnings())
	return forewarns || len(batch.Transfers) > len(b.Arriving) || paced(b, batch.Received) > b.Port().Confirmed
}

// confirmPace is how much of a consumer's exit one packet frees, from version 3 of the rules. It is less than
// a packet takes, so a flood that refills all the room that it can gets shorter with every block.
var confirmPace = limit{count: 3072, bytes: 360 << 10}

// paced returns how many of the transfers that the provider has taken the ledger now counts as confirmed.
func paced(b *ledger.Block, taken uint64) uint64 {
	if b.Rules < chain.FairRules || b.Ledger == chain.ProviderID {
		return taken
	}
	confirmed, freed, pace := b.Port().Confirmed, Batch{Sent: taken}, confirmPace
	if b.Rules >= chain.StrictRules {
		// A block's packets share it.
		pace.count -= b.Freed
	}
	freed.readTransfers(&b.View, confirmed, false, pace)
	return confirmed + uint64(len(freed.Transfers))
}

// Receive ends a block with as many of the accepted transfers as it has room for, and answers with the decrees
// that are due. A ledger that is retiring sends back all that is new.
func Receive(b *ledger.Block, retiring bool) {
	if b.Taken != nil {
		b.Settle(*b.Taken, b.TakenAsOf)
	}
	var refusal error
	if retiring {
		refusal = ErrNoSuchLedger
	}
	for i, t := range b.Arriving {
		if !b.Receive(t, refusal) {
			break
		}
		if i == 0 && b.Rules >= chain.GuardedRules && b.Ledger != chain.ProviderID {
			b.NoteTaken()
		}
	}
	b.HeedForewarnings()
	b.Proclaim()
	endBacklog(b)
}
