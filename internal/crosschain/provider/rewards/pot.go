package rewards

import (
	"slices"

	"harbor/app"
	"harbor/chain"
)

// promptBlocks is the longest that the first stream of a pot takes. Longer ones are kept apart, so that a
// backlog neither holds up fresh fees nor is hurried by them.
const promptBlocks = 60

// A pot is the provider's account of one asset in chain.FeePool.
type pot struct {
	Asset chain.Asset
	// Held is all that has come and is not yet claimed, shared out or not.
	Held    uint64
	Streams [2]stream
	// Carry is the steps that the last division by the set's power left over.
	Carry uint64
}

// A stream is an amount that is shared out evenly over the next blocks.
type stream struct{ Amount, Blocks uint64 }

// pots are in the order in which their assets first came.
type pots []pot

var potsCell = app.NewCell[pots]("fee-pots")

// Receive enters fees that are already in chain.FeePool, to be shared out over some blocks.
func Receive(c *app.Context, asset chain.Asset, amount, blocks uint64) {
	all := potsCell.Get(c)
	all.of(asset).fill(c.Rules, amount, max(blocks, 1))
	potsCell.Set(c, all)
}

func (all *pots) of(asset chain.Asset) *pot {
	i := slices.IndexFunc(*all, func(p pot) bool { return p.Asset == asset })
	if i < 0 {
		i, *all = len(*all), append(*all, pot{Asset: asset})
	}
	return &(*all)[i]
}

func (all pots) places() map[chain.Asset]int {
	places := make(map[chain.Asset]int, len(all))
	for i, p := range all {
		places[p.Asset] = i
	}
	return places
}

// fill weighs the two durations by their amounts, so that a trifle cannot stretch or shorten a stream.
func (p *pot) fill(rules uint32, amount, blocks uint64) {
	s := &p.Streams[0]
	if blocks > promptBlocks {
		s = &p.Streams[1]
	}
	mean, rest := product(s.Amount, s.Blocks).plus(product(amount, blocks)).over(s.Amount + amount)
	if rules >= chain.FairRules && rest > 0 && mean.low < s.Blocks {
		// It rounds toward the present length, or each trifle would take off a whole block.
		mean.low++
	}
	p.Held, *s = p.Held+amount, stream{s.Amount + amount, mean.low}
}

// takeRest enters what reached chain.FeePool on the provider itself, to be shared out in this block.
func (all *pots) takeRest(c *app.Context) {
	take := func(asset chain.Asset, balance uint64) {
		if p := all.of(asset); balance > p.Held {
			p.fill(c.Rules, balance-p.Held, 1)
		}
	}
	if balance := c.Balance(chain.FeePool); balance > 0 {
		take(chain.ProviderID, balance)
	}
	for holding := range c.Holdings(chain.FeePool) {
		if holding.Account != chain.FeePool {
			break
		}
		take(holding.Asset, holding.Amount)
	}
}

// release takes one block's part from the streams.
func (p *pot) release() (amount uint64) {
	for i, s := range p.Streams {
		if s.Blocks > 0 {
			part := s.Amount / s.Blocks
			p.Streams[i], amount = stream{s.Amount - part, s.Blocks - 1}, amount+part
		}
	}
	return amount
}
