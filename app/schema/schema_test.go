package schema_test

import (
	"encoding/json"
	"flag"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/app/schema"
	"harbor/apps/items"
	"harbor/apps/lending"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
)

type Place struct {
	X uint16 `json:"x"`
	Y uint16 `json:"y,omitempty"`
}

type move struct {
	Name string `json:"name" max:"4"`
	Place
	Level  uint8            `json:"level,omitempty"`
	Fast   bool             `json:"fast,omitempty"`
	To     chain.Address    `json:"to,omitzero"`
	At     chain.Time       `json:"at,omitzero"`
	Lasts  chain.Duration   `json:"lasts,omitzero"`
	Share  chain.Fraction   `json:"share,omitzero"`
	Seal   chain.Hash       `json:"seal,omitzero"`
	Data   chain.Bytes      `json:"data,omitempty" max:"2"`
	Blob   []byte           `json:"blob,omitempty"`
	Dice   [2]uint8         `json:"dice,omitzero"`
	Path   []Place          `json:"path,omitempty" max:"2"`
	Limit  *uint64          `json:"limit"`
	Traits items.Attributes `json:"traits,omitempty"`
	Home   Place            `json:"home,omitzero" codec:"added"`
	Tip    uint32           `json:"tip" codec:"added"`
}

// A vector is arguments with their body, or with the field that an error must name.
type vector struct {
	Arguments json.RawMessage `json:"arguments"`
	Body      chain.Bytes     `json:"body,omitempty"`
	Field     string          `json:"field,omitempty"`
}

var update = flag.Bool("update", false, "write the files that the TypeScript client and its tests read")

func TestADescriptionEncodesAsTheGoTypeDoesOrNamesTheField(t *testing.T) {
	described, all := schema.OfArguments[move](), []vector{}
	for _, more := range []string{
		``, `,"y":300,"level":200,"fast":true`, `,"to":"` + chain.FeePool.String() + `"`, `,"to":""`,
		`,"at":"2027-01-05T12:00:00+01:00","lasts":"1h2m3.5s","share":"0.29%"`, `,"lasts":"never"`, `,"lasts":"21d"`,
		`,"seal":"` + chain.Hash{0xab}.String() + `","data":"00ff","blob":"AAEC"`, `,"dice":[1,255],"path":[{"x":1},{"x":2,"y":3}]`,
		`,"limit":0`, `,"limit":null`, `,"limit":9007199254740991`, `,"traits":{"b":"2","a":"é","\uff5e":"","\ud83d\ude00":""}`,
		`,"home":{"x":0}`, `,"home":{"x":5}`, `,"tip":7`,
	} {
		text := []byte(`{"name":"né","x":1` + more + `}`)
		var value move
		require.NoError(t, json.Unmarshal(text, &value))
		body, err := described.Encode(text)
		require.NoError(t, err, more)
		require.Equal(t, codec.Encode(&value), body, more)
		decoded, err := described.Decode(body)
		require.NoError(t, err, more)
		var again move
		require.NoError(t, json.Unmarshal(decoded, &again))
		require.Equal(t, body, codec.Encode(&again), more)
		_, err = described.Decode(append(body[:len(body):len(body)], 0))
		require.Error(t, err, more)
		all = append(all, vector{Arguments: text, Body: body})
	}
	for _, bad := range [][2]string{
		{"name", `"x":1`}, {"name", `"name":1,"x":"a"`}, {"name", `"name":"nééé","x":1`}, {"x", `"name":"a","x":null`},
		{"x", `"name":"a","x":65536`}, {"x", `"name":"a","x":-1`}, {"x", `"name":"a","x":1.5`}, {"x", `"name":"a","x":"1"`},
		{"title", `"title":"a","x":1`}, {"fast", `"name":"a","x":1,"fast":1`}, {"to", `"name":"a","x":1,"to":"bob"`},
		{"at", `"name":"a","x":1,"at":"2027-02-30T00:00:00Z"`}, {"lasts", `"name":"a","x":1,"lasts":5`}, {"share", `"name":"a","x":1,"share":"101%"`},
		{"seal", `"name":"a","x":1,"seal":"00"`}, {"data", `"name":"a","x":1,"data":"000000"`}, {"dice", `"name":"a","x":1,"dice":[1]`},
		{"path[1].x", `"name":"a","x":1,"path":[{"x":1},{}]`}, {"traits.a", `"name":"a","x":1,"traits":{"a":1}`},
	} {
		text := []byte("{" + bad[1] + "}")
		_, err := described.Encode(text)
		require.ErrorContains(t, err, `field "`+bad[0]+`"`)
		require.Equal(t, err, described.Check(text))
		all = append(all, vector{Arguments: text, Field: bad[0]})
	}

	file, err := json.MarshalIndent(map[string]any{"type": described, "vectors": all}, "", "  ")
	require.NoError(t, err)
	if *update {
		require.NoError(t, os.WriteFile("testdata/vectors.json", append(file, '\n'), 0o600))
	}
	kept, err := os.ReadFile("testdata/vectors.json")
	require.NoError(t, err)
	require.JSONEq(t, string(file), string(kept), "run this test with -update")
}

func TestEveryBuiltInOperationIsEncodedAlikeWithoutItsCode(t *testing.T) {
	for _, application := range []*app.Application{provider.Application, items.Application, lending.Application} {
		for _, described := range application.Describe().Operations {
			declared := application.Operation(described.Name)
			blank, err := declared.FromJSON(nil)
			require.NoError(t, err)
			text, err := declared.ToJSON(blank.Body)
			require.NoError(t, err)
			body, err := described.Arguments.Encode(text)
			require.NoError(t, err, described.Name)
			require.Equal(t, blank.Body, chain.Bytes(body), described.Name)
		}
	}
}

type suit uint8

func (s *suit) UnmarshalText([]byte) error { *s = 2; return nil }

func TestATypeWithAJSONOfItsOwnIsGivenByItsPartsWithoutItsCode(t *testing.T) {
	described := schema.OfArguments[struct{ Suit suit }]()
	require.NoError(t, described.Check([]byte(`{"suit":"hearts"}`)))
	_, err := described.Encode([]byte(`{"suit":"hearts"}`))
	require.ErrorContains(t, err, `field "Suit"`)
	body, err := described.Encode([]byte(`{"suit":2}`))
	require.NoError(t, err)
	require.Equal(t, []byte{2}, body)
}

func TestAQueryMayUseAnyType(t *testing.T) {
	type tree struct {
		Children []tree `json:"children,omitempty"`
		Scores   map[string]float64
		Planted  time.Time
		Hidden   bool `json:"-"`
	}
	require.Equal(t, `{"children"?: [any], "Scores": {string: any}, "Planted": any}`, schema.OfJSON[tree]().String())
}

func TestAHostileDescriptionCostsLittle(t *testing.T) {
	huge := schema.Type{Kind: schema.Struct}
	for range 8 {
		huge = schema.Type{Kind: schema.Array, Length: 1 << 30, Element: new(huge)}
	}
	for _, hostile := range []schema.Type{huge, {Kind: schema.Hex, Length: 1 << 30}} {
		_, err := schema.Type{Kind: schema.Struct, Fields: []schema.Field{{Name: "a", Type: hostile, Optional: true}}}.Encode([]byte("{}"))
		require.ErrorContains(t, err, "too large")
		_, err = hostile.Decode([]byte{1})
		require.Error(t, err)
	}
	for _, kind := range []schema.Kind{schema.List, schema.Map, schema.Optional, "later"} {
		_, err := schema.Type{Kind: kind}.Encode([]byte("{}"))
		require.ErrorContains(t, err, "knows no type")
	}
}
