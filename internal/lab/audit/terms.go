package audit

import (
	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// A termsBook follows each ledger's version, fee and state terms, to tell which votes are for what is already so.
// It knows nothing of gaps or modules, which came after the rules under which such a vote could displace another.
type termsBook struct {
	launches []launch
	inForce  map[chain.LedgerID]ledgerTerms
	// asked has the terms of the newest launch under each name, which is the one that waits.
	asked map[string]ledgerTerms
}

type ledgerTerms struct {
	terms chain.Terms
	state chain.StateTerms
}

func newTermsBook(first *statement, launches []launch) *termsBook {
	t := &termsBook{launches, map[chain.LedgerID]ledgerTerms{}, map[string]ledgerTerms{}}
	for _, l := range append([]launch{{id: chain.ProviderID}}, launches...) {
		if founded, err := provider.LedgerDetailQuery.Answer(first.balances.view, provider.LedgerRequest{ID: l.id}); err == nil {
			t.inForce[l.id] = ledgerTerms{founded.Terms, founded.StateTerms}
		}
	}
	return t
}

func (t *termsBook) ask(n provider.NewLedger) { t.asked[n.Name] = ledgerTerms{n.Terms, n.StateTerms} }

// launchAt takes up the terms of the ledgers that a provider block launches.
func (t *termsBook) launchAt(height uint64) {
	for _, l := range t.launches {
		if l.height == height {
			t.inForce[l.id] = t.asked[l.name]
		}
	}
}

// amended returns a ledger's terms after a motion. One that they could not stand changes nothing.
func (t *termsBook) amended(motion provider.Motion) ledgerTerms {
	old := t.inForce[motion.Terms.Ledger]
	terms, termsErr := motion.Terms.Amend(old.terms)
	state, stateErr := motion.AmendState(old.state)
	if termsErr != nil || stateErr != nil {
		return old
	}
	return ledgerTerms{terms, state}
}

func (t *termsBook) isAlreadySo(motion provider.Motion) bool {
	return t.amended(motion) == t.inForce[motion.Terms.Ledger]
}

func (t *termsBook) carryOut(motion provider.Motion) {
	t.inForce[motion.Terms.Ledger] = t.amended(motion)
}
