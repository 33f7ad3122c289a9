package client_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/chain"
	"harbor/client"
	"harbor/codec"
	"harbor/internal/ledger/ledgertest"
	"harbor/light"
)

// variants yields value once for each change of one leaf, each field dropped and each field added.
func variants(value any, path string, yield func(path string, changed any)) {
	switch v := value.(type) {
	case map[string]any:
		with := func(key string, field any) map[string]any {
			clone := maps.Clone(v)
			if clone[key] = field; field == nil {
				delete(clone, key)
			}
			return clone
		}
		yield(path+".added", with("note", "paid in full"))
		for key, field := range v {
			yield(path+"."+key+" dropped", with(key, nil))
			variants(field, path+"."+key, func(path string, changed any) { yield(path, with(key, changed)) })
		}
	case []any:
		yield(path+" shortened", v[1:])
		for i, item := range v {
			variants(item, fmt.Sprintf("%s[%d]", path, i), func(path string, changed any) {
				yield(path, slices.Replace(slices.Clone(v), i, i+1, changed))
			})
		}
	case float64:
		yield(path, v+1)
	case string:
		// The last character but one keeps hexadecimal text and times well-formed.
		text, at := []byte(v), len(v)-2
		if text[at] = '1'; v[at] == '1' {
			text[at] = '2'
		}
		yield(path, string(text))
	}
}

func TestEveryFieldOfAReceiptIsChecked(t *testing.T) {
	w := runningWorld(t)
	c := w.connect(w.profile(), client.Options{})
	verify := func(text []byte) error {
		receipt, err := client.ParseReceipt(text)
		if err != nil {
			return err
		}
		return c.VerifyReceipt(t.Context(), receipt)
	}
	quill := c.Open("quill", 1, 1)
	tx, err := client.Sign(quill.Domain(), alice, client.Draft{Operations: pay(bob, 25), Memo: "order 7"})
	require.NoError(t, err)
	sent, err := quill.Send(t.Context(), tx)
	require.NoError(t, err)
	require.Equal(t, "order 7", sent.Memo)
	found, err := quill.Transaction(t.Context(), tx.ID, 0)
	require.NoError(t, err)
	require.Equal(t, sent, found.Receipt)
	text, err := json.MarshalIndent(sent, "", " ")
	require.NoError(t, err)
	require.NoError(t, verify(text))

	var receipt any
	require.NoError(t, json.Unmarshal(text, &receipt))
	count := 0
	variants(receipt, "", func(path string, changed any) {
		forged, err := json.Marshal(changed)
		require.NoError(t, err)
		require.Error(t, verify(forged), path)
		count++
	})
	require.Greater(t, count, 100)
	plain := w.mustPay(quill, 26)
	require.NoError(t, c.VerifyReceipt(t.Context(), plain))
	for _, body := range []chain.Bytes{nil, sent.TxBody} {
		plain.Memo, plain.TxBody = sent.Memo, body
		require.Error(t, c.VerifyReceipt(t.Context(), plain), "a receipt without a memo cannot be given one")
	}
	require.ErrorContains(t, verify(bytes.Replace(text, []byte(`"quill"`), []byte(`"provider"`), 1)), "is from ledger quill")
	require.Error(t, verify(bytes.Replace(text, []byte(`"amount": 25`), []byte(`"amount": 2500, "Amount": 25`), 1)))
}

// Whatever is done to the text, what verifies is the one payment that the ledger holds.
func FuzzParseReceipt(f *testing.F) {
	n := ledgertest.New(f, ledgertest.Config{})
	n.Do("alice", pay(bob, 25)...)
	block := n.Provider.Last()
	genuine := &client.Receipt{
		ID: block.Results[0].Tx, Ledger: chain.ProviderName, Height: 1, Time: block.Header.Time, Status: api.StatusSucceeded,
		Events: block.Results[0].Events, Proof: []chain.Hash{chain.HashResult(codec.Encode(&block.Results[1]))},
		Header: &block.Header, Certificate: &block.Certificate, Signers: block.Signers,
	}
	checkpoint, err := light.CheckpointOf(n.Provider.Genesis)
	require.NoError(f, err)
	c, err := client.New(client.Profile{Network: checkpoint.Network, Checkpoint: checkpoint}, client.Options{})
	require.NoError(f, err)
	require.NoError(f, c.VerifyReceipt(f.Context(), genuine))
	seed, err := json.Marshal(genuine)
	require.NoError(f, err)
	f.Add(seed)
	f.Add([]byte(`{"header":{},"certificate":{},"signers":null}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if receipt, err := client.ParseReceipt(text); err == nil && c.VerifyReceipt(t.Context(), receipt) == nil {
			require.Equal(t, genuine, receipt)
		}
	})
}
