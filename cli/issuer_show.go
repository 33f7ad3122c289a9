package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/host/console"
)

func (p *program) assetShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "show",
		Short:   "Show a ledger's own currency: its supply, its issuer and where it may go",
		Example: "  harbor asset show --ledger usd",
	}
	ledger := ledgerFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		found, err := ask(command.Context(), p, *ledger, app.OwnCurrency, struct{}{})
		if err != nil {
			return err
		}
		report := &found.Value
		return p.Print(struct {
			*app.CurrencyReport
			TabAccount chain.Address `json:"tab_account"`
			reading
		}{report, chain.TabAccount(report.Asset), found.reading}, func(w io.Writer) {
			console.Row(w, "Supply", describeUnits(report.Supply, report.Issue))
			console.Row(w, "On other ledgers", describeUnits(report.Abroad, report.Issue))
			console.Row(w, "Tab account", chain.TabAccount(report.Asset).String())
			if report.Issue == nil {
				console.Row(w, "Issuer", "none, so nobody can mint or freeze it")
				return
			}
			console.Row(w, "Cap", describeUnits(report.Issue.Cap, report.Issue))
			console.Row(w, "Issuer", p.addressBook().name(report.Issue.Issuer))
			if report.Paused {
				console.Row(w, "Paused", "yes")
			}
			for _, d := range report.Destinations {
				name := p.lineName(command.Context(), d.Ledger)
				isBelow := func(rules uint32) bool { return p.isBelowRules(command.Context(), name, rules) }
				console.Row(w, "To "+name, describeDestination(d, report, isBelow))
			}
		})
	}
	return command
}

// describeUnits also gives an amount as the issuer writes it, as in "150 (1.50 USD)".
func describeUnits(amount uint64, issue *app.Issue) string {
	if issue == nil || issue.Decimals == 0 && issue.Symbol == "" {
		return console.Amount(amount)
	}
	if issue.Decimals == 0 {
		return console.Amount(amount) + " " + issue.Symbol
	}
	unit := uint64(1)
	for range issue.Decimals {
		unit *= 10
	}
	written := fmt.Sprintf("%s.%0*d %s", console.Amount(amount/unit), int(issue.Decimals), amount%unit, issue.Symbol)
	return fmt.Sprintf("%s (%s)", console.Amount(amount), strings.TrimSpace(written))
}

// describeDestination calls isBelow, which asks for the destination's version of the rules, only about a refusal.
func describeDestination(d app.Destination, report *app.CurrencyReport, isBelow func(rules uint32) bool) string {
	text := "forbidden"
	if d.Allowed {
		text = "allowed"
	}
	if d.Refusal == "" {
		if d.Told < report.Rulings {
			text += fmt.Sprintf(", but up to %s freezes or unfreezes have yet to be sent", console.Amount(report.Rulings-d.Told))
		}
		return text
	}
	reason := describeRefusal(d.Refusal)
	if d.Refusal == app.FailureCode(app.ErrStateFull) && !isBelow(chain.WideRules) {
		reason = "it has no room to list more frozen accounts that hold nothing there, though it stops them; fund the tab account on it, or have its state limit raised"
	}
	if !slices.Contains(report.SentAgain, d.Ledger) {
		return text + ", but the issuer's word has not got through: " + reason
	}
	text += ", but it refused the issuer's word (" + reason + "), and has yet to confirm the repeat"
	if isBelow(chain.GuardedRules) {
		text += fmt.Sprintf(", which takes version %d of the rules", chain.GuardedRules)
	}
	return text + "; `harbor asset frozen` on it shows what holds"
}

func (p *program) frozenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "frozen",
		Short: "List the accounts that are frozen on a ledger",
		Example: `  harbor asset frozen --ledger usd
  harbor asset frozen --ledger tessel --asset usd`,
	}
	ledger, name := ledgerFlag(command), assetFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *name == "" {
			name = ledger
		}
		asset, err := p.asset(command.Context(), *name)
		if err != nil {
			return err
		}
		all := app.BansPage{Frozen: []chain.Address{}}
		last, err := askAll(command.Context(), p, *ledger, app.Bans, app.Ban{Asset: asset}, func(page app.BansPage) *app.Ban {
			all.Paused, all.Frozen = page.Paused, append(all.Frozen, page.Frozen...)
			return page.Next
		})
		if err != nil {
			return err
		}
		return p.Print(struct {
			app.BansPage
			reading
		}{all, last}, func(w io.Writer) {
			if all.Paused {
				fmt.Fprintln(w, "The currency is paused for all accounts.")
			}
			book := p.addressBook()
			for _, account := range all.Frozen {
				fmt.Fprintln(w, book.name(account))
			}
			if len(all.Frozen) == 0 {
				fmt.Fprintln(w, "No account is frozen.")
			}
		})
	}
	return command
}
