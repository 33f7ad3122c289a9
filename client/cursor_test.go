package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/client"
)

func TestTheProvidersCursorServesOnlyThere(t *testing.T) {
	w := runningWorld(t)
	c := w.connect(w.profile(), client.Options{})
	after := func(text string) (filter client.EventFilter) {
		require.NoError(t, filter.After.UnmarshalText([]byte(text)))
		return filter
	}
	_, end, err := readEvents(t, c.Provider(), client.EventFilter{})
	require.NoError(t, err)
	_, _, err = readEvents(t, c.Open("quill", 1, 1), after(end.String()))
	require.ErrorContains(t, err, "another currency")
	// Earlier releases wrote it without an id.
	for _, stored := range []string{"2:0", "1:1"} {
		_, _, err = readEvents(t, c.Open("quill", 1, 1), after(stored))
		require.ErrorContains(t, err, "has no ledger's id")
		_, _, err = readEvents(t, c.Provider(), after(stored))
		require.ErrorContains(t, err, "go on from "+stored+"@0")
	}
	for _, stored := range []string{"0:0", "1:0", "1:1@1"} {
		_, _, err = readEvents(t, c.Open("quill", 1, 1), after(stored))
		require.NoError(t, err)
	}
	for _, stored := range []string{end.String(), "1:0", "2:0@0", "1:1@0"} {
		_, _, err = readEvents(t, c.Provider(), after(stored))
		require.NoError(t, err)
	}
}
