package server_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/internal/ledger"
	"harbor/internal/node/server"
	"harbor/internal/storage/state"
)

type exporting struct {
	server.Node
	onBegin func()
}

func (e exporting) PinLast() (*ledger.Head, *state.Version) {
	e.onBegin()
	return e.Node.PinLast()
}

// reopenNameless returns nil unless this process has a file of the folder open.
func reopenNameless(folder string) (file *os.File) {
	handles, _ := filepath.Glob("/proc/self/fd/*")
	for _, handle := range handles {
		if path, _ := os.Readlink(handle); strings.Contains(path, folder+"/") {
			file, _ = os.Open(handle)
		}
	}
	return file
}

func TestAnExportWritesNoMoreOnceItsCallHasEnded(t *testing.T) {
	scratch, files := t.TempDir(), make(chan *os.File, 1)
	ctx, endCall := context.WithCancel(t.Context())
	handler := server.New(exporting{serve(t, "quill").node, func() { files <- reopenNameless(scratch); endCall() }}, server.Options{Scratch: scratch})
	listening := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handler.ServeHTTP(w, r.WithContext(ctx)) }))
	defer listening.Close()
	require.Error(t, ending(api.Dial(listening.Client(), listening.URL).Export(t.Context(), new(harborv1.ExportRequest))))
	require.Len(t, files, 1)
	file := <-files
	written, err := file.Stat()
	require.NoError(t, err)
	require.Zero(t, written.Size())
	require.NoError(t, file.Close())
}
