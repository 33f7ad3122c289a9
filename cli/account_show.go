package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/host/console"
)

type keysReport struct {
	Account chain.Address `json:"account"`
	app.KeysReport
	Proposals []shownProposal `json:"proposals"`
	reading
}

type shownProposal struct {
	app.Proposal
	Memo       string             `json:"memo,omitempty"`
	Operations []decodedOperation `json:"operations"`
}

func (p *program) accountShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "show ACCOUNT",
		Short:   "Show an account's keys, sessions and open proposals",
		Example: "  harbor account show treasury --ledger quill",
		Args:    console.Arguments("ACCOUNT"),
	}
	ledger := command.Flags().String("ledger", "", "the ledger's `name` or id (default each that runs, or that a successor could take over)")
	command.RunE = func(command *cobra.Command, args []string) error {
		account, err := p.Home.Account(args[0])
		if err != nil {
			return err
		}
		if *ledger == "" {
			return p.showKeysEverywhere(command.Context(), account)
		}
		report, err := p.keysReport(command.Context(), *ledger, account)
		if err != nil {
			return err
		}
		return p.Print(report, func(w io.Writer) { p.addressBook().describeKeys(w, account, report) })
	}
	return command
}

// showKeysEverywhere prints the ledgers that answer, and then fails if any did not.
func (p *program) showKeysEverywhere(ctx context.Context, account chain.Address) error {
	records, err := p.ledgerRecords(ctx)
	if err != nil {
		return err
	}
	reports, failures := make([]*keysReport, len(records)), make([]error, len(records))
	retired := make([]*retiredKeys, len(records))
	var asking sync.WaitGroup
	for i, record := range records {
		switch record.State {
		case provider.StateLaunching: // Only a successor starts with keys, and they are those of a retired ledger.
		case provider.StateRetired:
			asking.Go(func() { retired[i], failures[i] = p.keysToInherit(ctx, &record, account) })
		default:
			asking.Go(func() { reports[i], failures[i] = p.keysReport(ctx, byID(record.ID), account) })
		}
	}
	asking.Wait()
	reports = slices.DeleteFunc(reports, func(r *keysReport) bool { return r == nil })
	retired = slices.DeleteFunc(retired, func(r *retiredKeys) bool { return r == nil })
	err = p.Print(map[string]any{"ledgers": reports, "retired": retired}, func(w io.Writer) {
		book := p.addressBook()
		book.describeKeys(w, account, reports...)
		book.describeRetiredKeys(w, retired)
	})
	return cmp.Or(append(failures, err)...)
}

// retiredKeys are those with which a successor would start.
type retiredKeys struct {
	Ledger   string         `json:"ledger"`
	LedgerID chain.LedgerID `json:"ledger_id"`
	*keysReport
	// Unknown is why they could not be read. That fails no command, since a retired ledger's nodes may be gone for good.
	Unknown string `json:"unknown,omitempty"`
}

// keysToInherit returns nil for a ledger that has been taken over.
func (p *program) keysToInherit(ctx context.Context, retired *provider.Ledger, account chain.Address) (*retiredKeys, error) {
	line, err := askProvider(ctx, p, transfer.LineQuery, transfer.LineRequest{Ledger: retired.ID})
	if err != nil || line.Heir != retired.ID {
		return nil, err
	}
	keys := &retiredKeys{Ledger: retired.Name, LedgerID: retired.ID}
	if keys.keysReport, err = p.keysReport(ctx, byID(retired.ID), account); err != nil {
		keys.Unknown = err.Error()
	}
	return keys, nil
}

func (p *program) keysReport(ctx context.Context, name string, account chain.Address) (*keysReport, error) {
	ledger, err := p.ledger(ctx, name)
	if err != nil {
		return nil, err
	}
	keys, err := client.Query(ctx, ledger, app.AccountKeys, app.BalanceRequest{Account: account})
	if err != nil {
		return nil, err
	}
	report := &keysReport{account, keys.Value, []shownProposal{}, readingOf(ledger, keys)}
	for _, proposal := range keys.Value.Proposals {
		intent, err := client.Query(ctx, ledger, app.ProposedIntent, app.ProposalID{Account: account, Number: proposal.Number})
		if errors.Is(err, app.ErrNoProposal) {
			continue
		} else if err != nil {
			return nil, err
		}
		report.Proposals = append(report.Proposals, shownProposal{proposal, intent.Value.Memo, p.decodeOperations(ctx, ledger, intent.Value.Operations)})
	}
	return report, nil
}

func (b addressBook) describeKeys(w io.Writer, account chain.Address, reports ...*keysReport) {
	console.Row(w, "Address", account)
	for _, r := range reports {
		b.describeKeysOn(w, r)
	}
}

func (b addressBook) describeRetiredKeys(w io.Writer, retired []*retiredKeys) {
	for _, r := range retired {
		if r.keysReport != nil {
			b.describeKeysOn(w, r.keysReport)
		} else {
			console.Row(w, "Keys on "+r.Ledger, "unknown: "+r.Unknown)
		}
		console.Row(w, "  Retired", fmt.Sprintf("a successor of ledger %d would start with these keys, and only then can they be changed", r.LedgerID))
	}
}

func (b addressBook) describeKeysOn(w io.Writer, r *keysReport) {
	keys := fmt.Sprintf("%d of %s", r.Threshold, joinNames(r.Keys, b.name))
	switch {
	case r.Invited != chain.Hash{}:
		keys = "invited, and awaits `harbor account open`"
	case r.Threshold == 0:
		keys = "none, so it cannot be paid here; see `harbor account invite`"
	}
	console.Row(w, "Keys on "+r.Ledger, keys)
	for _, session := range r.Sessions {
		console.Row(w, "  Session", b.describeSession(&session))
	}
	for _, proposal := range r.Proposals {
		console.Row(w, fmt.Sprint("  Proposal ", proposal.Number), fmt.Sprintf("approved by %s; open until %v", joinNames(proposal.Approvals, b.name), proposal.Until))
		for _, operation := range proposal.Operations {
			console.Row(w, "    Operation", operation)
		}
		if proposal.Memo != "" {
			console.Row(w, "    Memo", proposal.Memo)
		}
	}
}

func (b addressBook) describeSession(s *app.Session) string {
	var rights []string
	if len(s.Operations) > 0 {
		rights = append(rights, "may send "+strings.Join(s.Operations, ", "))
	}
	if s.PaysFees {
		rights = append(rights, "may pay others' fees")
	}
	left := joinNames(s.Budgets, func(b app.Budget) string { return fmt.Sprintf("%s of asset %d", console.Amount(b.Amount), b.Asset) })
	return fmt.Sprintf("%s %s; has %s left to spend; ends at %v", b.name(s.Key), strings.Join(rights, "; "), cmp.Or(left, "nothing"), s.Until)
}
