package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/storage/state"
)

func founding(validators int) provider.Founding {
	f := provider.Founding{Time: ledgertest.Epoch, Settings: ledgertest.Settings()}
	for i := range validators {
		name := ledgertest.Validator(i)
		f.Validators = append(f.Validators, provider.NewFounder(name, ledgertest.Address(name), ledgertest.SigningKey(name), "node.example:7000", "", 1000))
	}
	return f
}

func fundedStore(t *testing.T, f provider.Founding) *state.Draft {
	draft := state.New().Draft()
	for _, founder := range f.Validators {
		require.NoError(t, app.Fund(draft, founder.Operator, founder.Stake))
	}
	return draft
}

func TestTheApplicationIsWellFormed(t *testing.T) { require.NoError(t, provider.Application.Check()) }

func TestAFlawedFoundingIsRefusedWithItsCause(t *testing.T) {
	quill := provider.NewLedger{Name: "quill", Terms: chain.Terms{Application: "payments", Version: 1}}
	for want, flaw := range map[string]func(*provider.Founding){
		"at least one validator": func(f *provider.Founding) { f.Validators = nil },
		"no time":                func(f *provider.Founding) { f.Time = 0 },
		"was a validator named":  func(f *provider.Founding) { f.Validators = append(f.Validators, f.Validators[0]) },
		"has not agreed":         func(f *provider.Founding) { f.Validators[1].Operator = ledgertest.Address("v0") },
		"holds 1000, not 1001":   func(f *provider.Founding) { f.Validators[1].Stake++ },
		"a host and a port":      func(f *provider.Founding) { f.Validators[1].Address = "nowhere" },
		"no such validator": func(f *provider.Founding) {
			f.Delegations = []provider.FoundingDelegation{{Validator: "v9", Amount: 1}}
		},
		"amount 0":               func(f *provider.Founding) { f.Delegations = []provider.FoundingDelegation{{Validator: "v1"}} },
		"named quill is running": func(f *provider.Founding) { f.Consumers = []provider.NewLedger{quill, quill} },
	} {
		f := founding(2)
		store := fundedStore(t, f)
		flaw(&f)
		_, err := provider.Found(store, f)
		require.ErrorContains(t, err, want)
	}
}

func TestAProviderDoesNotStartFromAStateThatWasNotFoundedWithItsGenesis(t *testing.T) {
	f := founding(2)
	genesis, err := provider.Found(fundedStore(t, f), f)
	require.NoError(t, err)
	unfounded := state.New()
	genesis.FirstState = unfounded.Root()
	_, err = ledger.Start(ledger.Rules{Role: provider.NewRole(), Application: provider.Application}, genesis, unfounded)
	require.ErrorContains(t, err, "not founded")
}
