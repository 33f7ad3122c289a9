package supervisor

import (
	"time"

	"harbor/internal/crosschain/provider"
	"harbor/internal/node/waitingroom"
)

// tidyStates gives the first states their places, and deletes those that have none.
func (s *supervisor) tidyStates(ledgers []provider.Ledger, listedAt time.Time) error {
	room := waitingroom.Open(s.Home.States(), ledgers, s.config.Load().Name)
	for _, l := range s.all() {
		room.Keep(l.genesis.FirstState)
	}
	s.room.Store(room)
	return room.Sweep(listedAt)
}
