package audit

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"harbor/app"
	"harbor/chain"
	"harbor/codec"
)

// consent works out every account's keys, sessions and proposals again, from the operations that succeeded, and holds
// each transaction's signatures to them. It shares no code with the ledger's own judge.
type consent struct {
	counter
	first    *statement
	currency chain.Asset
	// accounts has those that have been more than one key's own.
	accounts map[chain.Address]*control
}

type control struct {
	app.Keychain
	sessions  map[chain.Address]*leave
	proposals map[uint64]*openProposal
}

type openProposal struct {
	app.Proposal
	triedBy []chain.Address
}

// A leave is a session, with what it has left of each asset.
type leave struct {
	app.Session
	left map[chain.Asset]int64
}

func newConsent(first *statement) *consent {
	return &consent{counter{invariant: Consent}, first, first.currency.Asset, map[chain.Address]*control{}}
}

func newControl(keychain app.Keychain) *control {
	return &control{keychain, map[chain.Address]*leave{}, map[uint64]*openProposal{}}
}

func (c *consent) of(account chain.Address) *control {
	if c.accounts[account] == nil {
		// That query fails only for nobody.
		first, _ := app.AccountKeys.Answer(c.first.balances.view, app.BalanceRequest{Account: account})
		c.accounts[account] = newControl(first.Keychain)
		for _, session := range first.Sessions {
			c.grant(account, session, c.currency)
		}
		for _, proposal := range first.Proposals {
			c.accounts[account].proposals[proposal.Number] = &openProposal{Proposal: proposal}
		}
	}
	return c.accounts[account]
}

// grant takes a ledger's id for its currency.
func (c *consent) grant(account chain.Address, session app.Session, ledger chain.LedgerID) {
	granted := &leave{session, map[chain.Asset]int64{}}
	for _, budget := range session.Budgets {
		if budget.Asset == ledger {
			budget.Asset = c.currency
		}
		granted.left[budget.Asset] = int64(budget.Amount)
	}
	c.of(account).sessions[session.Key] = granted
}

// mayKeepProposal reports whether a failure can have come from what the last signer chose, and not from what was proposed.
func mayKeepProposal(tx *chain.Tx, result chain.Result) bool {
	var charged uint64
	for _, event := range result.Events {
		charged += event.Amount
	}
	// Nobody is asked for the price of new state unless the highest fee leaves room for it.
	mayOwePrice := tx.MaxFee > charged
	switch result.Failure {
	case app.FailureCode(app.ErrAfterFailed):
		return tx.After != nil
	case app.FailureCode(app.ErrStateCost), app.FailureCode(app.ErrStateFull):
		return true
	case app.FailureCode(app.ErrInsufficientFunds):
		return mayOwePrice
	case app.FailureCode(app.ErrOverBudget):
		return mayOwePrice && tx.Payer != nil
	}
	return false
}

// followTry allows each key one try at a proposal, and earlier rules one in all.
func (c *consent) followTry(rules uint32, tx *chain.Tx, result chain.Result) error {
	open := c.of(tx.Sender).proposals
	proposal := open[tx.Proposal]
	if proposal == nil {
		return fmt.Errorf("it is no open proposal of %v", tx.Sender)
	}
	for _, key := range tx.Keys(chain.AsSender) {
		if slices.Contains(proposal.triedBy, key) {
			return fmt.Errorf("%v has tried that proposal before", key)
		}
		proposal.triedBy = append(proposal.triedBy, key)
	}
	if rules < chain.GuardedRules || !mayKeepProposal(tx, result) {
		delete(open, tx.Proposal)
	}
	return nil
}

func (c *consent) check(b *block) error {
	for i, tx := range b.txs {
		if tx.Seals != nil || c.accounts[tx.Sender] != nil || app.HasKeychain(c.first.balances.view, tx.Sender) {
			if err := c.judge(b, tx, b.results[i].Events); err != nil {
				return fmt.Errorf("transaction %v: %w", tx.ID, err)
			}
		}
		if tx.Proposal != 0 {
			if err := c.followTry(b.rules, tx, b.results[i]); err != nil {
				return fmt.Errorf("transaction %v: %w", tx.ID, err)
			}
		}
		if err := c.follow(tx, b.results[i].Events); err != nil {
			return fmt.Errorf("transaction %v: %w", tx.ID, err)
		}
		c.checked++
	}
	return nil
}

func (c *consent) judge(b *block, tx *chain.Tx, events []chain.Event) error {
	if len(chain.VerifyTxs([]*chain.Tx{tx})) > 0 {
		return errors.New("it has a bad signature")
	}
	for party, account := range slices.Compact([]chain.Address{chain.AsSender: tx.Sender, chain.AsPayer: tx.FeePayer()}) {
		held, keys := c.of(account), tx.Keys(chain.Party(party))
		if account == tx.Sender && tx.Proposal != 0 {
			proposal := held.proposals[tx.Proposal]
			if proposal == nil || proposal.Until < b.Time || proposal.Intent != hashOfIntent(app.Intent{Operations: tx.Operations, Memo: tx.Memo}) {
				return fmt.Errorf("it is no open proposal of %v", account)
			}
			keys = append(keys, proposal.Approvals...)
		}
		consenting := slices.DeleteFunc(slices.Clone(held.Keys), func(key chain.Address) bool { return !slices.Contains(keys, key) })
		isFirstKey := slices.Equal(consenting, []chain.Address{account})
		if len(consenting) >= max(int(held.Threshold), 1) || b.rules >= chain.GuardedRules && isFirstKey && onlyApproves(tx, account, events) {
			continue
		}
		if len(keys) != 1 || !held.sessions[keys[0]].allows(b.Time, tx, account) {
			return fmt.Errorf("it lacks the consent of %v", account)
		}
		if !c.isWithinBudget(held.sessions[keys[0]], tx, account, events) {
			return fmt.Errorf("it took a session of %v over its budget", account)
		}
	}
	return nil
}

// onlyApproves is all that an account's first key may do without the others, and it must cost the account nothing.
func onlyApproves(tx *chain.Tx, account chain.Address, events []chain.Event) bool {
	doesMore := func(o chain.Operation) bool { return o.Kind != app.Propose.Kind() && o.Kind != app.Approve.Kind() }
	isFree := tx.FeePayer() != account || !slices.ContainsFunc(events, func(e chain.Event) bool { return e.Amount > 0 })
	return account == tx.Sender && tx.Proposal == 0 && isFree && !slices.ContainsFunc(tx.Operations, doesMore)
}

func hashOfIntent(intent app.Intent) chain.Hash { return sha256.Sum256(codec.Encode(&intent)) }

func (l *leave) allows(at chain.Time, tx *chain.Tx, account chain.Address) bool {
	if l == nil || l.Until < at || account != tx.Sender {
		return l != nil && l.Until >= at && l.PaysFees
	}
	return !slices.ContainsFunc(tx.Operations, func(o chain.Operation) bool { return !slices.Contains(l.Operations, o.Kind) })
}

func (c *consent) isWithinBudget(session *leave, tx *chain.Tx, account chain.Address, events []chain.Event) bool {
	for _, event := range events {
		asset, isMovement := c.currency, changesBalance(event)
		if event.Kind == chain.EventAssetMoved {
			id, _ := strconv.ParseUint(event.Subject, 10, 32) // The checker of assets refuses a bad one.
			asset, isMovement = chain.Asset(id), true
		}
		if isMovement && (event.From == account || event.From == chain.CreditPool && account == tx.FeePayer()) {
			if session.left[asset] -= int64(event.Amount); session.left[asset] < 0 {
				return false
			}
		}
	}
	return true
}

// eventOf has the event that each operation on keys emits if it succeeds. No other may emit those.
var eventOf = map[string]string{
	app.CreateAccount.Kind(): app.EventKeysSet, app.SetKeys.Kind(): app.EventKeysSet, app.OpenInvited.Kind(): app.EventKeysSet,
	app.Grant.Kind(): app.EventGranted, app.Revoke.Kind(): app.EventRevoked, app.Propose.Kind(): app.EventProposed, app.Approve.Kind(): app.EventApproved,
}

// follow applies a transaction's operations on keys, each beside its event.
func (c *consent) follow(tx *chain.Tx, events []chain.Event) error {
	operations := tx.Operations
	for _, event := range events {
		kind := event.Kind
		switch kind {
		case app.EventWithdrawn:
			kind = app.EventApproved
		case app.EventKeysSet, app.EventGranted, app.EventRevoked, app.EventProposed, app.EventApproved:
		default:
			continue
		}
		next := slices.IndexFunc(operations, func(o chain.Operation) bool { return eventOf[o.Kind] == kind })
		if next < 0 {
			return fmt.Errorf("none of its operations accounts for the event %s of %v", event.Kind, event.To)
		}
		c.apply(tx, operations[next], event)
		operations = operations[next+1:]
	}
	return nil
}

func argumentsOf[T any](operation chain.Operation) T {
	// The ledger has run it.
	arguments, _ := codec.Decode[T](operation.Body)
	return arguments
}

func (c *consent) apply(tx *chain.Tx, operation chain.Operation, event chain.Event) {
	switch operation.Kind {
	case app.CreateAccount.Kind():
		created := argumentsOf[app.NewAccount](operation)
		c.accounts[created.Address(c.currency, tx.Sender)] = newControl(created.Keychain)
	case app.SetKeys.Kind():
		c.accounts[tx.Sender] = newControl(argumentsOf[app.Keychain](operation))
	case app.OpenInvited.Kind():
		if opening := argumentsOf[app.Opening](operation); c.of(opening.Account).Threshold == 0 {
			c.accounts[opening.Account] = newControl(opening.Keychain)
		}
	case app.Grant.Kind():
		c.grant(tx.Sender, argumentsOf[app.Session](operation), tx.Ledger)
	case app.Revoke.Kind():
		delete(c.of(tx.Sender).sessions, argumentsOf[app.Revocation](operation).Key)
	case app.Propose.Kind():
		p := argumentsOf[app.Proposing](operation)
		number, _ := strconv.ParseUint(event.Subject, 10, 64) // With a bad one, the proposal counts for nothing.
		c.of(p.Account).proposals[number] = &openProposal{Proposal: app.Proposal{Intent: hashOfIntent(p.Intent), Until: p.Until, Approvals: []chain.Address{tx.Sender}}}
	case app.Approve.Kind():
		approval := argumentsOf[app.Approval](operation)
		if p := c.of(approval.Account).proposals[approval.Number]; p != nil && approval.Withdraw {
			p.Approvals = slices.DeleteFunc(p.Approvals, func(key chain.Address) bool { return key == tx.Sender })
		} else if p != nil {
			p.Approvals = append(p.Approvals, tx.Sender)
		}
	}
}
