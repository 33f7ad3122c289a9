package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/client"
)

func TestASenderThatKeepsNoProofsStillBelievesNoFalseReceipt(t *testing.T) {
	for _, fault := range []string{"is well", "forges a failure", "forges an amount", "forges the plain form", "forges a certificate", "sends half of a proof"} {
		t.Run(fault, func(t *testing.T) {
			w := newWorld(t, 5*time.Second)
			faultsOfAnEntryNode[fault](w.bad)
			w.Run()
			quill := w.quill().At(w.bad.URL, w.good.URL)
			tx, err := quill.Sign(t.Context(), alice, client.Draft{Operations: pay(bob, 25)})
			require.NoError(t, err)
			sender := quill.NewSender(client.SenderOptions{Persist: true, Unchecked: true, NoProofs: true})
			defer sender.Close()
			receipts := make(chan *client.Receipt, 1)
			require.NoError(t, sender.Send(tx, 0, func(receipt *client.Receipt, _ error) { receipts <- receipt }))
			got := <-receipts
			require.NotNil(t, got)

			truth, err := w.quill().At(w.good.URL).Transaction(t.Context(), tx.ID, 0)
			require.NoError(t, err)
			got.Proof = truth.Receipt.Proof
			require.Equal(t, truth.Receipt, got)
		})
	}
}
