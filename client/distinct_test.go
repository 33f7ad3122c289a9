package client_test

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/client"
)

func TestAReceiptWithARepeatedFieldIsRefused(t *testing.T) {
	w := runningWorld(t)
	text, err := json.Marshal(w.mustPay(w.quill(), 25))
	require.NoError(t, err)
	_, err = client.ParseReceipt(text)
	require.NoError(t, err)
	for field, first := range map[string]string{`"amount":`: `"amount":2500,`, `"status":`: `"st\u0061tus":"failed",`, `"events":`: `"events":[],`} {
		_, err := client.ParseReceipt(bytes.Replace(text, []byte(field), []byte(first+field), 1))
		require.ErrorContains(t, err, "appears twice", first)
	}
}

func TestFieldsRepeatOnlyWithinOneObject(t *testing.T) {
	for text, repeats := range map[string]bool{
		`{"a":"a","b":["a","a",{"a":1},{"a":{"a":1e999}}],"c":{"b":null}}`: false,
		`{"a":{"b":[]},"a":1}`:      true,
		`[{"x":[{"id":1,"ID":2}]}]`: true,
		`{"sender":1,"ſender":2}`:   true,
	} {
		require.Equal(t, repeats, client.CheckDistinctFields([]byte(text)) != nil, text)
	}
}
