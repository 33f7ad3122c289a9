package provider_test

import (
	"crypto/sha256"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/votes"
	"harbor/internal/ledger/ledgertest"
)

// Here a module is a native application, whose one operation shows which version ran it.
func moduleOf(version uint32) chain.Module {
	hash := chain.Hash(sha256.Sum256([]byte{byte(version)}))
	hash[0] = byte(version)
	return chain.Module{Version: version, Hash: hash, Bytes: 100}
}

func showing(version uint32) *app.Operation[struct{}] {
	return app.NewOperation("show", func(c *app.Context, _ struct{}) error {
		c.Emit(chain.Event{Kind: "shown", Amount: uint64(version)})
		return nil
	})
}

func newWorldOfModules(t *testing.T, options ...option) *world {
	w := newWorld(t, options...)
	w.LoadModule = func(hash chain.Hash) (*app.Application, error) {
		version := uint32(hash[0])
		require.Equal(t, moduleOf(version).Hash, hash)
		return &app.Application{Name: "payments", Version: version, Operations: []app.AnyOperation{showing(version)}}, nil
	}
	return w
}

func withModule(launch provider.NewLedger, version uint32) provider.NewLedger {
	launch.Module, launch.Terms.Version = moduleOf(version), version
	return launch
}

func propose(l *ledgertest.Ledger, version uint32) chain.Operation {
	return provider.ProposeUpgrade.With(provider.Upgrade{Ledger: l.ID(), Module: moduleOf(version)})
}

func firstVote(motion provider.Motion) chain.Operation {
	return provider.Vote.With(provider.Ballot{Validator: "v0", Motion: motion})
}

func (w *world) requireRuns(l *ledgertest.Ledger, version uint32) {
	w.follow()
	sent := l.Send("bob", showing(0).With(struct{}{}))
	w.Step()
	require.Equal(w.t, []chain.Event{{Kind: "shown", Amount: uint64(version)}}, sent.Events)
	require.Equal(w.t, version, l.Head().Terms.Version)
}

func (w *world) launchBy(launcher string, launch provider.NewLedger) *ledgertest.Ledger {
	w.Do(launcher, provider.Launch.With(launch))
	w.approve(launch.Name, "v0", "v1", "v2", "v3", "v4")
	return w.Consumer(launch.Name)
}

func TestEachBlockRunsOnTheModuleThatValidatorsHadVotedFor(t *testing.T) {
	w := newWorldOfModules(t)
	game := w.launchBy("alice", withModule(w.NewLedger("game"), 1))
	w.requireRuns(game, 1)

	w.requireFails(provider.ErrNotOwner, "bob", propose(game, 2))
	w.requireFails(provider.ErrNotOwner, "v0", propose(game, 2))
	w.requireFails(app.ErrInvalid, "alice", propose(game, 1))
	w.requireFails(app.ErrNotFound, "v0", firstVote(votes.ForProposal(game.ID(), 1)))
	w.requireFails(app.ErrInvalid, "v0", firstVote(provider.Motion{Terms: &provider.TermsChange{Ledger: game.ID(), Version: 2}}))

	w.Do("alice", propose(game, 2), propose(game, 2))
	require.Equal(t, &provider.Proposal{Number: 1, Module: moduleOf(2)}, w.detail("game").Proposal, "a repeated proposal keeps its number")
	w.requireRuns(game, 1)
	w.Pass(votes.ForProposal(game.ID(), 1))
	w.requireRuns(game, 2)
	w.Do("v0", firstVote(votes.ForProposal(game.ID(), 1)))
	require.Equal(t, provider.Code{Owner: ledgertest.Address("alice"), Modules: []chain.Module{moduleOf(2), moduleOf(1)}}, w.detail("game").Code)

	w.Pass(provider.Motion{Terms: &provider.TermsChange{Ledger: game.ID(), Fee: new(uint64(0))}})
	w.requireRuns(game, 2)
	game.Replay(func(uint64) bool { return false })
	game.Replay(func(uint64) bool { return true })
}

func TestAnOwnerCannotSwapTheModuleUnderAVote(t *testing.T) {
	w := newWorldOfModules(t)
	game := w.launchBy("alice", withModule(w.NewLedger("game"), 1))
	w.Do("alice", propose(game, 2))
	scheduled := votes.ForProposal(game.ID(), 1)
	scheduled.AtHeight = w.height() + 5
	w.Pass(scheduled)
	w.Do("alice", propose(game, 3))
	w.Run(10 * chain.Second)
	require.Len(t, w.events(provider.EventVoid), 1)
	w.requireRuns(game, 1)
	w.Pass(votes.ForProposal(game.ID(), 2))
	w.requireRuns(game, 3)
}

func TestANativeLedgerMovesToAModuleAndNeverRunsABlockWithoutIt(t *testing.T) {
	w := newWorldOfModules(t)
	quill, load := w.Consumer("quill"), w.LoadModule
	w.requireFails(provider.ErrNotOwner, "alice", propose(quill, 2))
	w.requireFails(provider.ErrNotOwner, "v1", provider.SetOwner.With(provider.NewOwner{Ledger: quill.ID(), Owner: ledgertest.Address("v1")}))
	w.requireFails(app.ErrNotAllowed, "v1", propose(w.Provider, 2))
	w.Do("v1", propose(quill, 2))
	quill.Cut = true
	w.Pass(votes.ForProposal(quill.ID(), 1))

	lacking := errors.New("nobody serves it")
	w.LoadModule = func(chain.Hash) (*app.Application, error) { return nil, lacking }
	quill.Offer(w.Provider.PacketFor(quill))
	w.Now++
	require.ErrorIs(t, quill.MakeBlock(), lacking)
	w.LoadModule, quill.Cut = load, false
	w.requireRuns(quill, 2)
	quill.Replay(func(uint64) bool { return false })
}

func TestASuccessorKeepsItsOwnerUnlessItBringsOtherCode(t *testing.T) {
	for version, owner := range map[uint32]string{1: "bob", 2: "carol"} {
		t.Run(owner, func(t *testing.T) {
			w := newWorldOfModules(t)
			game := w.launchBy("alice", withModule(w.NewLedger("game"), 1))
			toBob := provider.SetOwner.With(provider.NewOwner{Ledger: game.ID(), Owner: ledgertest.Address("bob")})
			w.requireFails(provider.ErrNotOwner, "bob", toBob)
			w.Do("alice", toBob)
			w.requireFails(provider.ErrNotOwner, "alice", propose(game, 2))
			w.Pass(retire(game))
			w.RunUntil(10*chain.Minute, func() bool { return w.ledger("game").State == provider.StateRetired })
			w.requireFails(app.ErrNotAllowed, "bob", propose(game, 2))

			heir := w.launchBy("carol", withModule(w.NewSuccessor("heir", game), version))
			w.requireRuns(heir, version)
			require.Equal(t, ledgertest.Address(owner), w.detail("heir").Owner)
			require.Len(t, ledgertest.Ask(w.Provider, provider.ModulesQuery, provider.LedgersRequest{}).Ledgers, 2, "a retired ledger's module stays listed")
		})
	}
}

func TestALaunchThatLapsesLeavesNoModuleBehind(t *testing.T) {
	w := newWorldOfModules(t)
	w.Do("alice", provider.Launch.With(withModule(w.NewLedger("game"), 1)))
	records := func() int {
		modules, _ := w.Provider.StateSize(app.Namespace + "module")
		custodies, _ := w.Provider.StateSize(app.Namespace + "custody")
		return modules + custodies
	}
	require.Equal(t, 2, records())
	rival := w.NewLedger("game")
	rival.Deposit = 1
	w.Do("bob", provider.Launch.With(rival))
	require.Zero(t, records())
}

func TestNoBlockOfEarlierRulesNamesAModule(t *testing.T) {
	w := newWorldOfModules(t, func(c *ledgertest.Config) { c.Rules = chain.StrictRules })
	quill := w.Consumer("quill")
	for _, operation := range []chain.Operation{
		provider.Launch.With(withModule(w.NewLedger("game"), 1)), propose(quill, 2), firstVote(votes.ForProposal(quill.ID(), 1)),
		provider.SetOwner.With(provider.NewOwner{Ledger: quill.ID(), Owner: ledgertest.Address("bob")}),
	} {
		sent := w.Provider.Send("v0", operation)
		w.Step()
		require.Zero(t, sent.Height, operation.Kind)
	}
}
