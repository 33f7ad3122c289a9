package supervisor

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"

	"harbor/chain"
	"harbor/internal/host/home"
)

// A restart that fails leaves later nodes as they were. This file has that outlast the supervisor, or a reboot would
// give every node what has just broken one.

type failedRestart struct {
	// Tried is what the files said. Once they say something else, the operator has seen to it.
	Tried     json.RawMessage                `json:"tried"`
	Survivors map[chain.LedgerID]storedSetup `json:"survivors"`
}

type storedSetup struct {
	Config  *Config                  `json:"config"`
	Program storedProgram            `json:"program"`
	Named   map[string]storedProgram `json:"named"`
}

type storedProgram struct {
	Path  string `json:"path"`
	Build Build  `json:"build"`
}

func failedRestartPath(h home.Home) string { return h.Path("run", "failed-restart.json") }

func (s *setup) stored() storedSetup {
	stored := storedSetup{s.config, storedProgram{s.installed.path, s.installed.Build}, map[string]storedProgram{}}
	for application, p := range s.installed.named {
		stored.Named[application] = storedProgram{p.path, p.Build}
	}
	return stored
}

func (s storedSetup) setup() *setup {
	installed := &installation{program{s.Program.Path, s.Program.Build}, map[string]program{}}
	for application, p := range s.Named {
		installed.named[application] = program{p.Path, p.Build}
	}
	return &setup{s.Config, installed}
}

// rememberSurvivors follows a restart that has failed.
func (s *setups) rememberSurvivors(all []*ledger) {
	tried, err := json.Marshal(s.newest().stored())
	record := failedRestart{tried, map[chain.LedgerID]storedSetup{}}
	for _, l := range all {
		if spared := l.spared.Load(); spared != nil {
			record.Survivors[l.genesis.Ledger] = spared.stored()
		}
	}
	if err = errors.Join(err, home.WriteJSON(failedRestartPath(s.Home), record)); err != nil {
		s.Log.Warn("at the supervisor's next start, every node gets the settings and programs that have just failed", "cause", err)
	}
}

// forgetSurvivors precedes any restart that the operator orders.
func (s *setups) forgetSurvivors() {
	if _, err := os.Stat(failedRestartPath(s.Home)); err != nil {
		return
	}
	if err := os.Remove(failedRestartPath(s.Home)); err != nil {
		s.Log.Warn("the record of a failed restart cannot be deleted", "cause", err)
	}
}

// recallSurvivors is for a supervisor that starts, and has read the files.
func (s *setups) recallSurvivors() {
	record, err := home.ReadJSON[failedRestart](failedRestartPath(s.Home))
	if err != nil {
		return
	}
	var tried bytes.Buffer
	now, err := json.Marshal(s.newest().stored())
	if errors.Join(err, json.Compact(&tried, record.Tried)) != nil || !bytes.Equal(tried.Bytes(), now) {
		s.forgetSurvivors()
		return
	}
	for id, stored := range record.Survivors {
		s.survivors.Store(id, stored.setup())
	}
	s.Log.Warn("the last restart failed on these very settings and programs, so the nodes that it did not reach keep their old ones; " +
		"put that right, and run `harbor validator restart`")
}

// takeSurvivor returns what a ledger's node ran on when a restart failed, or nil.
func (s *setups) takeSurvivor(id chain.LedgerID) *setup {
	found, _ := s.survivors.LoadAndDelete(id)
	kept, _ := found.(*setup)
	return kept
}
