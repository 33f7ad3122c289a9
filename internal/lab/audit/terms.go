package audit

import (
	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// A termsBook follows each ledger's version, fee, state terms, gap and upgrades, to tell which votes are for what is already so.
type termsBook struct {
	launches []launch
	inForce  map[chain.LedgerID]ledgerTerms
	// asked has the terms of the newest launch under each name, which is the one that waits.
	asked map[string]ledgerTerms
}

type ledgerTerms struct {
	terms chain.Terms
	state chain.StateTerms
	gap   chain.Duration
	// upgrade is the number of the last module's proposal that took effect.
	upgrade uint64
}

func newTermsBook(first *statement, launches []launch) *termsBook {
	t := &termsBook{launches, map[chain.LedgerID]ledgerTerms{}, map[string]ledgerTerms{}}
	for _, l := range append([]launch{{id: chain.ProviderID}}, launches...) {
		if founded, err := provider.LedgerDetailQuery.Answer(first.balances.view, provider.LedgerRequest{ID: l.id}); err == nil {
			t.inForce[l.id] = ledgerTerms{terms: founded.Terms, state: founded.StateTerms, gap: founded.BlockGap}
		}
	}
	return t
}

func (t *termsBook) ask(n provider.NewLedger) {
	t.asked[n.Name] = ledgerTerms{terms: n.Terms, state: n.StateTerms, gap: n.BlockGap}
}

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
	if proposal := motion.Proposal(); proposal > 0 {
		old.upgrade = proposal
		return old
	}
	terms, termsErr := motion.Terms.Amend(old.terms)
	state, stateErr := motion.AmendState(old.state)
	gap, gapErr := motion.AmendGap(old.gap)
	if termsErr != nil || stateErr != nil || gapErr != nil {
		return old
	}
	// An upgrade sets a version that is not followed here, and no vote on terms can change it afterwards.
	if old.upgrade > 0 {
		terms.Version = old.terms.Version
	}
	return ledgerTerms{terms, state, gap, old.upgrade}
}

func (t *termsBook) isAlreadySo(motion provider.Motion) bool {
	return t.amended(motion) == t.inForce[motion.Terms.Ledger]
}

func (t *termsBook) carryOut(motion provider.Motion) {
	t.inForce[motion.Terms.Ledger] = t.amended(motion)
}
