package signerhost

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"harbor/chain"
	"harbor/client"
	"harbor/client/staking"
	"harbor/internal/host/home"
	"harbor/internal/host/inquiry"
	"harbor/internal/host/signingkeys"
)

// A keyring holds the signing keys, the newest first.
type keyring struct {
	home       home.Home
	passphrase string
	keys       atomic.Pointer[[]chain.PrivateKey]
	adding     sync.Mutex
}

func (k *keyring) private() []chain.PrivateKey { return *k.keys.Load() }

// add makes the next key. The signer holds two, so it checks for itself that the one which goes is not in use.
// Otherwise a host could silence the validator on every ledger by asking twice.
func (k *keyring) add() (chain.PublicKey, error) {
	k.adding.Lock()
	defer k.adding.Unlock()
	held, next := k.private(), chain.NewPrivateKey()
	if len(held) > 1 {
		if err := k.checkUnpublished(held[1].Public()); err != nil {
			return chain.PublicKey{}, err
		}
	}
	if err := signingkeys.AddSealed(k.home, next, k.passphrase); err != nil {
		return chain.PublicKey{}, err
	}
	k.keys.Store(&[]chain.PrivateKey{next, held[0]})
	return next.Public(), nil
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
