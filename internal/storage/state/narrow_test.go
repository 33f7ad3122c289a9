package state_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/app"
	"harbor/internal/storage/state"
)

func TestANarrowedProofIsTheOneThatItsReadsWouldHaveRecorded(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries := anyModels.Draw(t, "entries")
		needed, others := rapid.SliceOf(anyQueries).Draw(t, "needed"), rapid.SliceOf(anyQueries).Draw(t, "others")
		narrow := func(proof []byte) []byte {
			narrowed, err := state.Narrow(entries.root(), proof, func(proven app.Reader) {
				for _, q := range needed {
					q.ask(proven)
				}
			})
			require.NoError(t, err)
			return narrowed
		}
		version := entries.tree().Pin()
		require.Equal(t, prove(version, needed...), narrow(prove(version, slices.Concat(needed, others)...)))

		// A proof that lacks some of the reads still gives what it gave.
		lacking := prove(version, others...)
		for _, q := range needed {
			before, _ := state.OpenProof(entries.root(), lacking)
			after, err := state.OpenProof(entries.root(), narrow(lacking))
			require.NoError(t, err)
			require.Equal(t, q.ask(before), q.ask(after))
			require.Equal(t, before.Err(), after.Err())
		}
	})
}
