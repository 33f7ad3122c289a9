package server

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/internal/storage/disk/memdisk"
	"harbor/internal/storage/state"
)

func TestAQueryThatMeetsAFailedReadIsUnavailableWhetherOrNotItRecovers(t *testing.T) {
	fs, key := memdisk.New(), []byte("key")
	importer := state.NewImporter(fs)
	require.NoError(t, importer.Add(key, make([]byte, 1000)))
	require.NoError(t, importer.Commit(importer.Root(), nil))
	tree, _, err := state.Open(fs, state.Limits{})
	require.NoError(t, err)
	fs.Wear("pages-1", 0, 100)
	for _, query := range []func(app.Reader){
		func(r app.Reader) { r.Get(key) },
		func(r app.Reader) {
			defer func() { _ = recover() }()
			r.Get(key)
		},
	} {
		version := tree.Pin()
		err := readState(version, func() error { return new(runaways).run("query", version, query) })
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
		version.Release()
	}
}
