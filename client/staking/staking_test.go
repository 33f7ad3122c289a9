package staking_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/client/staking"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

func TestStakeIsDelegatedAndReadBackVerified(t *testing.T) {
	network := servertest.New(t, 0)
	node, checkpoint := network.Serve("provider"), network.Checkpoint()
	network.Run()
	c, err := client.New(client.Profile{Network: checkpoint.Network, Checkpoint: checkpoint, Providers: []string{node.URL}}, client.Options{})
	require.NoError(t, err)
	defer c.Close()
	ctx, provider, alice := t.Context(), c.Provider(), ledgertest.Key("alice")
	failureOf := func(operation chain.Operation) string {
		tx, err := provider.Sign(ctx, alice, client.Draft{Operations: []chain.Operation{operation}})
		require.NoError(t, err)
		receipt, err := provider.Send(ctx, tx)
		require.NoError(t, err)
		return receipt.Failure
	}

	validators, err := staking.Validators(ctx, provider)
	require.NoError(t, err)
	name := validators[0].Name
	require.Empty(t, failureOf(staking.Delegate.With(staking.StakeChange{Validator: name, Amount: 10})))
	require.Equal(t, app.FailureCode(staking.ErrInsufficientStake), failureOf(staking.Undelegate.With(staking.StakeChange{Validator: name, Amount: 11})))

	stake, err := client.Query(ctx, provider, staking.StakeQuery, staking.StakeRequest{Account: alice.Address()})
	require.NoError(t, err)
	require.Equal(t, []staking.Delegation{{Validator: name, Amount: 10}}, stake.Value.Delegations)
}

func TestEveryOperationAndQueryAndEveryTypeInOneHasAPublicName(t *testing.T) {
	declared := map[string]bool{}
	for _, name := range []string{"modules.go", "queries.go", "staking.go", "validators.go"} {
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.SkipObjectResolution)
		require.NoError(t, err)
		ast.Inspect(file, func(node ast.Node) bool {
			switch spec := node.(type) {
			case *ast.TypeSpec:
				declared[strings.ToLower(spec.Name.Name)] = true
			case *ast.ValueSpec:
				declared[strings.ToLower(spec.Names[0].Name)] = true
			}
			return true
		})
	}
	// A Deadline is called a Point where it is defined.
	declared["point"] = declared["deadline"]

	var visit func(reflect.Type)
	visit = func(kind reflect.Type) {
		switch {
		case kind.Kind() == reflect.Pointer || kind.Kind() == reflect.Slice:
			visit(kind.Elem())
		case strings.HasPrefix(kind.PkgPath(), "harbor/internal/"):
			require.True(t, declared[strings.ToLower(kind.Name())], "%v has no public name", kind)
			for field := range kind.Fields() {
				visit(field.Type)
			}
		}
	}
	for _, operation := range staking.Application.Operations {
		require.True(t, declared[strings.ReplaceAll(operation.Kind(), "-", "")], "the operation %s has no public name", operation.Kind())
		visit(reflect.ValueOf(operation).MethodByName("With").Type().In(0))
	}
	for _, query := range staking.Application.Queries {
		require.True(t, declared[strings.ReplaceAll(query.Name(), "-", "")+"query"], "the query %s has no public name", query.Name())
		answer := reflect.ValueOf(query).MethodByName("Answer").Type()
		visit(answer.In(1))
		visit(answer.Out(0))
	}
}
