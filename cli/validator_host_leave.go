package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/supervisor"
)

func (p *program) leaveCommand() *cobra.Command {
	var wait time.Duration
	command := &cobra.Command{
		Use:   "leave [NAME]",
		Short: "Take this validator out of the set for good",
		Long: `Take this validator out of the set for good. Its stake stays until its holders move it.
Each consumer counts on it until it has applied that update, so keep the validator running until
` + "`harbor validator status`" + ` calls every ledger safe to stop.`,
		Example: "  harbor validator leave --wait 10m",
	}
	command.Flags().DurationVar(&wait, "wait", 0, "wait up to this long until every node is safe to stop")
	o := p.operating(command)
	command.MarkFlagsMutuallyExclusive("wait", "sign-only")
	command.Args = cobra.MaximumNArgs(1)
	command.RunE = func(command *cobra.Command, args []string) error {
		if o.validator = cmp.Or(optional(args), o.validator); o.validator == "" && o.from == "" {
			own, err := p.host("")
			if err != nil {
				return err
			}
			o.validator = own.Name
		}
		return p.leave(command.Context(), o, wait)
	}
	return command
}

func (p *program) leave(ctx context.Context, o *operating, wait time.Duration) error {
	v, err := o.identify(ctx)
	if err != nil {
		return err
	}
	h, err := p.host(v.Name)
	if wait > 0 && err != nil {
		return fmt.Errorf("--wait works only on the validator's host; leave it out (%w)", err)
	}
	// The wait can take days, so one that has run out may be taken up again.
	if wait == 0 || v.Status != provider.StatusLeft {
		err = o.send(ctx, chain.ProviderName, v.Name+" has left", provider.Leave.With(provider.ValidatorName{Validator: v.Name}))
	}
	if err != nil || o.signOnly {
		return err
	}
	if wait == 0 {
		p.Progress("Keep it running until `harbor validator status` calls every ledger safe to stop.")
		return nil
	}
	told := map[chain.LedgerID]bool{}
	_, err = h.await(ctx, wait, "safe to stop", func(status *supervisor.Status) bool {
		for _, node := range status.AllNodes() {
			if node.SafeToStop && !node.Elsewhere && !told[node.LedgerID] {
				told[node.LedgerID] = true
				p.Progress("The node of %s is safe to stop.", node.Ledger)
			}
		}
		return status.Ready && !slices.ContainsFunc(status.AllNodes(), func(node supervisor.Node) bool { return !node.SafeToStop })
	})
	if err == nil && len(h.Only)+len(h.Except) > 0 {
		p.Progress("That goes for this host. Keep the signer running until `harbor validator status` says so on the others too.")
	}
	return err
}
