package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// refreshWithin is how long a look-up gets when there is another way to go on.
const refreshWithin = 2 * hedgeAfter

// ErrLaunching means that a ledger has no nodes yet, because validators have not approved it.
var ErrLaunching = errors.New("the ledger is still launching")

// Ledger returns a ledger by its name, or by its id in decimal. A name means the newest ledger that has
// launched under it. The provider proves which that is; while it is down, the one that the profile
// remembers serves if it has a recent block. With Options.Node, the node must serve that ledger.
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
		if genesis, err := c.newLedger("", Known{ID: id}, []string{c.options.Node}).Genesis(ctx); err == nil {
			return c.Open(genesis.Name, id, genesis.Slot), nil
		}
	}
	record, err := c.Record(ctx, id)
	if _, unserved := errors.AsType[*NodeError](err); unserved {
		return nil, fmt.Errorf("the provider is needed to prove the name of ledger %d: %w", id, err)
	} else if err != nil {
		return nil, err
	}
	return c.Open(record.Name, id, record.Slot), nil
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
	return c.newLedger(name, Known{ID: id, Slot: slot}, urls).following()
}

// Record returns what the provider proves of a ledger that has launched, whatever Options.Node says.
func (c *Client) Record(ctx context.Context, id chain.LedgerID) (provider.Ledger, error) {
	return c.lookUp(ctx, provider.LedgerRequest{ID: id})
}

// lookUp returns the provider's record of a ledger that has launched.
func (c *Client) lookUp(ctx context.Context, request provider.LedgerRequest) (provider.Ledger, error) {
	answer, err := Query(ctx, c.anyProvider, provider.LedgerQuery, request)
	if err == nil && answer.Value.State == provider.StateLaunching {
		err = fmt.Errorf("%w: %s awaits its validators' approval", ErrLaunching, answer.Value.Name)
	}
	return answer.Value, err
}

// pinnedLedger returns the ledger that Options.Node serves, if it is the one that was asked for.
func (c *Client) pinnedLedger(ctx context.Context, request provider.LedgerRequest, asked string) (*Ledger, error) {
	claimed, err := ask(ctx, c.newLedger(asked, Known{}, []string{c.options.Node}), 0, askGenesis)
	switch {
	case err != nil:
		return nil, err
	case claimed.Network != c.network:
		return nil, fmt.Errorf("the node at %s belongs to another network than the profile", c.options.Node)
	case !request.Matches(claimed.Name, claimed.Ledger):
		return nil, fmt.Errorf("the node at %s serves ledger %q, not %s; name that ledger, whose id is %d, or another node", c.options.Node, claimed.Name, asked, claimed.Ledger)
	}
	proven, err := c.LedgerByID(ctx, claimed.Ledger)
	if err != nil {
		return nil, err
	}
	if proven.name != claimed.Name {
		return nil, fmt.Errorf("the node at %s claims to serve %s, but serves %s; ask another", c.options.Node, claimed.Name, proven.name)
	}
	pinned := proven.At(c.options.Node)
	if pinned.byName = request.Name != ""; pinned.byName && claimed.Ledger != chain.ProviderID {
		if err := pinned.checkPinnedName(ctx); err != nil {
			return nil, err
		}
	}
	return pinned, nil
}

// everywhere returns the ledger at every URL at which it may be served, whatever Options.Node says.
func (l *Ledger) everywhere() *Ledger {
	profile := l.client.Profile()
	urls := profile.urlsOf(l.name, l.slot)
	if node := l.client.options.Node; node != "" && !slices.Contains(urls, node) {
		urls = append(slices.Clip(urls), node)
	}
	return l.At(urls...)
}

// A Lineage says whom a ledger succeeded, who succeeded it, and which ledgers only share its name.
type Lineage = provider.Lineage

// Lineage asks the provider.
func (l *Ledger) Lineage(ctx context.Context) (Lineage, error) {
	answer, err := Query(ctx, l.client.anyProvider, provider.LineageQuery, provider.LedgerRequest{ID: l.domain.Ledger})
	return answer.Value, err
}

// Currency returns the ledger's own asset. That is its id, unless it is a successor. Either the provider
// or the ledger can prove it.
func (l *Ledger) Currency(ctx context.Context) (chain.Asset, error) {
	if l.domain.Ledger == chain.ProviderID {
		return chain.ProviderID, nil
	}
	if known := l.seen.currency.Load(); known != nil {
		return *known, nil
	}
	currency, err := l.proveCurrency(ctx)
	if err != nil {
		return 0, err
	}
	l.seen.currency.Store(&currency)
	l.client.update(func(p *Profile) bool {
		return p.Ledgers[l.name].ID == l.domain.Ledger && p.learn(l.name, Known{ID: l.domain.Ledger, Slot: l.slot, Currency: currency})
	})
	return currency, nil
}

// proveCurrency asks a ledger that runs before the provider, whose silence could use up every deadline of a caller in a hurry.
func (l *Ledger) proveCurrency(ctx context.Context) (chain.Asset, error) {
	askOwn := sync.OnceValues(func() (chain.Asset, error) {
		own, err := Query(ctx, l, app.Assets, app.AssetsRequest{Account: chain.Abroad})
		return own.Value.Currency, err
	})
	askProvider := func(ctx context.Context) (chain.Asset, error) {
		detail, err := Query(ctx, l.client.anyProvider, provider.LedgerDetailQuery, provider.LedgerRequest{ID: l.domain.Ledger})
		return cmp.Or(detail.Value.Succession.Currency, l.domain.Ledger), err
	}
	if l.isLive() {
		if currency, err := askOwn(); err == nil {
			return currency, nil
		}
	}
	if currency, err := briefly(ctx, askProvider); err == nil {
		return currency, nil
	}
	return askOwn()
}

// Genesis returns what the ledger started from. The network's id proves the provider's, and the
// first header a consumer's.
func (l *Ledger) Genesis(ctx context.Context) (*chain.Genesis, error) {
	// A search through headers may outlast the call, which would then miss why the node lacks the first block.
	var lacks atomic.Pointer[NodeError]
	genesis, err := ask(ctx, l, 0, func(ctx context.Context, n *node) (*chain.Genesis, error) {
		genesis, err := askGenesis(ctx, n)
		if err != nil {
			return nil, err
		}
		if genesis.Domain != l.domain {
			return nil, errOtherLedger
		}
		proven := genesis.NetworkID() == l.domain.Network
		if l.domain.Ledger != chain.ProviderID {
			hash, err := l.genesisHash(ctx, n, &lacks)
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
	if failure, unserved := errors.AsType[*NodeError](err); unserved && lacks.Load() != nil &&
		(errors.Is(err, errSilent) || connect.CodeOf(err) == connect.CodeUnavailable) {
		said := lacks.Load()
		failure.URL, failure.Err = said.URL, said.Err
	}
	return genesis, err
}

func (l *Ledger) genesisHash(ctx context.Context, n *node, lacks *atomic.Pointer[NodeError]) (chain.Hash, error) {
	first, err := l.askHeader(ctx, n, &harborv1.GetHeaderRequest{Height: 1})
	switch {
	case err == nil:
		return first.Header.Parent, nil
	case connect.CodeOf(err) == connect.CodeOutOfRange:
		return l.linkedHash(ctx, 0)
	case connect.CodeOf(err) == connect.CodeUnavailable:
		// A node that began from a snapshot may wait for a block that all its peers have pruned, and hold its header.
		lacks.Store(&NodeError{URL: n.url, Err: err})
		if hash, linkErr := l.linkedHash(ctx, 0); linkErr == nil {
			return hash, nil
		}
	}
	return chain.Hash{}, err
}

func askGenesis(ctx context.Context, n *node) (*chain.Genesis, error) {
	response, err := n.service().GetGenesis(ctx, &harborv1.GetGenesisRequest{})
	if err != nil {
		return nil, err
	}
	return api.ParseGenesis(response.Genesis)
}
