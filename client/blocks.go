package client

import (
	"context"

	"harbor/chain"
	"harbor/client/internal/verify"
)

// A Header is a verified chain.CertifiedHeader, with the Signers of its certificate. It is shared, and must not be changed.
type Header = verify.Header

// A Block is a verified header with the parts that were asked for: its Body, and its encoded Results.
type Block = verify.Block

// A BlockRange asks for a page of at most Count blocks From a height, or with 0 a full page. Body and Results
// choose the parts, and Wait is how long to wait for the first block.
type BlockRange = verify.BlockRange

// Header returns the header at a height, or with 0 the newest that a node shows. Standing proves which is the newest.
func (l *Ledger) Header(ctx context.Context, height uint64) (*Header, error) {
	if err := l.ready(ctx); err != nil {
		return nil, err
	}
	return l.header(ctx, height)
}

func (l *Ledger) header(ctx context.Context, height uint64) (*Header, error) {
	return despiteUndone(ctx, l, func() (*Header, error) { return l.verifier.Header(ctx, height) })
}

// NextSigners returns the set that signs the block after a header.
func (l *Ledger) NextSigners(ctx context.Context, header *Header) (*chain.Set, error) {
	return l.verifier.NextSigners(ctx, header)
}

// Blocks returns consecutive blocks. The page may be short, and is empty if the node that answered
// does not have From yet; the next call then asks another.
func (l *Ledger) Blocks(ctx context.Context, span BlockRange) ([]*Block, error) {
	if err := l.ready(ctx); err != nil {
		return nil, err
	}
	return l.verifier.Blocks(ctx, span)
}

// Verify proves that a header is final on this ledger. Each header is verified once, so the result
// may hold another certificate than the one given.
func (l *Ledger) Verify(ctx context.Context, certified *chain.CertifiedHeader, signers *chain.Set) (*Header, error) {
	return l.verifier.Verify(ctx, certified, signers)
}

// Genesis returns what the ledger started from. The network's id proves the provider's. The first
// header proves a consumer's, so the call waits for that.
func (l *Ledger) Genesis(ctx context.Context) (*chain.Genesis, error) {
	if err := l.ready(ctx); err != nil {
		return nil, err
	}
	return l.verifier.Genesis(ctx)
}
