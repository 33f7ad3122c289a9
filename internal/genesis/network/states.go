package network

import (
	"context"
	"errors"
	"io"
	"os"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/genesis/firststate"
	"harbor/internal/host/home"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/snapshot"
	"harbor/internal/storage/state"
)

// LongestState bounds the file of a first state whose ledger runs. The provider's has no other limit.
const LongestState = snapshot.MaxFileBytes

// SaveState writes a first state to a home, and returns its root and the size of its file.
func SaveState(h home.Home, tree *state.Tree) (root chain.Hash, size uint64, err error) {
	version := tree.Pin()
	root = version.Root()
	version.Release()
	if err := os.MkdirAll(h.States(), 0o700); err != nil {
		return root, 0, err
	}
	file, err := disk.Replace(h.StatePath(root), 0o600)
	if err != nil {
		return root, 0, err
	}
	defer func() { err = errors.Join(err, file.Cleanup()) }()
	if _, err := firststate.Write(file, tree); err != nil {
		return root, 0, err
	}
	end, err := file.Seek(0, io.SeekCurrent)
	if err != nil {
		return root, 0, err
	}
	return root, uint64(end), file.Keep()
}

// FetchState gets a first state into a home from any of the provider's nodes, unless it is there.
// The file may have at most limit bytes.
func FetchState(ctx context.Context, h home.Home, from *client.Ledger, root chain.Hash, limit int64) error {
	if h.HasState(root) {
		return nil
	}
	return ReplaceState(ctx, h, from, root, limit)
}

// ReplaceState is FetchState whatever file the home has. That stays until a sound one has come.
func ReplaceState(ctx context.Context, h home.Home, from *client.Ledger, root chain.Hash, limit int64) error {
	if err := os.MkdirAll(h.States(), 0o700); err != nil {
		return err
	}
	return from.GetFirstStateWithin(ctx, root, h.StatePath(root), limit)
}
