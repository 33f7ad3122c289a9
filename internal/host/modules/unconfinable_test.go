package modules

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/sandbox/shelf"
)

func TestMain(m *testing.M) {
	shelf.ServeCompiler()
	m.Run()
}

func TestAHostThatMayRunNoBuildersCodeTriesNoModule(t *testing.T) {
	unconfinable := errors.New("this host cannot confine")
	k := &Keeper{Shelf: shelf.Shelf(t.TempDir()), MayRun: func() error { return unconfinable }}
	hash, err := k.Shelf.Put([]byte("\x00asm\x01\x00\x00\x00"))
	require.NoError(t, err)
	require.ErrorIs(t, k.Try(t.Context(), nil, &provider.Ledger{}, chain.Module{Hash: hash}), unconfinable)
}
