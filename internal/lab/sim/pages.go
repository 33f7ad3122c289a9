package sim

import (
	"bytes"

	"harbor/internal/engine"
	"harbor/internal/storage/largestate"
	"harbor/internal/storage/state"
)

// keepStateInPages has a node treat even its tiny state as a large one, if the plan says so.
func (p *process) keepStateInPages(config *engine.Config) {
	if limits := p.world.plan.paging; limits != nil {
		large, first := largestate.Folder{FS: config.Disk, Limits: *limits}, p.ledger.firstState
		config.Large = large
		config.FirstState = func() (*state.Tree, error) { return large.LoadFirst(bytes.NewReader(first), int64(len(first))) }
	}
}
