package schema_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/app/schema"
	"harbor/apps/items"
)

// A quote only writes its own JSON.
type quote struct {
	Price uint64    `json:"price"`
	Floor uint64    `json:"floor"`
	Picks [3]uint64 `json:"picks,omitzero"`
}

func (quote) MarshalJSON() ([]byte, error) { return []byte("{}"), nil }

type (
	Terms struct{ Price, Floor uint64 }
	Extra struct{ Tip uint64 }
	// An offer's description cannot lift its embedded fields.
	offer struct {
		Terms
		*Extra
	}
)

// Each of these four reads [40, 35] as three shares.
type (
	split     struct{ Shares [3]uint8 }
	bareSplit [3]uint8
	longSplit []uint8
	// A packedSplit is a number, so its type shows nothing.
	packedSplit uint32
)

func (s *split) UnmarshalJSON(text []byte) error { return json.Unmarshal(text, &s.Shares) }

func (s *bareSplit) UnmarshalJSON(text []byte) error { return json.Unmarshal(text, (*[3]uint8)(s)) }

func (s *longSplit) UnmarshalJSON(text []byte) error {
	var shares bareSplit
	*s = shares[:]
	return shares.UnmarshalJSON(text)
}

func (s *packedSplit) UnmarshalJSON(text []byte) error {
	var shares bareSplit
	err := shares.UnmarshalJSON(text)
	*s = packedSplit(shares[0])<<16 | packedSplit(shares[1])<<8 | packedSplit(shares[2])
	return err
}

func operationOf[T any]() app.AnyOperation {
	return app.NewOperation("own", func(*app.Context, T) error { return nil })
}

func register[T any]() error {
	return (&app.Application{Name: "market", Version: 1, Operations: []app.AnyOperation{operationOf[T]()}}).Check()
}

func TestADecoderThatCouldPadAnArrayIsRefusedAtRegistration(t *testing.T) {
	for _, err := range []error{
		register[split](), register[bareSplit](), register[longSplit](), register[*split](), register[struct{ All [][2]*split }](),
	} {
		require.ErrorContains(t, err, `operation "own"`)
		require.ErrorContains(t, err, "plit has an UnmarshalJSON")
	}
	for _, err := range []error{
		register[cents](), register[digest](), register[quote](), register[offer](), register[json.RawMessage](), register[items.Attributes](),
	} {
		require.NoError(t, err)
	}
}

func checkOwn[T any](t *testing.T, sound []string, refused map[string]string) {
	read := func(text []byte) ([]byte, error) {
		operation, err := operationOf[T]().FromJSON(text)
		return operation.Body, err
	}
	for _, text := range sound {
		want, _ := read([]byte(text))
		got, err := schema.OfArguments[T]().EncodeWith([]byte(text), read)
		require.NoError(t, err, text)
		require.Equal(t, want, got, text)
	}
	for text, cause := range refused {
		_, err := schema.OfArguments[T]().EncodeWith([]byte(text), read)
		require.ErrorContains(t, err, cause, text)
	}
}

func TestWhatATypesOwnCodeWouldDropOrPadIsRefused(t *testing.T) {
	checkOwn[quote](t, []string{`{"price":12,"floor":0}`}, map[string]string{
		`{"price":12}`:                             `"floor": it is missing`,
		`{"price":12,"floor":null}`:                `"floor": it is missing`,
		`{"price":12,"floor":9,"picks":[4,5,6,7]}`: "4 elements, not 3",
	})
	checkOwn[offer](t, []string{`{"price":1,"floor":2}`, `{"price":1,"floor":2,"tip":3}`}, map[string]string{
		`{"price":1,"tip":3}`: `"Floor": it is missing`,
	})
	checkOwn[struct{ Splits []packedSplit }](t, []string{`{"splits":[]}`}, map[string]string{
		`{"splits":[[40,35]]}`:                `"Splits[0]": the application's own code reads this value`,
		`{"splits":[{"first":40}]}`:           "cannot be a list or an object",
		`{"splits":[{"encoded":7}, [40,35]]}`: "is not an object",
	})
	checkOwn[[2]cents](t, []string{`[12,13]`}, map[string]string{`[12]`: "1 elements, not 2"})
	checkOwn[json.RawMessage](t, []string{`{"b": [1], "a": {"A": 1, "a": 2}}`}, nil)
}
