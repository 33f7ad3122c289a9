package rewards

import (
	"slices"

	"harbor/app"
	"harbor/chain"
)

// promptBlocks is the longest that the first stream of a pot takes. Longer ones are kept apart, so that a
// backlog neither holds up fresh fees nor is hurried by them. A working relay needs some seconds and some
// blocks, so the limit has both.
func promptBlocks(rules uint32, interval chain.Duration) uint64 {
	if rules < chain.StrictRules {
		return 60
	}
	return uint64(50*chain.Second/interval) + 10
}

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

// Receive enters fees that are already in chain.FeePool, to be shared out over a period of blocks at some interval.
func Receive(c *app.Context, asset chain.Asset, amount uint64, period, interval chain.Duration) {
	all, blocks := potsCell.Get(c), max(uint64(period/interval), 1)
	p := all.of(asset)
	s := &p.Streams[0]
	if blocks > promptBlocks(c.Rules, interval) {
		s = &p.Streams[1]
	}
	p.fill(c.Rules, s, amount, blocks)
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
func (p *pot) fill(rules uint32, s *stream, amount, blocks uint64) {
	mean, rest := product(s.Amount, s.Blocks).plus(product(amount, blocks)).over(s.Amount + amount)
	if rules >= chain.FairRules && rest > 0 && mean.low < s.Blocks {
		// It rounds toward the present length, or each trifle would take off a whole block.
		mean.low++
	}
	p.Held, *s = p.Held+amount, stream{s.Amount + amount, mean.low}
}

// takeRest returns what reached chain.FeePool on the provider itself, to be shared out in this block. Before
// chain.StrictRules it goes into the first stream instead, and is averaged with the consumers' fees.
func (all *pots) takeRest(c *app.Context) map[chain.Asset]uint64 {
	rest := map[chain.Asset]uint64{}
	take := func(asset chain.Asset, balance uint64) {
		switch p := all.of(asset); {
		case balance <= p.Held:
		case c.Rules >= chain.StrictRules:
			rest[asset] = balance - p.Held
		default:
			p.fill(c.Rules, &p.Streams[0], balance-p.Held, 1)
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
	return rest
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
