package server_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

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

func TestACursorFromABlockThatWasReplacedIsRefused(t *testing.T) {
	s := serve(t, "provider")
	stream, err := s.StreamEvents(t.Context(), &harborv1.StreamEventsRequest{})
	require.NoError(t, err)
	past := next(t, stream).Cursor
	require.NotZero(t, past.Mark)
	within := &harborv1.Cursor{Height: past.Height - 1, Index: 1, OnProvider: true, Mark: past.Mark}
	for _, cursor := range []*harborv1.Cursor{past, within} {
		stream, err = s.StreamEvents(t.Context(), &harborv1.StreamEventsRequest{After: cursor})
		require.NoError(t, err)
		require.Equal(t, past.Mark, next(t, stream).Cursor.Mark)
		other := proto.CloneOf(cursor)
		other.Mark++
		for _, follow := range []bool{false, true} {
			requireRefusal(t, ending(s.StreamEvents(t.Context(), &harborv1.StreamEventsRequest{After: other, Follow: follow})), connect.CodeFailedPrecondition, "was replaced")
		}
	}
}
