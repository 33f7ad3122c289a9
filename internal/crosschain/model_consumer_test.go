package crosschain

import (
	"slices"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
	"harbor/internal/lab/stakemodel"
	"harbor/internal/ledger/ledgertest"
)

type consumer struct {
	ledger *ledgertest.Ledger
	launch uint64

	// What the provider knows. Notice is the block that made it retiring.
	state                                string
	votedOut                             bool
	notice, acknowledged, consumed, read uint64
	tip                                  provider.Tip

	// What the consumer knows: the newest packet applied, the next block's P, and that of each so far.
	newest, p uint64
	signedBy  []uint64
	// readBy has newest after each block. Early is the last block before version 4 of the rules, and readEarly its newest.
	readBy           []uint64
	early, readEarly uint64
}

func (m *model) takePacket(packet *chain.Packet) {
	packet, proof := packet.SplitTransfers()
	if proof != nil && m.network.Provider.Head().Rules >= chain.FairRules {
		m.byID(packet.Header.Ledger).isProven = true
	}
	c := m.consumers[packet.Header.Ledger]
	retired := c.state == provider.StateRetired
	if retired {
		require.GreaterOrEqual(m.t, m.network.Provider.Head().Rules, chain.StrictRules, "a packet of a retired ledger")
		require.GreaterOrEqual(m.t, packet.Header.ProviderHeight, m.stake.Horizon(), "its signers have been paid")
		require.Nil(m.t, proof, "transfers of a retired ledger")
	}
	require.LessOrEqual(m.t, packet.After.Length, c.consumed, "block %d skips reports", m.height())
	var due *chain.Onset
	for _, entry := range packet.Entries[c.consumed-packet.After.Length:] {
		report, err := codec.Decode[chain.Report](entry)
		require.NoError(m.t, err)
		require.Equal(m.t, due, report.Onset)
		if due = nil; report.Onset != nil {
			if m.seen["onset of an outage"]++; m.isPastGrace(c, &report.Onset.Window) {
				m.stake.ConvictOfOnset(&report.Onset.Window, report.Onset.ProviderHeight)
			}
			continue
		}
		if report.Downtime != nil {
			m.checkDowntime(c, report.Downtime)
			if due = m.onsetOf(c, report.Downtime); m.isPastGrace(c, report.Downtime) {
				m.stake.ConvictOfDowntime(report.Downtime)
			}
			continue
		}
		// A retired ledger does not hold the horizon.
		if !retired {
			require.GreaterOrEqual(m.t, m.offences[report.DoubleSign.First.Signature].anchoredAt, m.stake.Horizon(), "an acknowledgement overtook evidence")
		}
		m.takeEvidence(report.DoubleSign)
		m.seen["evidence by outbox"]++
	}
	require.Nil(m.t, due, "a report lacks its onset")
	if end := m.byID(packet.Header.Ledger).end; m.network.Provider.Head().Rules >= chain.StrictRules && (end == nil || end.Hash == chain.Hash{}) {
		c.tip = provider.Tip{Height: packet.Header.Height, Hash: packet.Header.Hash()}
	}
	if c.state == provider.StateRunning {
		m.stake.Acknowledge(c.acknowledged, packet.Header.MaturedThrough)
	}
	c.read = packet.Header.Height
	c.consumed, c.acknowledged = packet.Header.Log.Length, max(c.acknowledged, packet.Header.MaturedThrough)
}

// checkDowntime reads a report's window from the certificates themselves.
func (m *model) checkDowntime(c *consumer, report *chain.Downtime) {
	window := c.ledger.Blocks[:report.Height]
	window = window[slices.IndexFunc(window, func(b *ledgertest.Block) bool { return b.Header.Time == report.FirstTime }):]
	var served, attended uint64
	for _, block := range window {
		if index, seated := block.Signers.ByName(report.Validator); seated {
			if served++; block.Certificate.Has(index) {
				attended++
			}
		}
	}
	require.GreaterOrEqual(m.t, served, m.settings.DowntimeWindow, "%+v covers too few blocks of duty", report)
	require.Less(m.t, 100*attended, 5*m.settings.DowntimeWindow)
	if back := m.stake.LastReturn(report.Validator, c.readBy[report.Height]); back > c.readEarly && back <= report.ProviderHeight {
		require.GreaterOrEqual(m.t, report.FirstProviderHeight, back, "%+v spans an unjailing", report)
	}
	if c.ledger.Head().Rules < chain.FairRules {
		require.Len(m.t, window, int(m.settings.DowntimeWindow))
	}
	require.Equal(m.t, chain.Downtime{
		Validator: report.Validator, FirstProviderHeight: window[0].Header.ProviderHeight, FirstTime: window[0].Header.Time,
		Height: report.Height, ProviderHeight: c.signedBy[report.Height-1],
	}, *report)
}

// onsetOf returns the entry that must follow a report, or nil.
func (m *model) onsetOf(c *consumer, report *chain.Downtime) *chain.Onset {
	blocks := c.ledger.Blocks
	first := uint64(1 + slices.IndexFunc(blocks, func(b *ledgertest.Block) bool { return b.Header.Time == report.FirstTime }))
	began := stakemodel.Onset(first, report.Height, func(height uint64) stakemodel.Duty {
		index, seated := blocks[height-1].Signers.ByName(report.Validator)
		// A block's attendance is counted in the next.
		return stakemodel.Duty{Seated: seated, Attended: seated && blocks[height-1].Certificate.Has(index), Early: height < c.early, Window: m.settings.DowntimeWindow}
	})
	if began == 0 || c.signedBy[began-1] == report.ProviderHeight {
		return nil
	}
	return &chain.Onset{Window: *report, ProviderHeight: c.signedBy[began-1]}
}

// waited reports whether a period has passed since a provider block, in time and in blocks: just
// about, which permits what waits for it, or with a block to spare, which requires it.
func (m *model) waited(since uint64, now chain.Time, period chain.Duration) (may, must bool) {
	if since >= m.height() {
		return false, false
	}
	least := min(now.Since(m.past[since].time), chain.Duration(m.height()-since)*m.settings.BlockInterval)
	return least >= period, least > period
}

func (m *model) followLifecycles(block *ledgertest.Block) {
	s := m.settings
	for _, l := range m.network.Consumers {
		c := m.consumers[l.ID()]
		var may, must bool
		next := provider.StateRetired
		switch c.state {
		case provider.StateRunning:
			may, must = m.waited(c.acknowledged+1, block.Header.Time, s.MaturityPeriod+s.RetireAfter)
			may, next = may || c.votedOut, provider.StateRetiring
		case provider.StateRetiring:
			may, must = m.waited(c.notice, block.Header.Time, s.TrustPeriod+s.ClockAllowance+s.MaturityPeriod)
		}
		state := ledgertest.Ask(m.network.Provider, provider.LedgerQuery, provider.LedgerRequest{ID: l.ID()}).State
		if state == c.state {
			require.False(m.t, must, "%s is still %s after block %d", l.Genesis.Name, state, m.height())
			continue
		}
		require.True(m.t, may && state == next, "%s became %s in block %d", l.Genesis.Name, state, m.height())
		if c.state = state; state == provider.StateRetiring {
			c.notice = m.height()
		}
		m.seen[state]++
	}
}

func (m *model) consumerBlock(c *consumer, block *ledgertest.Block) {
	m.seen["consumer blocks"]++
	header, trust := &block.Header, m.settings.TrustPeriod
	require.Equal(m.t, c.p, header.ProviderHeight)
	require.Equal(m.t, m.past[c.p].set, header.Signers)
	c.signedBy = append(c.signedBy, c.p)
	if c.notice > 0 && c.newest >= c.notice {
		require.LessOrEqual(m.t, header.Time, m.past[c.notice].time.Add(trust), "a block after the end of a retiring ledger")
	}
	if header.Time > m.past[c.p].time.Add(trust) {
		require.Empty(m.t, block.Body.Txs, "a transaction past the lease")
		require.True(m.t, slices.ContainsFunc(block.Body.Deliveries, func(d chain.Delivery) bool { return d.Packet != nil }))
		m.seen["hand-overs"]++
	}
	if len(block.Body.Txs) > 0 {
		require.GreaterOrEqual(m.t, c.p, m.stake.Horizon(), "a transaction saved by stake that may have been paid")
	}
	for _, delivery := range block.Body.Relayed() {
		if delivery.Packet != nil {
			m.applyPacket(c, delivery.Packet, header.Time)
		}
	}
	if c.readBy = append(c.readBy, c.newest); c.ledger.Head().Rules < chain.StrictRules {
		c.early, c.readEarly = header.Height, c.newest
	}
	inbox, _ := c.ledger.Inbox(chain.ProviderID)
	require.Equal(m.t, m.past[c.newest].log, inbox.Log)
	require.Equal(m.t, c.p, header.NextProviderHeight)
	require.Equal(m.t, m.maturedThrough(c), header.MaturedThrough, "block %d of %s", header.Height, c.ledger.Genesis.Name)
}

func (m *model) applyPacket(c *consumer, packet *chain.Packet, now chain.Time) {
	if _, transfers := packet.SplitTransfers(); transfers != nil && packet.Header.Height == c.newest && c.ledger.Head().Rules >= chain.StrictRules {
		require.LessOrEqual(m.t, now, m.past[c.p].time.Add(m.settings.TrustPeriod), "a header came again past the lease")
		return
	}
	require.Greater(m.t, packet.Header.Height, c.newest)
	require.LessOrEqual(m.t, packet.After.Length, m.past[c.newest].log.Length, "an update was skipped")
	if c.newest = packet.Header.Height; now <= m.past[c.newest].time.Add(m.settings.TrustPeriod) {
		c.p = c.newest
	} else {
		m.seen["old packets"]++
	}
}

// maturedThrough is the P of the newest block that is a period behind, in time and in blocks.
func (m *model) maturedThrough(c *consumer) uint64 {
	period, blocks := m.settings.MaturityPeriod, c.ledger.Blocks
	for i := len(blocks) - 1 - int(period/m.settings.BlockInterval); i >= 0; i-- {
		if c.ledger.Head().Time.Since(blocks[i].Header.Time) >= period {
			return c.signedBy[i]
		}
	}
	return c.launch
}
