package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/console"
	"harbor/internal/host/home"
	"harbor/internal/host/signed"
	"harbor/internal/host/supervisor"
	"harbor/internal/sleep"
)

func (p *program) endCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "end NAME",
		Short: "Vote, as a validator, on the last block of a retired consumer that too few can close",
		Long: `Vote, as a validator, that a block is a retired consumer's last.

Usually no vote is needed: its validators' nodes close the ledger within seconds of its retirement. If a third
of them cannot, its last transactions stay unknown, and its validators cannot leave, until a vote decides.

The vote passes once over two thirds of the power has named the same block, and cannot be undone. Any later
block is given up with its transactions, even if they were confirmed. So first start every node that can be started.
Run it on the validator's host, which then keeps that block's state for a successor.`,
		Example: "  harbor consumer end quill --height 5120 --from v0",
		Args:    console.Arguments("NAME"),
	}
	o := p.operating(command)
	height := numberFlag(command, "height", "the last block, which must be the newest that this host can get")
	force := command.Flags().Bool("force", false, "go on though a later block has been seen, a node claims one, or the validator is locked on one")
	withdraw := command.Flags().Bool("withdraw", false, "take back the validator's vote, if it has not passed")
	command.RunE = func(command *cobra.Command, args []string) error {
		ctx := command.Context()
		record, err := p.ledgerRecord(ctx, args[0])
		switch {
		case err != nil:
			return err
		case record.ID == chain.ProviderID:
			return errNotConsumer
		case record.State != provider.StateRetired:
			return fmt.Errorf("%s is %s, and only a retired ledger has a last block; see `harbor consumer show %[1]s`", record.Name, record.State)
		}
		v, err := o.identify(ctx)
		if err != nil {
			return err
		}
		ballot := provider.EndBallot{Validator: v.Name, Ledger: record.ID, Withdraw: *withdraw}
		if *withdraw {
			return o.send(ctx, chain.ProviderName, fmt.Sprintf("%s has no vote on the end of %s", v.Name, record.Name), provider.VoteEnd.With(ballot))
		}
		if !command.Flags().Changed("height") {
			height = nil
		}
		if ballot.Last, err = p.blockToEndAt(ctx, &record, v.Name, height, *force); err != nil {
			return err
		}
		return o.send(ctx, chain.ProviderName, fmt.Sprintf("%s voted to end %s at block %d", v.Name, record.Name, *height), provider.VoteEnd.With(ballot))
	}
	return command
}

// blockToEndAt returns the header to vote for, or nil for a ledger with no block. It insists on the block's whole
// state, since without that no successor could ever start from the end.
func (p *program) blockToEndAt(ctx context.Context, record *provider.Ledger, validator string, height *uint64, force bool) (*chain.Header, error) {
	ledger, err := p.ledger(ctx, byID(record.ID))
	if err != nil {
		return nil, err
	}
	end, err := p.awaitEnd(ctx, record.ID, time.Time{})
	if err != nil {
		return nil, err
	}
	if force {
		unbound, err := p.connectWithoutFloor(record.ID)
		if err != nil {
			return nil, err
		}
		defer unbound.Close()
		if ledger, err = unbound.LedgerByID(ctx, record.ID); err != nil {
			return nil, err
		}
	}
	h, config := p.hostOf(validator)
	own, err := ownLastState(ctx, h, config, record.ID)
	if err != nil && !force {
		return nil, fmt.Errorf("%w; start it, or give those blocks up with --force", err)
	}
	if own == nil && force {
		// No node may ever have started. An empty folder does not show that, since every restored host has one.
		own = new(supervisor.LastState)
	}
	last, err := p.findLastState(ctx, ledger, record, end, own)
	if err != nil {
		return nil, fmt.Errorf("no state of %s is at hand (%w); start a node of it, or run this on the validator's host; if none has ever started, pass --force", record.Name, err)
	}
	switch claimed := leastEnd(ctx, ledger, record, h, config); {
	case last.Height < record.ReportedHeight:
		return nil, fmt.Errorf("this host can get only block %d of %s, and the provider has read block %d; start a node that has that block", last.Height, record.Name, record.ReportedHeight)
	case last.Height < claimed && !force && end == nil:
		return nil, fmt.Errorf("this host can get only block %d of %s, and block %d has been seen or claimed; let the nodes fetch it, or give it up with --force", last.Height, record.Name, claimed)
	case height == nil || *height != last.Height:
		return nil, fmt.Errorf("the newest block of %s that this host can get is %d; if no validator has a later one, vote with --height %[2]d", record.Name, last.Height)
	case !force && end == nil && isLockedAbove(h, config, record.ID, last.Height):
		return nil, fmt.Errorf("%s is locked on block %d of %s, so that block may have been confirmed, and this vote would give it up; "+
			"start the other validators' nodes so that they finish it, or give it up with --force", validator, last.Height+1, record.Name)
	case last.Height == 0:
		return nil, nil
	case own != nil && own.Header == *last.header:
		return last.header, own.Publish(h)
	}
	return last.header, nil
}

// isLockedAbove goes by the signer's record on this host. A lock is all that may be left of a block whose certificate only a client holds.
func isLockedAbove(h home.Home, config *supervisor.Config, id chain.LedgerID, height uint64) bool {
	if config == nil {
		return false
	}
	lock := signed.Inspect(h, id).Lock
	return lock != nil && lock.Height > height
}

// connectWithoutFloor returns a client that takes a ledger's state from before the blocks that the home has seen. It saves nothing.
func (p *program) connectWithoutFloor(id chain.LedgerID) (*client.Client, error) {
	profile, err := p.Home.Profile()
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(profile.Ledgers, func(_ string, known client.Known) bool { return known.ID == id })
	return client.New(*profile, client.Options{Node: p.Node})
}

var errNoEndsYet = errors.New("the provider records a ledger's last block only from version 5 of the rules, which it moves to once over two thirds of the power has upgraded")

// awaitEnd returns the provider's record of a retired ledger's end, or nil. Closings take a few blocks to get there, so
// it asks again until the deadline.
func (p *program) awaitEnd(ctx context.Context, id chain.LedgerID, deadline time.Time) (*provider.End, error) {
	const retry = client.DefaultPatience / 40
	if detail, err := p.ledgerDetail(ctx, byID(id)); err != nil || detail.ProviderRules < chain.ProvenRules {
		return nil, cmp.Or(err, errNoEndsYet)
	}
	for {
		lineage, err := p.lineage(ctx, byID(id))
		if err != nil || lineage.End != nil || !time.Now().Before(deadline) || !sleep.For(ctx, retry) {
			return lineage.End, errors.Join(err, ctx.Err())
		}
	}
}

// closedBy returns when a ledger that has just retired should have been closed. Its deadline has a height too, which
// a slow provider reaches well after the deadline's time. If that block cannot be read, the time has to do.
func (p *program) closedBy(ctx context.Context, retired *provider.Ledger) time.Time {
	retiredAt := retired.Deadline.Time
	if ledger, err := p.ledger(ctx, chain.ProviderName); err == nil {
		if block, err := ledger.Header(ctx, retired.Deadline.Height); err == nil {
			retiredAt = max(retiredAt, block.Header.Time)
		}
	}
	return min(retiredAt, chain.TimeOf(time.Now())).Std().Add(client.DefaultPatience)
}

var endings = map[string]string{
	provider.EndedByClosings: "as a quorum of its validators has signed",
	provider.EndedByVote:     "by a vote, which gave up any later block",
	provider.EndedByTakeover: "by a takeover, which gave up any later block",
}

func describeEnding(w io.Writer, id chain.LedgerID, e *provider.Ending) {
	if end := e.End; end != nil {
		console.Row(w, "Ended", fmt.Sprintf("at block %d, %s", end.Height, endings[end.By]))
		if end.Hash != (chain.Hash{}) {
			console.Row(w, "Last block", end.Hash)
		}
		if end.State != (chain.Hash{}) {
			console.Row(w, "Last state", end.State)
		}
	}
	if !e.Awaited {
		return
	}
	console.Row(w, "Ended", fmt.Sprintf("not decided: too little stake stands behind its closings. If no more validators can close it, vote with `harbor consumer end %d`", id))
	closers := map[uint64][]string{}
	for _, closer := range e.Closers {
		closers[closer.Height] = append(closers[closer.Height], closer.Validator)
	}
	for _, height := range slices.Sorted(maps.Keys(closers)) {
		slices.Sort(closers[height])
		console.Row(w, "Closed by", fmt.Sprintf("%s, at block %d", strings.Join(slices.Compact(closers[height]), ", "), height))
	}
	for _, tally := range e.Votes {
		console.Row(w, "Votes to end it", fmt.Sprintf("%s, at block %d (%s of the power, of over two thirds needed)",
			strings.Join(tally.Voters, ", "), tally.Height, percentage(tally.Power, e.SetPower)))
	}
}
