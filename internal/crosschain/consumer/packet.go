package consumer

import (
	"fmt"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/attendance"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/ledger"
	"harbor/light"
)

// applyPacket checks a packet from the provider and applies its updates in order, and keeps its transfers for the block's end.
func (p *progress) applyPacket(b *ledger.Block, packet *chain.Packet) error {
	header := &packet.Header
	if header.Network != b.Network || header.Ledger != chain.ProviderID {
		return fmt.Errorf("a consumer takes packets only from its own provider, not from ledger %d of network %v", header.Ledger, header.Network)
	}
	if header.Height == p.Newest.Height && b.Rules >= chain.StrictRules {
		return p.takeAgain(b, packet)
	}
	if header.Height <= p.Newest.Height {
		return fmt.Errorf("provider block %d is %w", header.Height, ledger.ErrRedundant)
	}
	if header.Log == p.Updates && !p.isFresh(header, b.Time) {
		// Were it taken, old heartbeats could make any number of hand-overs, which count toward maturity.
		return fmt.Errorf("the heartbeat is older than trust_period, and all before it is %w", ledger.ErrRedundant)
	}
	trusted, movesFunds := p.trusted(b), p.movesFunds(b)
	packet, batch, err := transfer.Unpack(&b.View, packet)
	if err != nil {
		return err
	}
	updates, set, err := light.VerifyUpdates(b.Network, p.Updates, trusted, packet)
	if err != nil {
		return err
	}
	for i := range updates {
		p.takeNews(b.Context, &updates[i])
		b.NoteLaunches(updates[i].Notices)
	}
	p.Newest, p.Updates, p.Horizon = providerBlock{header.Height, header.Time}, header.Log, header.MaturedThrough
	p.trust(b.Context, set)
	// An old packet's validators may have left since, and then could sign no block.
	if p.isFresh(header, b.Time) {
		p.moveP(b.Context, p.Newest, set)
	}
	if batch != nil && movesFunds {
		transfer.Accept(b, batch)
	}
	return nil
}

// movesFunds is false past the lease, since the stake that signs the block may be leaving. A ledger that is halted
// only for its backlog is within the lease of its signers, which an earlier packet of the block may have replaced.
func (p *progress) movesFunds(b *ledger.Block) bool {
	return b.Time <= b.Previous.LeaseEnd || transfer.HasBacklog(&b.View) && p.P.Height == b.Previous.NextProviderHeight && b.Time <= p.leaseEnd()
}

// trusted decodes a set only if it is not the one that signs.
func (p *progress) trusted(b *ledger.Block) *chain.Set {
	if b.Previous.NextSigners.Hash() == p.Trusted {
		return b.Previous.NextSigners
	}
	return trustedSet(b)
}

// isFresh is true also of a header that is ahead of now. A quorum of the provider has checked its
// time against their clocks, and it is this block's time that lags.
func (p *progress) isFresh(header *chain.Header, now chain.Time) bool {
	return now.Since(header.Time) <= p.Settings.TrustPeriod
}

// takeNews applies the part of an update that is not about the set.
func (p *progress) takeNews(c *app.Context, update *chain.Update) {
	if update.Settings != nil {
		p.keepPeriod(c, update.Height, update.Settings)
		attendance.ChangeWindow(c, p.Settings.DowntimeWindow, update.Settings.DowntimeWindow)
		p.Settings = *update.Settings
	}
	for _, name := range update.Returns() {
		attendance.NoteReturn(c, name, update.Height)
	}
	for _, notice := range update.Notices {
		if notice.Ledger != c.Ledger {
			continue
		}
		switch notice.Kind {
		case chain.NoticeRetiring:
			p.retireBy(update.Time.Add(p.Settings.TrustPeriod))
		case chain.NoticeRetired:
			p.retireBy(update.Time)
		case chain.NoticeTerms:
			if notice.Terms != nil {
				p.Terms = *notice.Terms
			}
		case chain.NoticeModule:
			if module, carried := notice.Module(); carried {
				ledger.ReplaceModule(c, module)
			}
		case chain.NoticeStateTerms:
			if terms, carried := notice.StateTerms(); carried && c.Rules >= chain.AssetRules {
				stateTermsCell.Set(c, terms)
			}
		case chain.NoticeBlockGap:
			if gap, carried := notice.BlockGap(); carried && c.Rules >= chain.ProvenRules {
				blockGap.Set(c, struct{}{}, gap)
			}
		}
	}
}

func (p *progress) retireBy(end chain.Time) {
	if !p.Retiring || end < p.RetireAt {
		p.Retiring, p.RetireAt = true, end
	}
}
