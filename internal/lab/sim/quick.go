package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sort"
	"time"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/votes"
)

// What a run with quick blocks can reach.
const (
	quickBlock = "quick block"
	blockAhead = "block dealt ahead"
	earlyVote  = "early vote"
	deadParent = "early vote on a dead parent"
	gapChanged = "change of the block gap"
)

// FirstQuickSeed is the lowest that may draw quick blocks, as every other one does from there on. Those below it keep their runs.
const FirstQuickSeed = 1000

func (p *plan) drawGaps(rng *rand.Rand) {
	if p.seed < FirstQuickSeed || rng.IntN(2) == 0 {
		return
	}
	gap := pick[chain.Duration](rng, 20, 70, 70, 200) * chain.Millisecond
	p.gaps = pick(rng, []chain.Duration{gap}, []chain.Duration{gap, 0}, []chain.Duration{0, gap, 100})
}

func (p *plan) firstGap() chain.Duration {
	if len(p.gaps) == 0 {
		return 0
	}
	return p.gaps[0]
}

// startQuickTraffic sends payments in spells, so that some turns have many quick blocks and others none. Every few seconds the
// validators vote for the plan's next gap.
func (w *world) startQuickTraffic() {
	if len(w.plan.gaps) == 0 {
		return
	}
	w.inStorm(1500*time.Millisecond, func() {
		c := pick(w.rng, w.ledgers[1:]...)
		for range pick(w.rng, 3, 40) {
			w.after(w.upTo(min(2*time.Second, w.calmAt-w.now)), func() { w.submit(w.payment(c)) })
		}
	})
	changes := 0
	w.inStorm(6*time.Second, func() {
		if changes++; len(w.plan.gaps) > 1 {
			w.voteForGap(pick(w.rng, w.ledgers[1:]...), w.plan.gaps[changes%len(w.plan.gaps)])
		}
	})
}

func (w *world) voteForGap(c *chronicle, gap chain.Duration) {
	motion := provider.Motion{Terms: &provider.TermsChange{Ledger: c.genesis.Ledger}, Settings: []provider.SettingChange{{Name: votes.BlockGap, Value: gap.String()}}}
	for _, v := range w.validators {
		if _, seated := w.provider().newest().next.ByName(v.name); seated {
			w.submit(w.sign(w.provider(), v.name, "", 6*chain.Second, provider.Vote.With(provider.Ballot{Validator: v.name, Motion: motion})))
		}
	}
}

func (b *block) isQuick() bool { return b.Header.Height > 1 && b.body.Attendance == nil }

// lastFull returns the block itself, unless it is a quick one.
func (b *block) lastFull() *block {
	for b.isQuick() {
		b = b.parent()
	}
	return b
}

// fullBlock returns the block that has ended a turn.
func (c *chronicle) fullBlock(turn uint64) *block {
	return c.blocks[sort.Search(len(c.blocks), func(height int) bool { return c.blocks[height].turn > turn })-1]
}

// checkQuick holds a quick block to what it may be.
func (w *world) checkQuick(b *block) error {
	parent := b.parent()
	if b.gap != parent.gap {
		w.reach(gapChanged)
	}
	if !b.isQuick() {
		return nil
	}
	if w.reach(quickBlock); b.Certificate.Round > 0 {
		w.reach("quick block final in a later round")
	}
	switch full := b.lastFull(); {
	case parent.gap == 0 || b.Header.Height-full.Header.Height > uint64(2*w.plan.settings.BlockInterval/parent.gap):
		return fmt.Errorf("it is quick block %d of its turn, at a gap of %v", b.Header.Height-full.Header.Height, parent.gap)
	case b.Header.Leader != full.nextLeader(0).name:
		return fmt.Errorf("it is a quick block of %s in a turn of %v", b.Header.Leader, full.nextLeader(0))
	case len(b.body.Relayed()) > 0 || b.next.Hash() != b.signers.Hash() || b.gap != parent.gap || b.Header.Log != parent.Header.Log:
		return errors.New("it is a quick block, and changes more than transactions can")
	}
	return nil
}

// seeEarly counts an early prepare like any other vote, if its parent becomes final.
func (w *world) seeEarly(c *chronicle, vote chain.Vote, parent chain.Hash) {
	switch {
	case c.height()+1 < vote.Height:
		w.after(time.Second, func() { w.seeEarly(c, vote, parent) })
	case c.blocks[vote.Height-1].hash() == parent:
		w.reach(earlyVote)
		w.see(c, vote)
	case vote.Verify(c.domainOf(vote.Statement), c.signersOf(vote.Height)) == nil:
		w.violate(promiseOneVote, "a %v at %v of %v on a dead parent counts under the final one", vote.Kind, vote.Position, c)
	default:
		w.reach(deadParent)
	}
}

// seeIn is see for a vote that a hostile node may have had signed in the wrong domain.
func (w *world) seeIn(c *chronicle, domain chain.Domain, vote chain.Vote) {
	place := seat{vote.Position, vote.Kind, vote.Signer}
	switch earlier, voted := c.ballots.astray[place]; {
	case domain == c.domainOf(vote.Statement):
		w.see(c, vote)
	case voted && earlier != vote.Block:
		w.violate(promiseOneVote, "a hostile node has had two prepares signed in one domain at %v of %v", vote.Position, c)
	default:
		c.ballots.astray[place] = vote.Block
	}
}

// domainOf returns the domain in which a statement counts.
func (c *chronicle) domainOf(statement chain.Statement) chain.Domain {
	if parent := statement.Height - 1; parent > 0 && parent <= c.height() && c.blocks[parent].gap > 0 {
		return statement.DomainOn(c.genesis.Domain, c.blocks[parent].hash())
	}
	return c.genesis.Domain
}
