package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

var usedCodes, usersOfCodes = app.NewMap[string, bool]("used"), app.NewMap[string, chain.Address]("used-by")

var redeem = app.NewOperation("redeem", func(c *app.Context, code string) error {
	if c.Version >= 2 {
		usersOfCodes.Set(c, code, c.Sender)
	} else {
		usedCodes.Set(c, code, true)
	}
	return nil
})

// vouchers returns an application as its builder had it at a version.
func vouchers(version uint32) (*app.Application, *app.Query[string, bool]) {
	used := app.NewQuery("used", func(v *app.View, code string) (bool, error) {
		return usedCodes.Has(v, code) || version >= 2 && usersOfCodes.Has(v, code), nil
	})
	return &app.Application{Name: "payments", Version: version, Operations: []app.AnyOperation{redeem}, Queries: []app.AnyQuery{used}}, used
}

func TestAnOutdatedProgramGivesNoFalseAnswer(t *testing.T) {
	t.Parallel()
	first, usedByFirst := vouchers(1)
	second, usedBySecond := vouchers(2)
	w := serveWorld(t, servertest.NewOf(t, ledgertest.Config{Start: chain.TimeOf(time.Now().Add(-15 * time.Second)), Consumers: []string{"quill"}, Application: second}))
	w.Edit(func(n *ledgertest.Network) {
		quill := n.Consumer("quill")
		if quill.Head().Terms.Version < 2 {
			n.Pass(provider.Motion{Terms: &provider.TermsChange{Ledger: quill.ID(), Version: 2}})
			n.RunUntil(10*chain.Second, func() bool { return quill.Head().Terms.Version == 2 })
		}
		quill.Send("alice", redeem.With("spring"))
		n.Step()
	})
	w.Run()
	isUsed := func(query *app.Query[string, bool], code string, applications ...*app.Application) (bool, error) {
		quill, err := w.connect(w.profile(), client.Options{Applications: applications}).Ledger(t.Context(), "quill")
		require.NoError(t, err)
		answer, err := client.Query(t.Context(), quill, query, code)
		return answer.Value, err
	}

	for _, applications := range [][]*app.Application{nil, {second}} {
		used, err := isUsed(usedBySecond, "spring", applications...)
		require.NoError(t, err)
		require.True(t, used)
	}
	_, err := isUsed(usedByFirst, "spring")
	require.ErrorIs(t, err, client.ErrOutdated)

	for _, liar := range []*servertest.Port{w.bad, w.good} {
		liar.Lie(func(message proto.Message) {
			if response, is := message.(*harborv1.QueryResponse); is {
				response.AnswerJson = "false"
			}
		})
	}
	_, err = isUsed(usedByFirst, "spring", first)
	require.ErrorIs(t, err, client.ErrOutdated)
}
