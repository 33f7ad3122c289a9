package chain

// An Event records one change of a balance, an owner, a loan or stake. One flat shape serves all
// applications, so that any tool can filter by account without knowing them.
type Event struct {
	Kind   string  `json:"kind" max:"32"`
	From   Address `json:"from,omitzero"`
	To     Address `json:"to,omitzero"`
	Amount uint64  `json:"amount,omitempty"`
	// Subject names what changed, such as a validator or an item.
	Subject string `json:"subject,omitempty" max:"128"`
}

// The kinds of event that change a balance. Nothing else does, so these alone account for it.
const (
	EventTransfer = "transfer"
	EventFee      = "fee"
	EventBurn     = "burn"
)

// EventHasMemo ends the result of a transaction that has a memo, from version 4 of the rules. It names no account.
// A receipt's proof thus shows that there is a memo, which the transaction's id alone does not.
const EventHasMemo = "tx:memo"

// IsMint reports whether the event made new funds. That is a transfer from nobody.
func (e Event) IsMint() bool { return e.Kind == EventTransfer && e.From.IsZero() }
