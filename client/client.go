package client

import (
	"cmp"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"harbor/api"
	"harbor/app"
	"harbor/chain"
)

// DefaultPatience is the default of Options.Patience.
const DefaultPatience = 10 * time.Second

// How many validator sets, verified headers and proven hashes a client keeps.
const (
	cachedSets    = 64
	cachedHeaders = 512
	cachedLinks   = 16_384
)

// Options adjust a Client. The zero value is a good one.
type Options struct {
	// Node is the URL of the only node to ask. The provider's nodes are then needed only to prove
	// what that node cannot: a validator set that has moved far, a name without its first block, a
	// retirement, an asset, or the date of a checkpoint that no recent transaction gives. Describe asks the validators.
	Node string
	// Save is given the profile whenever its checkpoint, URLs, ledgers or heights have moved on. Calls
	// do not overlap, and each ends before the answer that caused it is returned. A slow provider's
	// renewal of the checkpoint, or new URLs, may come between answers, but not after Close.
	Save func(Profile)
	// Patience is how long a call goes on while no node serves it. A page of blocks that is arriving counts as served.
	Patience time.Duration
	// Applications are those whose queries this program runs. Query then proves that a ledger has not moved past
	// their versions. For any other query of an upgraded ledger, it can only check that the node's answer agrees.
	Applications []*app.Application
}

// A Client reaches the ledgers of one network. It is safe for concurrent use.
type Client struct {
	network chain.Hash
	options Options
	now     func() time.Time
	http    *http.Client
	sets    *lru.Cache[chain.Hash, *chain.Set]
	headers *lru.Cache[chain.Hash, *Header]
	links   *lru.Cache[place, chain.Hash]
	// provider is what the user gets. anyProvider ignores Options.Node, for the client's own proofs.
	provider, anyProvider *Ledger
	// successorWithin is how long the provider gets to prove a successor of a ledger that seems to run.
	successorWithin time.Duration

	// moved holds the profile's URLs, once they have changed.
	moved atomic.Pointer[Profile]

	mu      sync.Mutex
	profile Profile
	seen    map[chain.LedgerID]*seen
	// renewedAt is when the provider was last asked for a header only to date the checkpoint.
	renewedAt time.Time
	// endRenewal is nil unless that request is under way.
	endRenewal func()
	lookout
}

// New returns a client. It makes no connection until the first call.
func New(profile Profile, options Options) (*Client, error) {
	if err := profile.Check(); err != nil {
		return nil, err
	}
	options.Patience = cmp.Or(options.Patience, DefaultPatience)
	c := &Client{network: profile.Network, options: options, now: time.Now, http: newHTTPClient(), profile: profile.clone()}
	c.seen = map[chain.LedgerID]*seen{}
	c.successorWithin = refreshWithin
	c.resumeLooks()
	// Only a size below one is an error.
	c.sets, _ = lru.New[chain.Hash, *chain.Set](cachedSets)
	c.headers, _ = lru.New[chain.Hash, *Header](cachedHeaders)
	c.links, _ = lru.New[place, chain.Hash](cachedLinks)

	urls := profile.urlsOf(chain.ProviderName, 0)
	if options.Node != "" {
		if _, err := api.ParseURL(options.Node); err != nil {
			return nil, err
		}
		if !slices.Contains(urls, options.Node) {
			urls = append(slices.Clone(urls), options.Node)
		}
	}
	c.anyProvider = c.newLedger(chain.ProviderName, Known{}, urls).following()
	if c.provider = c.anyProvider; options.Node != "" {
		c.provider = c.anyProvider.At(options.Node)
	}
	return c, nil
}

// Close ends the connections that are not in use, and any renewal of the checkpoint or look for moves. A look that was
// due when the client was made gets a moment to finish, or a program that runs only briefly would never follow a move.
func (c *Client) Close() {
	c.mu.Lock()
	ends := []func(){c.endRenewal, c.endLook}
	c.mu.Unlock()
	for _, end := range ends {
		if end != nil {
			end()
		}
	}
	c.http.CloseIdleConnections()
}

// Provider returns the provider's ledger.
func (c *Client) Provider() *Ledger { return c.provider }

// Profile returns the profile with all that the client has learned.
func (c *Client) Profile() Profile {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.profile.clone()
}

// update changes the profile, and saves it if change reports that it did.
func (c *Client) update(change func(*Profile) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if change(&c.profile) && c.options.Save != nil {
		c.options.Save(c.profile.clone())
	}
}
