package provider

import (
	"harbor/app"
	"harbor/internal/crosschain/provider/ledgers"
)

// A Tip is the height and hash of the newest header that the provider has read of a consumer.
type Tip = ledgers.Tip

// TipQuery gives a consumer's tip, or the height 0 if the provider has none.
var TipQuery = app.NewQuery("tip", func(v *app.View, request LedgerRequest) (Tip, error) {
	r, err := request.find(v, ledgers.Named)
	if err != nil {
		return Tip{}, err
	}
	return ledgers.TipOf(v, r.ID), nil
})
