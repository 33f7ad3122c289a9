package server_test

import (
	"os"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/internal/node/server"
	"harbor/internal/sandbox/shelf"
)

func TestADamagedModuleIsNeverServed(t *testing.T) {
	shared, own, code := shelf.Shelf(t.TempDir()), shelf.Shelf(t.TempDir()), []byte("sound")
	hash, err := shared.Put(code)
	require.NoError(t, err)
	require.NoError(t, shared.Keep(hash))
	require.NoError(t, os.WriteFile(filepath.Join(string(shared), hash.String()+".wasm"), []byte("s0und"), 0o600))
	listening, err := server.Listen("127.0.0.1:0", serve(t, chain.ProviderName).node, server.Options{Modules: shared, OwnModules: own})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listening.Close()) })
	node, request := api.Dial(api.NewHTTPClient(), "http://"+listening.Addr().String()), &harborv1.GetModuleRequest{Sha256: hash.String()}

	requireRefusal(t, ending(node.GetModule(t.Context(), request)), connect.CodeNotFound, "ask another")
	_, err = own.Put(code)
	require.NoError(t, err)
	stream, err := node.GetModule(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, code, next(t, stream).Data)
}
