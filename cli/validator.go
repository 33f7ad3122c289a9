package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/console"
)

// validatorUserCommands are the verbs of `validator` that need no validator's host.
func (p *program) validatorUserCommands() []*cobra.Command {
	return []*cobra.Command{
		{
			Use:     "list",
			Short:   "List the validators, by stake",
			Example: "  harbor validator list",
			RunE:    func(command *cobra.Command, _ []string) error { return p.listValidators(command.Context()) },
		},
		{
			Use:     "show NAME",
			Short:   "Show a validator's stake, status and penalties",
			Example: "  harbor validator show v1",
			Args:    console.Arguments("NAME"),
			RunE:    func(command *cobra.Command, args []string) error { return p.showValidator(command.Context(), args[0]) },
		},
		p.unjailCommand(),
	}
}

func (p *program) listValidators(ctx context.Context) error {
	all, err := p.validatorRecords(ctx)
	if err != nil {
		return err
	}
	slices.SortStableFunc(all, func(a, b provider.Validator) int { return cmp.Compare(b.Stake, a.Stake) })
	var power uint64
	for _, v := range all {
		if v.InSet {
			power += v.Stake
		}
	}
	commissions, err := p.commissions(ctx)
	if err != nil {
		return err
	}
	type row struct {
		provider.Validator
		*provider.Commission
	}
	rows := make([]row, len(all))
	for i, v := range all {
		rows[i] = row{v, commissions[v.Name]}
	}
	return p.Print(map[string]any{"validators": rows}, func(w io.Writer) {
		console.Row(w, "NAME", "STATUS", "STAKE", "POWER", "ADDRESS", "COMMISSION")
		for _, v := range rows {
			share := "-"
			if v.InSet {
				share = percentage(v.Stake, power)
			}
			console.Row(w, v.Name, v.Status, console.Amount(v.Stake), share, v.Address, describeCommission(v.Commission))
		}
	})
}

func percentage(part, whole uint64) string {
	return fmt.Sprintf("%.1f%%", 100*float64(part)/float64(max(whole, 1)))
}

func (p *program) showValidator(ctx context.Context, name string) error {
	v, err := p.validatorRecord(ctx, name)
	if err != nil {
		return err
	}
	commissions, err := p.commissions(ctx)
	if err != nil {
		return err
	}
	report := struct {
		provider.ValidatorDetail
		*provider.Commission
	}{v, commissions[name]}
	return p.Print(report, func(w io.Writer) {
		console.Row(w, "Name", v.Name)
		console.Row(w, "Status", v.Status)
		console.Row(w, "Stake", console.Amount(v.Stake))
		console.Row(w, "Commission", describeCommission(report.Commission))
		console.Row(w, "Holders", console.Amount(v.Holders))
		console.Row(w, "Operator", v.Operator)
		console.Row(w, "Signing key", v.Key)
		console.Row(w, "Address", v.Address)
		console.Row(w, "API", cmp.Or(v.API, "-"))
		for _, penalty := range v.Penalties {
			console.Row(w, "Penalty", describePenalty(penalty))
		}
		if len(v.Penalties) > 0 {
			fmt.Fprintln(w, "`harbor stake slashes ACCOUNT` shows one delegator's part.")
		}
	})
}

func (p *program) unjailCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "unjail [NAME]",
		Short:   "Return a validator that was jailed for downtime; start its nodes first",
		Example: "  harbor validator unjail --from v1",
		Args:    cobra.MaximumNArgs(1),
	}
	o := p.operating(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		o.validator = append(args, o.validator)[0]
		v, err := o.identify(command.Context())
		if err != nil {
			return err
		}
		if v.Status != provider.StatusJailed {
			return fmt.Errorf("%s is %s, not jailed; see `harbor validator show %[1]s`", v.Name, v.Status)
		}
		return o.send(command.Context(), chain.ProviderName, "Unjailed "+v.Name, provider.Unjail.With(provider.ValidatorName{Validator: v.Name}))
	}
	return command
}
