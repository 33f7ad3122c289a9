package signerhost

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"harbor/chain"
	"harbor/client"
	"harbor/client/staking"
	"harbor/internal/host/home"
	"harbor/internal/host/inquiry"
	"harbor/internal/host/signed"
	"harbor/internal/host/signingkeys"
	"harbor/internal/signer"
)

// A keyring holds the signing keys, the newest first.
type keyring struct {
	home       home.Home
	passphrase string
	keys       atomic.Pointer[[]chain.PrivateKey]

	// changing guards the rest.
	changing sync.Mutex
	spares   signingkeys.Spares
	// isUnstored means that a key's file could not be written back, and that this has been logged.
	isUnstored bool
}

func newKeyring(options Options) (*keyring, error) {
	k := &keyring{home: options.Home, passphrase: options.Passphrase, spares: signingkeys.Spares{Home: options.Home, Passphrase: options.Passphrase}}
	return k, k.hold(options.Keys)
}

func (k *keyring) hold(keys []chain.PrivateKey) error {
	k.keys.Store(&keys)
	return k.spares.Hold(keys)
}

// mend writes back a key whose last copy may be in this process.
func (k *keyring) mend(log *slog.Logger) {
	k.changing.Lock()
	defer k.changing.Unlock()
	mended, err := k.spares.Mend(k.isSpent)
	for _, path := range mended {
		if signingkeys.IsReplaced(path) {
			log.Warn("another key has taken a signing key's place, and the next start will use it; if that is a mistake, rename this file back", "file", path)
			continue
		}
		log.Warn("a signing key that may still be needed was missing or damaged, and has been written back; keep a backup of it", "file", path)
	}
	if err != nil && !k.isUnstored {
		log.Error("A SIGNING KEY IS NOT ON THE DISK: do not stop this signer", "cause", err)
	}
	k.isUnstored = err != nil
}

func (k *keyring) isSpent(key chain.PublicKey) bool {
	ledgers, err := Recorded(k.home)
	mayNeed := func(genesis *chain.Genesis) bool {
		return signer.MayNeed(signed.Folder(k.home, genesis.Ledger), key) && !k.hasEnded(genesis.Ledger)
	}
	return key != k.private()[0].Public() && err == nil && !slices.ContainsFunc(ledgers, mayNeed) && k.checkUnpublished(key) == nil
}

// hasEnded reports whether the provider is seen to have settled a ledger's last block. Its record seats its last key for ever.
func (k *keyring) hasEnded(ledger chain.LedgerID) (isSettled bool) {
	if ledger == chain.ProviderID {
		return false
	}
	err := inquiry.Ask(k.home, func(ctx context.Context, c *client.Client) error {
		lineage, err := client.Query(ctx, c.Provider(), staking.LineageQuery, staking.LedgerRequest{ID: ledger})
		isSettled = err == nil && (lineage.Value.End != nil || lineage.Value.Successor != nil)
		return err
	})
	return err == nil && isSettled
}

func (k *keyring) private() []chain.PrivateKey { return *k.keys.Load() }

// add makes the next key. The signer holds two, so it checks for itself that the one which goes is not in use.
// Otherwise a host could silence the validator on every ledger by asking twice.
func (k *keyring) add() (chain.PublicKey, error) {
	k.changing.Lock()
	defer k.changing.Unlock()
	held, next := k.private(), chain.NewPrivateKey()
	if len(held) > 1 {
		if err := k.checkUnpublished(held[1].Public()); err != nil {
			return chain.PublicKey{}, err
		}
	}
	if err := signingkeys.AddSealed(k.home, next, k.passphrase); err != nil {
		return chain.PublicKey{}, err
	}
	return next.Public(), k.hold([]chain.PrivateKey{next, held[0]})
}

func (k *keyring) checkUnpublished(key chain.PublicKey) error {
	return inquiry.Ask(k.home, func(ctx context.Context, c *client.Client) error {
		validators, err := staking.Validators(ctx, c.Provider())
		if slices.ContainsFunc(validators, func(v staking.Validator) bool { return v.Key == key }) {
			return fmt.Errorf("a new key would push out %v, which is the published one", key)
		}
		return err
	})
}
