package server_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/internal/ledger"
	"harbor/internal/node/server"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/state"
)

// A bulky node gives its state any size.
type bulky struct {
	server.Node
	size int64
}

func (b bulky) PinLast() (*ledger.Head, *state.Version) {
	head, version := b.Node.PinLast()
	grown := *head
	grown.Room.Size = uint64(b.size)
	return &grown, version
}

func TestAnExportLeavesTheNodeRoomForItsNextSnapshot(t *testing.T) {
	s, free := serve(t, "quill"), disk.FreeBytes(t.TempDir())
	export := func(size int64) error {
		return ending(api.Dial(api.NewHTTPClient(), listen(t, bulky{s.node, size})).Export(t.Context(), new(harborv1.ExportRequest)))
	}
	requireRefusal(t, export(free), connect.CodeResourceExhausted, "free disk")
	require.NoError(t, export(free/1000))
}
