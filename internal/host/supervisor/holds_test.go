package supervisor

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/host/home"
)

func TestAHoldOutlastsItsSupervisorUntilARelease(t *testing.T) {
	options := Options{Home: home.Home(t.TempDir()), Log: slog.Default()}
	start := func() (*supervisor, *ledger) {
		s := newSupervisor(options, new(Config))
		// A runner that is closed starts no process.
		l := &ledger{runner: runner{genesis: &chain.Genesis{Name: chain.ProviderName}, log: s.Log, closed: true}}
		s.fleet.admit(l, false)
		return s, l
	}
	s, l := start()
	require.False(t, l.state().held)
	require.NoError(t, s.obey(t.Context(), "hold", controlRequest{}))
	s, l = start()
	require.True(t, l.state().held)
	s.fleet.forgetHolds([]*ledger{l})
	_, l = start()
	require.False(t, l.state().held)
}
