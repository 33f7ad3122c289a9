package sim

import (
	"slices"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// pad is an operation that only takes room, so that one signature can stand for many.
var pad = app.NewOperation("pad", func(*app.Context, padding) error { return nil })

type padding struct{ Bytes chain.Bytes }

var paddedPayments, paddedStaking = withPad(*payments.Application), withPad(*provider.Application)

func withPad(application app.Application) *app.Application {
	application.Operations = append(slices.Clip(application.Operations), pad)
	return &application
}

// padded returns a payment of about that many bytes.
func (w *world) padded(c *chronicle, user string, bytes int) *order {
	return w.sign(c, user, "", 100*chain.Second, w.pay(), filler(bytes))
}

// filler brings a payment to about that many bytes.
func filler(bytes int) chain.Operation {
	const emptyPadBytes = 9
	return pad.With(padding{make([]byte, max(bytes-paymentBytes-emptyPadBytes, 0))})
}
