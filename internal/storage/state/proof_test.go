package state_test

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/internal/storage/state"
)

func prove(version *state.Version, queries ...query) []byte {
	recorder := version.Record()
	for _, q := range queries {
		q.ask(recorder)
	}
	return recorder.Proof()
}

// requireNoLie accepts a refusal, a read that is not covered, or the truth.
func requireNoLie(t require.TestingT, entries model, proof []byte, q query) {
	partial, err := state.OpenProof(entries.root(), proof)
	if err != nil {
		require.ErrorIs(t, err, state.ErrBadProof)
		return
	}
	if got := q.ask(partial); partial.Err() == nil {
		require.Equal(t, entries.answer(q), got)
	} else {
		require.Zero(t, got)
	}
}

func TestAProofAnswersWhatWasRecorded(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries, queries := anyModels.Draw(t, "entries"), rapid.SliceOf(anyQueries).Draw(t, "queries")
		recorder := entries.tree().Pin().Record()
		for _, q := range queries {
			require.Equal(t, entries.answer(q), q.ask(recorder))
		}
		partial, err := state.OpenProof(entries.root(), recorder.Proof())
		require.NoError(t, err)
		for _, q := range queries {
			require.Equal(t, entries.answer(q), q.ask(partial))
		}
		require.NoError(t, partial.Err())
	})
}

func TestAProofOfOtherReadsNeverGivesAWrongAnswer(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries := anyModels.Draw(t, "entries")
		proof := prove(entries.tree().Pin(), rapid.SliceOfN(anyQueries, 0, 4).Draw(t, "recorded")...)
		for _, q := range rapid.SliceOfN(anyQueries, 30, 30).Draw(t, "asked") {
			requireNoLie(t, entries, proof, q)
		}
	})
}

var sample = model{"a": "1", "ab": "", "b": strings.Repeat("x", 257), "c/1": "one", "c/2": "two", "c/3": "three"}

func TestAnyChangeToAProofIsRefused(t *testing.T) {
	version := sample.tree().Pin()
	proof := prove(version, query{from: []byte("ab")}, query{from: []byte("ba")}, query{from: []byte("c/2")})
	for i := range proof {
		changed := bytes.Clone(proof)
		changed[i] ^= 1 << (i % 8)
		for _, forged := range [][]byte{changed, proof[:i], append(bytes.Clone(proof), proof[:i+1]...)} {
			_, err := state.OpenProof(version.Root(), forged)
			require.ErrorIs(t, err, state.ErrBadProof, "at byte %d", i)
		}
	}
}

func TestARangeWithAnEntryLeftOutIsNotCovered(t *testing.T) {
	version := sample.tree().Pin()
	partial, err := state.OpenProof(version.Root(), prove(version, query{from: []byte("c/1")}, query{from: []byte("c/3")}))
	require.NoError(t, err)
	_, _, found := partial.Seek([]byte("c/"), []byte("c/1\x00"))
	require.False(t, found)
	require.ErrorIs(t, partial.Err(), state.ErrNotCovered)
}

func TestALargeNeighboursValueIsLeftOut(t *testing.T) {
	version := model{"big": strings.Repeat("x", 1<<20)}.tree().Pin()
	proof := prove(version, query{from: []byte("absent")}, query{seek: true, prefix: []byte("a")})
	require.Less(t, len(proof), 64)
	partial, err := state.OpenProof(version.Root(), proof)
	require.NoError(t, err)
	require.Zero(t, query{from: []byte("absent")}.ask(partial))
	require.NoError(t, partial.Err())
	require.Zero(t, query{from: []byte("big")}.ask(partial))
	require.ErrorIs(t, partial.Err(), state.ErrNotCovered)
}

func TestTheDeepestTreeIsProvenAndDeeperOrLargerInputRefused(t *testing.T) {
	entries, deepest := model{}, make([]byte, 192)
	for i := range deepest {
		entries[string(deepest[:i])] = ""
		for bit := range 8 {
			entries[string(append(deepest[:i:i], 1<<bit))] = ""
		}
	}
	version := entries.tree().Pin()
	_, err := state.OpenProof(version.Root(), prove(version, query{from: deepest}))
	require.NoError(t, err)

	_, err = state.OpenProof(version.Root(), bytes.Repeat([]byte{1, 0, 0}, 1<<20))
	require.ErrorContains(t, err, "malformed near byte 6")
	_, err = state.OpenProof(version.Root(), make([]byte, state.MaxProofBytes+1))
	require.ErrorContains(t, err, "over the limit")
}

func TestProofBytesNeverChange(t *testing.T) {
	version := model{"a": "1", "ab": "", "b": strings.Repeat("x", 257)}.tree().Pin()
	proof := prove(version, query{from: []byte("a")}, query{from: []byte("c")})
	require.Equal(t, "010007"+"010010"+"0201610131"+
		"0013060dd14ab9d79345373944320bbe0caa6b2cfe10b75ec04cc4fba9a5043483"+
		"03016215eb95a462ee20bd91a415ae2d4aed341288186ddaa2b37908f7d592f0c3f85f", hex.EncodeToString(proof))
}

func TestSpansRebuildTheTreeAndFitOnlyTheirOwnProof(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries, builder := anyModels.Draw(t, "entries"), state.NewBuilder()
		root := entries.root()
		var spans []state.Span
		var proofs [][]byte
		for span, proof := range entries.tree().Pin().Spans(rapid.IntRange(1, 3000).Draw(t, "size")) {
			require.NoError(t, span.Verify(root, proof))
			require.NoError(t, builder.AddSpan(span, proof))
			spans, proofs = append(spans, span), append(proofs, bytes.Clone(proof))
		}
		entries.requireEqual(t, builder.Tree().Pin())
		for i := 1; i < len(spans); i++ {
			require.Error(t, spans[i-1].Verify(root, proofs[i]))
		}
	})
}

func TestASpanThatVerifiesHasAllItsEntries(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries, builder := anyModels.Draw(t, "entries"), state.NewBuilder()
		cuts := rapid.SampledFrom(append(entries.keys(), "", "absent"))
		span := state.Span{First: []byte(cuts.Draw(t, "first")), Next: []byte(cuts.Draw(t, "next"))}
		shown, want := []query{}, model{}
		for _, key := range entries.keys() {
			if rapid.IntRange(0, 4).Draw(t, "shown") < 4 {
				shown = append(shown, query{from: []byte(key)})
			}
			if key >= string(span.First) && (len(span.Next) == 0 || key < string(span.Next)) {
				want[key] = entries[key]
			}
		}
		if proof := prove(entries.tree().Pin(), shown...); span.Verify(entries.root(), proof) == nil {
			require.NoError(t, builder.AddSpan(span, proof))
			want.requireEqual(t, builder.Tree().Pin())
		}
	})
}

func FuzzOpenProof(f *testing.F) {
	version := sample.tree().Pin()
	for _, key := range slices.Concat(sample.keys(), []string{"", "ba", "d"}) {
		f.Add(prove(version, query{from: []byte(key)}), []byte(key))
		f.Add(prove(version, query{seek: true, from: fmt.Appendf(nil, "%s\x00", key)}), []byte(key))
	}
	f.Fuzz(func(t *testing.T, proof, key []byte) {
		requireNoLie(t, sample, proof, query{from: key})
		requireNoLie(t, sample, proof, query{seek: true, prefix: key[:len(key)/2], from: key})
	})
}
