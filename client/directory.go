package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"harbor/api"
	"harbor/chain"
	"harbor/client/internal/nodes"
	"harbor/client/internal/standing"
	"harbor/client/internal/verify"
	"harbor/internal/crosschain/provider"
)

// ErrLaunching means that a ledger has no nodes yet, because validators have not approved it.
var ErrLaunching = standing.ErrLaunching

// Ledger returns a ledger by its name, or by its id in decimal. A name means the newest ledger that has
// launched under it. The provider proves which that is; while it is down, the one that the profile
// remembers serves if it proves that it runs. With Options.Node, the node must serve that ledger.
func (c *Client) Ledger(ctx context.Context, nameOrID string) (*Ledger, error) {
	request, err := provider.ParseLedger(nameOrID)
	switch {
	case err != nil:
		return nil, err
	case c.options.Node != "":
		return c.pinnedLedger(ctx, request, nameOrID)
	case request.Name == "":
		return c.LedgerByID(ctx, request.ID)
	case request.Name == chain.ProviderName:
		return c.provider, nil
	}
	return c.ledgerNamed(ctx, request.Name)
}

// LedgerByID returns the ledger with an id, even if its name has passed to another.
func (c *Client) LedgerByID(ctx context.Context, id chain.LedgerID) (*Ledger, error) {
	if id == chain.ProviderID {
		return c.provider, nil
	}
	profile := c.Profile()
	for name, known := range profile.Ledgers {
		if known.ID == id {
			return c.Open(name, id, known.Slot), nil
		}
	}
	if former, remembered := profile.Former[id]; remembered {
		return c.Open(former.Name, id, former.Slot), nil
	}
	if c.options.Node != "" {
		if genesis, err := c.newLedger(c.nodesOf("", Known{ID: id}).At(c.options.Node)).Genesis(ctx); err == nil {
			return c.Open(genesis.Name, id, genesis.Slot), nil
		}
	}
	record, err := c.Record(ctx, id)
	if _, unserved := errors.AsType[*NodeError](err); unserved {
		return nil, fmt.Errorf("the provider is needed to prove the name of ledger %d: %w", id, err)
	} else if err != nil {
		return nil, err
	}
	return c.openRecord(&record), nil
}

// Open returns a ledger whose name, id and slot the caller has proven, as with a provider's query.
func (c *Client) Open(name string, id chain.LedgerID, slot uint8) *Ledger {
	return c.open(name, Known{ID: id, Slot: slot})
}

func (c *Client) openRecord(record *provider.Ledger) *Ledger {
	return c.open(record.Name, Known{ID: record.ID, Slot: record.Slot, Application: record.Terms.Application})
}

func (c *Client) open(name string, known Known) *Ledger {
	var urls []string
	c.update(func(p *Profile) bool {
		urls = p.urlsOf(name, known.Slot)
		return p.learn(name, known)
	})
	if c.options.Node != "" {
		urls = []string{c.options.Node}
	}
	return c.newLedger(c.nodesOf(name, known).Following(&c.moved, urls...))
}

// Record returns what the provider proves of a ledger that has launched, whatever Options.Node says.
func (c *Client) Record(ctx context.Context, id chain.LedgerID) (provider.Ledger, error) {
	if err := c.anyProvider.checkUsable(); err != nil {
		return provider.Ledger{}, err
	}
	answer, err := c.registry.Record(ctx, provider.LedgerRequest{ID: id})
	return answer.Value, err
}

// pinnedLedger returns the ledger that Options.Node serves, if it is the one that was asked for.
func (c *Client) pinnedLedger(ctx context.Context, request provider.LedgerRequest, asked string) (*Ledger, error) {
	shown := api.ShowURL(c.options.Node)
	claimed, err := ask(ctx, c.newLedger(c.nodesOf(asked, Known{}).At(c.options.Node)), verify.AskGenesis)
	if err == nil && request.Name == "" && request.ID != chain.ProviderID && request.ID < claimed.Ledger {
		// A newer ledger may have taken that one's ports, and then passes its calls on.
		lodger, unserved := nodes.Briefly(ctx, func(ctx context.Context) (*chain.Genesis, error) {
			return ask(ctx, c.newLedger(c.nodesOf(asked, Known{ID: request.ID}).At(c.options.Node)), verify.AskGenesis)
		})
		if unserved == nil {
			claimed = lodger
		}
	}
	switch {
	case err != nil:
		return nil, err
	case claimed.Network != c.network:
		return nil, fmt.Errorf("the node at %s belongs to another network than the profile", shown)
	case !request.Matches(claimed.Name, claimed.Ledger):
		return nil, fmt.Errorf("the node at %s serves ledger %q, not %s; name that ledger, whose id is %d, or another node", shown, claimed.Name, asked, claimed.Ledger)
	}
	proven, err := c.LedgerByID(ctx, claimed.Ledger)
	if err != nil {
		return nil, err
	}
	if proven.name != claimed.Name {
		return nil, fmt.Errorf("the node at %s claims to serve %s, but serves %s; ask another", shown, claimed.Name, proven.name)
	}
	pinned := proven.At(c.options.Node)
	if pinned.byName = request.Name != ""; pinned.byName && claimed.Ledger != chain.ProviderID {
		if err := pinned.checkName(ctx); err != nil {
			return nil, err
		}
	}
	return pinned, nil
}

// everywhere returns the ledger at every URL at which it may be served, whatever Options.Node says.
func (l *Ledger) everywhere() *Ledger {
	profile := l.client.Profile()
	urls := profile.urlsOf(l.name, l.pool.Slot)
	if node := l.client.options.Node; node != "" && !slices.Contains(urls, node) {
		urls = append(slices.Clip(urls), node)
	}
	return l.At(urls...)
}
