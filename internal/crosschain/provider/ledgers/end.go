package ledgers

import (
	"harbor/app"
	"harbor/chain"
)

// The ways in which a ledger's end is decided.
const (
	// ByClosings means that a quorum has signed that no later block exists, so nothing saved is lost.
	ByClosings = "closings"
	// ByVote means that the provider's validators chose the block, and gave up any later one.
	ByVote = "vote"
	// ByTakeover means that they did so by approving a successor.
	ByTakeover = "takeover"
)

// EventEnded has the ledger's name as its Subject, and the height of its last block as its Amount.
const EventEnded = "ended"

// ErrEnded refuses what contradicts the record of a ledger's end.
var ErrEnded = app.NewFailure("ledger_ended")

// An End is the last block that counts on a retired ledger. It is recorded once, and never changes.
type End struct {
	// Height is 0 if the ledger made no block. Hash is then that of its genesis, and State its first state.
	Height uint64 `json:"height"`
	// A takeover names only a height. So it leaves Hash zero unless that is the tip's, and State unless it is 0.
	Hash  chain.Hash `json:"hash,omitzero"`
	State chain.Hash `json:"state,omitzero"`
	By    string     `json:"by"`
	// At is the provider block that made the record.
	At uint64 `json:"provider_height"`
}

// These are kept from chain.ProvenRules on.
var (
	ends = app.NewMap[chain.LedgerID, End]("end")
	// slotHolders are the retired ledgers that still have their slots.
	slotHolders = app.NewMap[chain.LedgerID, struct{}]("slot-holder")
)

// EndOf returns the record of a ledger's end, or nil. Under earlier rules it reads nothing, so that
// a node of an earlier release can prove a query that calls it.
func EndOf(v *app.View, id chain.LedgerID) *End {
	if v.Rules < chain.ProvenRules {
		return nil
	}
	if end, found := ends.Get(v, id); found {
		return &end
	}
	return nil
}

// AwaitsEnd reports whether the ledger is retired, and neither a record nor a successor has settled its last block.
func (r *Record) AwaitsEnd(v *app.View) bool {
	if r.State != Retired || EndOf(v, r.ID) != nil {
		return false
	}
	_, isTakenOver := r.Successor(v)
	return !isTakenOver
}

// EndAt describes a block of the ledger as its last. No header stands for the genesis.
func (r *Record) EndAt(v *app.View, last *chain.Header, by string) End {
	if last != nil {
		return End{Height: last.Height, Hash: last.Hash(), State: last.State, By: by}
	}
	genesis, _ := Genesis(v, r.ID)
	return End{Hash: genesis.Hash(), State: genesis.FirstState, By: by}
}

// Finish records the end of a ledger that awaits it, and frees its slot.
func (r *Record) Finish(c *app.Context, end End) {
	r.record(c, end)
	r.freeSlot(c)
}

func (r *Record) record(c *app.Context, end End) {
	end.At = c.Height
	ends.Set(c, r.ID, end)
	switch {
	case end.Height == 0:
		tips.Set(c, r.ID, Tip{})
	case end.fixesTip():
		tips.Set(c, r.ID, Tip{end.Height, end.Hash})
	}
	c.Emit(chain.Event{Kind: EventEnded, Subject: r.Name, Amount: end.Height})
}

func (e *End) fixesTip() bool { return e != nil && e.Hash != chain.Hash{} }

// vacate is for a ledger that retires. From chain.ProvenRules on, its nodes keep their ports until its last block is settled.
func (r *Record) vacate(c *app.Context) {
	if c.Rules >= chain.ProvenRules {
		slotHolders.Set(c, r.ID, struct{}{})
	} else {
		queueSlot(c, r.Slot)
	}
}

func (r *Record) freeSlot(c *app.Context) {
	if slotHolders.Has(c, r.ID) {
		slotHolders.Delete(c, r.ID)
		queueSlot(c, r.Slot)
	}
}

// queueSlot puts a slot at the back of the line, where its ports have the longest time to fall quiet.
func queueSlot(c *app.Context, slot uint8) { slotLine.Set(c, append(slotLine.Get(c), slot)) }

// recordHandover records the end that a successor implies. A launch that gave no height implies none.
func (r *Record) recordHandover(c *app.Context, successor chain.LedgerID) {
	height, given := HandoverTo(c, successor)
	switch tip := TipOf(c, r.ID); {
	case !given:
	case height == 0:
		r.record(c, r.EndAt(&c.View, nil, ByTakeover))
	case height == tip.Height:
		r.record(c, End{Height: height, Hash: tip.Hash, By: ByTakeover})
	default:
		r.record(c, End{Height: height, By: ByTakeover})
	}
}

// MoveToRecordedEnds is for the move to chain.ProvenRules. Ledgers that have been taken over get their record.
// Other retired ones must wait for it, so they take their slots back unless a newer ledger has had them.
func MoveToRecordedEnds(c *app.Context) {
	var lastInSlot [chain.MaxLedgers]*Record
	for _, r := range records.All(c) {
		if successor, isTakenOver := r.Successor(c); isTakenOver {
			r.recordHandover(c, successor)
		}
		if last := lastInSlot[r.Slot]; r.State != Launching && (last == nil || last.Launched.Height < r.Launched.Height) {
			lastInSlot[r.Slot] = &r
		}
	}
	var free []uint8
	for _, slot := range slotLine.Get(c) {
		if r := lastInSlot[slot]; r != nil && r.AwaitsEnd(&c.View) {
			r.vacate(c)
		} else {
			free = append(free, slot)
		}
	}
	slotLine.Set(c, free)
}
