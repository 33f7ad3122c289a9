package client

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/asn1"
	"errors"
	"fmt"
	"math/big"

	"harbor/chain"
)

// A Signer holds a key, wherever that is. A chain.PrivateKey is one, and NewSigner makes one of a key service's handle.
type Signer interface {
	AccountKey() chain.AccountKey
	// Seal signs the digest's 32 bytes as its message. It may wait for a service or a person.
	Seal(ctx context.Context, digest chain.Hash) (chain.Seal, error)
}

// NewSigner adapts a key of Ed25519 or P-256, in the form that libraries for key services and hardware modules give it.
func NewSigner(key crypto.Signer) (Signer, error) {
	switch public := key.Public().(type) {
	case ed25519.PublicKey:
		return outsideKey{key, chain.AccountKey(public)}, nil
	case *ecdsa.PublicKey:
		if point, err := public.Bytes(); err == nil && public.Curve == elliptic.P256() {
			return outsideKey{key, point}, nil
		}
	}
	return nil, fmt.Errorf("this %T cannot sign transactions; use a key of Ed25519 or P-256", key.Public())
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
	if len(k.public) == ed25519.PublicKeySize {
		signature, err := k.private.Sign(rand.Reader, digest[:], crypto.Hash(0))
		copy(into[:], signature)
		return err
	}
	encoded, err := crypto.SignMessage(k.private, rand.Reader, digest[:], crypto.SHA256)
	if err != nil {
		return err
	}
	const half = len(into) / 2
	var signature struct{ R, S *big.Int }
	if _, err := asn1.Unmarshal(encoded, &signature); err != nil || max(signature.R.BitLen(), signature.S.BitLen()) > 8*half {
		return errors.New("its signature is not one of P-256 in ASN.1")
	}
	signature.R.FillBytes(into[:half])
	signature.S.FillBytes(into[half:])
	return nil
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
