package sim

import (
	"errors"
	"fmt"
	"slices"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

// ballots are all the votes that have left a ledger's engines, alone or in a certificate.
type ballots struct {
	bySeat      map[seat]chain.Hash
	byStatement map[chain.Statement][]chain.Vote
	// astray are the prepares that are plain where they should be bound, or the reverse. No node counts them, but two convict.
	astray map[seat]chain.Hash
	// decided holds each block for which the cheats could make a commit certificate, if they chose.
	decided map[uint64]chain.Hash
}

// A seat is the place for one vote.
type seat struct {
	chain.Position
	kind   chain.Kind
	signer uint16
}

func newBallots() ballots {
	return ballots{map[seat]chain.Hash{}, map[chain.Statement][]chain.Vote{}, map[seat]chain.Hash{}, map[uint64]chain.Hash{}}
}

// votesIn and certificateIn are all that the simulator knows of how votes travel.
func votesIn(m *wire.Message) []chain.Vote {
	switch {
	case m.Vote != nil && !m.Vote.Carried:
		return []chain.Vote{m.Vote.Vote}
	case m.Proposal != nil && !m.Proposal.IsOutline():
		return []chain.Vote{m.Proposal.Vote}
	default:
		return nil
	}
}

func certificateIn(m *wire.Message) *chain.Certificate {
	if m.Proposal != nil {
		return m.Proposal.Lock
	}
	return m.Certificate
}

func castsVote(m *wire.Message, kind chain.Kind) bool {
	return slices.ContainsFunc(votesIn(m), func(vote chain.Vote) bool { return vote.Kind == kind })
}

func certifies(m *wire.Message, kind chain.Kind) bool {
	return certificateIn(m) != nil && certificateIn(m).Kind == kind
}

// watch sees each message as it leaves an engine, whether or not it ever arrives.
func (p *process) watch(m *wire.Message) {
	if m.Shard != nil {
		p.world.reach("part in shards")
	}
	word := m.Part
	if m.Shard != nil {
		word = &m.Shard.Of
	}
	// Signs of life are numbered too, and every block has an opening. So only large parts count.
	if word != nil && int(word.Size)+len(word.Whole) > 8<<10 {
		if last := p.lastDealt; last != nil && last.Position == word.Position && last.Number != word.Number {
			p.world.reach("block of several parts")
		}
		p.lastDealt = word
	}
	if m.Proposal != nil && m.Proposal.Vote.Height > p.head+1 && m.Proposal.IsOutline() {
		p.world.reach(blockAhead)
	}
	if m.EarlyVote != nil {
		p.world.seeEarly(p.ledger, m.EarlyVote.Vote, m.EarlyVote.Parent)
	}
	for _, vote := range votesIn(m) {
		p.world.see(p.ledger, vote)
		p.noteBacked(vote.Statement)
	}
	if certificate := certificateIn(m); certificate != nil {
		for vote := range certificate.Votes() {
			p.world.see(p.ledger, vote)
		}
	}
}

func (w *world) validatorNamed(name string) *validator {
	return w.validators[slices.IndexFunc(w.validators, func(v *validator) bool { return v.name == name })]
}

func (w *world) see(c *chronicle, vote chain.Vote) {
	set, place := c.signersOf(vote.Height), seat{vote.Position, vote.Kind, vote.Signer}
	earlier, voted := c.ballots.bySeat[place]
	if vote.Kind == chain.KindSkip || voted && earlier == vote.Block {
		return
	}
	signer := w.validatorNamed(set.Members()[vote.Signer].Name)
	if signer.cheat != nil {
		return
	}
	if voted {
		w.violate(promiseOneVote, "%v signed a %v for %v and for %v at %v of %v", signer, vote.Kind, earlier, vote.Block, vote.Position, c)
	}
	signer.nodes[c.genesis.Ledger].lastToSign().votedAt = w.now
	c.ballots.bySeat[place] = vote.Block
	c.ballots.byStatement[vote.Statement] = append(c.ballots.byStatement[vote.Statement], vote)
	if vote.Kind == chain.KindCommit && isQuorum(w.withCheats(c, vote.Statement), set) {
		if err := c.decide(vote.Height, vote.Block); err != nil {
			w.violate(promiseOneBlock, "%v", err)
		}
	}
	w.conspire(c, vote.Statement)
}

// withCheats returns the power behind a statement if every cheat signs it too.
func (w *world) withCheats(c *chronicle, statement chain.Statement) (power uint64) {
	members := c.signersOf(statement.Height).Members()
	for _, vote := range c.ballots.byStatement[statement] {
		power += members[vote.Signer].Power
	}
	for _, member := range members {
		if w.validatorNamed(member.Name).cheat != nil {
			power += member.Power
		}
	}
	return power
}

func isQuorum(power uint64, set *chain.Set) bool {
	var total uint64
	for _, member := range set.Members() {
		total += member.Power
	}
	return power > total-(total+2)/3
}

// decide catches a fork as soon as it is possible, and need not wait for a cheat to exploit it.
func (c *chronicle) decide(height uint64, hash chain.Hash) error {
	if other, decided := c.ballots.decided[height]; decided && other != hash {
		return fmt.Errorf("both %v and %v have the commits to be final at height %d of %v", other, hash, height, c)
	}
	c.ballots.decided[height] = hash
	return nil
}

func checkCertified(b *block) error {
	if b.Header.Parent != b.parent().hash() || b.Header.NextSigners != b.next.Hash() {
		return errors.New("it does not fit between its parent and the next set")
	}
	var power uint64
	for vote := range b.Certificate.Votes() {
		power += b.signers.Members()[vote.Signer].Power
	}
	if !isQuorum(power, b.signers) {
		return fmt.Errorf("its certificate holds only %d of %v", power, roster{b.signers})
	}
	if attendance := b.body.Attendance; attendance != nil {
		if err := attendance.Verify(b.ledger.genesis.Domain, b.parent().lastFull().signers); err != nil {
			return fmt.Errorf("its attendance: %w", err)
		}
	}
	return errors.Join(b.Verify(b.ledger.genesis.Domain, b.signers), b.ledger.decide(b.Header.Height, b.hash()))
}

// checkSaved runs at each start. Whatever the node had called saved must be on its own disk.
func (p *process) checkSaved() {
	if p.saved == 0 {
		return
	}
	if last := p.engine.Blocks().Last(); last < p.saved {
		p.world.violate(promiseReceipts, "%v had saved block %d, but after a crash its log ends at %d", p, p.saved, last)
	}
}

// checkCaughtUp runs when a process first would answer a query. A quorum of the set has told it that
// there is no later block, and that proves nothing only if the set was then replaced. A follower
// hears no quorum.
func (p *process) checkCaughtUp() {
	c, next := p.ledger, p.engine.Head().Height+1
	if p.validator != nil && next < p.finalAtStart && c.signersOf(next).Hash() == c.signersOf(next+1).Hash() {
		p.world.violate(promiseFresh, "%v answers from block %d, though block %d was final before it started", p, next-1, p.finalAtStart)
	}
}

// lacksBlocks reads a node's whole log, newest first, and returns a block that should be there and is not.
func (p *process) lacksBlocks() error {
	first := uint64(1)
	if p.validator != nil && p.validator.keepBlocks > 0 {
		if first = max(p.engine.Blocks().First(), 1); first > 1 {
			p.world.reach("pruned log")
		}
	}
	// Old blocks are fetched downward, each proven by the one above, so none can pass a gap.
	belowGap := false
	for height := p.engine.Head().Height; height >= first; height-- {
		record, err := p.engine.Blocks().Record(height)
		if err != nil {
			if belowGap || p.world.plan.prunes() && p.lostData && !p.couldFetch(height) {
				p.world.reach("old block pruned or lost by every peer")
				belowGap = true
				continue
			}
			return fmt.Errorf("%v lacks a block: %w", p, err)
		}
		b := p.ledger.blocks[height]
		if record.Header != b.Header || chain.HashBody(record.Body) != b.Header.Body || chain.NewResultTree(record.Results).Root() != b.Header.Results {
			p.world.violate(promiseReceipts, "%v holds another block %d than the one that was final", p, height)
		}
	}
	return nil
}

// couldFetch is false when the few peers that do not prune have lost a block too.
func (p *process) couldFetch(height uint64) bool {
	return slices.ContainsFunc(p.world.nodes, func(other *node) bool {
		if other.ledger != p.ledger || other.process == nil || !other.isHonest() {
			return false
		}
		_, err := other.process.engine.Blocks().Record(height)
		return err == nil
	})
}
