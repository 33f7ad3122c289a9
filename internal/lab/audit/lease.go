package audit

import (
	"fmt"

	"harbor/chain"
)

// lease checks that a consumer never runs on stale power: past the lease its only blocks are
// hand-overs, and past the end of a retirement that it knows of there are none.
type lease struct {
	counter
	provider *timeline
	self     *consumer
	// read is the provider height of the newest packet in an earlier block.
	read uint64
}

func newLease(genesis *chain.Genesis, provider *timeline) *lease {
	return &lease{counter{invariant: Lease}, provider, provider.consumers[genesis.Ledger], genesis.ProviderHeight}
}

func (l *lease) check(b *block) error {
	trust := l.provider.moments[l.read].settings.TrustPeriod
	end := l.provider.moments[b.ProviderHeight].time.Add(trust)
	packets := b.packets()
	switch {
	case b.Time > end && len(b.txs) > 0:
		return fmt.Errorf("it holds %d transactions, %v after the lease ended", len(b.txs), b.Time.Since(end))
	case b.Time > end && (len(packets) == 0 || packets[0].Header.Height <= l.read):
		return fmt.Errorf("it comes %v after the lease ended, and is no hand-over", b.Time.Since(end))
	}
	if noticed := l.self.noticed; noticed != 0 && noticed <= l.read {
		notice := &l.provider.moments[noticed]
		if last := notice.time.Add(notice.settings.TrustPeriod); b.Time > last {
			return fmt.Errorf("it comes %v after the ledger had to stop for its retirement", b.Time.Since(last))
		}
	}
	if len(packets) > 0 {
		l.read = packets[len(packets)-1].Header.Height
	}
	l.checked++
	return nil
}

// maturityBlocks is the most blocks that a consumer must make before it acknowledges a set.
const maturityBlocks = 600

// maturity checks that a consumer acknowledges a provider height only after the maturity period
// has passed, in time and in full blocks, since that height's stake or a later one first signed.
type maturity struct {
	counter
	provider     *timeline
	acknowledged uint64
	// oldRulesRead is the newest provider block whose packet it applied under version 1 of the rules.
	oldRulesRead uint64
	// firsts lists the first block that each P signed, from the oldest that is not acknowledged.
	firsts []first
}

type first struct {
	providerHeight, turn uint64
	time                 chain.Time
}

func newMaturity(genesis *chain.Genesis, provider *timeline) *maturity {
	return &maturity{counter: counter{invariant: Maturity}, provider: provider, acknowledged: genesis.ProviderHeight}
}

func (m *maturity) check(b *block) error {
	if packets := b.packets(); b.rules < chain.AssetRules && len(packets) > 0 {
		m.oldRulesRead = packets[len(packets)-1].Header.Height
	}
	if len(m.firsts) == 0 || m.firsts[len(m.firsts)-1].providerHeight < b.ProviderHeight {
		m.firsts = append(m.firsts, first{b.ProviderHeight, b.turn, b.Time})
	}
	switch {
	case b.MaturedThrough == m.acknowledged:
		return nil
	case b.MaturedThrough < m.acknowledged:
		return fmt.Errorf("its acknowledgement fell from %d to %d", m.acknowledged, b.MaturedThrough)
	case b.MaturedThrough > b.ProviderHeight:
		return fmt.Errorf("it acknowledges provider block %d while still signed by the stake of %d", b.MaturedThrough, b.ProviderHeight)
	}
	for m.firsts[0].providerHeight < b.MaturedThrough {
		m.firsts = m.firsts[1:]
	}
	// The settings are those of the newest packet that the consumer has applied, which is no older than its next P.
	since, settings := m.firsts[0], m.provider.moments[b.NextProviderHeight].settings
	// A vote that shortens the period does not apply to the stake that had left before it.
	period := m.provider.longest(max(b.MaturedThrough, m.oldRulesRead+1), b.NextProviderHeight, func(s *chain.Settings) chain.Duration { return s.MaturityPeriod })
	if b.Time.Since(since.time) < period || b.turn-since.turn < min(blocksIn(period, settings), maturityBlocks) {
		return fmt.Errorf("it acknowledges provider block %d only %v and %d blocks after that stake first signed",
			b.MaturedThrough, b.Time.Since(since.time), b.turn-since.turn)
	}
	m.acknowledged = b.MaturedThrough
	m.checked++
	return nil
}
