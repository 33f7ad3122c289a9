package engine

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/engine/carry"
	"harbor/internal/engine/flow"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/roundblock"
	"harbor/internal/engine/spread"
	"harbor/internal/engine/verify"
	"harbor/internal/p2p/wire"
)

// This file is where messages go round a cut. Package carry knows through whom.

func (e *Engine) enterRide() {
	round, leader, now := e.height.round, e.height.rules.Leader(), e.now()
	if e.rider.Via() != nil {
		e.config.Work.RoundsCarried.Add(1)
	}
	e.carrier.Enter(round.Position, leader, now)
	for _, letter := range e.rider.Enter(round.Position, leader, now) {
		if !e.claims.Behind || letter.Message.Ride.Ends {
			e.post.Send(letter)
		}
	}
}

// greets reports whether a leader starts its round with an empty part, straight to everyone. Whoever misses
// that has time to find a carrier before its transactions are due. Very short blocks have no such time.
func (e *Engine) greets() bool { return e.head.Settings.BlockInterval.Std() > e.pace.Beat() }

func (e *Engine) greet(now time.Duration) {
	if block := e.height.round.block; block.Stream().Len() == 0 && e.greets() {
		letters, _ := block.Deal(&verify.Part{}, peerset.Helpers{}, spread.Early, now)
		e.post.Send(letters...)
	}
}

// seek looks for a carrier while the leader is not heard.
func (e *Engine) seek(alarm *pace.Alarm) {
	h := e.height
	if h.round.leader != nil || !e.takesPart() || h.rules.RoundStart() == consensus.Forever || e.awaitsLeader(alarm) {
		return
	}
	begun, proposalAt := h.rules.Expects(e.peers.TripTo(h.rules.Leader()), h.round.block.WorkedAt(alarm.Now))
	heardAt := h.round.block.Stream().HeardAt
	if !e.greets() {
		begun = pace.Never
	} else if heardAt != 0 {
		// Helpers have brought a part that left after the greeting.
		begun = min(begun, heardAt-e.pace.Retry()/4)
	}
	questions := e.rider.Seek(begun, heardAt+e.pace.Beat(), proposalAt, alarm)
	e.config.Work.Seeks.Add(uint64(len(questions)))
	e.post.Send(questions...)
}

func (e *Engine) onSeek(p *peerset.Peer, seek *wire.Seek) error {
	if _, err := e.atPosition(p, seek.Position); err != nil || p.Seat < 0 || !e.affords(p, peerset.CostOfAnswer) {
		return err
	}
	e.post.Send(e.carrier.OnSeek(p, seek, e.now())...)
	return nil
}

// onRide gives a new rider what it has missed. It may still be at the height before.
func (e *Engine) onRide(p *peerset.Peer, ride *wire.Ride) {
	if p.Seat < 0 || e.height.rules.Self < 0 {
		return
	}
	isNew, letters := e.carrier.OnRide(p, ride, e.now())
	if !isNew || !e.affords(p, peerset.CostOfAnswer) {
		return
	}
	for _, stream := range []*spread.Stream{e.height.parent, e.height.round.block.Stream()} {
		if stream == nil || stream.Position().Before(ride.Position) {
			continue
		}
		for number := range stream.Len() {
			e.serve(p, func() int {
				part, bytes := stream.Serve(&wire.WantShards{Part: uint8(number)}, p)
				letters = append(letters, part...)
				return bytes
			})
		}
	}
	e.post.Send(letters...)
	e.sendDecision(p, ride.Height)
}

func (e *Engine) onBrought(p *peerset.Peer, word *wire.Brought, arrived chain.Time) (err error) {
	var position chain.Position
	switch {
	case (word.Part == nil) == (word.Proposal == nil):
		return errors.New("a carrier brings one part or one proposal")
	case word.Part != nil:
		position = word.Part.Position
	default:
		position = word.Proposal.Vote.Position
	}
	h := e.height
	if ok, err := e.atPosition(p, position); !ok || !e.rider.Expects(p) || h.round.leader != nil {
		return err
	}
	if word.Part != nil {
		err = e.onPart(p, word.Part, nil)
	} else if h.round.block.Proposal() == nil {
		err = e.onCarriedProposal(word.Proposal, arrived)
	}
	if err != nil || word.Part != nil && !h.round.block.Stream().Holds(word.Part.Number) {
		return err
	}
	changes, letters := e.rider.OnBrought(p, word, e.now())
	if e.post.Send(letters...); changes {
		e.attend(h.rules.Leader())
	}
	return nil
}

func (e *Engine) onCarriedProposal(proposal *wire.Proposal, arrived chain.Time) error {
	h, vote := e.height, &proposal.Vote
	if vote.Kind != chain.KindProposal || int(vote.Signer) != h.rules.Leader() ||
		!e.bearsSeal(h.set.Members()[vote.Signer].Key, proposal.Sealed(), proposal.Seal) {
		return errors.New("a carried proposal is not as the round's leader sealed it")
	}
	if err := e.checkProposal(proposal); err != nil {
		return err
	}
	if proposal.Lock != nil {
		// A bad lock is the leader's fault: a carrier that did not need it has not checked it.
		_ = e.checkAndAccept(proposal.Lock)
	}
	e.takeProposal(proposal, arrived)
	return nil
}

func (e *Engine) bearsSeal(key chain.PublicKey, sealed []byte, seal chain.Signature) bool {
	e.config.Work.VoteSignatures.Add(1)
	return key.Verify(chain.PartDigest(e.config.Genesis.Domain, sealed), seal)
}

// carryShard passes a shard that came from a seat on to the riders that have not had it from there.
func (e *Engine) carryShard(shard *wire.Shard, from int) {
	if !e.carrier.HasRiders() || shard.PassOn && from == e.height.rules.Leader() {
		return
	}
	if m, helper := e.height.round.block.Stream().Carry(shard.Of.Number, shard.Index); m != nil {
		if from != helper {
			from = carry.Nobody
		}
		e.post.Send(e.carrier.For(from, len(shard.Data), e.now()).Bulk(m))
	}
}

// carryDealt is for a leader's own riders, since no helper sends a shard back to it.
func (e *Engine) carryDealt(letters []peerset.Letter) {
	for _, letter := range letters {
		if shard := letter.Message.Shard; shard != nil {
			e.carryShard(shard, int(shard.Of.Shards[shard.Index].Helper))
		}
	}
}

// carryCertificate passes on one that is news here. Skips have no collectors, so theirs go both ways.
func (e *Engine) carryCertificate(certificate *chain.Certificate) {
	to := e.carrier.For(carry.Nobody, sizeOfCertificate(certificate), e.now())
	if certificate.Kind == chain.KindSkip {
		to = append(to, e.rider.Carriers()...)
	}
	e.post.Send(to.Urgent(&wire.Message{Certificate: certificate}))
}

func sizeOfCertificate(certificate *chain.Certificate) int {
	if certificate == nil {
		return 0
	}
	return len(certificate.Signatures) * len(chain.Signature{})
}

// comingLeaders returns those of the next few rounds, who need this one's skips most.
func (e *Engine) comingLeaders() []int {
	seats := make([]int, 4)
	for ahead := range seats {
		seats[ahead] = e.height.rules.Schedule.Leader(e.height.round.Round + 1 + uint32(ahead))
	}
	return seats
}

// sendRound has the carriers take this validator's vote to those seats that its own links may not reach.
func (e *Engine) sendRound(vote chain.Vote, window uint32, seats ...int) {
	if carriers := e.rider.Carriers(); len(carriers) > 0 {
		e.sendOnward(carriers, &wire.Vote{Vote: vote, Window: window}, slices.DeleteFunc(slices.Clone(seats), e.rider.Hears))
	}
}

func (e *Engine) sendOnward(through peerset.Audience, m *wire.Vote, seats []int) {
	for _, seat := range seats {
		if key := e.height.set.Members()[seat].Key; !slices.Contains(m.Onward, key) && len(m.Onward) < wire.MaxOnward {
			m.Onward = append(m.Onward, key)
		}
	}
	tally := e.tallies.At(m.Vote.Height)
	if len(m.Onward) == 0 || tally == nil {
		return
	}
	if m.Window > 0 {
		m.Seal = new(e.pen.Signer.SignPart(tally.Set(), m.Sealed()))
	}
	e.post.Send(through.Urgent(&wire.Message{Vote: m}))
}

// onCarriedVote takes a vote that is to be carried, or has been. Either way it is checked at once, and
// whoever handed it over answers for it.
func (e *Engine) onCarriedVote(p *peerset.Peer, m *wire.Vote, tally *consensus.Tally) error {
	vote, h := &m.Vote, e.height
	if p.Seat < 0 || !tally.Keeps(vote.Round) {
		return nil
	}
	// Several carriers may bring one vote, and its own link too.
	_, held := tally.Vote(vote.Statement, int(vote.Signer))
	if !held || !m.Carried && !tally.Checked(vote) {
		e.config.Work.VoteSignatures.Add(1)
		if err := vote.Verify(e.config.Genesis.Domain, tally.Set()); err != nil {
			return err
		}
		tally.AddGenuine(vote)
		// Only a signer's second vote is checked in vain.
		if !tally.Checked(vote) {
			e.charge(p, peerset.CostOfAnswer)
		}
	}
	if err := e.takeOffer(p, m, tally.Set().Members()[vote.Signer].Key); err != nil {
		return err
	}
	if !m.Carried && e.carrier.TakesVote(p, vote.Kind) && e.affords(p, peerset.CostOfMessage*time.Duration(len(m.Onward))) {
		e.post.Send(peerset.To(e.holdersOf(m.Onward, p)...).Urgent(&wire.Message{Vote: &wire.Vote{Vote: *vote, Window: m.Window, Seal: m.Seal, Carried: true}}))
	}
	if vote.Height == h.rules.Number && !held {
		e.rider.Vouch(int(vote.Signer), e.now())
		e.count(vote.Statement, p.HeardAt)
	}
	return nil
}

// holdersOf returns the members to which something is carried for a peer, each once.
func (e *Engine) holdersOf(keys []chain.PublicKey, from *peerset.Peer) (once []*peerset.Peer) {
	for _, key := range keys {
		for _, p := range e.peers.Holding(key) {
			if p.Seat >= 0 && p != from && !slices.Contains(once, p) {
				once = append(once, p)
			}
		}
	}
	return once
}

// takeOffer checks the seal on a window that is to be carried, or has been carried to a coming leader.
func (e *Engine) takeOffer(p *peerset.Peer, m *wire.Vote, signer chain.PublicKey) error {
	h := e.height
	leads := h.round.leader != nil || slices.Contains(h.forecast[0], h.rules.Self)
	if m.Window == 0 || m.Carried && (m.Vote.Height < e.head.Height || !leads) {
		return nil
	}
	e.charge(p, peerset.CostOfAnswer/2)
	if m.Seal == nil || !e.bearsSeal(signer, m.Sealed(), *m.Seal) {
		return fmt.Errorf("validator %d has not sealed the window that is carried for it", m.Vote.Signer)
	}
	if m.Carried {
		e.window.Hear(e.peers.Afar(signer), m.Window, e.now())
	}
	return nil
}

// judgeWay takes a final block, in whose round this node may have taken part. If it went by without the
// node's transactions, or the node had to fetch it, its carrier is changed.
func (e *Engine) judgeWay(block flow.Outcome, tookPart bool) {
	// What comes while a height is delayed goes to its next leader, but the block that was built before may still win.
	builtAt := e.now() - e.agreedClock().Since(e.head.Time).Std()
	passedOver := block.Saved == 0 && block.Spare > 0 && e.forwarder.HasSent(e.head.Height, builtAt)
	if passedOver || !tookPart || e.height.round.block.State() != roundblock.Valid {
		e.rider.Doubt()
	}
	was := e.Stranded()
	switch {
	case passedOver:
		e.health.passedOver++
	case block.Saved > 0 || e.clients.Len() == 0:
		e.health.passedOver = 0
	}
	if e.Stranded() != was {
		e.config.OnCaughtUp()
	}
}
