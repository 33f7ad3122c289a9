package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/console"
)

const howVotesCount = `The motion passes once validators with over two thirds of the power have cast the same vote,
with the same --at-height. harbor settings show lists the votes under way. A vote lapses after
7 days, or when its validator loses its seat.`

// voteCommand makes command cast a validator's vote on the motion that propose returns, once the
// validator has passed the checks.
func (p *program) voteCommand(command *cobra.Command, propose func(ctx context.Context, args []string) (provider.Motion, error),
	checks ...func(ctx context.Context, validator string) error,
) *cobra.Command {
	command.RunE = p.operating(command).voting(propose, checks...)
	return command
}

// voting gives a command the flags and the help of a vote, and returns what casts it.
func (o *operating) voting(propose func(ctx context.Context, args []string) (provider.Motion, error),
	checks ...func(ctx context.Context, validator string) error,
) func(*cobra.Command, []string) error {
	p, command := o.p, o.command
	command.Long = strings.TrimSpace(command.Short+".\n"+command.Long) + "\n\n" + howVotesCount
	height := numberFlag(command, "at-height", "the provider block that makes the change (default the one that completes the quorum)")
	withdraw := command.Flags().Bool("withdraw", false, "take back the vote that had the same flags, if the motion has not passed")
	return func(command *cobra.Command, args []string) error {
		ctx := command.Context()
		motion, err := propose(ctx, args)
		if err != nil {
			return err
		}
		motion.AtHeight = *height
		if err := motion.Check(); err != nil {
			return fmt.Errorf("%w; see `%s --help`", err, command.CommandPath())
		}
		v, err := o.identify(ctx)
		if err != nil {
			return err
		}
		if *withdraw {
			return o.withdrawVote(ctx, v.Name, motion)
		}
		for _, check := range checks {
			if err := check(ctx, v.Name); err != nil {
				return err
			}
		}
		receipt, err := o.submit(ctx, chain.ProviderName, provider.Vote.With(provider.Ballot{Validator: v.Name, Motion: motion}))
		if receipt == nil {
			return err
		}
		return p.printReceipt(receipt, v.Name+" voted"+p.standingOf(ctx, motion))
	}
}

// standingOf tells a person how a motion stands. The vote is saved by now, so a failure says nothing.
func (p *program) standingOf(ctx context.Context, motion provider.Motion) string {
	if p.JSON {
		return ""
	}
	votes, err := askProvider(ctx, p, provider.VotesQuery, struct{}{})
	if err != nil {
		return ""
	}
	if i := slices.IndexFunc(votes.Open, func(t provider.Tally) bool { return t.ID == motion.ID() }); i >= 0 {
		return fmt.Sprintf("; the motion has %s of the power, and needs over two thirds", percentage(votes.Open[i].Power, votes.SetPower))
	}
	if isScheduled(votes, motion) {
		return fmt.Sprintf("; the motion has passed, and takes effect at provider height %d", motion.AtHeight)
	}
	return "; the motion has passed, or asks for what was already so"
}

func describeVotes(w io.Writer, votes provider.Votes, ledgers []provider.Ledger) {
	if len(votes.Open)+len(votes.Scheduled) == 0 {
		return
	}
	fmt.Fprintln(w)
	console.Row(w, "MOTION", "POWER", "VOTERS")
	for _, tally := range votes.Open {
		console.Row(w, describeMotion(tally.Motion, ledgers), percentage(tally.Power, votes.SetPower), strings.Join(tally.Voters, ", "))
	}
	for _, motion := range votes.Scheduled {
		console.Row(w, describeMotion(motion, ledgers), "passed", "")
	}
}

// describeMotion writes the command that votes for a motion, since votes add up only if they match.
func describeMotion(m provider.Motion, ledgers []provider.Ledger) string {
	nameOf := func(id chain.LedgerID) string {
		if i := slices.IndexFunc(ledgers, func(l provider.Ledger) bool { return l.ID == id }); i >= 0 {
			return ledgers[i].Name
		}
		return fmt.Sprintf("#%d", id)
	}
	var text string
	switch {
	case m.Retire != nil:
		text = "consumer retire " + nameOf(*m.Retire)
	case m.Terms != nil:
		if text = "consumer upgrade " + nameOf(m.Terms.Ledger); m.Terms.Version > 0 {
			text += fmt.Sprintf(" --version %d", m.Terms.Version)
		}
		if m.Terms.Fee != nil {
			text += fmt.Sprintf(" --fee %d", *m.Terms.Fee)
		}
		for _, change := range m.Settings {
			text += " " + stateFlagOf[change.Name] + " " + change.Value
		}
	default:
		text = "settings vote"
		for _, change := range m.Settings {
			text += " " + change.Name + "=" + change.Value
		}
	}
	if m.AtHeight > 0 {
		text += fmt.Sprintf(" --at-height %d", m.AtHeight)
	}
	return text
}
