package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/console"
)

// defaultProposalPeriod covers a weekend and a holiday.
const defaultProposalPeriod = 7 * chain.Day

// officer returns the account from which the sender's keys propose or approve. That is a key's own, unless the key
// is not one of the officers, and an officer has put it on the keychain of its own account.
func (s signedSender) officer(ctx context.Context, ledger *client.Ledger, mayBeOffline bool) (signedSender, error) {
	first := chain.AddressOf(s.keys[0].AccountKey())
	keysOf := func(ctx context.Context, account chain.Address) ([]chain.Address, error) {
		report, err := client.Query(ctx, ledger, app.AccountKeys, app.BalanceRequest{Account: account})
		return report.Value.Keys, err
	}
	// Only the first question is brief, since its answer shows that a node is in reach.
	brief := ctx
	if mayBeOffline {
		var cancel context.CancelFunc
		brief, cancel = context.WithTimeout(ctx, offlineAfter)
		defer cancel()
	}
	// Without an answer, as when signing offline, the key stands for itself.
	if officers, _ := keysOf(brief, s.account); !slices.Contains(officers, first) {
		for _, officer := range officers {
			if deputies, err := keysOf(ctx, officer); err != nil || slices.Contains(deputies, first) {
				return signedSender{officer, s.keys}, err
			}
		}
	}
	if len(s.keys) != 1 {
		return s, errors.New("each officer proposes or approves alone; pass one --sign-with")
	}
	return signedSender{first, s.keys}, nil
}

// wrapInProposal turns the draft into a proposal of itself, and returns who sends that.
func (s *sending) wrapInProposal(ctx context.Context, ledger *client.Ledger, sender signedSender) (signedSender, error) {
	if s.draft.After != nil {
		return sender, errors.New("a proposal cannot come --after a transaction, since a ledger forgets those in two minutes")
	}
	if !s.isDescribed {
		if err := s.p.checkBuiltIn(ctx, ledger, s.draft.Operations...); err != nil {
			return sender, err
		}
	}
	until, err := s.endOf("--propose-for", s.proposeFor)
	if err != nil {
		return sender, err
	}
	proposing := app.Proposing{
		Account: sender.account, Until: until,
		Intent: app.Intent{Operations: s.draft.Operations, Memo: s.draft.Memo},
	}
	s.draft.Operations, s.draft.Memo = []chain.Operation{app.Propose.With(proposing)}, ""
	return sender.officer(ctx, ledger, s.printsSigned)
}

func (s *sending) printProposal(receipt *client.Receipt) error {
	var number string
	for _, event := range receipt.Events {
		if event.Kind == app.EventProposed {
			number = event.Subject
		}
	}
	// The name is only this home's, so the other officers get the address.
	account, err := s.p.Home.Account(s.from)
	if err != nil {
		return err
	}
	// A bare receipt could pass for that of the proposed transaction.
	return s.p.Printf(map[string]any{"proposal": json.Number(number), "receipt": receipt},
		"This is now proposal %s of %s, and nothing else has happened yet. The other officers run:\n"+
			"  harbor account show %[4]v --ledger %[3]s\n  harbor account approve %[1]s --ledger %[3]s --from %[4]v --sign-with KEY",
		number, s.from, receipt.Ledger, account)
}

func (p *program) accountApproveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "approve NUMBER",
		Short: "Approve a proposal of the --from account, and carry it out if that makes enough",
		Long: `Approve a proposal that another officer made with --propose. Read it first, with "harbor account show".
If yours is the last approval that it needs, this sends the proposed transaction, unless a preview fails.
Otherwise the ledger records your approval, and your key's own account pays that fee.`,
		Example: "  harbor account approve 1 --ledger quill --from treasury --sign-with bob",
		Args:    console.Arguments("NUMBER"),
	}
	s, ledger, approval := p.sending(command), ledgerFlag(command), app.Approval{}
	command.Flags().BoolVar(&approval.Withdraw, "withdraw", false, "take your approval back; a proposal ends with its last")
	command.RunE = func(command *cobra.Command, args []string) error {
		if s.proposes || s.draft.Memo != "" {
			return errors.New("an approval takes neither --propose nor --memo")
		}
		if err := (number{&approval.Number, 1}).Set(args[0]); err != nil {
			return fmt.Errorf("the proposal's number: %w", err)
		}
		return s.approve(command.Context(), *ledger, approval)
	}
	return command
}

func (s *sending) approve(ctx context.Context, ledger string, approval app.Approval) error {
	sender, err := s.key()
	if err != nil {
		return err
	}
	reached, err := s.p.ledger(ctx, ledger)
	if err != nil {
		return err
	}
	officer, err := sender.officer(ctx, reached, false)
	if err != nil {
		return err
	}
	intent, err := ask(ctx, s.p, ledger, app.ProposedIntent, app.ProposalID{Account: sender.account, Number: approval.Number})
	if err != nil {
		return err
	}
	keys, err := s.p.keysOn(ctx, ledger, sender.account)
	if err != nil {
		return err
	}
	lacking, name := lacksBeside(&keys.Value, approval.Number, officer.account), fmt.Sprintf("proposal %d of %s", approval.Number, s.from)
	summary := fmt.Sprintf("Approved %s, which needs %d more", name, lacking)
	switch {
	case approval.Withdraw:
		summary = "Withdrew the approval of " + name
	case lacking <= 0 && officer.account != chain.AddressOf(officer.keys[0].AccountKey()):
		summary = fmt.Sprintf("Approved %s, which has enough approvals, but is carried out only when one of that account's own keys approves it again", name)
	case lacking <= 0 && slices.Contains(keys.Value.Tries, app.ProposalTry{Number: approval.Number, Key: officer.account}):
		summary = fmt.Sprintf("Approved %s, which has enough approvals, but this key has had its one try at carrying it out; have a key that has not tried approve it again, or propose it anew", name)
	case lacking <= 0:
		s.draft.Proposal, s.draft.Memo, s.isDescribed = approval.Number, intent.Value.Memo, true
		return s.send(ctx, ledger, "Carried out "+name, intent.Value.Operations...)
	}
	approval.Account, s.from = sender.account, officer.account.String()
	return s.send(ctx, ledger, summary, app.Approve.With(approval))
}

// spareProposal holds back a last approval that would fail, since that would use up the other officers' approvals too.
func spareProposal(ctx context.Context, ledger *client.Ledger, tx *chain.Tx) error {
	preview, err := client.Simulate(ctx, ledger, tx)
	if err == nil && preview.Status != client.WouldSucceed {
		err = errors.New(console.Text(preview.Failure) + ": " + console.Text(preview.Message))
	}
	if err != nil {
		return fmt.Errorf("a preview did not succeed (%w), so this approval was not sent, and has not used the proposal up; approve it again once that is mended", err)
	}
	return nil
}

// lacksBeside returns how many more approvals a proposal needs, once it has an officer's.
func lacksBeside(keys *app.KeysReport, number uint64, officer chain.Address) int {
	lacking := int(keys.Threshold) - 1
	for _, proposal := range keys.Proposals {
		for _, key := range proposal.Approvals {
			if proposal.Number == number && key != officer {
				lacking--
			}
		}
	}
	return lacking
}
