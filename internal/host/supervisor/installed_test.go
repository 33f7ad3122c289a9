package supervisor

import (
	"context"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/host/home"
)

func TestAHostIsJudgedByTheProgramThatItWouldRun(t *testing.T) {
	h := home.Home(t.TempDir())
	require.NoError(t, os.WriteFile(h.Path("auction"), []byte("#!/bin/sh\necho '{\"applications\": {\"auction\": 1}}'\n"), 0o700))
	config := &Config{Programs: map[string]string{"auction": h.Path("auction"), "gone": h.Path("gone")}}
	own := Build{Applications: map[string]uint32{"payments": 1, "auction": 2}, Rules: chain.NewestRules}
	check := func(application string, version, rules uint32) error {
		return CheckInstalled(t.Context(), h, config, own, Need{Application: application, Version: version, Rules: rules})
	}

	require.NoError(t, check("payments", 1, chain.NewestRules))
	require.NoError(t, check("auction", 1, 1))
	require.ErrorContains(t, check("auction", 2, 1), "has only version 1 of auction")
	require.ErrorContains(t, check("auction", 1, 2), "lacks version 2 of its rules")
	require.ErrorContains(t, check("other", 1, 1), "is not installed")
	require.ErrorContains(t, check("gone", 1, 1), "does not run")

	own.Signer = 1
	require.ErrorContains(t, check("auction", 1, 1), "cannot use the supervisor's signer")
}

// frozen stands in for a supervisor that takes a connection and never answers.
type frozen struct{}

func (frozen) RoundTrip(r *http.Request) (*http.Response, error) {
	<-r.Context().Done()
	return nil, r.Context().Err()
}

func TestACheckOfTheInstallationGivesUpOnAFrozenSupervisor(t *testing.T) {
	h, usual := home.Home(t.TempDir()), controlClient
	require.NoError(t, home.WriteJSON(accessPath(h), controlAccess{Address: "127.0.0.1:1"}))
	controlClient = &http.Client{Transport: frozen{}}
	defer func() { controlClient = usual }()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		require.ErrorContains(t, CheckInstalled(ctx, h, new(Config), Build{}, Need{}), "did not answer")
		require.NoError(t, ctx.Err(), "it waited for as long as its caller")
	})
}
