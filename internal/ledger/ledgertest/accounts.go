package ledgertest

import (
	"harbor/app"
	"harbor/chain"
)

// Keychain returns that of the keys with some names.
func Keychain(threshold uint8, names ...string) app.Keychain {
	keychain := app.Keychain{Threshold: threshold}
	for _, name := range names {
		keychain.Keys = append(keychain.Keys, Address(name))
	}
	return keychain
}

// Seal returns a transaction with the signatures of the keys with some names. It panics if that can take none.
func Seal(tx *chain.Tx, party chain.Party, names ...string) *chain.Tx {
	for _, name := range names {
		var err error
		if tx, err = tx.WithSeal(party, chain.Seal{Key: Key(name).AccountKey(), Signature: Key(name).Sign(tx.Digest(party))}); err != nil {
			panic(err)
		}
	}
	return tx
}

// Draft returns an account's transaction for this ledger, which nobody has signed. No two of one block may be alike.
func (l *Ledger) Draft(account chain.Address, body chain.TxBody) *chain.Tx {
	body.Ledger, body.Guard.Expiry, body.MaxFee = l.ID(), l.network.Now.Add(chain.Minute), chain.MaxAmount
	tx, err := chain.NewTx(l.Genesis.Network, chain.AccountSigner(account), body)
	if err != nil {
		panic(err)
	}
	return tx
}

// SendAs pools an operation of an account, signed by the keys with some names.
func (l *Ledger) SendAs(account chain.Address, operation chain.Operation, keys ...string) *Sent {
	return l.Pool(Seal(l.Draft(account, chain.TxBody{Operations: []chain.Operation{operation}}), chain.AsSender, keys...))
}
