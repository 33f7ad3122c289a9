package load

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
)

// The values of Config.Signers. Without one, each account signs with its own key.
const (
	BySession = "session"
	ByTwoKeys = "two-keys"
	ByPasskey = "passkey"
)

// enrolledAccounts is how many accounts such a load uses, since each must first be given its keys.
const enrolledAccounts = 1000

// A keyring has one account's further keys, by the value of Config.Signers that uses them.
type keyring map[string][]client.Signer

func keyringOf(own chain.PrivateKey) (keyring, error) {
	derive := func(purpose string) [32]byte {
		seed := own.Seed()
		return sha256.Sum256(append(seed[:], purpose...))
	}
	secret := derive(ByPasskey)
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), secret[:])
	if err != nil {
		return nil, err
	}
	public, err := key.PublicKey.Bytes()
	return keyring{
		BySession: {chain.KeyFromSeed(derive(BySession))},
		ByTwoKeys: {own, chain.KeyFromSeed(derive(ByTwoKeys))},
		ByPasskey: {passkey{key, public}},
	}, err
}

// enrolment keeps the threshold at one, so that the account's own key still serves a later load. Checking costs the same.
func (k keyring) enrolment(ledger chain.LedgerID, operations []string) []chain.Operation {
	keychain := app.Keychain{Threshold: 1}
	for _, key := range slices.Concat(k[ByTwoKeys], k[ByPasskey]) {
		keychain.Keys = append(keychain.Keys, chain.AddressOf(key.AccountKey()))
	}
	return []chain.Operation{app.SetKeys.With(keychain), app.Grant.With(app.Session{
		Key: chain.AddressOf(k[BySession][0].AccountKey()), Until: chain.EndOfTime - 1,
		Operations: operations, Budgets: []app.Budget{{Asset: ledger, Amount: chain.MaxAmount}},
	})}
}

// sessionOperations are all that the mixes send.
var sessionOperations = []string{
	"pay", "harbor-send", "mint", "give", "sell", "buy", "cancel", "burn", "deposit", "withdraw", "borrow", "repay", "liquidate", "delegate", "undelegate", "redelegate",
}

// enrol gives this share of each target's accounts their further keys, and returns those of all shares.
func (c *Config) enrol(ctx context.Context) (map[chain.Address]keyring, error) {
	keyrings := map[chain.Address]keyring{}
	c.Targets = slices.Clone(c.Targets)
	for i := range c.Targets {
		target := &c.Targets[i]
		target.Accounts = target.Accounts.first(min(target.Accounts.Len(), enrolledAccounts))
		if err := c.enrolOn(ctx, target, keyrings); err != nil {
			return nil, fmt.Errorf("the accounts on %s did not get their keys: %w", target.Ledger.Name(), err)
		}
	}
	return keyrings, nil
}

func (c *Config) enrolOn(ctx context.Context, target *Target, keyrings map[chain.Address]keyring) (err error) {
	sender, domain := target.Ledger.NewSender(client.SenderOptions{Persist: true, Unchecked: true}), target.Ledger.Domain()
	defer sender.Close()
	defer context.AfterFunc(ctx, sender.Close)()
	var sendings []client.Sending
	outcomes := make(chan error, enrolledAccounts)
	done := func(receipt *client.Receipt, err error) {
		if err == nil && !receipt.Succeeded() {
			err = fmt.Errorf("a transaction failed (%s)", receipt.Failure)
		}
		outcomes <- err
	}
	for i := range target.Accounts.Len() {
		key := target.Accounts.derive(i)
		if keyrings[key.Address()], err = keyringOf(key); err != nil {
			return err
		}
		if i%c.Shares == c.Share {
			tx, err := client.Sign(domain, key, client.Draft{Operations: keyrings[key.Address()].enrolment(domain.Ledger, sessionOperations), MaxFee: chain.MaxAmount})
			if err != nil {
				return err
			}
			sendings = append(sendings, client.Sending{Tx: tx, Entry: i, Done: done})
		}
	}
	sender.SendAll(sendings)
	for range sendings {
		if err := <-outcomes; err != nil {
			return err
		}
	}
	return nil
}

// signAll signs as the load's configuration says.
func (d *driver) signAll(orders []order) (txs []*chain.Tx, err error) {
	if d.run.config.Signers == "" && d.target.Accounts.areDisposable {
		return signQuickly(d.target.Ledger.Domain().Network, orders)
	}
	txs = make([]*chain.Tx, len(orders))
	for i := 0; i < len(orders) && err == nil; i++ {
		txs[i], err = d.signAs(orders[i].sender, orders[i].body)
	}
	return txs, err
}

func (d *driver) signAs(sender *Account, body chain.TxBody) (*chain.Tx, error) {
	r, accounts, domain := d.run, d.target.Accounts, d.target.Ledger.Domain()
	if r.config.Signers == "" {
		return chain.SignTx(domain.Network, accounts.derive(sender.index), body)
	}
	tx, err := chain.NewTx(domain.Network, chain.AccountSigner(sender.Address), body)
	if err != nil {
		return nil, err
	}
	return client.Cosign(context.Background(), tx, chain.AsSender, r.keyrings[sender.Address][r.config.Signers]...)
}

// A passkey signs as a browser and its authenticator do.
type passkey struct {
	private *ecdsa.PrivateKey
	public  chain.AccountKey
}

func (p passkey) AccountKey() chain.AccountKey { return p.public }

func (p passkey) Seal(_ context.Context, digest chain.Hash) (chain.Seal, error) {
	const presentAndVerified = 5
	site := sha256.Sum256([]byte("game.example"))
	a := &chain.Assertion{
		Authenticator: append(site[:], presentAndVerified, 0, 0, 0, 0),
		Client: fmt.Appendf(nil, `{"type":"webauthn.get","challenge":%q,"origin":"https://game.example","crossOrigin":false}`,
			base64.RawURLEncoding.EncodeToString(digest[:])),
	}
	ofClient := sha256.Sum256(a.Client)
	message := sha256.Sum256(slices.Concat(a.Authenticator, ofClient[:]))
	seal := chain.Seal{Key: p.public, Assertion: a}
	r, s, err := ecdsa.Sign(rand.Reader, p.private, message[:])
	if half := len(seal.Signature) / 2; err == nil {
		r.FillBytes(seal.Signature[:half])
		s.FillBytes(seal.Signature[half:])
	}
	return seal, err
}
