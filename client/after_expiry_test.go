package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/client"
)

// A node gives a predecessor up at a block of its very expiry, and only the next block proves that to a client.
func TestAPredecessorThatExpiresJustAfterTheRefusalIsStillReported(t *testing.T) {
	w := stalledWorld(t)
	b := w.newBatch(w.good.URL)
	neverSent := w.payment(b.quill, 1, 10*time.Millisecond)
	eventually(t, func() bool { return time.Now().After(neverSent.ID.Expiry().Std()) })
	w.good.Behave(refusing(api.RefusedAfter))
	b.sendChain(1, &neverSent.ID)
	eventually(t, func() bool { return len(w.good.HandedIn()) > 0 })
	time.Sleep(time.Second)
	w.Run()
	b.done.Wait()
	require.ErrorIs(t, b.errs[b.ids[0]], client.ErrAfterFailed)
	require.NotContains(t, b.errs[b.ids[0]].Error(), "expired", "an id names no ledger, so it may be saved on another")
}
