package main

import (
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// matches maps the first group of each match to the second.
func matches(pattern, text string) map[string]string {
	found := map[string]string{}
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found[match[1]] = match[2]
	}
	return found
}

func TestTheManualListsTheMetricsThatNodesServeAndTheAlertsAndDashboardUseNoOthers(t *testing.T) {
	s := devnetShell(t)
	// Quill cannot acknowledge anything, so it soon holds the horizon.
	s.run(smallDevnet + " --validators 1 --set unbonding_period=4s --set maturity_period=4s --set trust_period=4s --detach")
	s.run("harbor validator pause-relay")
	s.run("harbor pay --ledger provider --from alice --to bob --amount 1")
	nodes := s.nodes()
	var served string
	eventually(t, "quill holds the horizon", func() bool {
		served = get(nodes[0].API+"/metrics") + get(nodes[1].API+"/metrics")
		return strings.Contains(served, "\nharbor_horizon_held_by{") && strings.Contains(served, "\nharbor_retire_vote_left_seconds{") &&
			strings.Contains(served, "\nharbor_upgrade_needed{")
	})
	manual := readText("../../docs/monitoring.md")
	require.Equal(t, matches(`(?m)^# TYPE (harbor_\w+) (\w+)$`, served), matches("(?m)^\\| `(harbor_\\w+)` \\| (\\w+) \\|", manual),
		"docs/monitoring.md needs a row for each metric, with its type")

	alerts := readText("../../deploy/alerts.yml")
	for _, text := range []string{alerts, readText("../../deploy/grafana.json"), manual} {
		used := matches(`\b((?:harbor|process)_\w+)()`, text)
		require.NotEmpty(t, used)
		for name := range used {
			require.Regexp(t, `\n`+name+`(_bucket)?\{`, served)
		}
	}
	require.Equal(t, matches(`(?s)alert: (\w+)\n.*?severity: (\w+)`, alerts), matches("(?m)^\\| `(Harbor\\w+)` \\| (\\w+) \\|", manual),
		"docs/monitoring.md needs a row for each alert, with its severity")
}

// targets asks as Prometheus does, and returns each ledger's URL.
func targets(t *testing.T, providerAPI string) map[string]string {
	var groups []struct {
		Targets []string
		Labels  map[string]string
	}
	require.NoError(t, json.Unmarshal([]byte(get(providerAPI+"/targets")), &groups))
	urls := map[string]string{}
	for _, group := range groups {
		urls[group.Labels["__meta_harbor_ledger"]] = "http://" + group.Targets[0]
	}
	return urls
}

func TestPrometheusIsToldOfANewLedgerAndOfARetiredOne(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --set block_interval=200ms --set trust_period=3s --set maturity_period=1s --detach")
	s.run("harbor consumer launch mint --app payments --from alice --fund alice=100")
	nodes := s.nodes()
	require.Equal(t, map[string]string{"provider": nodes[0].API, "quill": nodes[1].API, "mint": nodes[2].API}, targets(t, nodes[0].API))
	require.Contains(t, get(nodes[1].API+"/metrics"), "\nharbor_retired{ledger=\"quill\"} 0\n")

	s.run("harbor consumer retire quill --from v0")
	eventually(t, "quill is retired", func() bool { return s.status("v0").Nodes[1].Retired })
	require.Equal(t, []string{"mint", "provider"}, slices.Sorted(maps.Keys(targets(t, nodes[0].API))))
	eventually(t, "its node says so", func() bool {
		return strings.Contains(get(nodes[1].API+"/metrics"), "\nharbor_retired{ledger=\"quill\"} 1\n")
	})
}

func TestReplayedTransactionsAreNotCountedAsSaved(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --detach")
	metrics := func() string { return get(s.nodes()[1].API + "/metrics") }
	s.run("harbor pay --ledger quill --from alice --to bob --amount 1")
	s.run("harbor pay --ledger quill --from alice --to bob --amount 2")
	s.run("harbor validator restart --ledger quill")
	s.run("harbor pay --ledger quill --from alice --to bob --amount 3")
	eventually(t, "the new one is counted", func() bool { return !strings.Contains(metrics(), "saved_total{ledger=\"quill\"} 0\n") })
	require.Contains(t, metrics(), "\nharbor_transactions_saved_total{ledger=\"quill\"} 1\n")
	require.Regexp(t, `\nharbor_build_info\{.*version="`+ask[struct{ Version string }](s, "harbor version").Version+`"`, metrics())
}

func TestUpdatesThatComeAfterANoticeOfRetirementEndTheLag(t *testing.T) {
	s := devnetShell(t)
	s.run(smallDevnet + " --validators 1 --set block_interval=200ms --set trust_period=1h --set maturity_period=1h --set unbonding_period=3h --detach")
	s.run("harbor consumer retire quill --from v0")
	url := s.nodes()[1].API + "/metrics"
	eventually(t, "a later packet has not lengthened the lease, and has ended the lag", func() bool {
		s.run("harbor stake delegate --from alice --validator v0 --amount 1")
		seconds := map[string]float64{}
		for name, text := range matches(`(?m)^harbor_(\w+)_seconds\{ledger="quill"\} (\S+)$`, get(url)) {
			seconds[name], _ = strconv.ParseFloat(text, 64)
		}
		return seconds["update_lag"]+seconds["lease_left"] < seconds["trust_period"]-1
	})
}
