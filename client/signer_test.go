package client_test

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/client"
)

// A keyService holds alice's key, and does something to each message first.
type keyService struct {
	ed25519.PrivateKey
	first func(message []byte)
}

func (s keyService) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	s.first(message)
	return s.PrivateKey.Sign(random, message, options)
}

func aliceElsewhere(t *testing.T, first func([]byte)) client.Signer {
	seed := alice.Seed()
	signer, err := client.NewSigner(keyService{ed25519.NewKeyFromSeed(seed[:]), first})
	require.NoError(t, err)
	return signer
}

func TestAKeyInAServiceSignsPaymentsAndSeries(t *testing.T) {
	w := runningWorld(t)
	quill, signer, draft := w.quill(), aliceElsewhere(t, func([]byte) {}), client.Draft{Operations: pay(bob, 5)}
	tx, err := quill.Sign(t.Context(), signer, draft)
	require.NoError(t, err)
	require.Equal(t, alice.Address(), tx.Sender)
	_, err = quill.Send(t.Context(), tx)
	require.NoError(t, err)
	_, err = quill.SendSeries(t.Context(), signer, []client.Draft{draft, draft})
	require.NoError(t, err)
	require.EqualValues(t, 15, w.paid(quill))

	_, err = quill.Sign(t.Context(), aliceElsewhere(t, func(message []byte) { message[0]++ }), draft)
	require.ErrorContains(t, err, "gave a bad signature")

	ctx, giveUp := context.WithCancel(t.Context())
	silent := aliceElsewhere(t, func([]byte) { giveUp(); <-t.Context().Done() })
	_, err = client.SignWith(ctx, quill.Domain(), silent, draft)
	require.ErrorIs(t, err, context.Canceled)
}
