package waitingroom

import (
	"cmp"
	"slices"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
)

// waitingModules is how many launches that nobody backs may each have a module on the disk. They take 128 MiB at most.
const waitingModules = 8

// Modules are the modules that a validator holds, by hash. Approved marks those that a ledger has run.
type Modules map[chain.Hash]Place

// Has reports whether a module has a place.
func (m Modules) Has(hash chain.Hash) bool { return m[hash].Bytes > 0 }

// IsBacked reports whether a ledger has launched, or is approved by this validator or by over a third of the power.
func IsBacked(l *provider.Ledger, self string) bool {
	return l.State != provider.StateLaunching || l.ApprovedPower > l.SetPower/3 || slices.Contains(l.Approvals, self)
}

// PlaceModules gives out the places. Among the launches that nobody backs, the largest deposit comes first, and then
// the oldest. A proposal always has a place, since only a ledger that validators have approved can have one.
func PlaceModules(ledgers []provider.ModuleLedger, self string) Modules {
	places, left := Modules{}, waitingModules
	give := func(module chain.Module, isApproved bool) {
		old := places[module.Hash]
		places[module.Hash] = Place{Bytes: max(old.Bytes, int64(module.Bytes)), Approved: old.Approved || isApproved}
	}
	byDeposit := func(a, b provider.ModuleLedger) int { return cmp.Compare(b.Deposit, a.Deposit) }
	for _, l := range slices.SortedStableFunc(slices.Values(ledgers), byDeposit) {
		if !IsBacked(&l.Ledger, self) {
			if left--; left < 0 {
				continue
			}
		}
		for _, module := range l.Modules {
			give(module, l.State != provider.StateLaunching)
		}
		if l.Proposal != nil {
			give(l.Proposal.Module, false)
		}
	}
	return places
}
