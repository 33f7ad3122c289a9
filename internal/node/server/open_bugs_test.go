package server_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harbor/api/harborv1"
	"harbor/internal/knownbug"
)

func TestAConsumerRefusesAProvidersCursorFromBefore030(t *testing.T) {
	provider, quill := serve(t, "provider"), serve(t, "quill")
	stream, err := provider.StreamEvents(t.Context(), &harborv1.StreamEventsRequest{})
	require.NoError(t, err)
	stored := next(t, stream).Cursor
	stored.OnProvider = false
	err = ending(quill.StreamEvents(t.Context(), &harborv1.StreamEventsRequest{After: stored}))
	knownbug.Expect(t, "provider-cursor-skips-deposits", func(t require.TestingT) {
		require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err))
	})
}
