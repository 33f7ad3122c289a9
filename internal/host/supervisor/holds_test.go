package supervisor

import (
	"context"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/host/home"
)

func startIdle(h home.Home) (*supervisor, *ledger) {
	s := newSupervisor(Options{Home: h, Log: slog.Default()}, new(Config))
	// A runner that is closed starts no process.
	l := &ledger{runner: runner{genesis: &chain.Genesis{Name: chain.ProviderName}, log: s.Log, closed: true}}
	s.fleet.admit(l, false)
	return s, l
}

func TestAHoldOutlastsItsSupervisorUntilARelease(t *testing.T) {
	h := home.Home(t.TempDir())
	s, l := startIdle(h)
	require.False(t, l.state().held)
	require.NoError(t, s.obey(t.Context(), "hold", controlRequest{}))
	s, l = startIdle(h)
	require.True(t, l.state().held)
	s.fleet.forgetHolds([]*ledger{l})
	_, l = startIdle(h)
	require.False(t, l.state().held)
}

func TestABackupThatWasTakenDuringAHoldHoldsNothing(t *testing.T) {
	h, restored := home.Home(t.TempDir()), home.Home(t.TempDir())
	s, _ := startIdle(h)
	require.NoError(t, s.obey(t.Context(), "hold", controlRequest{}))
	require.NoError(t, os.CopyFS(string(restored), os.DirFS(string(h))))
	_, l := startIdle(restored)
	require.False(t, l.state().held)
	_, l = startIdle(h)
	require.True(t, l.state().held)
}

func TestABriefHoldEndsWithItsCallerAndLeavesAnOperatorsAlone(t *testing.T) {
	h := home.Home(t.TempDir())
	s, l := startIdle(h)
	caller, die := context.WithCancel(t.Context())
	require.NoError(t, s.obey(caller, "hold", controlRequest{Brief: true}))
	require.True(t, l.state().held)
	_, rebooted := startIdle(h)
	require.False(t, rebooted.state().held)
	die()
	require.Eventually(t, func() bool { return !l.state().held }, time.Minute, time.Millisecond)

	for _, isBrief := range []bool{true, false, true} {
		require.NoError(t, s.obey(t.Context(), "hold", controlRequest{Brief: isBrief}))
		require.Equal(t, l.briefHold == nil, s.fleet.wasHeld(l))
	}
	require.Nil(t, l.briefHold)
}

func TestABriefReleaseEndsOnlyABriefHold(t *testing.T) {
	h := home.Home(t.TempDir())
	config := Config{Name: "north", Operator: chain.Address{1}, Address: Endpoint{Host: "127.0.0.1", Port: 26000}, API: Endpoint{Host: "127.0.0.1", Port: 26100}, Data: DefaultData}
	require.NoError(t, config.Save(h))
	s, l := startIdle(h)
	brief := controlRequest{Brief: true}
	require.NoError(t, s.obey(t.Context(), "hold", brief))
	require.NoError(t, s.obey(t.Context(), "release", brief))
	require.False(t, l.state().held)

	require.NoError(t, s.obey(t.Context(), "hold", brief))
	require.NoError(t, s.obey(t.Context(), "hold", controlRequest{}))
	require.NoError(t, s.obey(t.Context(), "release", brief))
	require.True(t, l.state().held)
	require.True(t, s.fleet.wasHeld(l))
}
