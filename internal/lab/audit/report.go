package audit

import (
	"fmt"

	"harbor/internal/lab/assetmodel"
)

// An Invariant is one thing that the audit checks. Each has one checker.
type Invariant string

// The invariants, in the order of the promises that they serve.
const (
	OneBlock     Invariant = "one block at each height"
	Quorum       Invariant = "every certificate is a quorum of the right set"
	ReceiptsKept Invariant = "every receipt stands"
	AppliedOnce  Invariant = "a transaction applies at most once, and never once expired"
	FreshReads   Invariant = "no read is older than the client had seen"
	UpdateOrder  Invariant = "updates apply in order with none skipped"
	Lease        Invariant = "no user transaction past the lease"
	Maturity     Invariant = "no early acknowledgement"
	Release      Invariant = "no early release"
	Stake        Invariant = "power equals stake"
	OnePenalty   Invariant = "one exact penalty"
	Innocence    Invariant = "nobody innocent is punished"
	Rewards      Invariant = "fees go to the stakers, to the unit"
	Supply       Invariant = "supply is conserved"
	Transfers    Invariant = "a transfer ends at most once, and each asset is conserved"
	Consent      Invariant = "no account acts or pays without its keys"
	Ends         Invariant = "a ledger ends once, where its validators decided"
)

// units says what each invariant's count counts, and fixes the order of a report.
var units = []Count{
	{Invariant: OneBlock, Unit: "headers compared"},
	{Invariant: Quorum, Unit: "certificates"},
	{Invariant: ReceiptsKept, Unit: "receipts"},
	{Invariant: AppliedOnce, Unit: "transactions"},
	{Invariant: FreshReads, Unit: "reads"},
	{Invariant: UpdateOrder, Unit: "updates applied"},
	{Invariant: Lease, Unit: "consumer blocks"},
	{Invariant: Maturity, Unit: "acknowledgements"},
	{Invariant: Release, Unit: "withdrawals paid"},
	{Invariant: Stake, Unit: "stake changes"},
	{Invariant: OnePenalty, Unit: "holders charged"},
	{Invariant: Innocence, Unit: "penalties"},
	{Invariant: Rewards, Unit: "sharings and claims"},
	{Invariant: Supply, Unit: "movements of funds"},
	{Invariant: Transfers, Unit: "movements of assets"},
	{Invariant: Consent, Unit: "transactions"},
	{Invariant: Ends, Unit: "ends recorded"},
}

// A Violation is a broken promise. Any other error of the audit means that it could not finish.
type Violation struct {
	Invariant Invariant `json:"invariant"`
	Ledger    string    `json:"ledger"`
	Height    uint64    `json:"height"`
	Detail    string    `json:"detail"`
}

func (v *Violation) Error() string {
	return fmt.Sprintf("violated %q on %s at height %d: %s", string(v.Invariant), v.Ledger, v.Height, v.Detail)
}

// A Count says how much of one invariant was checked, so that an idle network cannot pass for a good one.
type Count struct {
	Invariant Invariant `json:"invariant"`
	Checked   uint64    `json:"checked"`
	Unit      string    `json:"unit"`
}

// A LedgerReport says how much of one ledger was read.
type LedgerReport struct {
	Name   string `json:"name"`
	Height uint64 `json:"height"`
	// Nodes answered and were compared. Unreachable ones were not.
	Nodes       int `json:"nodes"`
	Unreachable int `json:"unreachable"`
	// StateCompared means that a node gave its whole state, and every account in it was checked.
	StateCompared bool `json:"state_compared"`
}

// A Report is an audit that found nothing.
type Report struct {
	// Blocks counts the final blocks of all ledgers.
	Blocks  uint64         `json:"blocks"`
	Ledgers []LedgerReport `json:"ledgers"`
	Counts  []Count        `json:"checks"`
	// Transfers counts those between the ledgers that were read.
	Transfers *assetmodel.Balance `json:"transfers"`
	Escapes   []Escape            `json:"escapes,omitempty"`
}

// An Escape is evidence that a consumer saved, and that no relay brought to the provider while the stake was liable.
// It takes a retirement, and breaks no promise if the relays were down until then, which no block shows.
type Escape struct {
	Ledger    string `json:"ledger"`
	Height    uint64 `json:"height"`
	Validator string `json:"validator"`
}

// Checked returns the count of one invariant.
func (r *Report) Checked(invariant Invariant) uint64 {
	for _, count := range r.Counts {
		if count.Invariant == invariant {
			return count.Checked
		}
	}
	return 0
}

// A checker watches one invariant over one ledger's blocks, which it gets in order from height 1.
// An error from it is a violation.
type checker interface {
	check(*block) error
	// finish judges what had to have happened by the last block.
	finish() error
	counted() Count
}

// A counter is the part that all checkers share.
type counter struct {
	invariant Invariant
	checked   uint64
}

func (c *counter) counted() Count { return Count{Invariant: c.invariant, Checked: c.checked} }

func (*counter) finish() error { return nil }
