package server_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harbor/api/harborv1"
)

func TestAConsumerRefusesTheProvidersCursor(t *testing.T) {
	provider, quill := serve(t, "provider"), serve(t, "quill")
	stream, err := provider.StreamEvents(t.Context(), &harborv1.StreamEventsRequest{})
	require.NoError(t, err)
	request := &harborv1.StreamEventsRequest{After: next(t, stream).Cursor}
	requireRefusal(t, ending(quill.StreamEvents(t.Context(), request)), connect.CodeFailedPrecondition, "from ledger 0")
	stream, err = provider.StreamEvents(t.Context(), request)
	require.NoError(t, err)
	require.True(t, next(t, stream).Cursor.OnProvider)
}
