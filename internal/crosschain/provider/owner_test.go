package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/votes"
	"harbor/internal/ledger/ledgertest"
)

func giveLedger(id chain.LedgerID, to string) chain.Operation {
	return provider.SetOwner.With(provider.NewOwner{Ledger: id, Owner: ledgertest.Address(to)})
}

func TestAProposedModuleLapsesWithItsOwner(t *testing.T) {
	w := newWorldOfModules(t)
	game := w.launchBy("alice", withModule(w.NewLedger("game"), 1))
	w.Do("alice", propose(game, 2))
	scheduled := votes.ForProposal(game.ID(), 1)
	scheduled.AtHeight = w.height() + 5
	w.Pass(scheduled)
	w.Do("alice", giveLedger(game.ID(), "bob"))
	require.Nil(t, w.detail("game").Proposal)
	w.requireFails(app.ErrNotFound, "v0", firstVote(votes.ForProposal(game.ID(), 1)))
	w.requireFails(app.ErrInvalid, "v0", firstVote(votes.ForProposal(game.ID(), 2)))
	w.Run(10 * chain.Second)
	w.requireRuns(game, 1)
	w.Do("bob", propose(game, 2))
	w.Pass(votes.ForProposal(game.ID(), w.detail("game").Proposal.Number))
	w.requireRuns(game, 2)
}

func TestASuccessorBelongsToWhoeverOwnsItsPredecessorWhenItStarts(t *testing.T) {
	w := newWorldOfModules(t)
	game := w.launchBy("alice", withModule(w.NewLedger("game"), 1))
	w.Pass(retire(game))
	w.RunUntil(10*chain.Minute, func() bool { return w.ledger("game").State == provider.StateRetired })
	w.Do("alice", provider.Launch.With(withModule(w.NewSuccessor("heir", game), 1)), giveLedger(game.ID(), "bob"))
	w.requireFails(app.ErrNotAllowed, "alice", giveLedger(w.detail("heir").ID, "carol"))
	w.approve("heir", "v0", "v1", "v2", "v3", "v4")
	require.Equal(t, ledgertest.Address("bob"), w.detail("heir").Owner)
	w.requireFails(app.ErrNotAllowed, "bob", giveLedger(game.ID(), "carol"))
}
