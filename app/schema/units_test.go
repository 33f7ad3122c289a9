package schema_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app/schema"
	"harbor/codec"
)

// cents are written as whole dollars.
type cents uint64

func (c *cents) UnmarshalJSON(text []byte) error {
	err := json.Unmarshal(text, (*uint64)(c))
	*c *= 100
	return err
}

// A digest is written in hex, much of which is also base64.
type digest []byte

func (d *digest) UnmarshalText(text []byte) (err error) {
	*d, err = hex.DecodeString(string(text))
	return err
}

func TestNoTextMeansOneThingWithATypesCodeAndAnotherWithout(t *testing.T) {
	type order struct {
		Price cents  `json:"price,omitempty"`
		Tip   *cents `json:"tip"`
		Seal  digest `json:"seal,omitempty" codec:"added"`
	}
	described := schema.OfArguments[order]()
	for own, encoded := range map[string]string{
		`{"price":12}`: `{"price":{"encoded":1200}}`, `{"tip":1}`: `{"tip":{"encoded":100}}`, `{"seal":"abcd"}`: `{"seal":{"encoded":"q80="}}`,
	} {
		_, err := described.Encode([]byte(own))
		require.ErrorContains(t, err, "is not an object")
		require.NoError(t, described.Check([]byte(own)))

		var value order
		require.NoError(t, json.Unmarshal([]byte(own), &value))
		body, err := described.Encode([]byte(encoded))
		require.NoError(t, err)
		require.Equal(t, codec.Encode(&value), body)
	}
	require.Equal(t, `custom {"encoded": uint64}`, described.Fields[0].Type.String())
}

// A ticker is held in capitals.
type ticker string

func (k *ticker) UnmarshalText(text []byte) error {
	*k = ticker(bytes.ToUpper(text))
	return nil
}

func TestAStringMeansTheSameWithItsTypesCodeAndWithout(t *testing.T) {
	type order struct{ Of ticker }
	text, value := []byte(`{"Of":"usd"}`), order{}
	require.NoError(t, json.Unmarshal(text, &value))
	body, err := schema.OfArguments[order]().Encode(text)
	require.True(t, err != nil || bytes.Equal(body, codec.Encode(&value)))

	body, err = schema.OfArguments[order]().Encode([]byte(`{"Of":{"encoded":"USD"}}`))
	require.NoError(t, err)
	require.Equal(t, codec.Encode(&value), body)
}
