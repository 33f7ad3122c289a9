package signingkeys

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"sync"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/home"
)

// A Guard writes back a key whose file is missing or damaged.
//
// A node's signer reads the keys once, so it may hold the last copy of one. Ending that node would stop for good any
// ledger that needs the validator's vote. So the guard remembers each node's keys for as long as its ledger may need them.
type Guard struct {
	Home home.Home
	Log  *slog.Logger
	// Holders has one for each ledger.
	Holders func() []*Holder
	// Published returns the provider's record of the validator.
	Published func(context.Context) (provider.Validator, error)
	// CheckHome fails if the home is being deleted.
	CheckHome func() error

	mu sync.Mutex
}

// A Holder is one ledger's node.
type Holder struct {
	Ledger    string
	IsRunning func() bool
	Ask       func(context.Context) Use

	// keys are those that it last started with, while it may need them.
	keys []numbered
}

// A Use is what a ledger is seen to need of the keys.
type Use struct {
	// IsOver means that it will never ask for another signature.
	IsOver bool
	// IsKnown means that the node has told the rest: whether it lacks the ledger's key, and how far it has applied updates.
	IsKnown, WrongKey bool
	ProviderHeight    uint64
}

// Keep writes back the needed keys whose files are missing. The caller has seen that no ledger needs the spent ones.
// It fails if a running node would still come back from a restart without a key.
func (g *Guard) Keep(ctx context.Context, spent ...chain.PublicKey) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	holders := g.Holders()
	for _, h := range holders {
		h.keys = slices.DeleteFunc(h.keys, func(held numbered) bool { return slices.Contains(spent, held.key.Public()) })
	}
	if holders = slices.DeleteFunc(holders, func(h *Holder) bool { return len(g.unstored(h)) == 0 }); len(holders) == 0 {
		return nil
	}
	g.forgetSpent(ctx, holders)
	var failure error
	for _, h := range holders {
		for _, key := range g.unstored(h) {
			failure = cmp.Or(failure, g.writeBack(key))
		}
		if lacking := g.unstored(h); len(lacking) > 0 && h.IsRunning() {
			failure = cmp.Or(failure, fmt.Errorf("the signer of %s holds the signing key %v, which it may need and would not find at a restart; "+
				"move aside any other key at %s or above it, and the supervisor writes that one back. "+
				"To give the key up, run `harbor validator hold` and then `harbor validator release`",
				h.Ledger, lacking[0].key.Public(), Path(g.Home, lacking[0].number)))
		}
	}
	return failure
}

// Check is Keep where nobody waits for the answer.
func (g *Guard) Check(ctx context.Context) {
	if err := g.Keep(ctx); err != nil {
		g.Log.Error("A SIGNING KEY IS NOT ON THE DISK: do not stop this validator", "cause", err)
	}
}

// Note comes before a node starts, and remembers the keys that its signer will read.
func (g *Guard) Note(h *Holder) {
	_ = g.Keep(context.Background()) // Check reports a failure, and a node without keys does too.
	g.mu.Lock()
	defer g.mu.Unlock()
	if stored := g.stored(); stored != nil {
		h.keys = stored
	}
}

// Release comes before a node starts with a remote signer.
func (g *Guard) Release(h *Holder) {
	g.mu.Lock()
	defer g.mu.Unlock()
	h.keys = nil
}

// stored returns none if one cannot be read, since a signer then starts with none.
func (g *Guard) stored() []numbered {
	stored, _ := readNewest(Folder(g.Home), home.ReadKey)
	return stored
}

// unstored returns the keys that a node started with, and would not start with now.
func (g *Guard) unstored(h *Holder) []numbered {
	stored := g.stored()
	return slices.DeleteFunc(slices.Clone(h.keys), func(held numbered) bool { return hasKey(stored, held.key.Public()) })
}

// forgetSpent lets go of the keys that ledgers are seen to have done with, so that one which the operator
// has destroyed after a rotation stays destroyed.
func (g *Guard) forgetSpent(ctx context.Context, holders []*Holder) {
	published, unread := g.Published(ctx)
	var asking sync.WaitGroup
	defer asking.Wait()
	for _, h := range holders {
		asking.Go(func() {
			switch use := h.Ask(ctx); {
			case use.IsOver:
				h.keys = nil
			case use.IsKnown && (use.WrongKey || unread == nil && !hasKey(h.keys, published.Key)):
				// One of them may be published at any time, by a rotation or by the validator's registration.
				h.keys = g.notInTheWay(h.keys, published.Key)
			case use.IsKnown && unread == nil && use.ProviderHeight >= published.KeySince:
				// The newest comes first, and one that is newer than the published key awaits its own publication.
				inUse := slices.IndexFunc(h.keys, func(held numbered) bool { return held.key.Public() == published.Key })
				h.keys = h.keys[:inUse+1]
			}
		})
	}
}

// notInTheWay returns the held keys that a node would start with if they were written back. It leaves out one whose
// place the operator has given to another, or that would keep a node from reading the published key.
func (g *Guard) notInTheWay(held []numbered, published chain.PublicKey) (kept []numbered) {
	stored := g.stored()
	for _, key := range held {
		next := stored
		if !slices.ContainsFunc(stored, func(k numbered) bool { return k.number == key.number }) {
			next = append(slices.Clone(stored), key)
			slices.SortFunc(next, func(a, b numbered) int { return cmp.Compare(b.number, a.number) })
			next = next[:min(len(next), keysRead)]
		}
		if hasKey(next, key.key.Public()) && (hasKey(next, published) || !hasKey(stored, published)) {
			kept, stored = append(kept, key), next
		}
	}
	return kept
}

func hasKey(keys []numbered, public chain.PublicKey) bool {
	return slices.ContainsFunc(keys, func(k numbered) bool { return k.key.Public() == public })
}

// writeBack never replaces a key, and leaves no key in a home that is being deleted.
func (g *Guard) writeBack(held numbered) error {
	path := Path(g.Home, held.number)
	if _, err := home.ReadKey(path); errors.Is(err, home.ErrDamagedKey) {
		if err := home.SetAside(path); err != nil {
			return err
		}
	}
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := g.CheckHome(); err != nil {
		return err
	}
	if err := home.WriteKey(path, held.key); err != nil {
		return fmt.Errorf("only the running supervisor holds a signing key, and it cannot be written back: %w", err)
	}
	g.Log.Warn("a signing key that may still be needed was missing or damaged, and has been written back; keep a backup of it", "file", path)
	return nil
}
