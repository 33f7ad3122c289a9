package cli

import (
	"context"
	"fmt"
	"math"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/votes"
	"harbor/internal/host/console"
	"harbor/internal/host/supervisor"
)

// An upgrade is one run of `consumer upgrade`.
type upgrade struct {
	p                      *program
	command                *cobra.Command
	version, fee, proposal *uint64
	state                  stateFlags
	gap                    chain.Duration
	force                  bool
	// record is what the provider says of the ledger, once motion has read it.
	record provider.Ledger
}

func (p *program) upgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "upgrade NAME",
		Short: "Propose a ledger's next module, or vote as a validator for a new version or new terms",
		Long: `A ledger's owner proposes a module with --module, and validators vote for it with --proposal. Nodes fetch it by themselves.
Before a vote for a native --version, install it: a node that lacks it stops when it comes into force.`,
		Example: `  harbor consumer upgrade game --module game2.wasm --from studio
  harbor consumer upgrade game --proposal 1 --from v0
  harbor consumer upgrade quill --fee 2 --from v0
  harbor consumer upgrade tessel --state-limit 2048 --from v0
  harbor consumer upgrade quill --block-gap 70ms --from v0
  harbor consumer upgrade bazaar --version 2 --at-height 5000 --from v0`,
		Args: console.Arguments("NAME"),
	}
	u := &upgrade{p: p, command: command}
	u.version = numberFlag(command, "version", "the application's new version")
	u.fee = numberFlag(command, "fee", "the new fee of each transaction")
	u.state = newStateFlags(command, "")
	command.Flags().BoolVar(&u.force, "force", false, forceUsage)
	console.BlockGapFlag(command, &u.gap, "the ledger")
	module := command.Flags().String("module", "", "as the ledger's owner: propose this `file` of harbor app build")
	u.proposal = numberFlag(command, "proposal", "vote for the owner's proposal of this number, from harbor consumer show")
	terms := []string{"version", "fee", "state-limit", "state-price", "block-gap"}
	command.MarkFlagsOneRequired(append(terms, "module", "proposal")...)
	for _, term := range terms {
		command.MarkFlagsMutuallyExclusive("module", "proposal", term)
	}

	o := p.operating(command)
	vote := o.voting(u.motion, u.checkVoter)
	command.MarkFlagsMutuallyExclusive("module", "at-height")
	command.MarkFlagsMutuallyExclusive("module", "withdraw")
	command.RunE = func(command *cobra.Command, args []string) error {
		if *module != "" {
			return o.proposeUpgrade(command.Context(), args[0], *module)
		}
		return vote(command, args)
	}
	return command
}

// motion returns what the flags ask the validators to change.
func (u *upgrade) motion(ctx context.Context, args []string) (motion provider.Motion, err error) {
	if u.record, err = u.p.ledgerRecord(ctx, args[0]); err != nil {
		return motion, err
	}
	if *u.proposal > 0 {
		return votes.ForProposal(u.record.ID, *u.proposal), nil
	}
	motion.Terms = &provider.TermsChange{Ledger: u.record.ID, Version: uint32(min(*u.version, math.MaxUint32))}
	if u.command.Flags().Changed("fee") {
		motion.Terms.Fee = u.fee
	}
	if _, err := motion.Terms.Amend(u.record.Terms); err != nil {
		return motion, fmt.Errorf("%w; see `harbor consumer show %s`", err, u.record.Name)
	}
	if _, err := u.state.terms(0); err != nil {
		return motion, err
	}
	if motion.Settings = u.state.changes(); motion.ChangesState() && u.p.isOnFirstRules(ctx, byID(u.record.ID)) {
		return motion, fmt.Errorf("%s is on the first version of Harbor's rules, and would pass over the change; vote once its validators have upgraded", u.record.Name)
	}
	if u.command.Flags().Changed("block-gap") {
		motion.Settings = append(motion.Settings, provider.SettingChange{Name: votes.BlockGap, Value: u.gap.String()})
		if u.p.isBelowRules(ctx, byID(u.record.ID), chain.ProvenRules) {
			return motion, fmt.Errorf("%s is on an older version of Harbor's rules, which has no quick blocks; vote once its validators have upgraded", u.record.Name)
		}
	}
	return motion, nil
}

// checkVoter refuses a vote for code that the validator's node could not run.
func (u *upgrade) checkVoter(ctx context.Context, validator string) error {
	if *u.proposal > 0 {
		return u.p.checkProposal(ctx, u.record.ID, *u.proposal)
	}
	if *u.version <= uint64(u.record.Terms.Version) || u.force {
		return nil
	}
	if detail, err := u.p.ledgerDetail(ctx, byID(u.record.ID)); err == nil && len(detail.Modules) > 0 {
		return fmt.Errorf("%s runs a module, so vote for its owner's --proposal; `harbor consumer show %[1]s` gives the number", u.record.Name)
	}
	need := supervisor.Need{Application: u.record.Terms.Application, Version: uint32(min(*u.version, math.MaxUint32)), Ledger: u.record.ID}
	if err := u.p.checkInstalled(ctx, validator, need); err != nil {
		return fmt.Errorf("the node of %s would stop: %w", validator, err)
	}
	return nil
}

// isOnFirstRules reports whether a ledger's nodes say that it has no state terms yet. Silence is no.
func (p *program) isOnFirstRules(ctx context.Context, name string) bool {
	return p.isBelowRules(ctx, name, chain.AssetRules)
}

func (p *program) isBelowRules(ctx context.Context, name string, rules uint32) bool {
	brief, cancel := context.WithTimeout(ctx, offlineAfter)
	defer cancel()
	ledger, err := p.ledger(brief, name)
	if err != nil {
		return false
	}
	status, err := ledger.Status(brief)
	return err == nil && status.Rules < rules
}
