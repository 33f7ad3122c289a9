package client

import (
	"cmp"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harbor/api"
	"harbor/app"
	"harbor/chain"
	"harbor/client/internal/nodes"
	"harbor/client/internal/standing"
	"harbor/client/internal/verify"
)

// DefaultPatience is the default of Options.Patience.
const DefaultPatience = 10 * time.Second

// Options adjust a Client. The zero value is a good one.
type Options struct {
	// Node is the URL of the only node to ask. The provider's nodes are then needed only to prove
	// what that node cannot: a validator set that has moved far, the name and fate of a ledger that has
	// stopped, an asset, or the date of a checkpoint that no recent transaction gives. Describe asks the validators.
	// Client.Ledger also tries the provider for a name, since the node takes a block or two to prove that.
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
	// Deprecated: Unproven is never called, since no node's word stands in for a proof.
	Unproven func(ledger string)
}

// A Client reaches the ledgers of one network. It is safe for concurrent use.
type Client struct {
	network  chain.Hash
	options  Options
	http     *http.Client
	verifier *verify.Network
	registry *standing.Registry
	// provider is what the user gets. anyProvider ignores Options.Node, for the client's own proofs.
	provider, anyProvider *Ledger
	// moved holds the profile's URLs, once they have changed.
	moved atomic.Pointer[nodes.Placement]
	// currencies holds each ledger's own chain.Asset by its id. That never changes, so it is proven once.
	currencies sync.Map
	// fitting holds each kindOn whose form is the built-in one.
	fitting sync.Map

	mu      sync.Mutex
	profile Profile
	lookout
}

// New returns a client. It makes no connection until the first call.
func New(profile Profile, options Options) (*Client, error) {
	if err := profile.Check(); err != nil {
		return nil, err
	}
	options.Patience = cmp.Or(options.Patience, DefaultPatience)
	c := &Client{network: profile.Network, options: options, http: nodes.NewHTTPClient(), profile: profile.clone()}
	c.resumeLooks()

	urls := profile.urlsOf(chain.ProviderName, 0)
	if options.Node != "" {
		if _, err := api.ParseURL(options.Node); err != nil {
			return nil, err
		}
		if !slices.Contains(urls, options.Node) {
			urls = append(slices.Clone(urls), options.Node)
		}
	}
	pool := c.nodesOf(chain.ProviderName, Known{}).Following(&c.moved, urls...)
	c.verifier = verify.NewNetwork(verify.Config{Memory: memory{c}, Applications: options.Applications, Now: time.Now}, pool)
	c.registry = standing.NewRegistry(c.verifier)
	c.anyProvider = c.newLedger(pool)
	if c.provider = c.anyProvider; options.Node != "" {
		c.provider = c.anyProvider.At(options.Node)
	}
	return c, nil
}

// Close ends the connections that are not in use, and all that the client does in the background. A look for moves that was
// due when the client was made gets a moment to finish, or a program that runs only briefly would never follow a move.
func (c *Client) Close() {
	c.mu.Lock()
	endLook := c.endLook
	c.mu.Unlock()
	if endLook != nil {
		endLook()
	}
	c.registry.Close()
	c.verifier.Close()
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
