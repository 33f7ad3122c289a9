package app_test

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/app"
)

type compositeKey struct {
	Text   string
	Number uint32
	Tag    [2]byte
}

func compareKeys(a, b compositeKey) int {
	return cmp.Or(cmp.Compare(a.Text, b.Text), cmp.Compare(a.Number, b.Number), bytes.Compare(a.Tag[:], b.Tag[:]))
}

var anyCompositeKey = rapid.Custom(func(t *rapid.T) compositeKey {
	return compositeKey{
		Text:   rapid.SampledFrom([]string{"", "a", "a\x01", "ab", "b", "\xff"}).Draw(t, "text"),
		Number: rapid.SampledFrom([]uint32{0, 1, 255, 256, 1 << 31}).Draw(t, "number"),
		Tag:    [2]byte{0, rapid.ByteMax(1).Draw(t, "tag")},
	}
})

func TestAMapBehavesLikeASortedGoMap(t *testing.T) {
	entries, neighbour := app.NewMap[compositeKey, uint64]("m"), app.NewMap[string, bool]("m2")
	rapid.Check(t, func(t *rapid.T) {
		f, model := newFixture(), map[compositeKey]uint64{}
		neighbour.Set(f.Context, "", true)
		t.Repeat(map[string]func(*rapid.T){
			"set": func(t *rapid.T) {
				key, value := anyCompositeKey.Draw(t, "key"), rapid.Uint64().Draw(t, "value")
				entries.Set(f.Context, key, value)
				model[key] = value
			},
			"delete": func(t *rapid.T) {
				key := anyCompositeKey.Draw(t, "key")
				entries.Delete(f.Context, key)
				delete(model, key)
			},
			"": func(t *rapid.T) {
				probe := anyCompositeKey.Draw(t, "probe")
				want, present := model[probe]
				got, found := entries.Get(f, probe)
				require.Equal(t, want, got)
				require.Equal(t, present, found)
				require.Equal(t, present, entries.Has(f, probe))
				require.Equal(t, model, maps.Collect(entries.All(f)))

				var from, within []compositeKey
				for _, key := range slices.SortedFunc(maps.Keys(model), compareKeys) {
					if compareKeys(key, probe) >= 0 {
						if from = append(from, key); key.Text == probe.Text {
							within = append(within, key)
						}
					}
				}
				require.Equal(t, from, keysOf(entries.From(f, probe)))
				require.Equal(t, within, keysOf(entries.Within(f, probe, 1)))
			},
		})
	})
}

func TestALoopMayChangeTheMapThatItWalks(t *testing.T) {
	f, numbers := newFixture(), app.NewMap[uint8, string]("n")
	numbers.Set(f.Context, 1, "one")
	numbers.Set(f.Context, 2, "two")
	var seen []string
	for key, value := range numbers.All(f) {
		numbers.Delete(f.Context, key)
		if key == 1 {
			numbers.Delete(f.Context, 2)
			numbers.Set(f.Context, 3, "three")
		}
		seen = append(seen, value)
	}
	require.Equal(t, []string{"one", "three"}, seen)
	require.Empty(t, keysOf(numbers.All(f)))
}

func TestAnEmptyValueIsStillAnEntry(t *testing.T) {
	f, members := newFixture(), app.NewMap[string, struct{}]("set")
	members.Set(f.Context, "a", struct{}{})
	require.True(t, members.Has(f, "a"))
	require.Error(t, f.try(func() { members.Delete(f.Context, "a"); panic("undo") }))
	require.Equal(t, []string{"a"}, keysOf(members.All(f)))
}

func TestAValueSharesNoMemoryWithTheState(t *testing.T) {
	f, blob := newFixture(), app.NewCell[[]byte]("blob")
	require.Empty(t, blob.Get(f))
	written := []byte("abc")
	blob.Set(f.Context, written)
	written[0] = 'x'
	blob.Get(f)[1] = 'y'
	require.Equal(t, []byte("abc"), blob.Get(f))
}

func TestATypeWithNoStableEncodingIsRefusedWhenDeclared(t *testing.T) {
	type hidden struct{ _ uint8 }
	require.Panics(t, func() { app.NewMap[int64, bool]("m") })
	require.Panics(t, func() { app.NewMap[uint, bool]("m") })
	require.Panics(t, func() { app.NewMap[hidden, bool]("m") })
	require.Panics(t, func() { app.NewMap[string, float64]("m") })
	require.Panics(t, func() { app.NewCell[map[string]bool]("m") })
	require.Panics(t, func() { app.NewCell[bool]("../b") })
}

func TestAKeyOrValuePastItsLimitFailsTheTransaction(t *testing.T) {
	f, texts := newFixture(), app.NewMap[string, string]("t")
	require.ErrorIs(t, f.try(func() { texts.Set(f.Context, "a\x00b", "") }), app.ErrInvalid)
	require.ErrorIs(t, f.try(func() { texts.Set(f.Context, strings.Repeat("k", app.MaxKeyBytes), "") }), app.ErrTooMuchWork)
	require.ErrorIs(t, f.try(func() { texts.Set(f.Context, "k", strings.Repeat("v", app.MaxValueBytes)) }), app.ErrTooMuchWork)
	require.NoError(t, f.try(func() { require.False(t, texts.Has(f, strings.Repeat("k", 100_000))) }))
	require.Empty(t, keysOf(texts.All(f)))
}

func TestAContextSeesOnlyItsOwnNamespace(t *testing.T) {
	f, entries := newFundedFixture(t, 5), app.NewMap[string, uint64]("supply")
	other := f.run.Context("c/", app.Moment{})
	entries.Set(other, "validator", 1)
	entries.Set(f.Context, "../c/supply/validator", 2)

	require.Equal(t, map[string]uint64{"validator": 1}, maps.Collect(entries.All(other)))
	require.Equal(t, map[string]uint64{"../c/supply/validator": 2}, maps.Collect(entries.All(f)))
	require.EqualValues(t, 5, other.Supply())
}

func TestAValueThatCouldNotBeReadBackIsNotStored(t *testing.T) {
	type note struct {
		Text string   `max:"4"`
		Tags []uint16 `max:"1"`
		Data []byte   `max:"1"`
	}
	f, notes := newFixture(), app.NewMap[uint8, note]("notes")
	fits := note{"four", []uint16{1}, []byte{1}}
	notes.Set(f.Context, 1, fits)
	for _, unfit := range []note{{Text: "longer"}, {Text: "é"[:1]}, {Tags: []uint16{1, 2}}, {Data: []byte{1, 2}}} {
		require.ErrorIs(t, f.try(func() { notes.Set(f.Context, 1, unfit) }), app.ErrInvalid)
		kept, _ := notes.Get(f, 1)
		require.Equal(t, fits, kept)
	}
}
