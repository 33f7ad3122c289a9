package deliveries

import (
	"slices"

	"harbor/chain"
	"harbor/internal/engine/height"
)

// Evidence returns the latest double-signs that this node saw for itself, oldest first.
func (d *Desk) Evidence() []*chain.Evidence { return slices.Clone(d.detected) }

// ReportConflicts turns the conflicts that the tallies have noticed into evidence.
func (d *Desk) ReportConflicts(h *height.Height) {
	for _, tally := range d.Tallies.TakeSuspects() {
		for _, pair := range tally.TakeConflicts() {
			d.report(h, tally.Set(), &chain.Evidence{Ledger: d.Domain.Ledger, First: pair[0], Second: pair[1]})
		}
	}
}

func (d *Desk) report(h *height.Height, set *chain.Set, evidence *chain.Evidence) {
	vote := &evidence.First
	if !d.detected.Add(evidence) {
		return
	}
	if int(vote.Signer) == d.Seat.In(set) {
		d.Seat.SawTwin("two conflicting votes bear it")
	}
	d.Log.Warn("a validator has double-signed", "validator", set.Members()[vote.Signer].Name,
		"kind", vote.Kind, "height", vote.Height, "round", vote.Round)
	if vote.Height >= h.Parent.Height && h.Parent.Height > 0 {
		evidence.Anchor = &chain.CertifiedHeader{Header: *h.Parent.Header, Certificate: *h.ParentCommit}
	} else if anchor, err := d.Blocks.Header(vote.Height); err == nil {
		evidence.Anchor = anchor
	}
	// It is refused if the offence is already on record.
	d.take(&chain.Delivery{Evidence: evidence}, func(error) {})
	d.OnTurn()
}
