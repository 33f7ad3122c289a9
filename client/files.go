package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"connectrpc.com/connect"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client/internal/nodes"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/snapshot"
)

// maxFileBytes keeps a node from filling the disk with a file that never ends.
const maxFileBytes = snapshot.MaxFileBytes

// PutFirstState hands a first state's file to the provider's nodes, after the launch that names its
// root is saved. It goes to two if it can, from which the others fetch it.
func (l *Ledger) PutFirstState(ctx context.Context, root chain.Hash, file io.ReaderAt, size int64) error {
	return l.pool.InTurn(ctx, 2, func(ctx context.Context, n *nodes.Node, moved func(int)) error {
		stream, err := n.Service().PutFirstState(ctx)
		if err != nil {
			return err
		}
		// When a send fails, the answer says why.
		err = stream.Send(&harborv1.PutFirstStateRequest{Root: root.String()})
		part := make([]byte, api.FilePartBytes)
		for offset := int64(0); err == nil && offset < size; offset += int64(len(part)) {
			part = part[:min(int64(len(part)), size-offset)]
			if read, err := file.ReadAt(part, offset); read < len(part) {
				return err
			}
			err = stream.Send(&harborv1.PutFirstStateRequest{Data: part})
			moved(len(part))
		}
		_, err = stream.CloseAndReceive()
		return err
	})
}

// GetFirstState fetches the first state of a root from whichever of the provider's nodes has it. The
// file appears at path only once it is verified.
func (l *Ledger) GetFirstState(ctx context.Context, root chain.Hash, path string) error {
	return l.GetFirstStateWithin(ctx, root, path, maxFileBytes)
}

// GetFirstStateWithin is GetFirstState for a file of at most limit bytes, such as the size that its launch gives.
func (l *Ledger) GetFirstStateWithin(ctx context.Context, root chain.Hash, path string, limit int64) error {
	return l.pool.InTurn(ctx, 1, func(ctx context.Context, n *nodes.Node, moved func(int)) error {
		stream, err := n.Service().GetFirstState(ctx, &harborv1.GetFirstStateRequest{Root: root.String()})
		if err != nil {
			return err
		}
		return download(stream, (*harborv1.GetFirstStateResponse).GetData, moved, root, path, limit, (*disk.Replacement).Keep)
	})
}

// Export fetches the ledger's newest state as a snapshot file, and returns the header that proves it.
// The file appears at path only once it is verified. One node that holds the last block is enough.
func (l *Ledger) Export(ctx context.Context, path string) (header *Header, err error) {
	if header, err = l.Newest(ctx); err != nil {
		return nil, err
	}
	floor := header.Header.Height
	// Two nodes may finish at once, with the states of different blocks.
	var keeping sync.Mutex
	err = l.pool.InTurn(ctx, 1, func(ctx context.Context, n *nodes.Node, moved func(int)) error {
		stream, err := n.Service().Export(ctx, &harborv1.ExportRequest{MinHeight: floor})
		if err != nil {
			return err
		}
		if !stream.Receive() {
			return cmp.Or(stream.Err(), errors.New("it sent no state"))
		}
		offered, err := l.verifier.Believe(ctx, n, stream.Msg().Block)
		if err != nil {
			return err
		}
		if offered.Header.Height < floor {
			return fmt.Errorf("it offered the state of height %d, and %d has been seen", offered.Header.Height, floor)
		}
		return download(stream, (*harborv1.ExportResponse).GetData, moved, offered.Header.State, path, maxFileBytes, func(file *disk.Replacement) error {
			keeping.Lock()
			defer keeping.Unlock()
			err := file.Keep()
			if err == nil {
				header = offered
			}
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	return header, nil
}

// download has keep put the rest of a stream at path, if it is a snapshot of the state with that root.
func download[Part any](stream *connect.ServerStreamForClient[Part], data func(*Part) []byte, moved func(int), root chain.Hash, path string, limit int64,
	keep func(*disk.Replacement) error,
) (err error) {
	file, err := disk.Replace(path, 0o644)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Cleanup()) }()
	var size int64
	for stream.Receive() {
		part := data(stream.Msg())
		if size += int64(len(part)); size > limit || len(part) == 0 {
			return fmt.Errorf("it sent a file that does not end within %d bytes", limit)
		}
		if _, err := file.Write(part); err != nil {
			return err
		}
		moved(len(part))
	}
	if err := stream.Err(); err != nil {
		return err
	}
	opened, err := snapshot.Open(file, size)
	if err == nil && opened.Root() != root {
		err = errors.New("it has another root")
	}
	if err == nil {
		err = opened.Verify(func(_, _ []byte) {})
	}
	if err != nil {
		return fmt.Errorf("it sent a false state: %w", err)
	}
	return keep(file)
}
