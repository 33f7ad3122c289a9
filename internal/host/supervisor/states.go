package supervisor

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/genesis/network"
)

// strayStateAge spares a first state that is arriving, or whose launch is still on its way to a block.
// It is short because launches can outbid one another, each with a new file, as fast as blocks come.
const strayStateAge = 3 * time.Minute

// stateName matches the name of a first state, and the one that it has while it is written.
var stateName = regexp.MustCompile(`^([0-9a-f]{64}|\.[0-9a-f]{64}[0-9]+)$`)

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

// dropStrayStates deletes the first states of launches that have lapsed, and the parts that a crash left.
func (s *supervisor) dropStrayStates(ledgers []provider.Ledger) error {
	needed := map[string]bool{}
	for _, l := range s.all() {
		needed[l.genesis.FirstState.String()] = true
	}
	for _, listed := range ledgers {
		needed[listed.FirstState.String()] = true
	}
	// A home that has never held a first state has no folder for them.
	entries, _ := os.ReadDir(s.Home.States())
	var failures []error
	for _, entry := range entries {
		info, err := entry.Info()
		if err == nil && stateName.MatchString(entry.Name()) && !needed[entry.Name()] && time.Since(info.ModTime()) > strayStateAge {
			failures = append(failures, os.Remove(filepath.Join(s.Home.States(), entry.Name())))
		}
	}
	return errors.Join(failures...)
}
