package prove

import (
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/engine/height"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/wire"
	"harbor/internal/signer"
	"harbor/light"
)

const (
	// A roll that a quorum has answered is followed by another no sooner than rollGap, and rollGapPerSeat for each
	// seat. So a validator signs under 200 whereabouts a second, even if every other has callers without end.
	rollGap, rollGapPerSeat = 200 * time.Millisecond, 5 * time.Millisecond
)

// A tally is the answers to one roll call, one for each key.
type tally struct {
	nonce   chain.Hash
	answers []answer
	// The tally was last judged with so many answers at that head. isFull is whether they came from a quorum.
	judged judgement
	isFull bool
}

type judgement struct {
	answers int
	height  uint64
	ceased  bool
}

type answer struct {
	chain.Whereabouts
	isChecked, isForged bool
}

// callRoll asks every validator, once at a time.
func (pr *Prover) callRoll(h *height.Height, alarm *pace.Alarm) {
	if last := pr.roll; last != nil {
		gap := pace.AnswerWait
		// A quorum's answers that prove nothing yet would be no better if they were asked for again at once.
		if last.tally.isFull && (!slices.Contains(pr.batches, last) || !pr.hasCeased(h) && pr.hasNewCallers(last)) {
			gap = rollGap + rollGapPerSeat*time.Duration(pr.Peers.Members().Len())
		}
		if !alarm.Reached(last.at + gap) {
			return
		}
	}
	b := pr.seal(alarm.Now)
	pr.roll, b.tally = b, &tally{nonce: b.nonce}
	pr.Out.Send(outbox.Control, pr.Peers.Everyone(), &wire.Message{WantWhereabouts: &wire.WantWhereabouts{Nonce: b.nonce}})
	pr.sign(h, b.nonce, func(own chain.Whereabouts) { b.tally.add(answer{Whereabouts: own, isChecked: true}) })
	// Its own answer may be a quorum.
	alarm.Set(alarm.Now)
}

func (pr *Prover) answerRoll(h *height.Height, p *peerset.Peer, nonce chain.Hash) {
	if p.Seat >= 0 && pr.Affords(p, peerset.CostOfAnswer) {
		pr.sign(h, nonce, func(own chain.Whereabouts) {
			pr.Out.Send(outbox.Control, peerset.To(p), &wire.Message{Whereabouts: &wire.Whereabouts{Nonce: nonce, Signed: own}})
		})
	}
}

// sign calls signed later, once for each of the node's keys. A validator that has lost its data, or that
// has a twin, does not know all that its key has committed, and signs nothing.
func (pr *Prover) sign(h *height.Height, nonce chain.Hash, signed func(chain.Whereabouts)) {
	if pr.Seat.Restart.HasLostData() || pr.Seat.Twin() != "" {
		return
	}
	pr.Seat.Pen.Answer(&signer.Request{Whereabouts: &signer.Position{Nonce: nonce, At: pr.Seat.Position(h)}}, func(reply *signer.Reply) {
		for i, key := range reply.Keys {
			signed(chain.Whereabouts{Key: key, Position: reply.Standing.Position, Unlocked: !reply.Standing.Locked, Signature: reply.Signatures[i]})
		}
	})
}

// takeWhereabouts takes the answer of a seat only from its holder, so that nobody can spoil another's.
func (pr *Prover) takeWhereabouts(p *peerset.Peer, nonce chain.Hash, given answer) {
	if b := pr.batchOf(nonce); b != nil && b.tally != nil && p.Seat >= 0 && pr.Peers.Members().Members()[p.Seat].Key == given.Key {
		b.tally.add(given)
	}
}

func (t *tally) add(given answer) {
	if !slices.ContainsFunc(t.answers, func(held answer) bool { return held.Key == given.Key }) {
		t.answers = append(t.answers, given)
	}
}

// judgeRoll answers a batch once its tally proves something of the head. While blocks come it waits for Running,
// though the answers would show Stopped a block sooner.
func (pr *Prover) judgeRoll(b *batch, h *height.Height) {
	t, head := b.tally, h.Parent
	if t == nil {
		return
	}
	present := judgement{len(t.answers), head.Height, pr.hasCeased(h)}
	if present == t.judged {
		return
	}
	t.judged, t.isFull = present, head.NextSigners.IsQuorum(t.power(head.NextSigners, func(*answer) bool { return true }))
	quorum := t.quorumBefore(head.Domain, head.Height, head.Signers)
	if quorum == nil && pr.hasCeased(h) {
		quorum = t.quorumBefore(head.Domain, head.Height+1, head.NextSigners)
	}
	if quorum != nil {
		pr.prove(b, light.Proof{Block: chain.CertifiedHeader{Header: *head.Header, Certificate: *h.ParentCommit}, Whereabouts: quorum})
	}
}

// quorumBefore returns true answers of a quorum that had committed nothing at a height, or nil. It checks
// signatures only once they would suffice, and then in one batch.
func (t *tally) quorumBefore(domain chain.Domain, height uint64, set *chain.Set) []chain.Whereabouts {
	counts := func(each *answer) bool { return !each.isForged && each.Precedes(height) }
	if !set.IsQuorum(t.power(set, counts)) {
		return nil
	}
	if t.check(domain); !set.IsQuorum(t.power(set, counts)) {
		return nil
	}
	return light.Preceding(t.those(counts), height, set)
}

func (t *tally) check(domain chain.Domain) {
	var unchecked []*answer
	var signatures []chain.Signed
	for i := range t.answers {
		if each := &t.answers[i]; !each.isChecked {
			each.isChecked, unchecked, signatures = true, append(unchecked, each), append(signatures, each.Signed(domain, t.nonce))
		}
	}
	for _, bad := range chain.VerifyVotes(signatures) {
		unchecked[bad].isForged = true
	}
}

func (t *tally) those(counts func(*answer) bool) (counted []chain.Whereabouts) {
	for i := range t.answers {
		if counts(&t.answers[i]) {
			counted = append(counted, t.answers[i].Whereabouts)
		}
	}
	return counted
}

func (t *tally) power(set *chain.Set, counts func(*answer) bool) (power uint64) {
	for i := range t.answers {
		if seat, isMember := set.ByKey(t.answers[i].Key); isMember && counts(&t.answers[i]) {
			power += set.Members()[seat].Power
		}
	}
	return power
}
