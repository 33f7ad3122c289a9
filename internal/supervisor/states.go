package supervisor

import (
	"context"
	"errors"
	"os"
	"time"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/network"
	"harbor/internal/provider"
)

// strayStateAge spares a first state that has arrived since the list of ledgers was read.
const strayStateAge = time.Hour

// restoreStates fetches the first states that the home lacks, as it does the provider's when it has
// just joined a running network. It reports whether none is missing now.
func (s *supervisor) restoreStates(ctx context.Context, geneses []*chain.Genesis) bool {
	complete := true
	for _, genesis := range geneses {
		if s.Home.HasState(genesis.FirstState) {
			continue
		}
		c, err := s.Home.Connect(client.Options{})
		if err == nil {
			err = errors.Join(network.FetchState(ctx, s.Home, c.Provider(), genesis.FirstState), c.Close())
		}
		if err != nil {
			complete = false
			s.Log.Warn("the first state cannot be fetched yet", "ledger", genesis.Name, "cause", err)
		}
	}
	return complete
}

// dropStrayStates deletes the first states of launches that have lapsed.
func (s *supervisor) dropStrayStates(ledgers []provider.Ledger) error {
	needed := map[chain.Hash]bool{s.all()[0].genesis.FirstState: true}
	for _, listed := range ledgers {
		needed[listed.FirstState] = true
	}
	// A home that has never held a first state has no folder for them.
	entries, _ := os.ReadDir(s.Home.States())
	var failures []error
	for _, entry := range entries {
		var root chain.Hash
		info, err := entry.Info()
		if err == nil && root.UnmarshalText([]byte(entry.Name())) == nil && !needed[root] && time.Since(info.ModTime()) > strayStateAge {
			failures = append(failures, os.Remove(s.Home.StatePath(root)))
		}
	}
	return errors.Join(failures...)
}
