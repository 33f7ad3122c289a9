package audit

import (
	"maps"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/lab/assetmodel"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/snapshot"
)

// A statement is what a ledger's own state says after one block. The audit starts from that of the
// first state, and holds its own sums against a late one.
type statement struct {
	height   uint64
	root     chain.Hash
	supply   uint64
	balances map[chain.Address]uint64
	credits  map[chain.Address]uint64
	assets   *assetmodel.State
	currency app.CurrencyReport
	bans     map[app.Ban]struct{}
	// Only the provider has these. Delegators are by validator.
	validators []provider.Validator
	delegators map[string][]provider.Delegator
}

// readStatement lists a state. The provider's queries serve only to decode it.
func readStatement(state app.Reader, root chain.Hash, at app.Moment) (*statement, error) {
	view := app.NewUnmeteredView(state, app.Namespace, at)
	s := &statement{height: at.Height, root: root, supply: view.Supply(), balances: map[chain.Address]uint64{}}
	s.assets, s.credits = assetmodel.Read(view), maps.Collect(view.FeeCredits())
	// That query never fails.
	s.currency, _ = app.OwnCurrency.Answer(view, struct{}{})
	s.bans = maps.Collect(app.AllBans(view))
	for account, balance := range view.Balances(chain.Address{}) {
		s.balances[account] = balance
	}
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
	s.delegators = map[string][]provider.Delegator{}
	for _, validator := range s.validators {
		for request := (&provider.DelegatorsRequest{Validator: validator.Name}); request != nil; {
			page, err := provider.DelegatorsQuery.Answer(view, *request)
			if err != nil {
				return nil, err
			}
			s.delegators[validator.Name], request = append(s.delegators[validator.Name], page.Delegators...), page.Next
		}
	}
	return s, nil
}

// loadStatement lists the state in a snapshot file.
func loadStatement(path string, at app.Moment) (*statement, error) {
	tree, err := disk.Read(path, snapshot.Load)
	if err != nil {
		return nil, err
	}
	state := tree.Pin()
	defer state.Release()
	return readStatement(state, state.Root(), at)
}
