package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"harbor/api"
	"harbor/chain"
	"harbor/client/internal/nodes"
	"harbor/internal/crosschain/provider"
	"harbor/internal/sleep"
)

const (
	// lookEvery is how often a client that is in use asks where the validators are. Their set does not show a move of an API alone.
	lookEvery = time.Minute
	// lookAgainAfter spaces the looks while the set does show a move.
	lookAgainAfter = time.Second
)

// lookout is what a client keeps to follow validators that move. The client's lock guards it.
type lookout struct {
	lookedAt time.Time
	// lookedSet is the checkpoint's as of the last look that succeeded.
	lookedSet *chain.Set
	// endLook is nil unless a look is under way.
	endLook func()
	// grace is how long endLook waits. Only a look that earlier runs have left undone gets any.
	grace time.Duration
}

// resumeLooks goes on from where the profile's last client left off.
func (c *Client) resumeLooks() {
	p := &c.profile
	c.lookedAt, c.lookedSet = time.Now(), p.Checkpoint.Set
	if len(p.Published) == 0 {
		return
	}
	if p.LookedAt == 0 {
		// With the height of a network file, Merge would take this first run for a look.
		p.LookedHeight = 0
	}
	if now := chain.TimeOf(c.lookedAt); p.LookedAt == 0 || p.LookedAt > now {
		p.LookedAt = now
	}
	since := time.Since(p.LookedAt.Std())
	if c.lookedAt = c.lookedAt.Add(-since); since >= lookEvery {
		c.grace = nodes.Brief
	}
}

// PublishedURLs returns the provider APIs of the validators in the set, proven. With names, it
// returns only those validators'.
func PublishedURLs(ctx context.Context, from *Ledger, names ...string) ([]string, error) {
	published, err := queryPublished(ctx, from, names...)
	return published.Value, err
}

// queryPublished is PublishedURLs with the height of its first page.
func queryPublished(ctx context.Context, from *Ledger, names ...string) (urls Answer[[]string], _ error) {
	err := QueryPages(ctx, from, provider.ValidatorsQuery, provider.ValidatorsRequest{}, func(page Answer[provider.ValidatorList]) *provider.ValidatorsRequest {
		urls.Height = cmp.Or(urls.Height, page.Height)
		for _, v := range page.Value.Validators {
			if _, err := api.ParseURL("http://" + v.API); err == nil && v.InSet && (len(names) == 0 || slices.Contains(names, v.Name)) {
				urls.Value = append(urls.Value, "http://"+v.API)
			}
		}
		return page.Value.Next
	})
	if err != nil {
		return Answer[[]string]{}, err
	}
	return urls, nil
}

// lookForMoves starts a look, if one is due. No call waits for it.
func (c *Client) lookForMoves() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.options.Node != "" || len(c.profile.Published) == 0 || c.endLook != nil {
		return
	}
	set, since := c.profile.Checkpoint.Set, time.Since(c.lookedAt)
	if set == c.lookedSet || set.IsPlacedAs(c.lookedSet) {
		if c.lookedSet = set; since < lookEvery {
			return
		}
	} else if since < lookAgainAfter {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	ended, grace := make(chan struct{}), c.grace
	c.endLook = func() { sleep.For(ctx, grace); cancel(); <-ended }
	go func() {
		defer close(ended)
		defer cancel()
		published, err := queryPublished(ctx, c.anyProvider)
		c.update(func(p *Profile) bool {
			c.lookedAt, c.endLook, c.grace = time.Now(), nil, 0
			if err != nil {
				return false
			}
			before := p.Providers
			c.lookedSet, p.LookedAt, p.LookedHeight = set, chain.TimeOf(c.lookedAt), published.Height
			if p.Follow(published.Value); !slices.Equal(before, p.Providers) {
				moved := &Profile{Providers: p.Providers, URLs: p.URLs}
				c.moved.Store(new(nodes.Placement(moved.urlsOf)))
			}
			return true
		})
	}()
}

// followMoves gives the sender a lane for each of the ledger's nodes, in their order. A lane whose node is no longer
// listed stays behind those until its stream ends, since it may still bring receipts.
func (s *Sender) followMoves() {
	current := s.ledger.pool.Roster()
	if current == s.roster && !slices.ContainsFunc(s.lanes[len(current.Nodes):], (*lane).isIdle) {
		return
	}
	var lanes []*lane
	rest := s.lanes
	for _, n := range current.Nodes {
		if i := slices.IndexFunc(rest, func(l *lane) bool { return l.node.URL == n.URL }); i >= 0 {
			lanes = append(lanes, rest[i])
			rest = slices.Delete(rest, i, i+1)
		} else {
			lanes = append(lanes, &lane{node: n, wake: sleep.NewBell()})
		}
	}
	s.roster, s.lanes = current, slices.Concat(lanes, slices.DeleteFunc(rest, (*lane).isIdle))
	for i, lane := range s.lanes {
		lane.index.Store(int64(i))
	}
	for _, f := range s.flights {
		if i := int(f.entry.index.Load()); i >= len(s.lanes) || s.lanes[i] != f.entry {
			f.entry = s.lanes[i%len(current.Nodes)]
		}
	}
}

func (l *lane) isIdle() bool { return l.hangUp == nil && len(l.flights) == 0 }
