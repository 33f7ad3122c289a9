package signed

import (
	"harbor/chain"
	"harbor/internal/host/home"
	"harbor/internal/signer"
)

// Apart returns a ledger in the home of a remote signer. No node runs there, so no older release can have signed there.
func Apart(h home.Home, genesis *chain.Genesis) Ledger {
	nowhere := h.Path("signed", "no-node")
	return Ledger{Home: h, Genesis: genesis, Data: nowhere, ProviderData: nowhere}
}

// Supersede comes before a host uses a remote signer. If it ever signs by itself again, it must know that its own record is old.
func Supersede(h home.Home, id chain.LedgerID) error {
	if Inspect(h, id).Lost {
		return nil
	}
	return change(h, id, signer.TakeForCopy)
}
