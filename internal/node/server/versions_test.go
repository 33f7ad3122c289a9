package server_test

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	v1 "harbor/api/harborv1"
	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/votes"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

func (s *served) verified(name string) *client.Ledger {
	checkpoint := s.network.Checkpoint()
	c, err := client.New(client.Profile{
		Network: checkpoint.Network, Checkpoint: checkpoint, Providers: []string{s.network.Serve("provider").URL}, URLs: map[string][]string{name: {s.url}},
	}, client.Options{Patience: time.Minute})
	require.NoError(s.t, err)
	s.t.Cleanup(c.Close)
	return c.Open(name, 1, 1)
}

func TestOldArgumentsAreNotReadWithANewModule(t *testing.T) {
	moduleOf := func(version uint32) chain.Module {
		return chain.Module{Version: version, Hash: chain.Hash{byte(version)}, Bytes: 100}
	}
	for _, rules := range []uint32{chain.ProvenRules, chain.GuardedRules} {
		network := servertest.NewOf(t, ledgertest.Config{Start: chain.TimeOf(time.Now().Add(-time.Hour)), Rules: rules})
		var before, after *ledgertest.Sent
		network.Edit(func(n *ledgertest.Network) {
			n.LoadModule = func(hash chain.Hash) (*app.Application, error) {
				return &app.Application{Name: "payments", Version: uint32(hash[0]), Operations: payments.Application.Operations}, nil
			}
			launch := n.NewLedger("till")
			launch.Module = moduleOf(1)
			till := n.LaunchAs(launch)
			order := payments.Pay.With(payments.Payment{To: ledgertest.Address("bob"), Amount: 5})
			before = till.Send("alice", order)
			n.Step()
			n.Do("alice", provider.ProposeUpgrade.With(provider.Upgrade{Ledger: till.ID(), Module: moduleOf(2)}))
			n.Pass(votes.ForProposal(till.ID(), 1))
			n.RunUntil(chain.Minute, func() bool { return till.Head().Module == moduleOf(2).Hash })
			n.Provider.MoveTo, till.MoveTo = chain.GuardedRules, chain.GuardedRules
			n.RunUntil(chain.Minute, func() bool { return till.Head().Rules == chain.GuardedRules })
			after = till.Send("alice", order)
			n.Step()
		})
		s := serveNode(t, network, network.NewNode("till", 1))
		for _, sent := range []*ledgertest.Sent{before, after} {
			found, err := s.verified("till").Transaction(t.Context(), sent.Tx.ID, 0)
			require.NoError(t, err)
			require.Equal(t, sent == after, found.Arguments[0] != nil)
			isSame, err := s.verified("till").StillReads(t.Context(), "pay", found.Receipt.Time)
			require.NoError(t, err)
			require.Equal(t, sent == after, isSame)
		}
	}
}

func TestNoProofGoesToACallerThatMayMiscountTheHeight(t *testing.T) {
	vested := app.NewQuery("vested", func(v *app.View, _ struct{}) (uint64, error) { return 10 * v.Height, nil })
	fixed := app.NewQuery("fixed", func(*app.View, struct{}) (uint64, error) { return 7, nil })
	network := servertest.NewOf(t, ledgertest.Config{
		Start: chain.TimeOf(time.Now()), Consumers: []string{"quill"}, BlockGap: 70 * chain.Millisecond,
		Application: &app.Application{Name: "payments", Version: 1, Operations: payments.Application.Operations, Queries: []app.AnyQuery{vested, fixed}},
	})
	network.Step()
	network.Edit(func(n *ledgertest.Network) {
		quill := n.Consumer("quill")
		quill.Send("alice", payments.Pay.With(payments.Payment{To: ledgertest.Address("bob"), Amount: 5}))
		n.Now = n.Now.Add(70 * chain.Millisecond)
		require.NoError(t, quill.MakeQuickBlock())
	})
	network.Step()
	s := serveNode(t, network, network.NewNode("quill", 1))
	_, err := s.Query(t.Context(), &v1.QueryRequest{Name: "vested", RequestJson: "{}", Prove: true})
	require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err))
	for _, request := range []*v1.QueryRequest{{Name: "vested", RequestJson: "{}"}, {Name: "fixed", RequestJson: "{}", Prove: true}} {
		_, err = s.Query(t.Context(), request)
		require.NoError(t, err)
	}
	answer, err := client.Query(t.Context(), s.verified("quill"), vested, struct{}{})
	require.NoError(t, err)
	require.Equal(t, 10*(answer.Height-1), answer.Value)
}

func TestNoProofGoesToACallerThatMayLackTheRules(t *testing.T) {
	guarded := app.NewQuery("guarded", func(v *app.View, _ struct{}) (bool, error) { return v.Rules >= chain.GuardedRules, nil })
	network := servertest.NewOf(t, ledgertest.Config{
		Start: chain.TimeOf(time.Now()), Consumers: []string{"quill"},
		Application: &app.Application{Name: "payments", Version: 1, Operations: payments.Application.Operations, Queries: []app.AnyQuery{guarded}},
	})
	network.Step()
	s := serveNode(t, network, network.NewNode("quill", 1))
	_, err := s.Query(t.Context(), &v1.QueryRequest{Name: "guarded", RequestJson: "{}", Prove: true})
	require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err))
	answer, err := client.Query(t.Context(), s.verified("quill"), guarded, struct{}{})
	require.NoError(t, err)
	require.True(t, answer.Value)
}

func TestAnOldCallerGetsAProofOfAnAccountsKeysUnlessItWouldListASessionThatHasEnded(t *testing.T) {
	network := servertest.NewOf(t, ledgertest.Config{Start: chain.TimeOf(time.Now()), Consumers: []string{"quill"}, Rules: chain.ProvenRules})
	network.Step()
	network.Edit(func(n *ledgertest.Network) {
		quill := n.Consumer("quill")
		session := app.Session{Key: ledgertest.Address("carol"), Until: n.Now.Add(chain.Hour), Operations: []string{"pay"}}
		quill.Send("bob", app.Grant.With(session))
		quill.Send("alice", app.SetKeys.With(ledgertest.Keychain(2, "alice", "carol")), app.Grant.With(session))
		n.Step()
		quill.MoveTo = chain.GuardedRules
	})
	network.Step()
	s := serveNode(t, network, network.NewNode("quill", 1))
	ask := func(name string) error {
		request := fmt.Sprintf(`{"account": %q}`, ledgertest.Address(name))
		_, err := s.Query(t.Context(), &v1.QueryRequest{Name: app.AccountKeys.Name(), RequestJson: request, Prove: true})
		return err
	}
	require.NoError(t, ask("bob"))
	require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(ask("alice")))
}
