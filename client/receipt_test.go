package client_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/client"
	"harbor/internal/server/servertest"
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
	text, err := json.MarshalIndent(w.mustPay(c.Open("quill", 1, 1), 25), "", " ")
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
	require.ErrorContains(t, verify(bytes.Replace(text, []byte(`"quill"`), []byte(`"provider"`), 1)), "is from ledger quill")
	require.Error(t, verify(bytes.Replace(text, []byte(`"amount": 25`), []byte(`"amount": 2500, "Amount": 25`), 1)))
}

func FuzzParseReceipt(f *testing.F) {
	n := servertest.New(f, 0)
	checkpoint, port := n.Checkpoint(), n.Serve("quill")
	c, err := client.New(client.Profile{Network: checkpoint.Network, Checkpoint: checkpoint}, client.Options{})
	require.NoError(f, err)
	quill := c.Open("quill", 1, 1).At(port.URL)
	tx, err := client.Sign(quill.Domain(), alice, client.Draft{Operations: pay(bob, 25)})
	require.NoError(f, err)
	port.Submit([][]byte{tx.Raw})
	n.Step()
	found, err := quill.Transaction(f.Context(), tx.ID, 0)
	require.NoError(f, err)
	seed, err := json.Marshal(found.Receipt)
	require.NoError(f, err)
	f.Add(seed)
	f.Add([]byte(`{"header":{},"certificate":{},"signers":null}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		// Each fuzzing process has a ledger of its own, all with the one payment.
		if receipt, err := client.ParseReceipt(text); err == nil && c.VerifyReceipt(t.Context(), receipt) == nil {
			require.Equal(t, found.Receipt.Events, receipt.Events)
		}
	})
}
