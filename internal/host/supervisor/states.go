package supervisor

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/node/waitingroom"
	"harbor/internal/sleep"
)

// firstStates keeps the first states in the home that its ledgers and the launches need, and no others.
type firstStates struct {
	Site
	setups *setups
	fleet  *fleet
	// damaged holds the roots of those that nodes could not load.
	damaged sync.Map
	wanted  sleep.Bell
	// room is their places, as tidy last gave them out.
	room atomic.Pointer[waitingroom.Room]
}

// noteDamaged has a first state fetched again, since a node could not load it.
func (f *firstStates) noteDamaged(root chain.Hash) {
	f.damaged.Store(root, true)
	f.wanted.Ring()
}

// tidy gives the first states their places, and deletes those that have none.
func (f *firstStates) tidy(ledgers []provider.Ledger, listedAt time.Time) error {
	room := waitingroom.Open(f.Home.States(), ledgers, f.setups.config.Load().Name)
	for _, l := range f.fleet.all() {
		room.Keep(l.genesis.FirstState)
	}
	f.room.Store(room)
	return room.Sweep(listedAt)
}

// restore fetches the first states that the home lacks, as it does the provider's when it has just
// joined a running network, and those that a node has found damaged. It reports whether none is wanting now.
func (f *firstStates) restore(ctx context.Context, geneses []*chain.Genesis) bool {
	complete := true
	for _, genesis := range geneses {
		if _, damaged := f.damaged.Load(genesis.FirstState); !damaged && f.Home.HasState(genesis.FirstState) {
			continue
		}
		if err := f.ReplaceState(ctx, genesis); err != nil {
			complete = false
			f.Log.Warn("the first state cannot be fetched yet", "ledger", genesis.Name, "cause", err)
		} else if _, damaged := f.damaged.LoadAndDelete(genesis.FirstState); damaged {
			f.Log.Info("the damaged first state was fetched again", "ledger", genesis.Name)
		}
	}
	return complete
}

// stateHeadStart is enough for most first states to come, so that their nodes start at the first try.
const stateHeadStart = 3 * time.Second

// startKeeping waits only briefly for the first states that the home lacks. They come from other
// validators, who must not be able to keep the rest of the nodes, or the controls, from starting.
func (f *firstStates) startKeeping(ctx context.Context, tasks *sync.WaitGroup, known []*chain.Genesis) {
	tried := make(chan struct{})
	tasks.Go(func() {
		complete := f.restore(ctx, known)
		close(tried)
		f.keep(ctx, complete)
	})
	select {
	case <-tried:
	case <-time.After(stateHeadStart):
	}
}

// keep restores first states whenever a node lacks its own. That node finds it at its next try.
func (f *firstStates) keep(ctx context.Context, complete bool) {
	for {
		if complete {
			select {
			case <-f.wanted:
			case <-ctx.Done():
				return
			}
		} else if !sleep.For(ctx, longestDelay) {
			return
		}
		var geneses []*chain.Genesis
		for _, l := range f.fleet.all() {
			geneses = append(geneses, l.genesis)
		}
		complete = f.restore(ctx, geneses)
	}
}
