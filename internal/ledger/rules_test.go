package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/consumer"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/storage/state"
)

var rulesQuery = app.NewQuery("rules", func(v *app.View, _ struct{}) (uint32, error) { return v.Rules, nil })

func (p *pair) offerRules(version uint32, txs ...*chain.Tx) ledger.Offer {
	p.now = p.now.Add(chain.Second)
	return ledger.Offer{Time: p.now, Leader: "v0", Attendance: p.commit, Rules: version, Txs: txs}
}

func TestEachLedgerMovesToNewRulesOnceAndReplaysAcrossTheMove(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Consumers: []string{"quill"}, Rules: chain.FirstRules})
	n.Run(3 * chain.Second)
	require.Equal(t, chain.FirstRules, n.Launch("early").Head().Rules)
	for _, l := range []*ledgertest.Ledger{n.Provider, n.Consumer("quill")} {
		require.Equal(t, chain.FirstRules, ledgertest.Ask(l, rulesQuery, struct{}{}))
		l.MoveTo = 2
		n.Step()
		require.Contains(t, l.Last().Events(), chain.Event{Kind: chain.EventRules, Subject: "2"})
		require.Len(t, l.Last().Body.Relayed(), len(l.Last().Body.Deliveries)-1)
		n.Step()
		require.Equal(t, l.Last().Body.Deliveries, l.Last().Body.Relayed())
		l.Restart()
		require.EqualValues(t, 2, ledgertest.Ask(l, rulesQuery, struct{}{}))
		l.Replay(func(uint64) bool { return true })
	}
	require.Equal(t, chain.FirstRules, n.Consumer("early").Head().Rules)
	require.EqualValues(t, 2, n.Launch("late").Head().Rules)
}

func TestANewNetworkStartsOnTheNewestRules(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Consumers: []string{"quill"}})
	require.Equal(t, chain.NewestRules, n.Provider.Head().Rules)
	require.Equal(t, chain.NewestRules, n.Consumer("quill").Head().Rules)
}

func TestAVoterBeginsTheMoveFromTheOpeningAlone(t *testing.T) {
	p := newPair(t)
	tx := p.pay(alice, bob.Address(), 1)
	offer := p.offerRules(2, tx)
	building, err := p.leader.Begin(offer, 1)
	require.NoError(t, err)
	built, err := building.Finish()
	require.NoError(t, err)

	offer.Rules, offer.Deliveries = 0, []*chain.Delivery{&built.Body.Deliveries[0]}
	followed, err := p.voter.Build(offer)
	require.NoError(t, err)
	require.Equal(t, built.Hash, followed.Hash)
}

func TestRulesThatTheProgramLacksAreRefusedByName(t *testing.T) {
	p := newPair(t)
	built, err := p.leader.Build(p.offerRules(chain.NewestRules))
	require.NoError(t, err)
	built.Body.Deliveries = append(built.Body.Deliveries, chain.Delivery{})
	_, err = p.voter.Execute(&chain.Block{Header: built.Block.Header, Body: built.Body.Encode()})
	require.ErrorIs(t, err, ledger.ErrUnsupportedVersion)
	require.ErrorContains(t, err, "of Harbor's rules, and this program has")

	tree := state.New()
	p.genesis.Rules, p.genesis.FirstState = chain.NewestRules+1, tree.Root()
	_, err = ledger.Start(ledger.Rules{}, p.genesis, tree)
	require.ErrorIs(t, err, ledger.ErrUnsupportedVersion)

	draft := tree.Draft()
	app.SetRules(draft, chain.NewestRules+1)
	header := &chain.Header{Domain: p.genesis.Domain, Height: 7, State: draft.Root()}
	draft.Commit()
	_, err = ledger.Resume(ledger.Rules{}, p.genesis, tree, header)
	require.ErrorIs(t, err, ledger.ErrUnsupportedVersion)
}

func TestNoRelayCanDeliverTheMarkOfAMove(t *testing.T) {
	p := newPair(t)
	require.Error(t, p.leader.TryDelivery(&chain.Delivery{}, p.now))
}

func TestAnOperationOfNewerRulesIsUnknownUntilTheLedgerHasMoved(t *testing.T) {
	newer := app.NewOperation("newer", func(*app.Context, struct{}) error { return nil }).SinceRules(2)
	p := newPairOf(t, &app.Application{Name: "payments", Version: 1, Operations: []app.AnyOperation{newer}})
	tx := p.pay(alice, bob.Address(), 1, func(b *chain.TxBody) { b.Operations = []chain.Operation{newer.With(struct{}{})} })
	require.Empty(t, p.block(tx))

	built, err := p.leader.Build(p.offerRules(2))
	require.NoError(t, err)
	executed, err := p.voter.Execute(built.Block)
	require.NoError(t, err)
	p.finalize(built, executed)
	require.Equal(t, map[chain.TxID]string{tx.ID: ""}, p.block(tx))
}

type migratingRole struct {
	ledger.Role
	calls []string
}

func (r *migratingRole) Migrate(b *ledger.Block) {
	if b.Rules == 2 {
		r.calls = append(r.calls, "migrate")
	}
}

func (r *migratingRole) Begin(*ledger.Block) { r.calls = append(r.calls, "begin") }

func TestARoleMigratesBeforeItBeginsTheBlockThatMoves(t *testing.T) {
	p, role, tree := newPair(t), &migratingRole{Role: consumer.NewRole()}, state.New()
	p.genesis.FirstState = tree.Root()
	machine, err := ledger.Start(ledger.Rules{Role: role, Application: &app.Application{Version: 1}}, p.genesis, tree)
	require.NoError(t, err)
	for _, version := range []uint32{1, 2, 2} {
		built, err := machine.Build(p.offerRules(version))
		require.NoError(t, err)
		p.commit = new(ledgertest.Certify(&built.Block.Header, machine.Head().NextSigners).Certificate)
		machine.Commit(built)
	}
	require.Equal(t, []string{"begin", "migrate", "begin", "begin"}, role.calls)
}

func TestALeaderOffersOnlyRulesThatAQuorumAnnounces(t *testing.T) {
	set := ledgertest.New(t, ledgertest.Config{Stakes: ledgertest.Equal(6, 100)}).Provider.Head().NextSigners
	of := func(announced ...uint32) uint32 {
		return ledger.QuorumRules(set, func(seat int) uint32 { return announced[seat] })
	}
	require.EqualValues(t, 1, of(2, 2, 2, 2, 1, 0))
	require.EqualValues(t, 2, of(2, 2, 2, 2, 9, 0))
	require.Equal(t, chain.NewestRules, of(9, 9, 9, 9, 9, 9))
}
