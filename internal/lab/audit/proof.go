package audit

import (
	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// A proof is an offence that the audit itself has found proven.
type proof struct {
	charge
	ledger                        chain.LedgerID
	height, providerHeight, stake uint64
	// offered is the provider block that it first came in.
	offered uint64
	// rules are those of that block.
	rules uint32
	// binding means that the provider had to weigh it in that block. It may put off the tail of a
	// long outbox, and the audit cannot always tell where a window of its own began.
	binding bool
	// awaitedSweep, unless it is 0, is the sweep of its offender's ban that downtime waits for, counted from 1.
	awaitedSweep int
}

// A charge is what one penalty answers.
type charge struct {
	validator, offence string
	// until is the end of an outage's term, once the validator has left jail for it, or else 0.
	until uint64
}

func (p *proof) outweighs(other *proof) bool {
	return p.stake > other.stake || p.stake == other.stake && p.providerHeight < other.providerHeight
}

// doubleSign returns what evidence proves, or nil.
func (t *timeline) doubleSign(b *block, evidence *chain.Evidence) *proof {
	first, second, domain := &evidence.First, &evidence.Second, chain.Domain{Network: b.Network, Ledger: evidence.Ledger}
	signable := first.Kind == chain.KindProposal || first.Kind == chain.KindPrepare || first.Kind == chain.KindCommit
	if !signable || first.Kind != second.Kind || first.Position != second.Position || first.Signer != second.Signer || first.Block == second.Block {
		return nil
	}
	providerHeight, fixed := t.signersOf(b.rules, domain, first.Height, evidence.Anchor)
	if !fixed || int(first.Signer) >= t.moments[providerHeight].set.Len() {
		return nil
	}
	offender := t.moments[providerHeight].set.Members()[first.Signer]
	signedBoth := func(domain chain.Domain) bool {
		return offender.Key.Verify(first.Digest(domain), first.Signature) && offender.Key.Verify(second.Digest(domain), second.Signature)
	}
	// Prepares may be bound to the final parent, and to no other.
	var parent chain.Hash
	if anchor := evidence.Anchor; anchor != nil && b.rules >= chain.ProvenRules {
		if parent = anchor.Header.Parent; anchor.Header.Height < first.Height {
			parent = anchor.Header.Hash()
		}
	}
	if !signedBoth(domain) && !signedBoth(first.DomainOn(domain, parent)) {
		return nil
	}
	return &proof{
		charge: charge{validator: offender.Name, offence: provider.OffenceDoubleSign},
		ledger: evidence.Ledger, height: first.Height, providerHeight: providerHeight, stake: offender.Power,
	}
}

// signersOf returns the P of a height, as the launch or a certified header fixes it.
func (t *timeline) signersOf(rules uint32, domain chain.Domain, height uint64, anchor *chain.CertifiedHeader) (providerHeight uint64, fixed bool) {
	var launched uint64
	if domain.Ledger != chain.ProviderID {
		c := t.consumers[domain.Ledger]
		if c == nil || rules < chain.FairRules && !c.isSecured(uint64(len(t.moments)-1)) {
			return 0, false
		}
		launched = c.launched
	}
	if anchor == nil {
		return launched, height == 1
	}
	if _, err := t.certified(anchor); err != nil || anchor.Header.Domain != domain {
		return 0, false
	}
	if anchor.Header.Height == height {
		return anchor.Header.ProviderHeight, true
	}
	return anchor.Header.NextProviderHeight, anchor.Header.Height+1 == height && anchor.Header.NextProviderHeight < uint64(len(t.moments))
}

// downtime returns what a report proves at one provider height if it is true, or nil. Its ledger's own audit checks that.
func (t *timeline) downtime(ledger chain.LedgerID, report *chain.Downtime, providerHeight uint64) *proof {
	m, err := t.at(providerHeight)
	if err != nil {
		return nil
	}
	index, seated := m.set.ByName(report.Validator)
	if !seated {
		return nil
	}
	return &proof{
		charge: charge{validator: report.Validator, offence: provider.OffenceDowntime},
		ledger: ledger, height: report.Height, providerHeight: providerHeight, stake: m.set.Members()[index].Power,
	}
}
