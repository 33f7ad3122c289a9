package cli

import (
	"errors"
	"fmt"
	"strings"

	"harbor/app"
	"harbor/apps/items"
	"harbor/apps/lending"
	"harbor/client"
	"harbor/internal/crosschain/provider"
)

// A receipt holds only a failure's code. These are the words and the next step for each.
var failureAdvice = map[*app.Failure]string{
	app.ErrInsufficientFunds: "the sender has insufficient funds; see `harbor balance`",
	app.ErrAfterFailed:       "the transaction named by --after failed; send this one again without it if it should run anyway",
	app.ErrPanic:             "the ledger's application has a fault; tell its builder",
	app.ErrTooMuchWork:       "it needs more work than one transaction may do; split it",
	app.ErrStateFull:         "the ledger's state is at its size limit, so it takes nothing new; its validators can raise that with `harbor consumer upgrade --state-limit`",
	app.ErrStateCost:         "the state that it adds costs more than it allows; raise --max-fee, and see the price in `harbor consumer show`",
	app.ErrTransfersFull:     "too many transfers wait for the provider; see `harbor status`, and try again later",
	app.ErrNoKey:             "nobody holds a key for that account, so the funds would be lost; a shared account must first come to this ledger with `harbor account invite` and `open`; to refund a deposit, pay the `from` of its `deposit` in `harbor events`",
	app.ErrNotFound:          "something that it names does not exist; check the names",
	app.ErrNotAllowed:        "the ledger's rules do not allow it for this sender, or not now",

	app.ErrFrozen:          "the currency's issuer has frozen the sender or the recipient; see `harbor asset frozen`",
	app.ErrPaused:          "the issuer has paused the currency; see `harbor asset show`",
	app.ErrNotIssuer:       "only the currency's issuer may do that; `harbor asset show` names it, if there is one",
	app.ErrOverCap:         "the supply would pass the currency's cap; see `harbor asset show`",
	app.ErrNotAllowedThere: "the currency's issuer has not allowed it on that ledger; see `harbor asset allow`",

	app.ErrOverBudget:       "that is more than the session key may still spend; see `harbor account show`",
	app.ErrTooManySessions:  "the account has as many session keys as it may; end one with `harbor account revoke`",
	app.ErrNotOfficer:       "that key is none of the account's on this ledger; see `harbor account show`",
	app.ErrNoProposal:       "that proposal has been carried out, withdrawn or outlived; see `harbor account show`",
	app.ErrTooManyProposals: "that key has as many open proposals as it may; end one with `harbor account approve --withdraw`",
	app.ErrKeysChanged:      "the account's keys have changed since this was signed, and it would undo that; see `harbor account show`, and make the change again",
	app.ErrAlreadyDone:      "the same transaction with another fee or payer has succeeded, so do not send it again",
	app.ErrAccountExists:    "the account is open on this ledger already; see `harbor account show`",
	app.ErrNotInvited:       "no invitation with the account's present keys has reached this ledger, or its ten minutes have passed; run `harbor account invite`",
	app.ErrInvitationOut:    "the account was invited to another ledger, and this one has not heard that it is open there; if `harbor account show` says that it is, send a transfer from there to the account itself here, and otherwise run `harbor account open` there; the hold ends by itself 11 minutes after the invitation",

	items.ErrTaken:        "an item with that id has been minted before; choose another id",
	items.ErrNoItem:       "that item was never minted, or was burned; check the id",
	items.ErrNotOwner:     "the sender does not own that item; `harbor item show` names its owner",
	items.ErrNotForSale:   "that item is not for sale, or someone bought it first; see `harbor item show`",
	items.ErrPriceDiffers: "that is not the item's price; see `harbor item show`",
	items.ErrOwnItem:      "the sender owns that item already; `harbor item cancel` ends its offer",

	lending.ErrOverLimit:    "the debt would be over the limit that the deposit allows; see `harbor loan show`",
	lending.ErrOverDeposit:  "that is more than the deposit; see `harbor loan show`",
	lending.ErrDepositLimit: "the deposit would pass the largest amount there is; deposit less",
	lending.ErrNoDebt:       "the sender has no debt; see `harbor loan show`",
	lending.ErrWithinLimit:  "that loan is within its limit, so nobody may liquidate it; see `harbor loan show`",

	provider.ErrInsufficientStake: "the sender has less than that staked with the validator; see `harbor stake show`",
	provider.ErrStillMoving:       "some of that stake was redelegated lately and cannot move again yet; see `harbor stake show`",
	provider.ErrTooManyEntries:    "the sender has too many withdrawals or redelegations under way; wait for some to end",
	provider.ErrNoRewards:         "the sender has not earned a whole unit since its last claim; see `harbor stake rewards`",
	provider.ErrUnsettled:         "the validator's penalty is being collected; try again in a few blocks",
	provider.ErrLastValidator:     "the last validator and its stake stay until another is eligible",
	provider.ErrValidatorGone:     "that validator is banned or has left; see `harbor validator list`",
	provider.ErrNotOperator:       "only the validator's operator may do that; sign with its key",
	provider.ErrNotOwner:          "only the ledger's owner may do that, and `harbor consumer show` names it",
	provider.ErrNoSuchVote:        "nothing was withdrawn: the motion has passed, or the vote had other flags; see `harbor settings show`",
	provider.ErrNotSeated:         "only a validator in the set may vote; see `harbor validator list`",
	provider.ErrTooManyVotes:      "the validator has too many votes open; take one back with --withdraw; see `harbor settings show`",
	provider.ErrNameTaken:         "a validator has that name, or once had it; choose another",
	provider.ErrKeyUsed:           "that signing key has served before; make a new one",
	provider.ErrBadKeyProof:       "the signing key's proof is not for this validator and network; make it again",
	provider.ErrNameInUse:         "a ledger has that name; choose another",
	provider.ErrNoRoom:            "the network has no room for another launch; wait, or outbid a waiting one with --deposit",
}

func explainFailure(receipt *client.Receipt) error {
	advice := "the application says " + strings.ReplaceAll(receipt.Failure, "_", " ")
	for failure, known := range failureAdvice {
		if app.FailureCode(failure) == receipt.Failure {
			advice = known
		}
	}
	return fmt.Errorf("the transaction failed (%s): %s (saved as %v in block %d of %s)",
		receipt.Failure, advice, receipt.ID, receipt.Height, receipt.Ledger)
}

var refusalAdvice = map[string]string{
	"unknown_sender":    "pay that account something on this ledger first, or open it with `harbor sponsor add`",
	"fee_too_low":       "fund or sponsor the sender, or raise --max-fee; a holder without funds can still undelegate all that it has with a validator",
	"invalid_operation": "check the arguments against `harbor app show`",
	"not_authorized":    "see the account's keys with `harbor account show`",
	"malformed":         "a payer, a shared account or a session needs version 5 of Harbor's rules, so see RULES in `harbor status`",
	"pool_full":         "try again shortly",
	"after_failed":      "look up the transaction that --after names, with `harbor tx show`",
	"halted":            "see `harbor status`",
}

const retiredAdvice = "sign it afresh only on a successor whose first state does not include it"

func explainRefusal(err error) error {
	if _, retired := errors.AsType[*client.Retired](err); retired {
		return fmt.Errorf("%w; %s", err, retiredAdvice)
	}
	// An undecided transaction may hold a refusal too, but trying that one again could pay twice.
	if _, undecided := errors.AsType[*client.Undecided](err); undecided {
		return fmt.Errorf("%w, with `harbor tx show`", err)
	}
	if refusal, ok := errors.AsType[*client.Refusal](err); ok && refusalAdvice[refusal.Code] != "" {
		return fmt.Errorf("%w; %s", err, refusalAdvice[refusal.Code])
	}
	return err
}
