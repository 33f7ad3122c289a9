package provider

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/ledgers"
)

// A Relative is what it takes to name a ledger and to find its nodes.
type Relative struct {
	ID          chain.LedgerID `json:"id"`
	Name        string         `json:"name"`
	State       string         `json:"state"`
	Application string         `json:"application"`
	Slot        uint8          `json:"slot"`
}

func relativeOf(r *ledgers.Record) Relative {
	return Relative{r.ID, r.Name, r.State, r.Terms.Application, r.Slot}
}

// A Handover is the other ledger of a takeover.
type Handover struct {
	Relative
	// Height is the predecessor's last block that the successor's first state includes. A takeover under
	// version 2 of the rules has none.
	Height uint64 `json:"handover_height,omitempty"`
	// NoBlocks means that the height is given, and is 0: the successor has the predecessor's own first state.
	NoBlocks bool `json:"no_blocks,omitempty"`
}

// Lacks reports whether the successor's first state is known not to include the predecessor's block at a height.
func (h *Handover) Lacks(height uint64) bool {
	return height > h.Height && (h.Height > 0 || h.NoBlocks)
}

// A Lineage says whom a ledger succeeded, where it ended, who succeeded it, and which ledgers only share its name.
type Lineage struct {
	Relative
	Currency chain.Asset `json:"currency"`
	// A launch that waits has its Predecessor already, but is nobody's Successor until it runs.
	Predecessor *Handover `json:"predecessor,omitempty"`
	Successor   *Handover `json:"successor,omitempty"`
	// End is the ledger's last block, once the provider has recorded it. No later block counts.
	End *End `json:"end,omitempty"`
	// Namesakes are the other ledgers that have launched under its name, newest first.
	Namesakes []Relative `json:"namesakes"`
}

// LineageQuery gives one ledger's lineage.
var LineageQuery = app.NewQuery("lineage", func(v *app.View, request LedgerRequest) (Lineage, error) {
	r, err := request.find(v, ledgers.Named)
	if err != nil {
		return Lineage{}, err
	}
	found := Lineage{Relative: relativeOf(r), Currency: ledgers.CurrencyOf(v, r.ID), End: ledgers.EndOf(v, r.ID), Namesakes: []Relative{}}
	if id, has := r.Predecessor(v); has {
		found.Predecessor, err = handoverWith(v, id, r.ID)
	}
	if id, has := r.Successor(v); has && err == nil {
		found.Successor, err = handoverWith(v, id, id)
	}
	for other := range ledgers.Namesakes(v, r.Name) {
		if other.ID != r.ID && other.State != StateLaunching && len(found.Namesakes) < ledgersPerPage {
			found.Namesakes = append(found.Namesakes, relativeOf(other))
		}
	}
	return found, err
})

func handoverWith(v *app.View, other, successor chain.LedgerID) (*Handover, error) {
	r, err := ledgers.Get(v, other)
	if err != nil {
		return nil, err
	}
	height, given := ledgers.HandoverTo(v, successor)
	return &Handover{relativeOf(r), height, given && height == 0}, nil
}
