package scenario

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFewLivesHaveEveryPairOfStepsInBothOrders(t *testing.T) {
	met := map[[2]string]bool{}
	for seed := range uint64(20) {
		options := Options{Seed: seed, Module: "game.wasm"}
		f := drawFate(options)
		require.Equal(t, f, drawFate(options))
		for i, first := range f.steps {
			met[[2]string{standbysStep, first}] = met[[2]string{standbysStep, first}] || f.hasStandbys
			for _, second := range f.steps[i+1:] {
				met[[2]string{first, second}] = true
			}
		}
	}
	for _, first := range chaosWithLife.Steps {
		for _, second := range stepNames(lifeSteps) {
			if first != second && first != upgradeStep && second != upgradeStep {
				require.True(t, met[[2]string{first, second}], "%s and then %s", first, second)
			}
		}
	}
}

func TestAnOldReleaseIsUpgradedBeforeAnActThatItCannotSurvive(t *testing.T) {
	for seed := range uint64(20) {
		steps := drawFate(Options{Seed: seed, OldProgram: "harbor"}).steps
		require.Contains(t, steps, upgradeStep)
		require.Subset(t, safeOnOldRelease, steps[:slices.Index(steps, upgradeStep)])
		require.NotContains(t, steps, "module")
	}
}

func TestOnlyTheNamedStepsAreDrawn(t *testing.T) {
	f := drawFate(Options{Seed: 7, Only: []string{"retire", "replace", standbysStep}})
	require.ElementsMatch(t, []string{"retire", "replace"}, f.steps)
	require.True(t, f.hasStandbys)
}
