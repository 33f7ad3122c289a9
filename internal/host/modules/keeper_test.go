package modules

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/sandbox/shelf"
)

func TestTheKeeperComesRoundToEachFileAndForgetsADamagedOne(t *testing.T) {
	k := &Keeper{Shelf: shelf.Shelf(t.TempDir()), Log: slog.New(slog.DiscardHandler), sound: map[chain.Hash]time.Time{}}
	var last chain.Hash
	for _, code := range []string{"one", "two", "three"} {
		var err error
		last, err = k.Shelf.Put([]byte(code))
		require.NoError(t, err)
		require.NoError(t, k.keep(t.Context(), nil, last))
	}
	path := filepath.Join(string(k.Shelf), last.String()+".wasm")
	require.NoError(t, os.WriteFile(path, []byte("thr3e"), 0o600))
	require.NoError(t, os.Chtimes(path, time.Time{}, k.sound[last]))

	require.ElementsMatch(t, []bool{true, true, false}, []bool{k.isNextFileSound(), k.isNextFileSound(), k.isNextFileSound()})
	require.NotContains(t, k.sound, last)
}
