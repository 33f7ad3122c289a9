package schema_test

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app/schema"
	"harbor/codec"
)

func addVectors(f *testing.F, add func(description, arguments []byte)) {
	f.Helper()
	file, err := os.ReadFile("testdata/vectors.json")
	require.NoError(f, err)
	var kept struct {
		Type    json.RawMessage
		Vectors []vector
	}
	require.NoError(f, json.Unmarshal(file, &kept))
	for _, one := range kept.Vectors {
		add(kept.Type, one.Arguments)
	}
}

// A program without the application's code must sign what a program with it would.
func FuzzADescriptionEncodesAsTheGoTypeDoes(f *testing.F) {
	addVectors(f, func(_, arguments []byte) { f.Add(arguments) })
	described := schema.OfArguments[move]()
	f.Fuzz(func(t *testing.T, arguments []byte) {
		body, err := described.Encode(arguments)
		if err != nil {
			return
		}
		var value move
		require.NoError(t, json.Unmarshal(arguments, &value))
		require.Equal(t, codec.Encode(&value), body)
	})
}

// A description comes from a node, so any bytes may stand in for one.
func FuzzWhateverADescriptionEncodesItAlsoPasses(f *testing.F) {
	addVectors(f, func(description, arguments []byte) { f.Add(description, arguments) })
	f.Fuzz(func(t *testing.T, description, arguments []byte) {
		var described schema.Type
		if json.Unmarshal(description, &described) != nil {
			return
		}
		_ = described.String()
		checked := described.Check(arguments)
		if _, err := described.Encode(arguments); err == nil {
			require.NoError(t, checked)
		}
	})
}
