package provider

import (
	"cmp"
	"fmt"
	"net/netip"
	"regexp"
	"strconv"
	"strings"

	"harbor/app"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/attendance"
	"harbor/internal/crosschain/provider/history"
	"harbor/internal/crosschain/provider/penalty"
	"harbor/internal/crosschain/provider/stake"
	"harbor/internal/crosschain/provider/validators"
)

// A SigningKey is a validator's key with the proof that its holder agrees to that use.
type SigningKey struct {
	Key   chain.PublicKey `json:"key"`
	Proof chain.Signature `json:"proof"`
}

// ProveKey signs that key is to serve one validator, under one operator, on one network. A founder
// gives the zero hash as the network, whose id does not exist yet.
func ProveKey(key chain.PrivateKey, network chain.Hash, validator string, operator chain.Address) SigningKey {
	return SigningKey{Key: key.Public(), Proof: key.Sign(keyClaim(network, validator, operator))}
}

func keyClaim(network chain.Hash, validator string, operator chain.Address) chain.Hash {
	return chain.KeyClaim("validator", codec.Encode(&struct {
		Network   chain.Hash
		Validator string
		Operator  chain.Address
	}{network, validator, operator}))
}

// Verify checks that the key is sound, and that ProveKey was called with it and these arguments.
func (k SigningKey) Verify(network chain.Hash, validator string, operator chain.Address) error {
	if err := k.Key.CheckStrong(); err != nil {
		return ErrBadKeyProof.Because("%v", err)
	}
	if !k.Key.Verify(keyClaim(network, validator, operator), k.Proof) {
		return ErrBadKeyProof.Because("the signing key has not agreed to serve %s under this operator on this network", validator)
	}
	return nil
}

// A Registration makes the sender the operator of a new validator.
type Registration struct {
	Name string `json:"name" max:"32"`
	SigningKey
	// Address is the host and base port for peers, and API those of the public API, if it has one.
	Address string `json:"address" max:"128"`
	API     string `json:"api,omitempty" max:"128"`
	// Stake is what the operator delegates to it.
	Stake uint64 `json:"stake"`
}

// Check refuses a registration that could never succeed.
func (r Registration) Check() error {
	return cmp.Or(Addresses{r.Name, r.Address, r.API}.Check(), chain.CheckAmount(r.Stake))
}

// Addresses replace both of a validator's addresses.
type Addresses struct {
	Validator string `json:"validator" max:"32"`
	Address   string `json:"address" max:"128"`
	API       string `json:"api,omitempty" max:"128"`
}

// Check refuses addresses that nobody could dial.
func (a Addresses) Check() error {
	if err := cmp.Or(chain.CheckName(a.Validator), CheckAddress(a.Address)); err != nil || a.API == "" {
		return err
	}
	return CheckAddress(a.API)
}

var addressPattern = regexp.MustCompile(`^(?:[A-Za-z0-9][A-Za-z0-9._-]{0,119}|\[[0-9A-Fa-f:.]{2,45}\]):([1-9][0-9]{0,4})$`)

// CheckAddress refuses what is not a host and a base port with room above it for every slot.
func CheckAddress(address string) error {
	if match := addressPattern.FindStringSubmatch(address); match != nil {
		if port, _ := strconv.Atoi(match[1]); port <= chain.MaxBasePort {
			return nil
		}
	}
	return fmt.Errorf("address %.140q must be a host and a port from 1 to %d, such as node.example.org:26600", address, chain.MaxBasePort)
}

// CheckHosts refuses an address whose host is in brackets and is no IPv6 address, of which no URL can be
// made. CheckAddress lets that pass, as blocks from before chain.StrictRules may hold one.
func CheckHosts(addresses ...string) error {
	for _, address := range addresses {
		if _, err := netip.ParseAddrPort(address); err != nil && strings.HasPrefix(address, "[") {
			return fmt.Errorf("address %.140q must have an IPv6 address in its brackets, such as [2001:db8::1]:26600", address)
		}
	}
	return nil
}

func checkPublished(c *app.Context, addresses ...string) error {
	if err := CheckHosts(addresses...); err != nil && c.Rules >= chain.StrictRules {
		return app.ErrInvalid.Because("%v", err)
	}
	return nil
}

// A KeyRotation gives a validator a new signing key.
type KeyRotation struct {
	Validator string `json:"validator" max:"32"`
	SigningKey
}

// Check refuses a rotation for a name that no validator could have.
func (r KeyRotation) Check() error { return chain.CheckName(r.Validator) }

// A ValidatorName names one validator.
type ValidatorName struct {
	Validator string `json:"validator" max:"32"`
}

// Check refuses a name that no validator could have.
func (n ValidatorName) Check() error { return chain.CheckName(n.Validator) }

// Register adds a validator, whose name and signing key nobody may have used before.
var Register = app.NewOperation("register", func(c *app.Context, r Registration) error {
	v, err := register(c, c.Sender, &r)
	if err != nil {
		return err
	}
	c.Emit(chain.Event{Kind: EventRegister, From: c.Sender, Subject: v.Name})
	return stake.Delegate(c, v, r.Stake)
})

func register(c *app.Context, operator chain.Address, r *Registration) (*validators.Record, error) {
	if err := checkPublished(c, r.Address, r.API); err != nil {
		return nil, err
	}
	v := &validators.Record{Name: r.Name, Operator: operator, Key: r.Key, Address: r.Address, API: r.API}
	if err := validators.Register(c, v); err != nil {
		return nil, err
	}
	return v, r.verifyFor(c, v)
}

// keyProofWork is what checking a key and its proof costs, in the units of app.TxWork.
const keyProofWork = 150

func (k SigningKey) verifyFor(c *app.Context, v *validators.Record) error {
	c.Spend(keyProofWork)
	return k.Verify(c.Network, v.Name, v.Operator)
}

// Update moves a validator to new addresses. Even a banned one may, since a consumer that lags can
// still need its votes.
var Update = app.NewOperation("update", func(c *app.Context, a Addresses) error {
	v, err := operated(c, a.Validator)
	if err := cmp.Or(err, checkPublished(c, a.Address, a.API)); err != nil {
		return err
	}
	v.Change(c, func() { v.Address, v.API = a.Address, a.API })
	c.Emit(chain.Event{Kind: EventUpdate, From: c.Sender, Subject: v.Name})
	return nil
}).Vital()

// RotateKey changes a validator's signing key. Each ledger needs the old one until its P reaches
// this block, and what the old one signed stays the validator's offence.
var RotateKey = app.NewOperation("rotate-key", func(c *app.Context, r KeyRotation) error {
	v, err := operated(c, r.Validator)
	if err != nil {
		return err
	}
	// Every key is kept for ever, so only a seat's first rotation since the horizon is vital.
	if c.Rules >= chain.AssetRules && (!v.Seated || v.KeySince > history.Horizon(c)) {
		c.WaiveVital()
	}
	if err := v.RotateKey(c, r.Key); err != nil {
		return err
	}
	c.Emit(chain.Event{Kind: EventRotateKey, From: c.Sender, Subject: v.Name})
	return r.verifyFor(c, v)
}).Vital()

// Leave takes a validator out of the running for good. Its stake stays until its holders move it.
var Leave = app.NewOperation("leave", func(c *app.Context, n ValidatorName) error {
	v, err := operated(c, n.Validator)
	if err != nil {
		return err
	}
	return keepingOne(c, v, func() error {
		if err := checkNotGone(v); err != nil {
			return err
		}
		v.Change(c, func() { v.Left = true })
		c.Emit(chain.Event{Kind: EventLeave, From: c.Sender, Subject: v.Name})
		return nil
	})
}).Vital()

// Unjail returns a validator that was jailed for downtime, once its slash is collected.
var Unjail = app.NewOperation("unjail", func(c *app.Context, n ValidatorName) error {
	v, err := operated(c, n.Validator)
	if err != nil {
		return err
	}
	if err := checkNotGone(v); err != nil {
		return err
	}
	if err := penalty.Unjail(c, v); err != nil {
		return err
	}
	attendance.NoteReturn(c, v.Name, c.Height)
	return nil
}).Vital()

// operated returns a validator if the sender is its operator.
func operated(c *app.Context, name string) (*validators.Record, error) {
	v, err := validators.Named(c, name)
	if err == nil && v.Operator != c.Sender {
		return nil, ErrNotOperator.Because("only %v, the operator of %s, may do that", v.Operator, name)
	}
	return v, err
}
