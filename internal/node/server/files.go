package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"connectrpc.com/connect"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
	"harbor/internal/genesis/firststate"
	"harbor/internal/ledger"
	"harbor/internal/node/waitingroom"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/snapshot"
	"harbor/internal/storage/state"
)

// uploadWithin bounds a whole upload, so that a trickle cannot hold one of the few places.
const uploadWithin = 10 * time.Minute

// exportRoom is how many times the state must fit on the disk: for the export, for the node's next snapshot, and
// for the blocks meanwhile. Anyone may ask for an export, and a full disk stops the node.
const exportRoom = 3

// replayWait is how long an export waits for a restarted node to replay its blocks.
const replayWait = 30 * time.Second

// checkpointWait is how long the export of a large state waits for a checkpoint to read from. Without blocks none comes,
// and then a pin on the state in use costs nothing.
const checkpointWait = 10 * time.Second

// firstStatePath returns where the first state of a root belongs.
func (s *service) firstStatePath(text string) (root chain.Hash, path string, err error) {
	if s.options.FirstStates == "" || s.node.Genesis().Ledger != chain.ProviderID {
		return root, "", refuse(connect.CodeFailedPrecondition, "this node keeps no first states; ask one of the provider's")
	}
	if root, err = api.ParseHash(text); err != nil {
		return root, "", invalid("root", err)
	}
	return root, filepath.Join(s.options.FirstStates, root.String()), nil
}

func (s *service) PutFirstState(ctx context.Context, stream *connect.ClientStream[harborv1.PutFirstStateRequest]) (*harborv1.PutFirstStateResponse, error) {
	if !stream.Receive() && stream.Err() != nil {
		return nil, stream.Err()
	}
	root, path, err := s.firstStatePath(stream.Msg().GetRoot())
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(path); err == nil {
		return new(harborv1.PutFirstStateResponse), nil
	}
	limit, err := s.launchedSize(ctx, root)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(s.options.FirstStates, 0o700); err != nil {
		return nil, s.diskError(err)
	}
	file, err := disk.Replace(path, 0o644)
	if err != nil {
		return nil, s.diskError(err)
	}
	// A part that cannot be removed is only litter.
	defer func() { _ = file.Cleanup() }()
	size, err := receiveFile(ctx, s, stream, (*harborv1.PutFirstStateRequest).GetData, file, limit)
	if err != nil {
		return nil, err
	}
	err = s.loader.do(ctx, func() error {
		found, err := firststate.Verify(callsFile{ctx, file}, size)
		if err == nil && found != root {
			err = errors.New("the file holds a state of another root")
		}
		if err != nil {
			return cmp.Or(ctx.Err(), invalid("data", err))
		}
		return s.diskError(file.Keep())
	})
	if err == nil {
		// Its launch may have been outbid while it came.
		_, _, err = s.tidyFirstStates(ctx)
	}
	return new(harborv1.PutFirstStateResponse), err
}

func receiveFile[Part any](ctx context.Context, s *service, stream *connect.ClientStream[Part], data func(*Part) []byte, file io.Writer, limit int64) (size int64, _ error) {
	end := time.Now().Add(uploadWithin)
	for more := true; more; more = stream.Receive() {
		if size += int64(len(data(stream.Msg()))); size > limit {
			return 0, refuse(connect.CodeInvalidArgument, "the file is over the %d bytes that its launch allows", limit)
		}
		if _, err := file.Write(data(stream.Msg())); err != nil {
			return 0, s.diskError(err)
		}
		callOf(ctx).readWithin(min(slowAfter, time.Until(end)))
	}
	return size, stream.Err()
}

// launchedSize returns the size that a launch gives for a root. Without a launch nobody may fill the
// disk. The launcher's receipt can be a block ahead of this node, so it looks at the next one too.
func (s *service) launchedSize(ctx context.Context, root chain.Hash) (int64, error) {
	head, _ := s.node.Head()
	room, listed, err := s.tidyFirstStates(ctx)
	if err == nil && room.Places[root].Bytes == 0 {
		s.awaitHeightFor(ctx, head.Height+1, behindWait)
		room, listed, err = s.tidyFirstStates(ctx)
	}
	switch {
	case err != nil:
		return 0, err
	case room.Places[root].Bytes > 0:
		return room.Places[root].Bytes, nil
	case slices.ContainsFunc(listed, func(l provider.Ledger) bool { return l.FirstState == root && l.State == provider.StateLaunching }):
		return 0, refuse(connect.CodeResourceExhausted,
			"this node has no room for a first state of that size before it is approved; wait for other launches to end, or offer a larger deposit")
	}
	return 0, refuse(connect.CodeFailedPrecondition, "no launch names the first state %v; send the launch first", root)
}

// tidyFirstStates deletes the first states that have lost their place, and returns the places.
func (s *service) tidyFirstStates(ctx context.Context) (room *waitingroom.Room, listed []provider.Ledger, _ error) {
	listedAt := time.Now()
	err := s.withState(ctx, 0, s.workers, func(head *ledger.Head, version *state.Version) error {
		for request := new(provider.LedgersRequest); request != nil; {
			page, err := provider.LedgersQuery.Answer(s.roleView(head, version), *request)
			if err != nil {
				return err
			}
			listed, request = append(listed, page.Ledgers...), page.Next
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	room = waitingroom.Open(s.options.FirstStates, listed, s.node.Status().Validator)
	room.Keep(s.node.Genesis().FirstState)
	return room, listed, s.diskError(room.Sweep(listedAt))
}

func (s *service) GetFirstState(_ context.Context, request *harborv1.GetFirstStateRequest, stream *connect.ServerStream[harborv1.GetFirstStateResponse]) error {
	root, path, err := s.firstStatePath(request.Root)
	if err != nil {
		return err
	}
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = os.Open(path + waitingroom.LastStateExtension)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return refuse(connect.CodeNotFound, "this node does not hold the first state %v; ask another", root)
	}
	if err != nil {
		return s.diskError(err)
	}
	return s.sendFile(file, func(data []byte) error { return stream.Send(&harborv1.GetFirstStateResponse{Data: data}) })
}

func (s *service) Export(ctx context.Context, request *harborv1.ExportRequest, stream *connect.ServerStream[harborv1.ExportResponse]) error {
	// The state goes to a file first, because a slow reader would otherwise keep it pinned.
	file, err := os.CreateTemp(s.options.Scratch, "export-")
	if err != nil {
		return s.diskError(err)
	}
	// Writing a large state takes minutes, which are not the client's to answer for.
	callOf(ctx).rest()
	var header *chain.CertifiedHeader
	// Once unlinked, the file goes when it is closed, even by a crash.
	if err = s.diskError(os.Remove(file.Name())); err == nil {
		header, err = s.writeLastState(ctx, file, request.MinHeight)
	}
	if err == nil {
		err = stream.Send(&harborv1.ExportResponse{Block: api.CertifiedHeader(header)})
	}
	if err != nil {
		_ = file.Close()
		return err
	}
	return s.sendFile(file, func(data []byte) error { return stream.Send(&harborv1.ExportResponse{Data: data}) })
}

// writeLastState writes the state after the last block that the node holds. It asks for no sign that the
// node is current, since a dead ledger gives none, and the header says how old the state is.
func (s *service) writeLastState(ctx context.Context, file *os.File, minHeight uint64) (header *chain.CertifiedHeader, _ error) {
	// A node that has restarted first replays its own blocks.
	held := max(s.node.Blocks().Last(), 1)
	s.awaitHeightFor(ctx, held, replayWait)
	s.awaitHeightFor(ctx, minHeight, behindWait)
	err := s.loader.read(ctx, func() (err error) {
		head, version := s.node.PinLast()
		defer version.Release()
		if err := checkHeight(head, max(held, minHeight)); err != nil {
			return err
		}
		if header, err = s.header(head.Height); err != nil {
			return err
		}
		if need := exportRoom * head.Room.Size; uint64(disk.FreeBytes(filepath.Dir(file.Name()))) < need {
			return refuse(connect.CodeResourceExhausted, "an export needs %d MiB of free disk on this node; ask another, or free some", need>>20+1)
		}
		brief, cancel := context.WithTimeout(ctx, checkpointWait)
		defer cancel()
		if saved := version.AwaitSaved(brief); saved != nil {
			version.Release()
			tree := saved.Tree()
			saved.Close()
			defer tree.Close()
			header, version = new(chain.CertifiedHeader), tree.Pin()
			if err := codec.DecodeInto(saved.Note, header); err != nil {
				return err
			}
		}
		return readState(version, func() error {
			err := snapshot.Write(callsFile{ctx, file}, version, codec.Encode(header))
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return s.diskError(err)
		})
	})
	return header, err
}

// A callsFile fails once its call has ended. A large state takes minutes, and a node that stops or changes shift waits for every call.
type callsFile struct {
	ctx  context.Context
	file interface {
		io.Writer
		io.ReaderAt
	}
}

func (f callsFile) Write(data []byte) (int, error) {
	if err := f.ctx.Err(); err != nil {
		return 0, err
	}
	return f.file.Write(data)
}

func (f callsFile) ReadAt(data []byte, offset int64) (int, error) {
	if err := f.ctx.Err(); err != nil {
		return 0, err
	}
	return f.file.ReadAt(data, offset)
}

// sendFile sends a whole file in parts, and closes it.
func (s *service) sendFile(file *os.File, send func([]byte) error) error {
	// Nothing that is kept was written through this handle.
	defer func() { _ = file.Close() }()
	part := make([]byte, api.FilePartBytes)
	for offset := int64(0); ; offset += int64(len(part)) {
		size, err := file.ReadAt(part, offset)
		if size > 0 {
			if err := send(part[:size]); err != nil {
				return err
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return s.diskError(err)
		}
	}
}

// diskError tells the operator what failed, and the caller only that something did, since the error
// names paths.
func (s *service) diskError(err error) error {
	if err == nil {
		return nil
	}
	s.options.Log.Error("a file of the API failed", "error", err)
	return refuse(connect.CodeUnavailable, "this node's disk failed; ask another")
}
