package supervisor

import (
	"context"
	"errors"
	"time"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/genesis/network"
	"harbor/internal/node/waitingroom"
)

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
			err = errors.Join(network.FetchState(ctx, s.Home, c.Provider(), genesis.FirstState, network.LongestState), c.Close())
		}
		if err != nil {
			complete = false
			s.Log.Warn("the first state cannot be fetched yet", "ledger", genesis.Name, "cause", err)
		}
	}
	return complete
}

// tidyStates gives the first states their places, and deletes those that have none.
func (s *supervisor) tidyStates(ledgers []provider.Ledger, listedAt time.Time) error {
	room := waitingroom.Open(s.Home.States(), ledgers, s.config.Load().Name)
	for _, l := range s.all() {
		room.Keep(l.genesis.FirstState)
	}
	s.room.Store(room)
	return room.Sweep(listedAt)
}
