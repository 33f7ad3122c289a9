package audit

import (
	"harbor/chain"
	"harbor/internal/lab/assetmodel"
)

// assets follows one ledger's foreign balances and transfers. Its account is held against the other
// ledgers' once all have been read.
type assets struct {
	counter
	account *assetmodel.Account
	late    *statement
	events  []chain.Event
}

func (a *assets) check(b *block) error {
	a.events = a.events[:0]
	for _, result := range b.results {
		a.events = append(a.events, result.Events...)
	}
	count, err := a.account.Observe(b.Time, a.events)
	if a.checked += count; err == nil && a.late != nil && b.Height == a.late.height {
		err = a.account.Compare(a.late.assets)
	}
	return err
}

// reconcile checks the transfers between the subjects, which are the whole network or some of it.
func reconcile(subjects []*subject, whole bool) (*assetmodel.Balance, error) {
	var accounts []*assetmodel.Account
	for _, s := range subjects {
		if s.account != nil {
			accounts = append(accounts, s.account)
		}
	}
	balance, err := assetmodel.Reconcile(accounts, whole && len(accounts) == len(subjects))
	if err != nil {
		return nil, &Violation{Transfers, chain.ProviderName, subjects[0].end(), err.Error()}
	}
	return balance, nil
}
