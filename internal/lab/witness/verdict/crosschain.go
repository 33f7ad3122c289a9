package verdict

import (
	"sort"

	"harbor/chain"
)

// updatesInOrder requires that a consumer's packets lead through the provider's log with no gap, and
// that its signers are always the provider's set after a packet that it has applied.
func (e *Evidence) updatesInOrder(f *finding) {
	provider := e.provider()
	for _, l := range e.consumers() {
		log, p, applied := l.genesis.Updates, l.genesis.ProviderHeight, l.genesis.ProviderHeight
		for _, b := range l.blocks {
			f.saw("blocks")
			f.require(b.ProviderHeight == p && b.Signers == l.setAfter(b.Height-1), "%v block %d has other signers than its parent named", l, b.Height)
			for _, delivery := range b.deliveries {
				if delivery.Packet == nil {
					continue
				}
				packet, transfers := delivery.Packet.SplitTransfers()
				// A header may come again for its transfers, but never in a hand-over.
				isAgain := packet.Header.Height == applied && transfers != nil && b.rules >= chain.StrictRules &&
					p <= provider.height() && b.Time <= provider.timeAt(p).Add(l.genesis.Settings.TrustPeriod)
				f.require(packet.Header.Ledger == chain.ProviderID && (packet.Header.Height > applied || isAgain),
					"%v block %d applied provider block %d after %d", l, b.Height, packet.Header.Height, applied)
				end, joined := packet.After, packet.After == log
				for _, entry := range packet.Entries {
					if joined {
						f.saw("updates")
					}
					end = extendLog(end, entry)
					joined = joined || end == log
				}
				f.require(joined && end == packet.Header.Log, "%v block %d does not lead from update %d to %d", l, b.Height, log.Length, packet.Header.Log.Length)
				log, applied = packet.Header.Log, packet.Header.Height
				if b.Time <= packet.Header.Time.Add(l.genesis.Settings.TrustPeriod) {
					p = applied
				}
			}
			f.require(b.NextProviderHeight == p, "%v block %d names P %d, but its newest fresh packet is %d", l, b.Height, b.NextProviderHeight, p)
			f.require(p <= provider.height() && b.NextSigners == provider.setAfter(p), "%v block %d names another set than the provider's after %d", l, b.Height, p)
		}
	}
}

// lease judges by the blocks' times, and also by the witness's clock, so that a block cannot claim an
// early time for a transaction that did not exist yet.
func (e *Evidence) lease(f *finding) {
	for _, l := range e.consumers() {
		settings := l.genesis.Settings
		for _, b := range l.blocks {
			if !f.require(b.ProviderHeight <= e.provider().height(), "%v block %d names a P that the provider lacks", l, b.Height) {
				continue
			}
			end := e.provider().timeAt(b.ProviderHeight).Add(settings.TrustPeriod)
			if b.Time > end {
				f.saw("hand-overs")
				f.require(len(b.txs) == 0 && len(b.packets()) > 0, "%v block %d is past its lease, and no hand-over", l, b.Height)
			}
			for _, tx := range b.txs {
				if sent, ok := e.firstSent[tx.ID]; ok {
					f.saw("transactions timed by the witness")
					f.require(wallTime(sent) <= end.Add(settings.ClockAllowance), "%v block %d holds %v, first sent after its lease", l, b.Height, tx.ID)
				}
			}
		}
	}
}

// mostMaturityBlocks caps the blocks that a consumer must make before it acknowledges.
const mostMaturityBlocks = 600

func (e *Evidence) acknowledgements(f *finding) {
	for _, l := range e.consumers() {
		settings, matured := l.genesis.Settings, l.genesis.ProviderHeight
		blocks := min(uint64(settings.MaturityPeriod/settings.BlockInterval), mostMaturityBlocks)
		for _, b := range l.blocks {
			f.require(b.MaturedThrough >= matured, "%v block %d takes back an acknowledgement", l, b.Height)
			if b.MaturedThrough <= matured {
				continue
			}
			f.saw("acknowledgements")
			matured = b.MaturedThrough
			first := l.at(1 + uint64(sort.Search(len(l.blocks), func(i int) bool { return l.blocks[i].ProviderHeight >= matured })))
			f.require(first != nil && b.Time >= first.Time.Add(settings.MaturityPeriod) && b.fullBlocks >= first.fullBlocks+blocks,
				"%v block %d acknowledges provider block %d too soon", l, b.Height, matured)
		}
	}
}

// payoutBlocks is how long after the horizon a payout may take in a run as small as the witness's.
const payoutBlocks = 20

// release works out for each provider block which stake may leave, from the clock and the consumers'
// certified headers alone, and requires that the horizon and every payout stay within that.
func (e *Evidence) release(f *finding) {
	book, provider := e.stakeBook(), e.provider()
	acknowledged, paid := map[chain.LedgerID]uint64{}, map[holding]int64{}
	var unbonded uint64
	for _, b := range provider.blocks {
		for _, packet := range b.packets() {
			acknowledged[packet.Header.Ledger] = max(acknowledged[packet.Header.Ledger], packet.Header.MaturedThrough)
		}
		for settings := provider.genesis.Settings; unbonded < b.Height; unbonded++ {
			age := b.Time.Since(provider.timeAt(unbonded + 1))
			if b.rules >= chain.AssetRules {
				age = min(age, chain.Duration(b.Height-unbonded-1)*settings.BlockInterval)
			}
			if age < settings.UnbondingPeriod {
				break
			}
		}
		free := unbonded
		for _, l := range e.consumers() {
			free = min(free, max(acknowledged[l.genesis.Ledger], l.genesis.ProviderHeight))
		}
		if free < unbonded {
			f.saw("blocks in which a consumer held the horizon")
		}
		f.require(b.MaturedThrough <= free, "provider block %d has horizon %d, past %d", b.Height, b.MaturedThrough, free)
		unexplained := map[chain.Address]int64{}
		for i, event := range b.ownEvents() {
			switch event.Kind {
			case chain.EventTransfer:
				if !comesHome(event, b.ownEvents()[i+1:]) {
					unexplained[event.To] += int64(event.Amount)
				}
			case "payout":
				f.saw("payouts")
				h := holding{event.To, event.Subject}
				unexplained[event.To] -= int64(event.Amount)
				paid[h] += int64(event.Amount)
				f.require(paid[h] <= book.payable(h, min(free, b.MaturedThrough)), "provider block %d paid %v early from %s", b.Height, h.account, h.validator)
			}
		}
		for account, amount := range unexplained {
			f.require(amount == 0, "provider block %d moved %d to %v besides its payouts", b.Height, amount, account)
		}
	}
	if past := provider.at(provider.height() - payoutBlocks); past != nil {
		for h := range book.left {
			f.require(paid[h] >= book.payable(h, past.MaturedThrough), "%v still waits for stake from %s below the horizon", h.account, h.validator)
		}
	}
}

// comesHome reports whether a movement pays out the arrival or the return that follows it.
func comesHome(moved chain.Event, later []chain.Event) bool {
	if moved.From != chain.Abroad || len(later) == 0 {
		return false
	}
	next := later[0]
	return (next.Kind == chain.EventArrived || next.Kind == chain.EventReturned) && next.Amount == moved.Amount
}
