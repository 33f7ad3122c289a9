package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

func TestAnAbsenteeThatStepsOutOfTheSetInEachWindowIsPunished(t *testing.T) {
	for _, scene := range []string{"provider", "quill"} {
		t.Run(scene, func(t *testing.T) {
			w := newWorld(t, consumers("quill"), setting("downtime_window", "40"))
			if scene == "provider" {
				w.Provider.Absent = []string{"v3"}
			} else {
				w.Consumer(scene).Absent = []string{"v3"}
			}
			w.Run(30 * chain.Second)
			w.Do("v3", undelegate("v3", 1000))
			w.Do("v3", delegate("v3", 1000))
			w.Run(30 * chain.Second)
			require.Equal(t, provider.OffenceDowntime, w.onlyPenalty("v3").Offence)
		})
	}
}
