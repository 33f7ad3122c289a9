package server

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk/memdisk"
)

type storeOnly struct {
	Node
	blocks *blockstore.Store
}

func (s storeOnly) Blocks() *blockstore.Store { return s.blocks }

// The store lacks nothing by the time that the failed read is explained, as when the block has just been fetched.
func TestANodeThatPrunesNothingNeverCallsABlockPruned(t *testing.T) {
	blocks, err := blockstore.Open(memdisk.New(), blockstore.Options{})
	require.NoError(t, err)
	s := &service{node: storeOnly{blocks: blocks}}
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(s.storeError(1, blockstore.ErrAbsent)))
}
