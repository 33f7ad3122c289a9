package verdict

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

// joinedAndLeft returns the record of a provider on which late registers in block 2, and v1 leaves in block 3.
func joinedAndLeft(t *testing.T, statusOfLeaver string) *Evidence {
	n := ledgertest.New(t, ledgertest.Config{})
	n.Step()
	proof := provider.ProveKey(ledgertest.SigningKey("late"), n.Provider.Genesis.Network, "late", ledgertest.Address("alice"))
	n.Do("alice", provider.Register.With(provider.Registration{Name: "late", SigningKey: proof, Address: "late:26000", Stake: 300}))
	n.Do("v1", provider.Leave.With(provider.ValidatorName{Validator: "v1"}))
	n.Step()
	e := providersRecord(t, n)
	roster := fmt.Sprintf(`{"validators":[{"name":"late","stake":300,"status":"active"},{"name":"v1","stake":%d,"status":%q}]}`,
		n.Provider.Genesis.Validators[1].Power, statusOfLeaver)
	e.reads = []read{{name: "validators", height: 4, answer: roster}}
	return e
}

func TestValidatorsMayRegisterAndLeaveAndTheSetMustFollow(t *testing.T) {
	violations := func(e *Evidence) string { return strings.Join(e.apply((*Evidence).powerIsStake).violations, "\n") }
	require.Empty(t, violations(joinedAndLeft(t, "left")))
	require.Contains(t, violations(joinedAndLeft(t, "active")), "showed v1 as active")

	for want, doctor := range map[string]func([]chain.Validator) []chain.Validator{
		"late lacks the seat": func(members []chain.Validator) []chain.Validator {
			return slices.DeleteFunc(members, func(m chain.Validator) bool { return m.Name == "late" })
		},
		"v1 has left and has a seat": func(members []chain.Validator) []chain.Validator { return append(members, chain.Validator{Name: "v1"}) },
	} {
		e := joinedAndLeft(t, "left")
		signers := e.provider().at(4).Signers
		e.sets[signers] = doctor(slices.Clone(e.sets[signers]))
		require.Contains(t, violations(e), want)
	}
}

func TestARegistrationSpendsItsStake(t *testing.T) {
	var w forecast
	w.funds = 1000
	new(accounts).step(&w, joinedAndLeft(t, "left").provider().at(2).txs[0].Operations[0], 2)
	require.EqualValues(t, 300, w.spent)
}
