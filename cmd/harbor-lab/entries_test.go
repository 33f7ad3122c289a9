package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/lab/audit"
)

// Another name for a validator's node stands in for a follower, whose URL no profile lists either.
func TestTheAuditReadsFromNodesThatAreNotPublished(t *testing.T) {
	start, h := devnet.Start{Options: devnet.DefaultOptions(), Program: buildHarbor(t)}, home.Home(t.TempDir())
	start.Validators, start.Consumers, start.Accounts = 1, 1, 0
	running, err := devnet.Up(t.Context(), h, start)
	require.NoError(t, err)
	defer running.Stop()
	nodes, err := devnet.Nodes(t.Context(), h)
	require.NoError(t, err)
	unlisted := func(i int) string { return strings.Replace(nodes[i].API, "127.0.0.1", "localhost", 1) }

	report := must[audit.Report](t, h, "audit", "--entry", unlisted(1)+","+unlisted(0)+","+nodes[0].API)
	require.Equal(t, 2, report.Ledgers[0].Nodes)
	require.Equal(t, 1, report.Ledgers[1].Nodes)
	require.NotZero(t, report.Ledgers[1].Height)

	require.NoError(t, devnet.Control(h, "v0").Hold(t.Context(), "quill"))
	refused(t, h, "audit --entry "+unlisted(1), "does not say which ledger it serves")
}
