package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/home"
	"harbor/internal/lab/sim"
)

func TestAShownScheduleAndItsFirstLineGiveTheExamThatWasDrawn(t *testing.T) {
	h := home.Home(t.TempDir())
	file := h.Path("schedule")
	for seed := range uint64(20) {
		drawn := sim.DrawExam(seed)
		var text strings.Builder
		describeSchedule(&text, &drawn)
		require.NoError(t, os.WriteFile(file, []byte(text.String()), 0o600))
		line, _, _ := strings.Cut(strings.Replace(text.String(), "FILE", file, 1), "\n")
		require.Equal(t, drawn, must[sim.Exam](t, h, append(strings.Fields(line)[2:], "--show")...))
	}
	refused(t, h, "sim exam --random --cores 2", "random")
	refused(t, h, "sim exam --runs 2", "need --random")
	refused(t, h, "sim exam --schedule "+h.Path("missing"), "cannot be read")
}

func TestABrokenRuleFailsTheCommandByName(t *testing.T) {
	h := home.Home(t.TempDir())
	file := filepath.Join(string(h), "schedule")
	require.NoError(t, os.WriteFile(file, []byte("phase calm 2s"), 0o600))
	// No engine could keep the bound, which knows nothing of an uplink that is thinner than the load.
	// Other seeds may end sooner, at the open bug in journal/bugs/backlog-passed-by-on-thin-links.md.
	out, failure := run(t.Context(), h, "sim", "exam", "--judge", "--seed", "2", "--validators", "4", "--cores", "1", "--placement", "one-machine",
		"--uplink", "1", "--rate", "2000", "--scale", "100", "--schedule", file)
	require.Contains(t, failure, `breaks the rule "Waits"`)
	var report sim.ExamReport
	require.NoError(t, json.Unmarshal(out, &report))
	require.Equal(t, sim.RuleWaits, report.Verdict.Broken[0].Rule)
}
