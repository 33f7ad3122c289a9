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

func TestACursorThatNamesNoLedgerServesOnlyAsTheStart(t *testing.T) {
	for _, name := range []string{"provider", "quill"} {
		s := serve(t, name)
		for _, stored := range []*harborv1.Cursor{{Height: 2}, {Height: 1, Index: 1}} {
			requireRefusal(t, ending(s.StreamEvents(t.Context(), &harborv1.StreamEventsRequest{After: stored})), connect.CodeFailedPrecondition, "names no ledger")
		}
		stream, err := s.StreamEvents(t.Context(), &harborv1.StreamEventsRequest{After: &harborv1.Cursor{Height: 1}})
		require.NoError(t, err)
		require.EqualValues(t, 2, next(t, stream).Cursor.Height)
	}
}
