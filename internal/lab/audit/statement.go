package audit

import (
	"maps"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/lab/assetmodel"
	"harbor/internal/storage/largestate"
	"harbor/internal/storage/state"
)

// A statement is what a ledger's own state says after one block. The audit starts from that of the
// first state, and holds its own sums against a late one.
type statement struct {
	height   uint64
	root     chain.Hash
	supply   uint64
	balances balances
	credits  map[chain.Address]uint64
	assets   *assetmodel.State
	currency app.CurrencyReport
	bans     map[app.Ban]struct{}
	// Only the provider has these. Delegators are by validator.
	validators []provider.Validator
	delegators map[string][]provider.Delegator
}

// readStatement lists a state, which it keeps. The provider's queries serve only to decode it.
func readStatement(version *state.Version, listed *balanceList, at app.Moment) (*statement, error) {
	view := app.NewUnmeteredView(version, app.Namespace, at)
	s := &statement{height: at.Height, root: version.Root(), supply: view.Supply(), balances: balancesIn(version, listed)}
	s.assets, s.credits = assetmodel.Read(view), maps.Collect(view.FeeCredits())
	// That query never fails.
	s.currency, _ = app.OwnCurrency.Answer(view, struct{}{})
	s.bans = maps.Collect(app.AllBans(view))
	if at.Ledger != chain.ProviderID {
		return s, nil
	}
	for request := new(provider.ValidatorsRequest); request != nil; {
		page, err := provider.ValidatorsQuery.Answer(view, *request)
		if err != nil {
			return nil, err
		}
		s.validators, request = append(s.validators, page.Validators...), page.Next
	}
	return s, s.listDelegators(version, at)
}

// listDelegators works on a copy in memory, where the list goes anyway. In a state on disk, each step would read and hash a page.
func (s *statement) listDelegators(version *state.Version, at app.Moment) error {
	stake, err := withoutBalances(version)
	if err != nil {
		return err
	}
	view := app.NewUnmeteredView(stake, app.Namespace, at)
	s.delegators = map[string][]provider.Delegator{}
	for _, validator := range s.validators {
		for request := (&provider.DelegatorsRequest{Validator: validator.Name}); request != nil; {
			page, err := provider.DelegatorsQuery.Answer(view, *request)
			if err != nil {
				return err
			}
			s.delegators[validator.Name], request = append(s.delegators[validator.Name], page.Delegators...), page.Next
		}
	}
	return nil
}

// loadStatement lists the state in a snapshot file.
func loadStatement(path string, at app.Moment) (*statement, error) {
	var tree *state.Tree
	listed, err := listBalances(largestate.EntriesIn(path), func(entries largestate.Source) (err error) {
		tree, err = largestate.Scratch(entries)
		return err
	})
	if err != nil {
		return nil, err
	}
	// The garbage collector closes any files, once the audit of this ledger is over.
	return readStatement(tree.Pin(), listed, at)
}
