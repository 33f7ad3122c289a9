package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/console"
)

func (p *program) stakeCommand() *cobra.Command {
	return console.Group("stake", "Back validators with funds on the provider",
		p.stakeChange(&cobra.Command{
			Use:     "delegate",
			Short:   "Bond funds to a validator, whose fees and penalties they then share",
			Example: "  harbor stake delegate --from alice --validator v1 --amount 1000",
		}, "Delegated %s to %s", provider.Delegate.With),
		p.stakeChange(&cobra.Command{
			Use:     "undelegate",
			Short:   "Start to withdraw stake",
			Example: "  harbor stake undelegate --from alice --validator v1 --amount 1000",
		}, "Undelegated %s from %s; `harbor stake show` tells when it is paid", provider.Undelegate.With),
		p.redelegateCommand(),
		&cobra.Command{
			Use:     "show ACCOUNT",
			Short:   "Show an account's delegations, and why each withdrawal waits",
			Example: "  harbor stake show alice",
			Args:    console.Arguments("ACCOUNT"),
			RunE:    func(command *cobra.Command, args []string) error { return p.showStake(command.Context(), args[0]) },
		},
		p.slashesCommand(),
		p.rewardsCommand(),
		p.claimCommand(),
	)
}

func (p *program) stakeChange(command *cobra.Command, summary string, with func(provider.StakeChange) chain.Operation) *cobra.Command {
	s, amount := p.sending(command), amountFlag(command, "amount", "how much stake")
	validator := requiredFlag(command, "validator", "the validator's `name`")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := s.checkValidators(command.Context(), *validator); err != nil {
			return err
		}
		return s.send(command.Context(), chain.ProviderName, fmt.Sprintf(summary, console.Amount(*amount), *validator),
			with(provider.StakeChange{Validator: *validator, Amount: *amount}))
	}
	return command
}

func (p *program) redelegateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "redelegate",
		Short:   "Move stake to another validator at once",
		Long:    "Move stake to another validator at once. It stays liable for what the first did before, and\ncannot move again, for as long as a withdrawal would wait.",
		Example: "  harbor stake redelegate --from alice --validator v1 --to v2 --amount 1000",
	}
	s, amount := p.sending(command), amountFlag(command, "amount", "how much stake")
	from, to := requiredFlag(command, "validator", "the `name` of the validator to leave"), requiredFlag(command, "to", "the `name` of the validator to join")
	command.RunE = func(command *cobra.Command, _ []string) error {
		move := provider.Redelegation{Validator: *from, To: *to, Amount: *amount}
		if err := move.Check(); err != nil {
			return fmt.Errorf("%w; see `harbor validator list`", err)
		}
		if err := s.checkValidators(command.Context(), *from, *to); err != nil {
			return err
		}
		summary := fmt.Sprintf("Redelegated %s from %s to %s", console.Amount(*amount), *from, *to)
		return s.send(command.Context(), chain.ProviderName, summary, provider.Redelegate.With(move))
	}
	return command
}

// checkValidators refuses a mistyped name before it costs a fee. Signing alone needs no network,
// and a transaction that comes after another may name a validator which that one registers.
func (s *sending) checkValidators(ctx context.Context, names ...string) error {
	for _, name := range names {
		if (s.signOnly || s.after != "") && chain.CheckName(name) == nil {
			continue
		}
		if _, err := s.p.validatorRecord(ctx, name); err != nil {
			return err
		}
	}
	return nil
}

type stakeReport struct {
	Account     chain.Address         `json:"account"`
	Delegations []provider.Delegation `json:"delegations"`
	Withdrawals []provider.Withdrawal `json:"withdrawals"`
	// Late lists the consumers that a withdrawal waits for, and whose acknowledgement is late.
	Late []provider.Ledger `json:"late,omitempty"`
	reading
}

func (p *program) showStake(ctx context.Context, name string) error {
	account, err := p.Home.Account(name)
	if err != nil {
		return err
	}
	report := stakeReport{Account: account, Delegations: []provider.Delegation{}, Withdrawals: []provider.Withdrawal{}}
	report.reading, err = askAll(ctx, p, chain.ProviderName, provider.StakeQuery, provider.StakeRequest{Account: account},
		func(page provider.AccountStake) *provider.StakeRequest {
			report.Delegations = append(report.Delegations, page.Delegations...)
			report.Withdrawals = append(report.Withdrawals, page.Withdrawals...)
			return page.Next
		})
	if err != nil {
		return err
	}
	if report.Late, err = p.lateConsumers(ctx, report.Withdrawals); err != nil {
		return err
	}
	return p.Print(report, func(w io.Writer) {
		if len(report.Delegations) == 0 {
			fmt.Fprintf(w, "%s has no delegations.\n", name)
		} else {
			console.Row(w, "DELEGATED TO", "AMOUNT", "OF WHICH STILL MOVING")
		}
		for _, d := range report.Delegations {
			console.Row(w, d.Validator, console.Amount(d.Amount), console.Amount(d.Moving))
		}
		for _, withdrawal := range report.Withdrawals {
			fmt.Fprintf(w, "\nA withdrawal of %s from %s ", console.Amount(withdrawal.Amount), withdrawal.Validator)
			describeWait(w, withdrawal.Wait, report.Time)
		}
		for _, late := range report.Late {
			fmt.Fprintf(w, "\n%s.\n", late.Advice(report.Time))
		}
	})
}

func (p *program) lateConsumers(ctx context.Context, withdrawals []provider.Withdrawal) ([]provider.Ledger, error) {
	awaited := map[string]bool{}
	for _, withdrawal := range withdrawals {
		for _, name := range withdrawal.WaitingFor {
			awaited[name] = true
		}
	}
	if len(awaited) == 0 {
		return nil, nil
	}
	records, err := p.ledgerRecords(ctx)
	return slices.DeleteFunc(records, func(l provider.Ledger) bool { return l.VoteBy == 0 || !awaited[l.Name] }), err
}

func describeWait(w io.Writer, wait provider.Wait, now chain.Time) {
	consumers := strings.Join(wait.WaitingFor, ", ")
	switch {
	case wait.Reason == provider.ReasonUnbonding && consumers != "":
		fmt.Fprintf(w, "waits for the unbonding period, and to be acknowledged by %s.\n", consumers)
	case wait.Reason == provider.ReasonUnbonding:
		fmt.Fprintln(w, "waits for the unbonding period.")
	case wait.Reason == provider.ReasonConsumers:
		fmt.Fprintf(w, "waits to be acknowledged by %s.\n", consumers)
	case wait.Reason == provider.ReasonPenalty:
		fmt.Fprintln(w, "waits for a penalty to be settled.")
	default:
		fmt.Fprintln(w, "is due, and waits only for older payouts.")
	}
	console.Row(w, "  Earliest", describeMoment(wait.Earliest, now))
	if wait.Latest == nil {
		console.Row(w, "  Latest", "none: only the validators' vote retires a consumer that stalls")
	} else {
		console.Row(w, "  Latest", describeMoment(*wait.Latest, now)+", if the provider keeps running")
	}
}

// describeMoment writes a time with its distance from a block's, which is the clock that counts.
func describeMoment(moment, now chain.Time) string {
	text := moment.Std().Format(time.RFC3339)
	switch ahead := moment.Since(now); {
	case ahead >= 2*chain.Day:
		return fmt.Sprintf("%s (in %d days)", text, ahead/chain.Day)
	case ahead > 0:
		return fmt.Sprintf("%s (in %v)", text, ahead.Std().Round(time.Second))
	default:
		return text + " (passed)"
	}
}
