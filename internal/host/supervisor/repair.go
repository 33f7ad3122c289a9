package supervisor

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/genesis/network"
	"harbor/internal/host/home"
	"harbor/internal/sleep"
)

// KeptLedgers is Home.Ledgers, but first fetches the provider's genesis again if that is damaged. The
// network's id in the profile proves it.
func (s Site) KeptLedgers(ctx context.Context) ([]*chain.Genesis, error) {
	known, damage := s.Home.Ledgers()
	if damage == nil || !s.Home.HasNetwork() {
		return known, damage
	}
	s.Log.Warn("fetching the provider's genesis again", "cause", damage)
	err := withNetwork(s.Home, func(from *client.Ledger) error {
		genesis, err := from.Genesis(ctx)
		if err != nil {
			return err
		}
		return s.Home.SaveGenesis(genesis)
	})
	if err != nil {
		return nil, fmt.Errorf("%w, and it cannot be fetched (%w); run `harbor network join` again", damage, err)
	}
	return s.Home.Ledgers()
}

// ReplaceState fetches a ledger's first state, over any damaged copy.
func (s Site) ReplaceState(ctx context.Context, genesis *chain.Genesis) error {
	return withNetwork(s.Home, func(from *client.Ledger) error {
		return network.ReplaceState(ctx, s.Home, from, genesis.FirstState, network.LongestState)
	})
}

func withNetwork(h home.Home, use func(provider *client.Ledger) error) error {
	c, err := h.Connect(client.Options{})
	if err != nil {
		return err
	}
	return errors.Join(use(c.Provider()), c.Close())
}

// restoreStates fetches the first states that the home lacks, as it does the provider's when it has just
// joined a running network, and those that a node has found damaged. It reports whether none is wanting now.
func (s *supervisor) restoreStates(ctx context.Context, geneses []*chain.Genesis) bool {
	complete := true
	for _, genesis := range geneses {
		if _, damaged := s.damagedStates.Load(genesis.FirstState); !damaged && s.Home.HasState(genesis.FirstState) {
			continue
		}
		if err := s.site().ReplaceState(ctx, genesis); err != nil {
			complete = false
			s.Log.Warn("the first state cannot be fetched yet", "ledger", genesis.Name, "cause", err)
		} else if _, damaged := s.damagedStates.LoadAndDelete(genesis.FirstState); damaged {
			s.Log.Info("the damaged first state was fetched again", "ledger", genesis.Name)
		}
	}
	return complete
}

// stateHeadStart is enough for most first states to come, so that their nodes start at the first try.
const stateHeadStart = 3 * time.Second

// startKeepingStates waits only briefly for the first states that the home lacks. They come from other
// validators, who must not be able to keep the rest of the nodes, or the controls, from starting.
func (s *supervisor) startKeepingStates(ctx context.Context, tasks *sync.WaitGroup, known []*chain.Genesis) {
	tried := make(chan struct{})
	tasks.Go(func() {
		complete := s.restoreStates(ctx, known)
		close(tried)
		s.keepStates(ctx, complete)
	})
	select {
	case <-tried:
	case <-time.After(stateHeadStart):
	}
}

// keepStates restores first states whenever a node lacks its own. That node finds it at its next try.
func (s *supervisor) keepStates(ctx context.Context, complete bool) {
	for {
		if complete {
			select {
			case <-s.stateWanted:
			case <-ctx.Done():
				return
			}
		} else if !sleep.For(ctx, longestDelay) {
			return
		}
		var geneses []*chain.Genesis
		for _, l := range s.all() {
			geneses = append(geneses, l.genesis)
		}
		complete = s.restoreStates(ctx, geneses)
	}
}

// mendGeneses holds each consumer's genesis in the home to the provider's record, and starts the nodes of
// those that differed. A file from before there were checksums can be told from a damaged one in no other way.
func (s *supervisor) mendGeneses(ctx context.Context, c *client.Client) error {
	ids, err := s.Home.ConsumerIDs()
	if err != nil {
		return err
	}
	var mended []*chain.Genesis
	defer func() { s.add(false, mended...) }()
	for _, id := range ids {
		answer, err := client.Query(ctx, c.Provider(), provider.GenesisQuery, provider.LedgerRequest{ID: id})
		if errors.Is(err, app.ErrNotFound) {
			continue
		} else if err != nil {
			return err
		}
		if kept, err := s.Home.Genesis(id); err == nil && kept.Hash() == answer.Value.Hash() {
			continue
		}
		if err := s.Home.SaveGenesis(answer.Value); err != nil {
			return err
		}
		s.Log.Warn("a damaged genesis was fetched again from the provider", "ledger", answer.Value.Name)
		mended = append(mended, answer.Value)
	}
	return nil
}

// rewriteGenesis mends a file that was damaged while the supervisor ran, before a node reads it.
func (s *supervisor) rewriteGenesis(genesis *chain.Genesis) error {
	if _, damage := s.Home.Genesis(genesis.Ledger); damage != nil {
		s.Log.Warn("writing a genesis again", "ledger", genesis.Name, "cause", damage)
		return s.Home.SaveGenesis(genesis)
	}
	return nil
}

func (s *supervisor) site() Site { return Site{Home: s.Home, Log: s.Log} }
