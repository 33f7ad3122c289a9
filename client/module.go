package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client/internal/nodes"
)

// Module returns the SHA-256 of the module that the ledger runs, as its own state proves. That is zero for a native application.
func (l *Ledger) Module(ctx context.Context) (chain.Hash, error) {
	if err := l.ready(ctx); err != nil || l.domain.Ledger == chain.ProviderID {
		return chain.Hash{}, err
	}
	return l.verifier.Module(ctx)
}

// StillReads reports whether the ledger's present code is proven to read a kind of operation as the block at a time did.
// A later module may give the same bytes another meaning.
func (l *Ledger) StillReads(ctx context.Context, kind string, savedAt chain.Time) (bool, error) {
	if err := l.ready(ctx); err != nil || l.domain.Ledger == chain.ProviderID {
		return err == nil, err
	}
	tenure, err := l.verifier.Tenure(ctx)
	if err != nil || tenure.Reads(kind, savedAt, chain.Hash{}) {
		return err == nil, err
	}
	genesis, err := l.Genesis(ctx)
	return err == nil && tenure.Reads(kind, savedAt, genesis.Module), err
}

// GetModule fetches the module with a hash from whichever of the ledger's nodes has it. Those of the provider have every ledger's.
func (l *Ledger) GetModule(ctx context.Context, hash chain.Hash) ([]byte, error) {
	// Two nodes may finish at once.
	var fetched atomic.Pointer[[]byte]
	err := l.pool.InTurn(ctx, 1, func(ctx context.Context, n *nodes.Node, moved func(int)) error {
		stream, err := n.Service().GetModule(ctx, &harborv1.GetModuleRequest{Sha256: hash.String()})
		if err != nil {
			return err
		}
		var code []byte
		for stream.Receive() {
			part := stream.Msg().GetData()
			if code = append(code, part...); len(code) > chain.MaxModuleBytes || len(part) == 0 {
				return fmt.Errorf("it sent a module that does not end within %d bytes", chain.MaxModuleBytes)
			}
			moved(len(part))
		}
		if err := stream.Err(); err != nil {
			return err
		}
		if sha256.Sum256(code) != hash {
			return errors.New("it sent a module with another hash")
		}
		fetched.Store(&code)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return *fetched.Load(), nil
}

// PutModule hands a module to the provider's nodes, after the launch or the proposal that names its hash is saved.
// It goes to two if it can, from which the others fetch it.
func (l *Ledger) PutModule(ctx context.Context, code []byte) error {
	hash := chain.Hash(sha256.Sum256(code))
	return l.pool.InTurn(ctx, 2, func(ctx context.Context, n *nodes.Node, moved func(int)) error {
		stream, err := n.Service().PutModule(ctx)
		if err != nil {
			return err
		}
		message := &harborv1.PutModuleRequest{Sha256: hash.String()}
		for message.Data = range slices.Chunk(code, api.FilePartBytes) {
			// When a send fails, the answer says why.
			if stream.Send(message) != nil {
				break
			}
			moved(len(message.Data))
		}
		_, err = stream.CloseAndReceive()
		return err
	})
}
