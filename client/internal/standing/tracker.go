package standing

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"harbor/chain"
	"harbor/client/internal/nodes"
	"harbor/client/internal/verify"
	"harbor/internal/crosschain/provider"
)

// A Registry holds what one client has proven of each ledger's fate. It is safe for concurrent use.
type Registry struct {
	network *verify.Network

	mu    sync.Mutex
	known map[chain.LedgerID]*known
	// running holds, for each inquiry under way, the function that ends it.
	running map[*Inquiry]func()
}

// NewRegistry returns an empty registry.
func NewRegistry(network *verify.Network) *Registry {
	return &Registry{network: network, known: map[chain.LedgerID]*known{}, running: map[*Inquiry]func(){}}
}

// Close ends the inquiries that are under way.
func (r *Registry) Close() {
	r.mu.Lock()
	ends := slices.Collect(maps.Values(r.running))
	r.mu.Unlock()
	for _, end := range ends {
		end()
	}
}

func (r *Registry) start(i *Inquiry) {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	r.mu.Lock()
	defer r.mu.Unlock()
	r.running[i] = func() { cancel(); <-ended }
	go func() {
		defer close(ended)
		defer cancel()
		i.run(ctx)
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.running, i)
	}()
}

// known is the latest fate that has been proven of one ledger, and from when it is kept.
type known struct {
	mu   sync.Mutex
	fate Fate
	at   time.Time
	// glimpsed is the furthest fate that Recorded has read, and glimpsedAt when it last tried.
	glimpsed   Fate
	glimpsedAt time.Time
	// glimpsing guards those two, and is held while the provider is asked.
	glimpsing sync.Mutex
}

// learn returns what is known afterwards. Nothing takes back a retirement or a successor.
func (k *known) learn(fate Fate, at time.Time) Fate {
	k.mu.Lock()
	defer k.mu.Unlock()
	if cmp.Or(cmp.Compare(fate.stage(), k.fate.stage()), at.Compare(k.at)) >= 0 {
		k.fate, k.at = fate, at
	}
	return k.fate
}

func (k *known) get() (Fate, time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.fate, k.at
}

// A Tracker proves the fate of one ledger, through one pool of its nodes.
type Tracker struct {
	registry *Registry
	ledger   *verify.Ledger
	known    *known

	mu     sync.Mutex
	latest *Inquiry
}

// Track returns a tracker. All those of one ledger share what has been proven.
func (r *Registry) Track(ledger *verify.Ledger) *Tracker {
	id := ledger.Pool.Domain.Ledger
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.known[id] == nil {
		r.known[id] = new(known)
	}
	return &Tracker{registry: r, ledger: ledger, known: r.known[id]}
}

// Inquire begins an inquiry, for a caller whose answer must be as of now.
func (t *Tracker) Inquire() *Inquiry {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.inquire()
}

func (t *Tracker) inquire() *Inquiry {
	i := &Inquiry{tracker: t, began: t.registry.network.Now()}
	i.newest.done, i.fate.done = make(chan struct{}), make(chan struct{})
	if t.latest = i; t.ledger.IsProvider() {
		i.fate.set(Fate{}, nil)
	}
	t.registry.start(i)
	return i
}

// join returns the inquiry that is under way, or begins one.
func (t *Tracker) join() *Inquiry {
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := t.latest; i != nil && i.fate.isOpen() && t.since(i.began) < t.registry.network.KeptFor()/2 {
		return i
	}
	return t.inquire()
}

func (t *Tracker) since(then time.Time) time.Duration {
	return verify.Elapsed(then, t.registry.network.Now())
}

// Fate returns the ledger's fate, by a proof that may have been kept. That of a ledger on its way out is not
// reused, since a takeover could follow it at any moment.
func (t *Tracker) Fate(ctx context.Context) (Fate, error) {
	if fate, isKept := t.Lasting(); isKept {
		return fate, nil
	}
	return t.join().Fate(ctx)
}

// Lasting returns what Fate would, if that needs no new proof.
func (t *Tracker) Lasting() (Fate, bool) {
	fate, isKept := t.kept()
	return fate, isKept && (fate.Successor != nil || fate.State != provider.StateRetiring && !fate.IsRetired())
}

// Recheck is Fate for the later steps of one long call, for which any kept proof will do.
func (t *Tracker) Recheck(ctx context.Context) (Fate, error) {
	if fate, isKept := t.kept(); isKept {
		t.Prepare()
		return fate, nil
	}
	return t.join().Fate(ctx)
}

func (t *Tracker) kept() (_ Fate, isKept bool) {
	fate, at := t.known.get()
	return fate, t.ledger.IsProvider() || fate.Successor != nil || t.since(at) < t.registry.network.KeptFor()
}

// Prepare renews a proof that is half used up, in the background, so that a later call need not wait.
func (t *Tracker) Prepare() {
	if fate, at := t.known.get(); !t.ledger.IsProvider() && fate.Successor == nil && t.since(at) >= t.registry.network.KeptFor()/2 {
		t.join()
	}
}

// Witness takes a receipt as proof, for a transaction that this process signed. Its id is a nonce, and only a
// block within the lease holds transactions.
func (t *Tracker) Witness(signedAt time.Time) { t.known.learn(Fate{}, signedAt) }

// Glimpse reads the provider's records without a nonce. What they show has happened, and what they lack may have too.
func (t *Tracker) Glimpse(ctx context.Context) (verify.Answer[Fate], error) {
	answer, err := verify.Query(ctx, t.registry.network.Provider, provider.LineageQuery, provider.LedgerRequest{ID: t.ledger.Pool.Domain.Ledger})
	fate := Fate{answer.Value}
	if last, hasEnded := fate.Last(); hasEnded {
		t.ledger.EndAt(last)
	}
	return verify.Answer[Fate]{Value: fate, Height: answer.Height, Time: answer.Time}, err
}

// Recorded returns the furthest fate that is known once the provider has had a moment. It is for a caller that must
// also work without a network, so it asks at most once in each KeptFor.
func (t *Tracker) Recorded(ctx context.Context) Fate {
	proven, isKept := t.Lasting()
	if isKept {
		return proven
	}
	k := t.known
	k.glimpsing.Lock()
	defer k.glimpsing.Unlock()
	if t.since(k.glimpsedAt) >= t.registry.network.KeptFor() {
		if answer, _ := nodes.Briefly(context.WithoutCancel(ctx), t.Glimpse); answer.Value.IsLaterThan(&k.glimpsed) {
			k.glimpsed = answer.Value
		}
		k.glimpsedAt = t.registry.network.Now()
	}
	if proven.IsLaterThan(&k.glimpsed) {
		return proven
	}
	return k.glimpsed
}

// FindEnd has the ledger know its last block that counts, or proves that the provider names none.
func (t *Tracker) FindEnd(ctx context.Context) error {
	if _, isKept := t.Lasting(); isKept || t.ledger.HasEnded() {
		return nil
	}
	// An end is for ever, so only its absence needs a date.
	if _, _ = nodes.Briefly(ctx, t.Glimpse); t.ledger.HasEnded() {
		return nil
	}
	_, err := t.Fate(ctx)
	return err
}
