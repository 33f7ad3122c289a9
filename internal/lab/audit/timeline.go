package audit

import (
	"fmt"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// A moment is the provider after one of its blocks, as the audit has worked it out.
type moment struct {
	hash chain.Hash
	time chain.Time
	log  chain.LogEnd
	// set is made from the stake after the block, and settings are those in force after it.
	set      *chain.Set
	settings *chain.Settings
	// rules is the version that the block ran under.
	rules uint32
}

// A timeline is what the audit of the provider leaves for that of the consumers.
type timeline struct {
	// moments has one for each height from 0, the genesis.
	moments   []moment
	consumers map[chain.LedgerID]*consumer
	// changes are the heights at which the settings changed under version 2 of the rules or later.
	changes []uint64
	// book is the stake after the newest moment.
	book *book
}

// A consumer is a ledger as the provider's blocks show it.
type consumer struct {
	name string
	// launched, noticed and retired are provider heights. The last two are 0 until they happen.
	launched, noticed, retired uint64
	// acknowledged is the highest maturity that a packet has brought with all of its outbox.
	acknowledged uint64
	// halts are the steps of that which were long enough to hide one.
	halts []halt
	// outbox is how far the provider has been shown the consumer's outbox.
	outbox chain.LogEnd
	// headers are those of its packets, and downtimes the reports in them, for its own audit to confirm.
	headers   map[uint64]chain.Hash
	downtimes []outage
	// lineage has the provider's own record of its end, and closings are those that the provider took.
	lineage  *provider.Lineage
	closings []provider.Closing
}

// A halt lies between two provider heights.
type halt struct{ after, until uint64 }

// noteHalt takes a consumer's acknowledgement, as a provider block reads it.
func (t *timeline) noteHalt(b *block, c *consumer, acknowledged uint64) {
	s := t.moments[b.Height-1].settings
	step := halt{max(c.acknowledged, c.launched), min(acknowledged, b.Height-1)}
	isLong := step.after < step.until && t.moments[step.until].time.Since(t.moments[step.after].time) > max(s.TrustPeriod, s.UnbondingPeriod/64)
	if isLong && c.noticed == 0 && b.rules >= chain.WideRules && s.RetireAfter == chain.Never {
		c.halts = append(c.halts, step)
	}
}

// liableSince returns the provider block from which the unbonding period of another counts.
func (t *timeline) liableSince(height uint64) uint64 {
	since := height
	for _, c := range t.consumers {
		for _, h := range c.halts {
			if h.after < height && height < h.until {
				since = max(since, h.until)
			}
		}
	}
	return since
}

func (t *timeline) newest() *moment { return &t.moments[len(t.moments)-1] }

func (t *timeline) at(height uint64) (*moment, error) {
	if height >= uint64(len(t.moments)) {
		return nil, fmt.Errorf("it names provider block %d, which does not exist", height)
	}
	return &t.moments[height], nil
}

// certified checks a header of any ledger against the stake that it names, and returns its signers.
func (t *timeline) certified(c *chain.CertifiedHeader) (*chain.Set, error) {
	m, err := t.at(c.Header.ProviderHeight)
	if err != nil {
		return nil, err
	}
	if c.Header.Signers != m.set.Hash() {
		return nil, fmt.Errorf("the header's signers are not the stake after provider block %d", c.Header.ProviderHeight)
	}
	return m.set, checkCommit(c.Header.Domain, m.set, &c.Certificate, c.Header.Height, c.Header.Hash())
}

// longest returns the longest that a period has been, from before one provider block to after another.
func (t *timeline) longest(first, last uint64, of func(*chain.Settings) chain.Duration) (period chain.Duration) {
	for _, change := range t.changes {
		if first <= change && change <= last {
			period = max(period, of(t.moments[change-1].settings))
		}
	}
	return max(period, of(t.moments[last].settings))
}

// blocksIn returns a period's worth of blocks.
func blocksIn(period chain.Duration, settings *chain.Settings) uint64 {
	return uint64(period / settings.BlockInterval)
}

// isSecured reports whether the provider's stake answers for the ledger after a provider block.
func (c *consumer) isSecured(height uint64) bool {
	return c.launched <= height && (c.retired == 0 || c.retired > height)
}
