package client_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/client"
)

func TestASenderGetsPastAProxyThatEndsLongStreams(t *testing.T) {
	w := runningWorld(t)
	const limit, count = 512 << 10, 2000
	url := serveProxy(t, func(_ http.ResponseWriter, r *http.Request) string {
		r.Body = http.MaxBytesReader(nil, r.Body, limit)
		return w.good.URL
	})
	quill := w.quill().At(url)
	sender, outcomes := quill.NewSender(client.SenderOptions{Persist: true}), make(chan error, count)
	defer sender.Close()
	var all []client.Sending
	for range count {
		draft := client.Draft{Operations: slices.Repeat(pay(bob, 1), 16), Memo: strings.Repeat("m", 256), Lifetime: 110 * time.Second}
		tx, err := client.Sign(quill.Domain(), alice, draft)
		require.NoError(t, err)
		all = append(all, client.Sending{Tx: tx, Done: func(_ *client.Receipt, err error) { outcomes <- err }})
	}
	sender.SendAll(all)
	for range count {
		require.NoError(t, <-outcomes)
	}
}
