package sandbox

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/sandbox/abi"
)

func TestAModuleSeesTheIssuerTheFrozenAndHarborsOwnAccounts(t *testing.T) {
	module, alice, bob := compiled(t).Application, ledgertest.Address("alice"), ledgertest.Address("bob")
	n := ledgertest.New(t, ledgertest.Config{Consumers: []string{"one"}, Application: module, Issues: map[string]app.Issue{"one": {Issuer: alice, Symbol: "USD", Cap: chain.MaxAmount}}})
	n.Step()
	l := n.Consumer("one")
	l.Send("alice", app.Freeze.With(app.Freezing{Account: bob, Frozen: true}))
	n.Step()
	for account, want := range map[chain.Address]string{alice: `"true false false"`, bob: `"false true false"`, chain.FeePool: `"false false true"`} {
		request, err := json.Marshal(account)
		require.NoError(t, err)
		l.Read(app.Namespace, func(v *app.View) {
			answer, err := module.Query("standing").AnswerJSON(v, request)
			require.NoError(t, err)
			require.Equal(t, want, string(answer))
		})
	}
}

func TestAModuleSeesAStandstill(t *testing.T) {
	module, alice, bob := compiled(t).Application, ledgertest.Address("alice"), ledgertest.Address("bob")
	n := ledgertest.New(t, ledgertest.Config{Consumers: []string{"one"}, Application: module, Issues: map[string]app.Issue{"one": {Issuer: alice, Symbol: "USD", Cap: chain.MaxAmount}}})
	n.Step()
	l := n.Consumer("one")
	l.Send("alice", app.Freeze.With(app.Freezing{Account: bob, Frozen: true}))
	n.Run(3 * chain.Second)
	for account, want := range map[chain.Address]string{alice: "false", bob: "true"} {
		l.Read(app.Namespace, func(v *app.View) {
			answer, err := module.Query("standstill").AnswerJSON(v, fmt.Appendf(nil, "%q", account))
			require.NoError(t, err)
			require.Equal(t, want, string(answer))
		})
	}
}

func TestTheReadsOfVersionSixFailUnderOlderRules(t *testing.T) {
	for _, call := range []abi.Call{abi.GetOfBank, abi.SeekOfBank, abi.IsHarbors} {
		for rules, want := range map[uint32]error{chain.ProvenRules: errMisuse, chain.GuardedRules: nil} {
			v := app.NewView(emptyState{}, app.Namespace, app.Moment{Rules: rules})
			_, err := compiled(t).Application.Query("slip").AnswerJSON(v, fmt.Appendf(nil, `{"Name": "raw", "Call": %d}`, call))
			require.Equal(t, want, err)
		}
	}
}
