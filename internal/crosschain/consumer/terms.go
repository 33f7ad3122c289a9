package consumer

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/ledger"
)

// TermsOf returns the terms that a consumer's state has for its next block. A node reads them into the
// proof of a query, so that a client can tell whether its own copy of the application is recent enough.
func TermsOf(state app.Reader, rules uint32) chain.Terms {
	return progressCell.Get(app.NewUnmeteredView(state, ledger.ConsumerNamespace, app.Moment{Rules: rules})).Terms
}
