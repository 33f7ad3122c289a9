package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/client"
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
		sender, outcome := quill.NewSender(client.SenderOptions{}), make(chan error, 1)
		t.Cleanup(sender.Close)
		sender.TakeNodesAsDistant()
		require.NoError(t, sender.Send(w.payment(quill, amount+1, 0), 0, func(_ *client.Receipt, err error) { outcome <- err }))
		require.NoError(t, <-outcome)
	}
}
