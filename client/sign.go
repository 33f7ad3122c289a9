package client

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"harbor/chain"
	"harbor/client/internal/verify"
)

// DefaultLifetime is how long a transaction stays valid unless its draft says otherwise.
const DefaultLifetime = time.Minute

// A Draft is a transaction before it is signed.
type Draft struct {
	// Operations succeed or fail together. Make each with app.Operation.With.
	Operations []chain.Operation
	Memo       string
	// After names a transaction that must have succeeded first.
	After *chain.TxID
	// MaxFee is the most to pay. The ledger charges its own fee and price of state, however high this is.
	MaxFee uint64
	// Lifetime is from now to the expiry, up to chain.MaxTxLifetime. Zero is DefaultLifetime.
	Lifetime time.Duration
	// Expiry, unless zero, takes the place of Lifetime. However far ahead it is, a block can hold the
	// transaction only in the chain.MaxTxLifetime before it.
	Expiry chain.Time
	// Salt, if set, takes the place of a random one. Equal drafts with an Expiry are then one transaction, which a ledger applies once.
	// If that is a whole minute, salts that differ by a multiple of chain.SaltsPerTry count as one too.
	// If the Expiry is a whole minute, only one succeeds of those that differ just in MaxFee or Payer.
	// The others fail as already_done. Do not sign those afresh, nor what was to follow them: that would do it twice.
	Salt *uint32

	// The rest need version 5 of Harbor's rules. docs/accounts.md explains them.

	// Account is the sender, if the signing key does not control that alone. Cosigners sign for it beside that key.
	Account   chain.Address
	Cosigners []Signer
	// Proposal is the number under which the account's other keys have approved these operations and this memo.
	Proposal uint64
	// Payer bears the fee. PayerSigners sign for it, unless it does so later, with Cosign.
	Payer        chain.Address
	PayerSigners []Signer
}

// Sign is SignWith for a key that answers at once.
func Sign(domain chain.Domain, key Signer, draft Draft) (*chain.Tx, error) {
	return SignWith(context.Background(), domain, key, draft)
}

// SignWith signs a draft without any node. Without a Salt each call makes a different transaction, whose lifetime begins before the key is asked.
func SignWith(ctx context.Context, domain chain.Domain, key Signer, draft Draft) (*chain.Tx, error) {
	tx, err := Unsigned(domain, key.AccountKey(), draft)
	if err != nil {
		return nil, err
	}
	if draft.Salt == nil {
		signedAt.Add(tx.ID, time.Now())
	}
	if tx, err = Cosign(ctx, tx, chain.AsSender, append([]Signer{key}, draft.Cosigners...)...); err != nil {
		return nil, err
	}
	return Cosign(ctx, tx, chain.AsPayer, draft.PayerSigners...)
}

// Cosign returns the transaction with more signatures for its sender or its payer. Its id stays the same.
func Cosign(ctx context.Context, tx *chain.Tx, party chain.Party, keys ...Signer) (*chain.Tx, error) {
	for _, key := range keys {
		seal, err := sealOf(ctx, key, tx.Digest(party))
		if err == nil {
			tx, err = tx.WithSeal(party, seal)
		}
		if err != nil {
			return nil, err
		}
	}
	return tx, nil
}

// Unsigned returns the transaction that a key would sign for a draft, with zeros for the signatures. The key may
// be nil if the draft names its Account. A preview then takes that account's consent for granted.
func Unsigned(domain chain.Domain, key chain.AccountKey, draft Draft) (*chain.Tx, error) {
	body, err := draft.body(domain.Ledger)
	if err != nil {
		return nil, err
	}
	tx, err := chain.NewTx(domain.Network, draft.signer(key), *body)
	if err == nil && key != nil && tx.Seals != nil {
		tx, err = tx.WithSeal(chain.AsSender, chain.Seal{Key: key})
	}
	for party, signers := range [][]Signer{chain.AsSender: draft.Cosigners, chain.AsPayer: draft.PayerSigners} {
		for i := 0; err == nil && i < len(signers); i++ {
			tx, err = tx.WithSeal(chain.Party(party), chain.Seal{Key: signers[i].AccountKey()})
		}
	}
	return tx, err
}

// signer chooses the plain scheme wherever that will do, since it is smaller and every ledger takes it.
// It has room for only one signature, and an account that the draft names may need more.
func (draft *Draft) signer(key chain.AccountKey) chain.Signer {
	if key == nil {
		return chain.AccountSigner(draft.Account)
	}
	own := chain.AddressOf(key)
	isAlone := draft.Account.IsZero() && len(draft.Cosigners) == 0 && draft.Proposal == 0 && draft.Payer.IsZero()
	if isAlone && len(key) == len(chain.PublicKey{}) {
		return chain.Signer{Scheme: chain.SchemeEd25519, Key: chain.PublicKey(key)}
	}
	return chain.AccountSigner(cmp.Or(draft.Account, own))
}

func (draft *Draft) body(ledger chain.LedgerID) (*chain.TxBody, error) {
	lifetime := cmp.Or(draft.Lifetime, DefaultLifetime)
	switch {
	case lifetime < 0 || lifetime > chain.MaxTxLifetime.Std():
		return nil, fmt.Errorf("a transaction's lifetime is at most %v, not %v", chain.MaxTxLifetime, lifetime)
	case len(draft.Memo) > chain.MaxMemoBytes:
		return nil, fmt.Errorf("the memo has %d bytes, over the limit of %d", len(draft.Memo), chain.MaxMemoBytes)
	case len(draft.Operations) > chain.MaxOperations:
		return nil, fmt.Errorf("a transaction has at most %d operations, not %d", chain.MaxOperations, len(draft.Operations))
	}
	body := &chain.TxBody{
		Ledger: ledger,
		Guard:  chain.Guard{Expiry: cmp.Or(draft.Expiry, chain.TimeOf(time.Now().Add(lifetime))), Salt: rand.Uint32()},
		MaxFee: draft.MaxFee, After: draft.After, Memo: draft.Memo, Operations: draft.Operations, Proposal: draft.Proposal,
	}
	if draft.Salt != nil {
		body.Guard.Salt = *draft.Salt
	}
	if !draft.Payer.IsZero() {
		body.Payer = &draft.Payer
	}
	return body, nil
}

// signedAt holds when this process signed its latest transactions. Nobody knew their ids before, so each is a nonce,
// and its receipt proves that the ledger has run since. Forgetting one only costs a question.
var signedAt, _ = lru.New[chain.TxID, time.Time](1 << 14)

// witness takes a receipt as proof that the ledger runs, if this process signed the transaction.
func (l *Ledger) witness(receipt *Receipt) {
	if at, isOwn := signedAt.Peek(receipt.ID); isOwn {
		l.tracker.Witness(at)
	}
}

// isJustSigned reports whether a transaction's receipt will be such a proof, if it comes in good time.
func (c *Client) isJustSigned(tx *chain.Tx) bool {
	at, isOwn := signedAt.Peek(tx.ID)
	return isOwn && verify.Elapsed(at, time.Now()) < c.verifier.KeptFor()/2
}

// Sign signs a draft for this ledger. Without a MaxFee it allows for the ledger's present prices, and returns
// ErrOtherForm for a built-in operation that the ledger would read differently. With a MaxFee it asks no node.
func (l *Ledger) Sign(ctx context.Context, key Signer, draft Draft) (*chain.Tx, error) {
	if draft.MaxFee == 0 {
		status, err := l.PricedStatus(ctx)
		if err == nil {
			err = l.checkForms(ctx, status.Terms.Application, draft.Operations)
		}
		if err != nil {
			return nil, l.blameRetirement(ctx, err)
		}
		draft.MaxFee = status.MaxFee(draft.Operations)
	}
	return SignWith(ctx, l.domain, key, draft)
}
