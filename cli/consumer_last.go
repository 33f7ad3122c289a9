package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/genesis/firststate"
	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/host/supervisor"
	"harbor/internal/storage/largestate"
	"harbor/internal/storage/snapshot"
	"harbor/internal/storage/state"
)

// hostOf returns a validator's home and configuration, if it runs on this host.
func (p *program) hostOf(validator string) (home.Home, *supervisor.Config) {
	for _, h := range []home.Home{p.Home, devnet.ValidatorHome(p.Home, validator)} {
		if config, err := supervisor.LoadConfig(h); err == nil && config.Name == validator {
			return h, config
		}
	}
	return "", nil
}

// ownNode asks the supervisor where a node runs, since no restart may have brought it to where the configuration says.
func ownNode(ctx context.Context, h home.Home, config *supervisor.Config, genesis *chain.Genesis) supervisor.Node {
	ctx, cancel := context.WithTimeout(ctx, statusWithin)
	defer cancel()
	if node, _ := (supervisor.Control{Home: h}).Node(ctx, genesis.Ledger); node != nil && node.PID != 0 {
		return *node
	}
	return config.Node(h, genesis)
}

// ownLastState returns what a validator's own node holds of a retired ledger. It is nil if the validator is
// on another host, as a nil config says, or if it never ran that ledger here.
func ownLastState(ctx context.Context, h home.Home, config *supervisor.Config, id chain.LedgerID) (*supervisor.LastState, error) {
	if config == nil {
		return nil, nil
	}
	genesis, err := h.Genesis(id)
	if err != nil {
		return nil, nil //nolint:nilerr // No node runs without its genesis.
	}
	node := ownNode(ctx, h, config, genesis)
	unasked := supervisor.KeepLastState(ctx, h, node.API, genesis)
	kept, err := supervisor.ReadLastState(h, genesis.Domain)
	if err == nil {
		return &kept, nil
	}
	if entries, _ := os.ReadDir(node.Dir); len(entries) == 0 {
		return nil, nil
	}
	return nil, fmt.Errorf("the node of %s at %s may hold blocks that no other has, and gave no state (%w)", genesis.Name, config.Name, cmp.Or(unasked, err))
}

// A lastState is the first state that a successor would have, with the block that it is from.
type lastState struct {
	export
	tree *state.Tree
	// header is that block's, unless the state was read from an export.
	header *chain.Header
}

func (s *lastState) succession() chain.Succession {
	version := s.tree.Pin()
	defer version.Release()
	return app.SuccessionOf(version)
}

// isAt reports whether the state is the one at a recorded end.
func (s *lastState) isAt(end *provider.End) bool {
	return end != nil && s.Height == end.Height && (end.State == chain.Hash{} || end.State == s.header.State)
}

// findLastState exports the state at the ledger's end, if that is recorded and some validator has it. Otherwise it exports the newer
// of a validator's own copy and what the ledger's nodes can prove. record is the provider's, or zero if that cannot be read.
func (p *program) findLastState(ctx context.Context, ledger *client.Ledger, record *provider.Ledger, end *provider.End, own *supervisor.LastState) (*lastState, error) {
	switch {
	case end != nil && end.Height == 0, end == nil && madeNoBlock(ctx, ledger, record, own):
		return throughScratchFile(ledger, func(path string) (*chain.Header, error) {
			return &chain.Header{State: record.FirstState, Time: record.LaunchTime}, p.fetchByRoot(ctx, record.FirstState, path)
		})
	case end != nil && own != nil && own.Header.Height == end.Height:
		last, err := successorOf(ledger, own.Path, &own.Header)
		if !errors.Is(err, snapshot.ErrDamaged) && !errors.Is(err, snapshot.ErrUnreadable) {
			return last, err
		}
		own = nil
	}
	if end != nil && end.State != (chain.Hash{}) {
		// Validators may not have published it yet, while the ledger's nodes still run.
		if last, err := p.publishedState(ctx, ledger, end); err == nil {
			return last, nil
		}
	}
	newest, err := ledger.Newest(ctx)
	switch {
	case own != nil && own.Header.Height > 0 && (err != nil || own.Header.Height >= newest.Header.Height):
		return successorOf(ledger, own.Path, &own.Header)
	case err != nil:
		return nil, err
	}
	return throughScratchFile(ledger, func(path string) (*chain.Header, error) {
		newest, err := ledger.Export(ctx, path)
		if err != nil {
			return nil, err
		}
		return &newest.Header, nil
	})
}

func (p *program) publishedState(ctx context.Context, ledger *client.Ledger, end *provider.End) (*lastState, error) {
	return throughScratchFile(ledger, func(path string) (*chain.Header, error) {
		holders, err := p.ledger(ctx, chain.ProviderName)
		if err != nil {
			return nil, err
		}
		fetched, err := supervisor.FetchLastState(ctx, holders, ledger.Domain(), end, path)
		return &fetched.Header, err
	})
}

// fetchByRoot gets a state from any of the provider's nodes.
func (p *program) fetchByRoot(ctx context.Context, root chain.Hash, path string) error {
	holders, err := p.ledger(ctx, chain.ProviderName)
	if err != nil {
		return err
	}
	return holders.GetFirstState(ctx, root, path)
}

// madeNoBlock needs a node that says so, since the silence of all would not, and none that says otherwise.
func madeNoBlock(ctx context.Context, ledger *client.Ledger, record *provider.Ledger, own *supervisor.LastState) bool {
	if record.State != provider.StateRetired || record.ReportedHeight > 0 || own != nil && own.Header.Height > 0 {
		return false
	}
	answers, _ := ledger.Survey(ctx)
	hasSome := slices.ContainsFunc(answers, func(s *client.Status) bool { return claimedHeight(s) > 0 })
	hasNone := slices.ContainsFunc(answers, func(s *client.Status) bool { return s.Node.GetCaughtUp() })
	return !hasSome && ledger.Seen() == 0 && (own != nil || hasNone)
}

func claimedHeight(s *client.Status) uint64 { return max(s.Height, s.Node.GetNetworkHeight()) }

// leastEnd returns a height that a retired ledger has reached, by the provider's record, by what this home has seen, or by the mere word of a node.
// That of a validator's own node counts too, if config is set.
func leastEnd(ctx context.Context, ledger *client.Ledger, record *provider.Ledger, h home.Home, config *supervisor.Config) uint64 {
	end := max(record.ReportedHeight, ledger.Seen())
	if config != nil {
		end = max(end, ownNodesClaim(ctx, ledger, h, config))
	}
	answers, _ := ledger.Survey(ctx)
	for _, status := range answers {
		end = max(end, claimedHeight(status))
	}
	return end
}

// ownNodesClaim is 0 if the validator's node of the ledger does not answer.
func ownNodesClaim(ctx context.Context, ledger *client.Ledger, h home.Home, config *supervisor.Config) uint64 {
	genesis, err := h.Genesis(ledger.Domain().Ledger)
	if err != nil {
		return 0
	}
	url := ownNode(ctx, h, config, genesis).API
	ctx, cancel := context.WithTimeout(ctx, statusWithin)
	defer cancel()
	status, err := ledger.At(url).Status(ctx)
	if err != nil {
		return 0
	}
	return claimedHeight(status)
}

func throughScratchFile(ledger *client.Ledger, fetch func(path string) (*chain.Header, error)) (last *lastState, _ error) {
	err := withScratchFile(func(path string) error {
		header, err := fetch(path)
		if err == nil {
			last, err = successorOf(ledger, path, header)
		}
		return err
	})
	return last, err
}

// successorOf reads a snapshot of the ledger's whole state after a header.
func successorOf(ledger *client.Ledger, path string, header *chain.Header) (*lastState, error) {
	id := ledger.Domain().Ledger
	tree, err := firststate.Export(largestate.EntriesIn(path), id)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &lastState{export{FirstState: tree.Root(), reading: reading{ledger.Name(), id, header.Height, header.Time}}, tree, header}, nil
}
