package verify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
	"harbor/internal/storage/state"
)

func TestANodeCannotChooseTheVersionsThatAQueryRunsUnder(t *testing.T) {
	tree, account := state.New(), chain.Address{1}
	draft := tree.Draft()
	require.NoError(t, app.Fund(draft, account, 5))
	app.SetRules(draft, chain.StrictRules)
	draft.Set([]byte("c/progress/"), []byte{1}, nil)
	draft.Commit()
	version := tree.Pin()
	defer version.Release()
	header, recorder := &chain.Header{Domain: chain.Domain{Ledger: 1}, State: version.Root()}, version.Record()
	run := func(query app.AnyQuery) (uint32, error) {
		o, err := runOverProof(header, &harborv1.QueryResponse{Proof: recorder.Proof(), AnswerJson: "4"}, query, nil, func(v *app.View) (uint32, error) { return v.Rules, nil })
		return o.Value, err
	}
	own := app.NewQuery("own", func(*app.View, struct{}) (bool, error) { return true, nil })

	app.NewView(recorder, app.Namespace, app.Moment{Rules: 1}).Balance(account)
	_, err := run(app.Balance)
	require.ErrorContains(t, err, "lacks the version of the rules")

	app.RulesOf(recorder)
	proven, err := run(app.Balance)
	require.NoError(t, err)
	require.Equal(t, chain.StrictRules, proven)
	held, err := runOverProof(header, &harborv1.QueryResponse{Proof: recorder.Proof()}, app.Balance, nil, func(v *app.View) (uint64, error) { return v.Balance(account), nil })
	require.NoError(t, err)
	require.EqualValues(t, 5, held.Value)
	_, err = run(own)
	require.ErrorContains(t, err, "lacks the version of the application")
}
