package standing

import (
	"cmp"

	"harbor/internal/engine/height"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/wire"
)

// Ask sends peers the node's status, and asks for theirs and for whatever it lacks.
func (w *Watcher) Ask(h *height.Height, to peerset.Audience) { w.sendStatus(h, to, true) }

// AskAgain is Ask for a question that a timer repeats.
func (w *Watcher) AskAgain(h *height.Height, to peerset.Audience) {
	to = peerset.Unoccupied(w.Peers, to, w.Pace, w.Uptime())
	for _, id := range to {
		p := w.Peers.ByID(id)
		p.OwesSince = cmp.Or(p.OwesSince, w.Uptime())
	}
	w.Ask(h, to)
}

// Announce sends a status that nobody asked for. Under R4 it is a question, since that vouches for nothing.
func (w *Watcher) Announce(h *height.Height, to peerset.Audience) {
	w.sendStatus(h, to, w.Seat.Restart.HasLostData())
}

// AnnounceParent tells followers and standby validators of a new block, since they see no votes.
func (w *Watcher) AnnounceParent(h *height.Height) {
	if h.Behind || h.Parent.Height < w.Blocks.Last() {
		return
	}
	var outside peerset.Audience
	for _, p := range w.Peers.All() {
		if p.Seat < 0 || h.Parent.Signers != h.Set && p.SeatIn(h.Parent.Signers) < 0 {
			outside = append(outside, p.ID)
		}
	}
	w.Announce(h, outside)
}

// Reply answers a peer that has asked for the node's status.
func (w *Watcher) Reply(h *height.Height, p *peerset.Peer) {
	w.Recovery.TellLoss(p)
	w.sendStatus(h, peerset.To(p), false)
	w.Recovery.TellIdle(h, p)
}

// Retract tells every peer that the node has come under R4 since it answered, and asks them again.
func (w *Watcher) Retract(h *height.Height) {
	for _, p := range w.Peers.All() {
		w.Reply(h, p)
	}
	w.Ask(h, w.Peers.Everyone())
}

func (w *Watcher) sendStatus(h *height.Height, to peerset.Audience, ask bool) {
	if len(to) == 0 {
		return
	}
	status := &wire.Status{
		Position: w.Seat.Position(h), Locked: w.Seat.LockRank(h), Ask: ask, Current: w.CaughtUp(), Rules: w.Peers.OwnRules,
		First: w.Blocks.First(), Final: w.Blocks.Last(), Snapshots: w.Snapshots.Offered(),
	}
	w.Out.Send(outbox.Control, to, &wire.Message{Status: status})
	for _, id := range to {
		if p := w.Peers.ByID(id); ask && p != nil {
			p.OwesStatus, p.QuestionedAt = true, w.Uptime()
		}
	}
}

// OnStatus records where a peer says that it stands, and reports whether that is the link's first status.
func (w *Watcher) OnStatus(h *height.Height, p *peerset.Peer, status *wire.Status) (isGreeting bool) {
	if isGreeting = p.Claimed == 0; isGreeting {
		// Only an echo shows that its lock is on no block that changes the set.
		if p.Greeting = status.Position; status.Locked > 0 {
			p.FreshAsOf = 0
		}
	}
	p.Claimed, p.Rules, p.Current = max(p.Claimed, status.Position.Height), status.Rules, status.Current
	if p.StatusAt, p.LockedAt = w.Uptime(), 0; status.Locked > 0 {
		p.LockedAt = status.Position.Height
	}
	// No Lost precedes a question, so it vouches for nothing.
	if !status.Ask {
		w.Recovery.OnReply(p, status)
		if p.OwesStatus && p.Seat >= 0 {
			w.answers.onAnswer(p.QuestionedAt, h.Set.Len(), w.Uptime())
			w.wantCertificate(h, p, status)
		}
		p.OwesStatus = false
	}
	w.Peers.SetTrails(p, trailsInTurns(status.Position.Height, h.Number, w.Pace.BlocksPerTurn()))
	w.Sync.OnStatus(p.ID, status, w.Sync.PowerOf(h.Parent, p.Keys))
	w.Weigh(h)
	return isGreeting
}

// wantCertificate follows an answer that shows a certificate which this node lacks, and that has come without it.
// One peer is asked at a time.
func (w *Watcher) wantCertificate(h *height.Height, p *peerset.Peer, answer *wire.Status) {
	own, theirs := w.Seat.Position(h), answer.Position
	lacks := own.Before(theirs) && theirs.Height <= h.Number+1 || theirs.Height == h.Number && w.Seat.LockRank(h) < answer.Locked
	if !lacks || h.Set.Len() <= peerset.FewMembers || h.Self < 0 || h.Final() != nil || w.Uptime() < w.wantAt {
		return
	}
	// The next answer may come at once, and this one has taken as long as the certificate will.
	w.wantAt = w.Uptime() + min(w.Uptime()-p.QuestionedAt, w.Pace.AskGap()) + w.Pace.Retry()/2
	w.Out.Send(outbox.Control, peerset.To(p), &wire.Message{WantCandidate: &wire.WantCandidate{Height: h.Number}})
}
