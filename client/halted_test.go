package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/engine"
)

func TestAHaltIsNotReportedBeforeEveryNodeIsAsked(t *testing.T) {
	w := runningWorld(t)
	var urls []string
	for range 5 {
		halted := w.Serve("quill")
		halted.Behave(refusing(engine.RefusedHalted))
		urls = append(urls, halted.URL)
	}
	// The second node is a matter of chance, so one send would not show that the search goes on.
	for amount := range uint64(8) {
		quill := w.quill().At(append(urls, w.good.URL)...)
		quill.Prefer(0)
		_, err := quill.Send(t.Context(), w.payment(quill, amount+1, 0))
		require.NoError(t, err)
	}
}
