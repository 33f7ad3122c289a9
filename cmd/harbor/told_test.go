package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/devnet"
	"harbor/internal/host/supervisor"
)

// awaitTold waits until a validator's status fails with some words, its log has them too, and its provider's node serves a metric.
func (s *shell) awaitTold(validator, words, metric string) {
	s.t.Helper()
	eventually(s.t, "the status says "+words, func() bool {
		_, err := s.try("harbor validator status " + validator)
		return err != nil && strings.Contains(err.Error(), words)
	})
	s.awaitLogged(validator, words)
	s.awaitMetric(validator, metric)
}

func (s *shell) awaitLogged(validator, words string) {
	s.t.Helper()
	eventually(s.t, "the log says "+words, func() bool { return strings.Contains(readText(devnet.LogPath(s.home, validator)), words) })
}

func (s *shell) awaitMetric(validator, pattern string) {
	s.t.Helper()
	status, err := supervisor.Control{Home: devnet.ValidatorHome(s.home, validator)}.Status(s.t.Context())
	require.NoError(s.t, err)
	url, line := status.Nodes[0].API+"/metrics", regexp.MustCompile(`\n`+pattern+`\n`)
	eventually(s.t, "the metrics have "+pattern, func() bool { return line.MatchString(get(url)) })
}

func TestAValidatorIsToldOfMissedBlocksAndOfItsPenalty(t *testing.T) {
	t.Parallel()
	for outcome, state := range map[string]string{"jail": "jailed", "ban": "banned"} {
		t.Run(outcome, func(t *testing.T) {
			s := devnetShell(t)
			s.run(smallDevnet + " --set block_interval=200ms --set downtime_window=60 --set launch_grace=0s --set downtime_outcome=" + outcome + " --detach")
			s.run("harbor validator hold v3 --ledger quill")
			s.awaitTold("v3", strings.ToUpper(state), `harbor_`+state+`\{.*\} 1`)
			s.awaitLogged("v3", "SLASHED")
			s.awaitMetric("v3", `harbor_slashed_stake\{.*\} [1-9].*`)
			require.NotRegexp(t, "JAILED|BANNED|SLASHED", s.run("harbor validator status v0")+readText(devnet.LogPath(s.home, "v0")))

			s.run("harbor validator release v3")
			require.Contains(t, s.run("harbor validator status v3 --wait "+patience.String()), "for downtime on quill")
			if outcome == "jail" {
				s.run("harbor validator unjail v3")
				eventually(t, "the status passes", func() bool { _, err := s.try("harbor validator status v3"); return err == nil })
				s.awaitMetric("v3", `harbor_jailed\{.*\} 0`)
			}
		})
	}
	t.Run("held", func(t *testing.T) {
		s := devnetShell(t)
		s.run(smallDevnet + " --set block_interval=200ms --detach")
		require.Regexp(t, `quill +\S+ +- +- +~\d+ `, s.run("harbor validator hold v3 --ledger quill"))
		s.awaitTold("v3", "DOWNTIME PENALTY AHEAD", `harbor_estimated_missed_blocks\{.*of="quill"\} ([3-9]\d|\d{3,})`)
		require.GreaterOrEqual(t, s.status("v3").Nodes[1].Attendance.Missed, uint64(30))
		s.run("harbor validator release v3")
		s.awaitWork("v3")
	})
}

func TestAValidatorIsToldOfAnUpgradeThatItsProgramLacks(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --set block_interval=200ms --detach")
	s.run("harbor consumer upgrade quill --version 99 --at-height 100000 --from v0 --force")
	s.awaitTold("v0", "UPGRADE NEEDED", `harbor_upgrade_needed\{.*of="quill"\} 1`)
	s.refused("harbor validator status --wait "+patience.String(), "version 99 of payments from provider block 100000")

	newer := filepath.Join(s.dir, "newer")
	build := regexp.MustCompile(`"payments": *\d+`).ReplaceAllString(s.run("harbor version --json"), `"payments":99`)
	script := fmt.Sprintf("#!/bin/sh\nif [ $1 = version ]; then echo '%s'; else exec %s \"$@\"; fi\n", build, filepath.Join(bin, "harbor"))
	require.NoError(t, os.WriteFile(newer, []byte(script), 0o700))
	s.nameProgram(newer)
	s.run("harbor validator restart --ledger provider")
	s.refused("harbor validator status", "UPGRADE NEEDED")
	s.run("harbor validator restart")
	s.awaitWork("v0")
}
