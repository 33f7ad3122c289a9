package intake

import (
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
	switch {
	case !in.forwarder.HasWork():
	case h.Self < 0:
		in.Out.Post(in.forwarder.AdvanceOutside(h.Number, alarm)...)
	default:
		gaveUp := h.Signed(chain.KindSkip) && in.Seat.MaySign(h)
		letters, own := in.forwarder.Advance(in.forwarder.Turns(h, gaveUp, alarm), alarm)
		in.Out.Post(letters...)
		in.offerOwn(h, own)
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
	body := executed.Block.Body
	block := flow.Outcome{Bytes: len(body) - chain.TxsOffset(body, executed.Body.Txs), Saved: savedBytes, Spare: chain.MaxBlockTxBytes}
	if proposal := h.Round.Block.Proposal(); proposal != nil && proposal.Lock == nil {
		block.Spare = int(proposal.Spare)
	}
	// What comes while a height is delayed goes to its next leader, but the block that was built before may still win.
	builtAt := in.Uptime() - in.AgreedTime().Since(in.head.Time).Std()
	passedOver := block.Saved == 0 && block.Spare > 0 && in.forwarder.HasSent(h.Number, builtAt)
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
	in.Allow(block)
}

// Allow sets how much the node takes from its clients, and sends to a leader, until the next block.
func (in *Pools) Allow(last flow.Outcome) {
	allowance := in.Window.OnFinal(last)
	in.Clients.Allow(allowance.Bytes)
	in.Clients.Age(in.Uptime() - in.Pace.BacklogAfter())
	in.forwarder.OnFinal(in.head.Height, allowance)
}
