package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
)

func TestAPausedWindowEndsThoughItsValidatorAttendsNowAndThen(t *testing.T) {
	config := ledgertest.Config{Settings: ledgertest.Settings(), Stakes: ledgertest.Equal(90, 1000)}
	config.Settings.DowntimeWindow, config.Settings.MaxValidators = 100, 90
	r := found(t, config)
	n := r.net
	n.Provider.Absent = []string{"v1"}
	n.Run(2 * chain.Second)
	n.Do("v1", undelegate("v1", 1000))
	n.Do("v1", delegate("v1", 1000))
	// It takes 31 leaders to make a third.
	for range 4 {
		n.Provider.Absent = []string{"v1"}
		n.Run(27 * chain.Second)
		n.Provider.Absent = nil
		n.Step()
	}
	n.Run(10 * chain.Second)
	r.take(t)
	require.Len(t, r.claims, 1)
	_, err := r.audit()
	require.NoError(t, err)
}
