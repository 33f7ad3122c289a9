package provider_test

import (
	"testing"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

func beforeStrictRules(c *ledgertest.Config) { c.Rules = chain.FairRules }

func TestBracketsThatHoldNoIPv6AddressAreRefusedOnlyUnderTheStrictRules(t *testing.T) {
	w, old := newWorld(t, consumers()), foundWorld(t, consumers(), beforeStrictRules)
	for _, addresses := range []provider.Addresses{
		{Validator: "v0", Address: "[::1]:26000", API: "[:1]:26100"},
		{Validator: "v0", Address: "[10.0.0.1]:26000"},
	} {
		w.requireFails(app.ErrInvalid, "v0", provider.Update.With(addresses))
		old.Do("v0", provider.Update.With(addresses))
	}
	w.Do("v0", provider.Update.With(provider.Addresses{Validator: "v0", Address: "[::1]:26000", API: "[2001:db8::1]:26100"}))

	key := provider.ProveKey(ledgertest.SigningKey("centre"), w.Provider.Genesis.Network, "centre", ledgertest.Address("alice"))
	w.requireFails(app.ErrInvalid, "alice", provider.Register.With(provider.Registration{
		Name: "centre", SigningKey: key, Address: "[::1]:26000", API: "[:1]:26100", Stake: 1,
	}))
}
