package sim

import (
	"errors"
	"time"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger"
	"harbor/internal/p2p/wire"
)

// confess tries to pick its own penalty. Once its stake has changed, it double-signs on the provider, and
// reports itself for the height at which it had less. The graver evidence comes after the slash.
func confess(w *world, v *validator) cheat {
	c := w.provider()
	var lesser, graver *chain.Delivery
	var slashed, revealed bool
	w.every(200*time.Millisecond, func() {
		newest := c.newest()
		if !w.stake.IsPunished(v.name) {
			lesser, graver = nil, nil
			// The horizon may move on while the evidence travels.
			for height := c.height(); height > newest.Header.MaturedThrough+2; height-- {
				if then := c.blocks[height].powerOf(v); min(then, newest.powerOf(v)) > 0 && newest.powerOf(v) != then {
					lesser, graver = c.doubleSign(v, height), c.doubleSign(v, c.height())
					if then > newest.powerOf(v) {
						lesser, graver = graver, lesser
					}
				}
			}
		}
		slashed = slashed || newest.sum(provider.EventSlash) > 0
		evidence := lesser
		if slashed && w.stake.IsPunished(v.name) {
			evidence = graver
		}
		for _, n := range c.nodes {
			if evidence == nil || !n.isAwake() || n.process.engine.Head().Height != c.height() {
				continue
			}
			p, height, isGraver := n.process, c.height(), evidence == graver
			// The engine answers only once it has tried the evidence on its state, which is after the call.
			answer := func(err error) {
				// No block shows evidence that is turned away. Until one node has taken it, no pool has a copy.
				if isGraver && !revealed && errors.Is(err, ledger.ErrRedundant) && c.height() == height &&
					w.stake.Counts(v.name, provider.OffenceDoubleSign, evidence.Evidence.Anchor.Header.ProviderHeight) {
					w.violate(promisePenalty, "%v calls evidence of a graver offence by %v a duplicate", p, v)
				}
				revealed = revealed || isGraver && err == nil
			}
			p.call(func() { p.engine.Deliver(evidence, answer) })
		}
	})
	return func(*end, *wire.Message) bool { return false }
}

// powerOf returns a validator's power among the block's signers.
func (b *block) powerOf(v *validator) uint64 {
	if index, seated := b.signers.ByName(v.name); seated {
		return b.signers.Members()[index].Power
	}
	return 0
}

// doubleSign returns evidence against a validator that signed a final block.
func (c *chronicle) doubleSign(v *validator, height uint64) *chain.Delivery {
	vote := func(block byte) chain.Vote {
		return c.signAs(v, chain.Statement{Kind: chain.KindPrepare, Position: chain.Position{Height: height}, Block: chain.Hash{block}})
	}
	return &chain.Delivery{Evidence: &chain.Evidence{Ledger: c.genesis.Ledger, First: vote(1), Second: vote(2), Anchor: &c.blocks[height].CertifiedHeader}}
}
