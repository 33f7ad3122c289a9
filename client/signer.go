package client

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"

	"harbor/chain"
)

// A Signer holds a key, wherever that is. A chain.PrivateKey is one, and NewSigner makes one of a key service's handle.
type Signer interface {
	AccountKey() chain.AccountKey
	// Seal signs the digest's 32 bytes as its message. It may wait for a service or a person.
	Seal(ctx context.Context, digest chain.Hash) (chain.Seal, error)
}

// NewSigner adapts an Ed25519 key in the form that libraries for key services and hardware modules give it.
func NewSigner(key crypto.Signer) (Signer, error) {
	if public, is := key.Public().(ed25519.PublicKey); is {
		return outsideKey{key, chain.AccountKey(public)}, nil
	}
	return nil, fmt.Errorf("a %T cannot sign transactions; use an Ed25519 key", key.Public())
}

type outsideKey struct {
	private crypto.Signer
	public  chain.AccountKey
}

func (k outsideKey) AccountKey() chain.AccountKey { return k.public }

// Seal leaves the call running if the context ends, since a crypto.Signer takes none.
func (k outsideKey) Seal(ctx context.Context, digest chain.Hash) (chain.Seal, error) {
	seal, done := chain.Seal{Key: k.public}, make(chan error, 1)
	go func() { done <- k.sign(digest, &seal.Signature) }()
	select {
	case err := <-done:
		return seal, err
	case <-ctx.Done():
		return chain.Seal{}, context.Cause(ctx)
	}
}

func (k outsideKey) sign(digest chain.Hash, into *chain.Signature) error {
	signature, err := k.private.Sign(rand.Reader, digest[:], crypto.Hash(0))
	copy(into[:], signature)
	return err
}

// sealOf checks what a key elsewhere has signed. A node would only say that the transaction is for another network.
func sealOf(ctx context.Context, signer Signer, digest chain.Hash) (chain.Seal, error) {
	seal, err := signer.Seal(ctx, digest)
	if _, isInMemory := signer.(chain.PrivateKey); isInMemory {
		return seal, err
	}
	switch key := signer.AccountKey(); {
	case err != nil:
		return seal, fmt.Errorf("the key of %v did not sign: %w", chain.AddressOf(key), err)
	case !bytes.Equal(seal.Key, key) || !seal.Verify(digest):
		return seal, fmt.Errorf("the signer of %v gave a bad signature; it must sign the digest as its message, with that key", chain.AddressOf(key))
	}
	return seal, nil
}
