package shelf

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/sandbox"
	"harbor/internal/sandbox/wasm"
	"harbor/internal/sandbox/wasm/wasmtest"
)

func TestMain(m *testing.M) {
	ServeCompiler()
	os.Exit(m.Run())
}

func shelve(t *testing.T, code []byte) (Shelf, chain.Hash) {
	s := Shelf(t.TempDir())
	hash, err := s.Put(code)
	require.NoError(t, err)
	return s, hash
}

func TestAModuleThatIsMalformedOrTooCostlyToCompileIsRefused(t *testing.T) {
	// This would take minutes and gigabytes, so no machine is quick enough to pass it.
	loads := wasm.Code{}.I32(0).Op(bytes.Repeat([]byte{wasm.I32Load, 0, 0}, 80_000)...).Op(wasm.Drop)
	costly := wasmtest.Application("costly", 1, slices.Repeat([]wasmtest.Function{{Body: loads}}, 60)...)
	for reason, test := range map[string]struct {
		code   []byte
		limits Limits
	}{
		"WebAssembly":                  {[]byte("text"), ForApproval},
		"description is not valid":     {wasmtest.Application("No Name", 1), ForApproval},
		"over 200ms of processor time": {costly, Limits{200 * time.Millisecond, 1 << 40}},
		"over 64 MiB of memory":        {costly, Limits{time.Hour, 64 << 20}},
	} {
		s, hash := shelve(t, test.code)
		for range 2 {
			_, err := s.Compile(t.Context(), hash, test.limits)
			require.True(t, sandbox.IsRefusal(err), err)
			require.ErrorContains(t, err, reason)
		}
	}
}

func TestAModuleWithWideFramesIsNotApprovedButLoadsIfItWas(t *testing.T) {
	s, hash := shelve(t, wasmtest.Application("wide", 1, wasmtest.WideRecursion(4, 200)))
	_, err := s.Compile(t.Context(), hash, ForApproval)
	require.True(t, sandbox.IsRefusal(err), err)
	require.ErrorContains(t, err, "too many branches")
	module, err := s.Load(t.Context(), hash, sandbox.Options{})
	require.NoError(t, err)
	require.NoError(t, module.Close())
}

func TestDamagedMachineCodeIsCompiledAgain(t *testing.T) {
	s, hash := shelve(t, wasmtest.Application("game", 7))
	label, err := s.Compile(t.Context(), hash, ForApproval)
	require.NoError(t, err)
	require.Equal(t, Label{"game", 7}, label)
	for _, damage := range []func([]byte) []byte{
		func(code []byte) []byte { return code[:len(code)/2] },
		func(code []byte) []byte { code[len(code)/2]++; return code },
		// The table of functions is at the start, where wazero has no checksum.
		func(code []byte) []byte { code[bytes.IndexByte(code, 0)+11] += 16; return code },
	} {
		files, _ := filepath.Glob(filepath.Join(s.compiledPath(hash), "*", "*"))
		require.Len(t, files, 1)
		sound, err := os.ReadFile(files[0])
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(files[0], damage(bytes.Clone(sound)), 0o600))
		module, err := s.Load(t.Context(), hash, sandbox.Options{})
		require.NoError(t, err)
		require.NoError(t, module.Close())
		mended, _ := os.ReadFile(files[0])
		require.True(t, bytes.Equal(sound, mended))
	}
}

func TestASweepTakesOnlyWhatWaitsUnwantedAndOldEnough(t *testing.T) {
	s, kept := shelve(t, []byte("kept"))
	require.NoError(t, s.Keep(kept))
	wanted, _ := s.Put([]byte("wanted"))
	stray, _ := s.Put([]byte("stray"))
	isWanted := func(hash chain.Hash) bool { return hash == wanted }

	require.NoError(t, s.SweepWaiting(time.Now().Add(-time.Hour), isWanted))
	_, err := s.Read(stray)
	require.NoError(t, err, "it came after the list was made")
	require.NoError(t, s.SweepWaiting(time.Now().Add(time.Minute), isWanted))
	for hash, want := range map[chain.Hash]error{kept: nil, wanted: nil, stray: fs.ErrNotExist} {
		_, err := s.Read(hash)
		require.ErrorIs(t, err, want)
	}
}

// A confined node could not replace it, and would compile the module twice at each start.
func TestMachineCodeOfAnotherRewriterIsCompiledAgain(t *testing.T) {
	s, hash := shelve(t, wasmtest.Application("game", 7))
	_, err := s.Compile(t.Context(), hash, ForApproval)
	require.NoError(t, err)
	checksum, err := s.checksum(hash)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(s.sealPath(hash), fmt.Appendf(nil, `{"application":"game","version":7,"checksum":%d}`, checksum), 0o600))
	require.False(t, s.AwaitCompiled(t.Context(), hash))
	_, err = s.Compile(t.Context(), hash, Limits{})
	require.NoError(t, err)
	require.True(t, s.AwaitCompiled(t.Context(), hash))
}
