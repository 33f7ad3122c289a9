package consumer

import (
	"harbor/app"
	"harbor/internal/ledger"
)

// StatePriceOf returns the price of new state in a consumer's state. A node reads it into the proof of the query `supply`.
func StatePriceOf(state app.Reader, rules uint32) uint64 {
	return stateTermsCell.Get(app.NewUnmeteredView(state, ledger.ConsumerNamespace, app.Moment{Rules: rules})).Price
}
