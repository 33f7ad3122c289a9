package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
)

var errPassed = errors.New("the motion has passed, so no withdrawal can stop it")

// withdrawVote takes a vote back. The operation succeeds even if there is none, so its receipt proves too little.
func (o *operating) withdrawVote(ctx context.Context, validator string, motion provider.Motion) error {
	operation := provider.Vote.With(provider.Ballot{Validator: validator, Motion: motion, Withdraw: true})
	if o.signOnly {
		_, err := o.submit(ctx, chain.ProviderName, operation)
		return err
	}
	ledger, err := o.p.ledger(ctx, chain.ProviderName)
	if err != nil {
		return err
	}
	before, err := client.Query(ctx, ledger, provider.VotesQuery, struct{}{})
	if err != nil {
		return err
	}
	if err := o.p.checkVoteIsOpen(ctx, before.Value, validator, motion); err != nil {
		return err
	}
	receipt, err := o.submit(ctx, chain.ProviderName, operation)
	if err != nil {
		return err
	}
	switch passed, err := passedAfter(ctx, ledger, before.Height, motion); {
	case err != nil:
		return fmt.Errorf("the withdrawal is saved, but the motion may have passed first: %w; see `harbor settings show`", err)
	case passed:
		return errPassed
	}
	return o.p.printReceipt(receipt, validator+" withdrew its vote")
}

func isScheduled(votes provider.Votes, motion provider.Motion) bool {
	return slices.ContainsFunc(votes.Scheduled, func(m provider.Motion) bool { return m.ID() == motion.ID() })
}

func (p *program) checkVoteIsOpen(ctx context.Context, votes provider.Votes, validator string, motion provider.Motion) error {
	if isScheduled(votes, motion) {
		return errPassed
	}
	own := slices.DeleteFunc(slices.Clone(votes.Open), func(t provider.Tally) bool { return !slices.Contains(t.Voters, validator) })
	if slices.ContainsFunc(own, func(t provider.Tally) bool { return t.ID == motion.ID() }) {
		return nil
	}
	if len(own) == 0 {
		return fmt.Errorf("%s has no open vote, so nothing was withdrawn; if it cast this one, the motion has passed, or the vote has lapsed or was withdrawn before", validator)
	}
	ledgers, _ := p.ledgerRecords(ctx) // Without them, ledgers go by their ids.
	commands := make([]string, len(own))
	for i, tally := range own {
		commands[i] = "`" + describeMotion(tally.Motion, ledgers) + "`"
	}
	return fmt.Errorf("%s has no such vote, so nothing was withdrawn; give the same flags as one that it has: %s", validator, strings.Join(commands, ", "))
}

// passedAfter reports whether a motion that was open at a height has passed since.
func passedAfter(ctx context.Context, ledger *client.Ledger, height uint64, motion provider.Motion) (bool, error) {
	votes, err := client.Query(ctx, ledger, provider.VotesQuery, struct{}{})
	if err != nil || isScheduled(votes.Value, motion) {
		return err == nil, err
	}
	// One that has taken effect leaves only an event.
	isEnacted := func(e client.Event) bool { return e.Kind == provider.EventEnacted && e.Subject == motion.ID().String() }
	for page, err := range ledger.Events(ctx, client.EventFilter{After: client.Cursor{Height: height + 1, OnProvider: true}}) {
		if err != nil || slices.ContainsFunc(page.Events, isEnacted) {
			return err == nil, err
		}
	}
	return false, nil
}
