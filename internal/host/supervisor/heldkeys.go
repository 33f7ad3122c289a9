package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/home"
)

// A node's signer reads the keys once, so it may hold the last copy of one whose file has gone. Ending that
// node would stop for good any ledger that needs the validator's vote. So the supervisor remembers the keys that
// each node started with, for as long as its ledger may need them, and writes back a file that is missing or damaged.

// KeepKeys has the supervisor write back each signing key that is missing from the home and still needed.
// The caller has seen that no ledger needs the spent ones.
func (c Control) KeepKeys(ctx context.Context, spent ...chain.PublicKey) error {
	return c.order(ctx, "keep-keys", controlRequest{Keys: spent})
}

// keepKeys writes back the needed keys whose files are missing. It fails if a running node would still
// come back from a restart without one.
func (s *supervisor) keepKeys(ctx context.Context, spent ...chain.PublicKey) error {
	s.keeping.Lock()
	defer s.keeping.Unlock()
	for _, l := range s.all() {
		l.keys = slices.DeleteFunc(l.keys, func(held signingKey) bool { return slices.Contains(spent, held.key.Public()) })
	}
	ledgers := slices.DeleteFunc(s.all(), func(l *ledger) bool { return len(s.unstored(l)) == 0 })
	if len(ledgers) == 0 {
		return nil
	}
	s.forgetSpentKeys(ctx, ledgers)
	var failure error
	for _, l := range ledgers {
		for _, key := range s.unstored(l) {
			failure = cmp.Or(failure, s.writeBack(key))
		}
		if lacking := s.unstored(l); len(lacking) > 0 && l.state().process != nil {
			failure = cmp.Or(failure, fmt.Errorf("the signer of %s holds the signing key %v, which it may need and would not find at a restart; "+
				"move aside any other key at %s or above it, and the supervisor writes that one back. "+
				"To give the key up, run `harbor validator hold` and then `harbor validator release`",
				l.genesis.Name, lacking[0].key.Public(), signingKeyPath(s.Home, lacking[0].number)))
		}
	}
	return failure
}

// unstored returns the keys that a ledger's node started with, and would not start with now.
func (s *supervisor) unstored(l *ledger) []signingKey {
	stored, _ := readSigningKeys(s.Home) // A node starts with none of them if one cannot be read.
	return slices.DeleteFunc(slices.Clone(l.keys), func(held signingKey) bool { return hasKey(stored, held.key.Public()) })
}

// forgetSpentKeys lets go of the keys that ledgers are seen to have done with, so that one which the operator
// has destroyed after a rotation stays destroyed.
func (s *supervisor) forgetSpentKeys(ctx context.Context, ledgers []*ledger) {
	published, unread := s.published(ctx)
	_ = each(ledgers, func(_ int, l *ledger) error {
		state, isRetired := l.state(), l.retired.Load() != nil
		switch report := state.process.ask(ctx); {
		case (isRetired || report != nil && report.Ended) && !report.owesClosing(state, isRetired, l.isSettled()):
			l.keys = nil
		case report != nil && (report.WrongKey || unread == nil && !hasKey(l.keys, published.Key)):
			// One of them may be published at any time, by a rotation or by the validator's registration.
			l.keys = s.notInTheWay(l.keys, published.Key)
		case report != nil && unread == nil && report.ProviderHeight >= published.KeySince:
			// The newest comes first, and one that is newer than the published key awaits its own publication.
			inUse := slices.IndexFunc(l.keys, func(held signingKey) bool { return held.key.Public() == published.Key })
			l.keys = l.keys[:inUse+1]
		}
		return nil
	})
}

// notInTheWay returns the held keys that a node would start with if they were written back. It leaves out one whose
// place the operator has given to another, or that would keep a node from reading the published key.
func (s *supervisor) notInTheWay(held []signingKey, published chain.PublicKey) (kept []signingKey) {
	stored, _ := readSigningKeys(s.Home)
	for _, key := range held {
		next := stored
		if !slices.ContainsFunc(stored, func(k signingKey) bool { return k.number == key.number }) {
			next = append(slices.Clone(stored), key)
			slices.SortFunc(next, func(a, b signingKey) int { return cmp.Compare(b.number, a.number) })
			next = next[:min(len(next), keysRead)]
		}
		if hasKey(next, key.key.Public()) && (hasKey(next, published) || !hasKey(stored, published)) {
			kept, stored = append(kept, key), next
		}
	}
	return kept
}

func hasKey(keys []signingKey, public chain.PublicKey) bool {
	return slices.ContainsFunc(keys, func(k signingKey) bool { return k.key.Public() == public })
}

// published is self, if the provider's node answers at once.
func (s *supervisor) published(ctx context.Context) (provider.Validator, error) {
	c, err := s.connect()
	if err != nil {
		return provider.Validator{}, err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, 2*askTimeout)
	defer cancel()
	self, err := s.self(ctx, c)
	return self.Validator, err
}

// writeBack never replaces a key, and leaves no key in a home that is being deleted.
func (s *supervisor) writeBack(held signingKey) error {
	path := signingKeyPath(s.Home, held.number)
	if _, err := home.ReadKey(path); errors.Is(err, home.ErrDamagedKey) {
		if err := setAside(path); err != nil {
			return err
		}
	}
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if _, err := os.Stat(ConfigPath(s.Home)); err != nil {
		return err
	}
	if err := home.WriteKey(path, held.key); err != nil {
		return fmt.Errorf("only the running supervisor holds a signing key, and it cannot be written back: %w", err)
	}
	s.Log.Warn("a signing key that may still be needed was missing or damaged, and has been written back; keep a backup of it", "file", path)
	return nil
}

// noteKeys comes before a node starts, and remembers the keys that it will read.
func (s *supervisor) noteKeys(l *ledger) {
	_ = s.keepKeys(context.Background()) // The watch reports a failure, and a node without keys does too.
	s.keeping.Lock()
	defer s.keeping.Unlock()
	if stored, err := readSigningKeys(s.Home); err == nil {
		l.keys = stored
	}
}

// guardKeys is keepKeys where nobody waits for the answer.
func (s *supervisor) guardKeys(ctx context.Context) {
	if err := s.keepKeys(ctx); err != nil {
		s.Log.Error("A SIGNING KEY IS NOT ON THE DISK: do not stop this validator", "cause", err)
	}
}
