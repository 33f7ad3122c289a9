package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/storage/state"
)

func TestANodeCannotChooseTheRulesThatAQueryRunsUnder(t *testing.T) {
	tree, account := state.New(), chain.Address{1}
	draft := tree.Draft()
	require.NoError(t, app.Fund(draft, account, 5))
	app.SetRules(draft, 2)
	draft.Commit()
	version := tree.Pin()
	defer version.Release()
	header, recorder := &chain.Header{State: version.Root()}, version.Record()
	balance := func(v *app.View) (uint64, error) { return v.Balance(account), nil }
	rules := func(v *app.View) (uint32, error) { return v.Rules, nil }

	app.NewView(recorder, app.Namespace, app.Moment{Rules: 1}).Balance(account)
	held, err := runOverProof(header, recorder.Proof(), "balance", balance)
	require.NoError(t, err)
	require.EqualValues(t, 5, held.Value)
	_, err = runOverProof(header, recorder.Proof(), "rules", rules)
	require.ErrorContains(t, err, "lacks the version of the rules")

	app.RulesOf(recorder)
	proven, err := runOverProof(header, recorder.Proof(), "rules", rules)
	require.NoError(t, err)
	require.EqualValues(t, 2, proven.Value)
}
