package transfer

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/storage/state"
)

// Narrow returns of a packet's proof only what Unpack would read for the ledger of v.
func Narrow(v *app.View, header *chain.Header, proof []byte) []byte {
	narrowed, err := state.Narrow(header.State, proof, func(proven app.Reader) {
		sender, fromQueue := senderOf(proven, header, v.Rules)
		batch, place := readCounts(sender, v.Ledger, fromQueue), placeOf(v, header.Ledger)
		batch.readOffer(sender, place, fromQueue, batch.lastTakenBy(v))
		batch.readRules(proven, place)
	})
	if err != nil {
		return proof
	}
	return narrowed
}

func senderOf(proven app.Reader, header *chain.Header, rules uint32) (sender *app.View, fromQueue bool) {
	return app.NewUnmeteredView(proven, app.Namespace, app.Moment{Domain: header.Domain, Rules: rules}), header.Ledger == chain.ProviderID
}
