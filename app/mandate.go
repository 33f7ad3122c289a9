package app

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"harbor/chain"
	"harbor/internal/sandbox/guest"
)

// This file is for programs that run applications.

// HasRekeyed is false while every key controls its own account, which spares most ledgers a look for each plain transaction.
func HasRekeyed(v *View) bool { return v.Rules >= chain.ProvenRules && everRekeyed.Get(v.bank()) }

// HasRekeyed is the function of that name, with the run's changes so far.
func (r *Run) HasRekeyed() bool { return r.hasRekeyed }

// HasKeychain reports whether an account has been given a keychain. It may run for every payment, so it allocates nothing.
func HasKeychain(v *View, account chain.Address) bool {
	if guest.IsInside {
		return keychains.Has(v.bank(), account)
	}
	_, found := v.get(append(append(append(v.scratch[:0], BankNamespace...), keychains.prefix...), account[:]...))
	return found
}

// A Mandate is the right of some keys to act for an account in one transaction. It is zero unless that has a budget.
type Mandate struct {
	account, sessionKey chain.Address
	// budget is what the session had left of the ledger's own currency.
	budget uint64
}

// Limit returns how much of an account's funds the keys may spend.
func (m *Mandate) Limit(funds uint64) uint64 {
	if *m == (Mandate{}) {
		return funds
	}
	return min(funds, m.budget)
}

// Authorize fails unless the keys that have signed for a party may act for it. charge is what the transaction pays before it runs.
func Authorize(v *View, tx *chain.Tx, party chain.Party, charge uint64) (Mandate, error) {
	account, bank, keys := tx.Sender, v.bank(), tx.Keys(party)
	if party == chain.AsPayer {
		account = *tx.Payer
	}
	if v.Rules < chain.GuardedRules && tx.HasBoundKey() {
		return Mandate{}, fmt.Errorf("a passkey that is bound to its site needs version %d of Harbor's rules", chain.GuardedRules)
	}
	keychain := keychainOf(bank, account)
	switch {
	case keychain.Threshold == 0:
		return Mandate{}, fmt.Errorf("%v has not been opened on this ledger", account)
	case account != tx.Sender && v.Rules >= chain.GuardedRules && bans.Has(bank, Ban{v.Currency(), account}):
		return Mandate{}, fmt.Errorf("the issuer has frozen %v, so it cannot pay for others", account)
	case party == chain.AsSender && tx.Proposal != 0:
		approvals, err := approvalsOf(bank, tx)
		if err != nil {
			return Mandate{}, err
		}
		return Mandate{}, keychain.checkQuorum(account, keys, approvals)
	}
	short := keychain.checkQuorum(account, keys, nil)
	switch {
	case short == nil || len(keys) != 1:
		return Mandate{}, short
	case v.Rules >= chain.GuardedRules && party == chain.AsSender && keychain.isFirstKeysApproval(tx, keys[0]):
		return Mandate{}, checkCostsAccountNothing(tx)
	case keychain.barsSession(v.Rules, keys[0]):
		return Mandate{}, short
	}
	live := liveSessions(bank, account)
	if i := sessionOf(live, keys[0]); i >= 0 {
		currency := v.Currency()
		return Mandate{account, keys[0], *live[i].left(currency)}, live[i].allows(tx, party, Budget{currency, charge})
	}
	return Mandate{}, short
}

// isFirstKeysApproval reports whether a key only proposes or approves, from its own account, of which it is still
// an officer. It has no other account to do that from.
func (k Keychain) isFirstKeysApproval(tx *chain.Tx, key chain.Address) bool {
	doesMore := func(o chain.Operation) bool { return o.Kind != Propose.Kind() && o.Kind != Approve.Kind() }
	return key == tx.Sender && slices.Contains(k.Keys, key) && !slices.ContainsFunc(tx.Operations, doesMore)
}

// checkCostsAccountNothing keeps one stolen key from spending an account's funds on fees.
func checkCostsAccountNothing(tx *chain.Tx) error {
	if tx.Payer == nil && tx.MaxFee > 0 {
		return fmt.Errorf("one key cannot have %v pay a fee, so it needs a payer to propose or approve", tx.Sender)
	}
	return nil
}

func approvalsOf(bank *View, tx *chain.Tx) ([]chain.Address, error) {
	a, _ := agendas.Get(bank, tx.Sender)
	switch p := a.find(tx.Proposal, bank.Time); {
	case p == nil:
		return nil, ProposalID{tx.Sender, tx.Proposal}.errClosed()
	case p.Intent != Intent{tx.Operations, tx.Memo}.hash():
		return nil, fmt.Errorf("its operations or its memo are not those of proposal %d", tx.Proposal)
	case slices.ContainsFunc(tx.Operations, func(o chain.Operation) bool { return o.Kind == SetKeys.Kind() }):
		// The change would fail and use the proposal up, although the keys are held only for minutes.
		return p.Approvals, checkNoInvitationOut(bank, tx.Sender)
	default:
		return p.Approvals, nil
	}
}

// A stranger is a key that an account lacks. Each transaction of a session meets one, so its text is made only if shown.
type stranger struct{ key, account chain.Address }

func (s stranger) Error() string {
	return fmt.Sprintf("%v is neither a key of %v nor in a session of it", s.key, s.account)
}

// ErrUnsigned is the error of Authorize for a party that lacks nothing but signatures, of which it has none.
var ErrUnsigned = errors.New("no key")

// checkQuorum refuses a stranger's signature even beside a quorum's, or anybody could pad a transaction to raise its price.
func (k Keychain) checkQuorum(account chain.Address, signed, approved []chain.Address) error {
	if len(signed) == 0 {
		return fmt.Errorf("%w of %v has signed", ErrUnsigned, account)
	}
	count := len(approved)
	for _, key := range signed {
		if !slices.Contains(k.Keys, key) {
			return stranger{key, account}
		}
		if !slices.Contains(approved, key) {
			count++
		}
	}
	if count < int(k.Threshold) {
		return fmt.Errorf("%v needs %d of its keys, and has the consent of %d", account, k.Threshold, count)
	}
	return nil
}

func (s *Session) allows(tx *chain.Tx, party chain.Party, charge Budget) error {
	if party == chain.AsPayer && !s.PaysFees {
		return errors.New("the payer's session key may not pay others' fees")
	}
	for _, operation := range tx.Operations {
		if party == chain.AsSender && !slices.Contains(s.Operations, operation.Kind) {
			return fmt.Errorf("the session does not allow the operation %q", operation.Kind)
		}
	}
	if pays, left := party == chain.AsPayer || tx.Payer == nil, *s.left(charge.Asset); pays && left < charge.Amount {
		return fmt.Errorf("the session has %d left of its budget, and the fee is %d", left, charge.Amount)
	}
	return nil
}

// UseProposal ends the proposal that a transaction names.
func UseProposal(c *Context, tx *chain.Tx) {
	if tx.Proposal != 0 {
		ProposalID{tx.Sender, tx.Proposal}.drop(c.bank())
	}
}

// Pay takes a fee or a price from the budget.
func (m *Mandate) Pay(c *Context, amount uint64) error {
	if *m == (Mandate{}) || amount == 0 {
		return nil
	}
	return m.spend(c, Budget{c.Currency(), amount})
}

// Events returns those since TakeEvents, which stay where they are.
func (r *Run) Events() []chain.Event { return r.events }

// Cover takes from the budgets all that some events show to have left the account. No balance changes without one.
func (m *Mandate) Cover(c *Context, events []chain.Event) error {
	if *m == (Mandate{}) {
		return nil
	}
	var spent []Budget
	for _, event := range events {
		switch {
		case event.From != m.account:
		case event.Kind == chain.EventSent:
			// Each invitation holds up a change of keys, so a stolen session key could put one off.
			if t, _ := chain.TransferOf(event); isInvitation(&t) {
				return ErrNotAllowed.Because("a session key cannot invite its account to another ledger")
			}
		case event.Kind == chain.EventAssetMoved:
			asset, _ := strconv.ParseUint(event.Subject, 10, 32) // Only the bank emits this kind.
			spent = append(spent, Budget{chain.Asset(asset), event.Amount})
		case event.Kind == chain.EventTransfer || event.Kind == chain.EventBurn:
			spent = append(spent, Budget{c.Currency(), event.Amount})
		}
	}
	return m.spend(c, spent...)
}

func (m *Mandate) spend(c *Context, sums ...Budget) error {
	if len(sums) == 0 {
		return nil
	}
	live := liveSessions(c.View.bank(), m.account)
	i := sessionOf(live, m.sessionKey)
	if i < 0 {
		return ErrOverBudget.Because("the session has ended")
	}
	for _, sum := range sums {
		left := live[i].left(sum.Asset)
		if *left < sum.Amount {
			return ErrOverBudget.Because("the session may still spend %d of asset %d, not %d", *left, sum.Asset, sum.Amount)
		}
		*left -= sum.Amount
	}
	sessions.Set(c.bank(), m.account, sessionList{live})
	return nil
}
