package intake

import (
	"time"

	"harbor/chain"
	"harbor/internal/engine/flow"
	"harbor/internal/engine/height"
	"harbor/internal/engine/mempool"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/roundblock"
	"harbor/internal/engine/verify"
	"harbor/internal/ledger"
)

// Forward sends the coming leaders what is due to go to them, deliveries included.
func (in *Pools) Forward(h *height.Height, alarm *pace.Alarm) {
	in.poolRecalled()
	switch {
	case !in.forwarder.HasWork():
	case h.Self < 0:
		in.Out.Post(in.forwarder.AdvanceOutside(h.Turn, alarm)...)
	case h.Lags():
		in.HandOver(h, alarm)
	default:
		gaveUp := h.Signed(chain.KindSkip) && in.Seat.MaySign(h)
		letters, own := in.forwarder.Advance(in.forwarder.Turns(h, gaveUp, alarm), alarm)
		in.Out.Post(letters...)
		in.offerOwn(h, own)
	}
}

// HandOver has another validator adopt what this node has accepted, if the others have gone on without it.
// The leaders that it knows of have had their turns.
func (in *Pools) HandOver(h *height.Height, alarm *pace.Alarm) {
	if h.Behind && in.forwarder.HasWork() {
		in.Out.Post(in.forwarder.AdvanceBehind(h.Turn+h.TurnsBehind(), h.NetworkHeight, alarm)...)
	}
}

// offerOwn puts transactions of this node's clients among the offers for its own block.
func (in *Pools) offerOwn(h *height.Height, entries []*mempool.Entry) {
	candidates := make([]verify.Candidate, len(entries))
	for i, entry := range entries {
		candidates[i] = verify.Candidate{Tx: entry.Tx, Backlog: entry.Backlog, Pledge: entry.Pledge}
	}
	in.add(in.Offers, candidates, ownedBy(h, h.Self), mempool.Entry{})
}

// OnLinked has what an earlier link to the same validator may have lost sent again.
func (in *Pools) OnLinked(p *peerset.Peer) { in.forwarder.OnLinked(p) }

// Stranded reports whether the node cannot get its clients' transactions saved. One block that lacks them
// says more of its leader than of this node.
func (in *Pools) Stranded() bool { return in.passedOver > 1 }

// OnFinal takes the saved block of h, which held so many bytes of this node's, and in whose round the node may have taken
// part. If it went by without the node's transactions, or the node had to fetch it, its carrier is changed.
func (in *Pools) OnFinal(h *height.Height, executed *ledger.Executed, savedBytes int, tookPart bool) {
	in.Offers.NoteFailures(in.failedIn(executed), h.Turn)
	body := executed.Block.Body
	block := flow.Outcome{Bytes: len(body) - chain.TxsOffset(body, executed.Body.Txs), Saved: savedBytes, Spare: chain.MaxBlockTxBytes}
	block.Bytes, block.Saved = block.Bytes+in.turn.Bytes, block.Saved+in.turn.Saved
	if in.turn = block; in.head.IsQuick() {
		return
	}
	in.turn, block.IsExhausted = flow.Outcome{}, executed.IsExhausted()
	if proposal := h.Round.Block.Proposal(); proposal != nil && proposal.Lock == nil {
		block.Spare = int(proposal.Spare)
	}
	// What comes while a height is delayed goes to its next leader, but the block that was built before may still win.
	builtAt := in.Uptime() - in.AgreedTime().Since(in.head.Time).Std()
	passedOver := block.Saved == 0 && block.Spare > 0 && in.forwarder.HasSent(h.Turn, builtAt)
	if passedOver || !tookPart || h.Round.Block.State() != roundblock.Valid {
		in.Rider.Doubt()
	}
	was := in.Stranded()
	switch {
	case passedOver:
		in.passedOver++
	case block.Saved > 0 || in.Clients.Len() == 0:
		in.passedOver = 0
	}
	if in.Stranded() != was {
		in.OnStranded()
	}
	block.Left, block.WasSkipped = in.Clients.FreshBefore(builtAt-pace.LongestTrip), h.Final().Round > 0
	block.WasCut = block.Spare == 0 && in.forwarder.Sent(h.Turn) > block.Saved
	in.Allow(block)
}

func (in *Pools) failedIn(executed *ledger.Executed) (failed []*chain.Tx) {
	for i, raw := range executed.Body.Txs {
		if !chain.IsFailure(executed.Results[i]) {
			continue
		}
		if tx, err := chain.ParseTx(in.Domain.Network, raw); err == nil {
			failed = append(failed, tx)
		}
	}
	return failed
}

const (
	// blocksMissed is how many blocks in a row may take nothing from a node of a full ledger. No node can foresee a cut
	// or a leader's failure, and a full ledger has no room to make up for one.
	blocksMissed = 12
	// A queue of over longQueue blocks does not count against a sender who holds fewBytes, which is several payments.
	longQueue, fewBytes = 4, 2 << 10
	// longestMiss leaves most of a client's usual minute, however slow blocks are.
	longestMiss = 20 * time.Second
)

// Allow sets how much the node takes from its clients, and sends to a leader, until the next block.
func (in *Pools) Allow(last flow.Outcome) {
	allowance := in.Window.OnFinal(last)
	period, now := in.Window.Span(), in.Uptime()
	limits := mempool.Limits{Bytes: allowance.Held, Backlog: allowance.Backlog, From: in.head.Time, Rate: float64(allowance.Sure) / period.Seconds()}
	switch {
	case allowance.IsShortOfWork:
		// A small transaction may then take much of a block.
		limits.Modest = allowance.Sure
	case in.Clients.ReadyBytes() > min(allowance.Held, longQueue*allowance.Sure):
		limits.Modest, limits.Few = max(allowance.Sure, fewBytes), fewBytes
	}
	missed := min(blocksMissed*period, longestMiss)
	if allowance.IsFull || last.Left > allowance.Share || in.Rider.SeesCut(now) {
		in.strainedUntil = now + missed
	}
	if now < in.strainedUntil {
		limits.From = limits.From.Add(chain.DurationOf(missed))
	}
	in.Clients.Allow(limits)
	// What has waited only because blocks are full keeps its place, or newer transactions would pass it for ever.
	if stalledSince := now - in.Pace.BacklogAfter(); in.allowedAt < stalledSince {
		in.Clients.Age(stalledSince)
	}
	in.allowedAt = now
	in.forwarder.OnFinal(in.head.LastFull().Turn, allowance)
}
