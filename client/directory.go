package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// refreshWithin is how long the provider gets to say that a remembered name has a new ledger.
const refreshWithin = 2 * hedgeAfter

// ErrLaunching means that a ledger has no nodes yet, because validators have not approved it.
var ErrLaunching = errors.New("the ledger is still launching")

// Ledger returns the newest ledger of a name. The provider proves which that is; while it is down,
// what the profile remembers serves. With Options.Node, it is the one that the node serves.
func (c *Client) Ledger(ctx context.Context, name string) (*Ledger, error) {
	if err := chain.CheckName(name); err != nil {
		return nil, fmt.Errorf("ledger %w", err)
	}
	if c.options.Node != "" {
		return c.pinnedLedger(ctx, name)
	}
	if name == chain.ProviderName {
		return c.provider, nil
	}
	known, remembered := c.Profile().Ledgers[name]
	if remembered {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, refreshWithin)
		defer cancel()
	}
	record, err := c.lookUp(ctx, provider.LedgerRequest{Name: name})
	switch {
	case err == nil && record.State != provider.StateLaunching:
		known = Known{ID: record.ID, Slot: record.Slot}
	case err == nil:
		return nil, fmt.Errorf("%w: %s awaits its validators' approval", ErrLaunching, name)
	case !remembered:
		return nil, err
	}
	return c.Open(name, known.ID, known.Slot), nil
}

// Open returns a ledger whose name, id and slot the caller has proven, as with a provider's query.
func (c *Client) Open(name string, id chain.LedgerID, slot uint8) *Ledger {
	var urls []string
	c.update(func(p *Profile) bool {
		urls = p.urlsOf(name, slot)
		return p.learn(name, Known{ID: id, Slot: slot})
	})
	if c.options.Node != "" {
		urls = []string{c.options.Node}
	}
	return c.newLedger(name, Known{ID: id, Slot: slot}, urls)
}

func (c *Client) lookUp(ctx context.Context, request provider.LedgerRequest) (provider.Ledger, error) {
	answer, err := Query(ctx, c.anyProvider, provider.LedgerQuery, request)
	return answer.Value, err
}

// pinnedLedger returns the ledger that Options.Node serves, if it has that name.
func (c *Client) pinnedLedger(ctx context.Context, name string) (*Ledger, error) {
	claimed, err := ask(ctx, c.newLedger(name, Known{}, []string{c.options.Node}), 0, askGenesis)
	switch {
	case err != nil:
		return nil, err
	case claimed.Network != c.network:
		return nil, fmt.Errorf("the node at %s belongs to another network than the profile", c.options.Node)
	case claimed.Name != name:
		return nil, fmt.Errorf("the node at %s serves ledger %q, not %s; name that ledger, or another node", c.options.Node, claimed.Name, name)
	}
	proven, err := c.nameOf(ctx, claimed.Ledger)
	if err != nil {
		return nil, err
	}
	if proven != name {
		return nil, fmt.Errorf("the node at %s claims to serve %s, but serves %s; ask another", c.options.Node, name, proven)
	}
	known := c.Profile().Ledgers[name]
	return c.newLedger(name, Known{ID: claimed.Ledger, Slot: known.Slot}, []string{c.options.Node}), nil
}

// nameOf returns the proven name of a ledger, which never changes.
func (c *Client) nameOf(ctx context.Context, id chain.LedgerID) (string, error) {
	if id == chain.ProviderID {
		return chain.ProviderName, nil
	}
	for name, known := range c.Profile().Ledgers {
		if known.ID == id {
			return name, nil
		}
	}
	if c.options.Node != "" {
		if genesis, err := c.newLedger("", Known{ID: id}, []string{c.options.Node}).Genesis(ctx); err == nil {
			return c.Open(genesis.Name, id, genesis.Slot).name, nil
		}
	}
	record, err := c.lookUp(ctx, provider.LedgerRequest{ID: id})
	if err != nil {
		return "", fmt.Errorf("the provider is needed to prove the name of ledger %d: %w", id, err)
	}
	if record.State != provider.StateLaunching {
		c.Open(record.Name, id, record.Slot)
	}
	return record.Name, nil
}

// nodesOf returns every URL at which a ledger whose name is proven may be served.
func (c *Client) nodesOf(name string, id chain.LedgerID) (urls []string) {
	profile := c.Profile()
	if known := profile.Ledgers[name]; known.ID == id {
		urls = profile.urlsOf(name, known.Slot)
	}
	if node := c.options.Node; node != "" && !slices.Contains(urls, node) {
		urls = append(slices.Clip(urls), node)
	}
	return urls
}

// Genesis returns what the ledger started from. The network's id proves the provider's, and the
// first header a consumer's.
func (l *Ledger) Genesis(ctx context.Context) (*chain.Genesis, error) {
	return ask(ctx, l, 0, func(ctx context.Context, n *node) (*chain.Genesis, error) {
		genesis, err := askGenesis(ctx, n)
		if err != nil {
			return nil, err
		}
		if genesis.Domain != l.domain {
			return nil, errOtherLedger
		}
		proven := genesis.NetworkID() == l.domain.Network
		if l.domain.Ledger != chain.ProviderID {
			hash, err := l.genesisHash(ctx, n)
			if err != nil {
				return nil, err
			}
			proven = hash == genesis.Hash()
		}
		if !proven {
			return nil, errors.New("it sent a false genesis")
		}
		return genesis, nil
	})
}

func (l *Ledger) genesisHash(ctx context.Context, n *node) (chain.Hash, error) {
	first, err := l.askHeader(ctx, n, &harborv1.GetHeaderRequest{Height: 1})
	switch {
	case err == nil:
		return first.Header.Parent, nil
	case connect.CodeOf(err) == connect.CodeOutOfRange:
		return l.linkedHash(ctx, 0)
	default:
		return chain.Hash{}, err
	}
}

func askGenesis(ctx context.Context, n *node) (*chain.Genesis, error) {
	response, err := n.service().GetGenesis(ctx, &harborv1.GetGenesisRequest{})
	if err != nil {
		return nil, err
	}
	return api.ParseGenesis(response.Genesis)
}
