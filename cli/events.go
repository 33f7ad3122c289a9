package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/console"
	"harbor/internal/host/home"
)

func (p *program) eventsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "events",
		Short: "List what has happened on a ledger, or follow it",
		Long: `List a ledger's events in order. Each is verified, and none can be left out.
For one account's past, --trust-index is far quicker, on a node of your own with an index.
Store an event's cursor together with its effect and resume with --after, and each
event takes effect exactly once. With --after or --follow, the events of a ledger
that has been taken over go on with those of its successor. With --json as well,
a line of kind reader:progress gives a newer cursor after a minute without events.`,
		Example: `  harbor events --ledger quill --account bob
  harbor events --ledger quill --account bob --after 12:3@1 --follow --json`,
	}
	var filter client.EventFilter
	name, readPeriod := ledgerFlag(command), periodFlags(command)
	account := command.Flags().String("account", "", "only events from or to this `account`")
	after := command.Flags().String("after", "", "start after the event with this `cursor` (default the ledger's start)")
	command.Flags().BoolVar(&filter.Follow, "follow", false, "go on with new blocks until interrupted")
	command.Flags().BoolVar(&filter.TrustIndex, "trust-index", false, "with --account: read only the blocks that the node's index names; a lying node can then leave events out")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if filter.Period, err = readPeriod(); err != nil {
			return err
		}
		if filter.OneLedger = *after == "" && !filter.Follow; *after != "" {
			if err := filter.After.UnmarshalText([]byte(*after)); err != nil {
				return err
			}
		}
		if command.Flags().Changed("account") {
			if filter.Account, err = p.Home.Account(*account); err != nil {
				return err
			}
		}
		filter.Waiting = p.noteWaits()
		var quiet quietSpell
		read := func(ctx context.Context) error { return p.printEvents(ctx, *name, &filter, &quiet) }
		if filter.Follow {
			err = p.KeepConnected(command.Context(), home.LookEvery, read)
		} else {
			err = read(command.Context())
		}
		if failure := p.printProgress(&filter, &quiet); failure != nil {
			return errors.Join(err, failure)
		}
		switch {
		case filter.Follow && command.Context().Err() != nil:
			// An interrupt is the way to stop following.
			err = nil
		case errors.Is(err, client.ErrPruned):
			return fmt.Errorf("%w, by passing its URL to --node", err)
		}
		return err
	}
	return command
}

// remindEvery spaces the notes of a follower that waits out an outage.
const remindEvery = time.Minute

func (p *program) noteWaits() func(cause error) {
	var told time.Time
	return func(cause error) {
		// A script's log should show this too, since deposits go unreported meanwhile.
		if time.Since(told) > remindEvery {
			told = time.Now()
			fmt.Fprintln(p.Err, console.Text(fmt.Sprintf("Waiting, since %v.", cause)))
		}
	}
}

// printEvents moves the filter's cursor along, so that it can be called again.
func (p *program) printEvents(ctx context.Context, name string, filter *client.EventFilter, quiet *quietSpell) error {
	var ledger *client.Ledger
	err := poll(ctx, func() (_ bool, err error) {
		if ledger, err = p.ledger(ctx, name); filter.Follow && client.IsOutage(err) {
			filter.Waiting(err)
			return false, nil
		}
		return true, err
	})
	if err != nil {
		return err
	}
	book, count := p.addressBook(), 0
	for page, err := range ledger.Events(ctx, *filter) {
		if err != nil {
			return err
		}
		count += len(page.Events)
		err = console.PrintLines(p.Console, page.Events, func(event client.Event) string {
			return fmt.Sprintf("%-12v %v  %s", event.Cursor, event.Time, describeWithMemo(event, book))
		})
		if err != nil {
			return err
		}
		filter.After = page.Cursor
		if quiet.pass(page); quiet.isCaughtUp() {
			if err := p.printProgress(filter, quiet); err != nil {
				return err
			}
		}
	}
	if count == 0 {
		p.Progress("There are no such events on %s yet.", ledger.Name())
	}
	return nil
}

// printProgress gives a newer cursor to a script that will resume.
func (p *program) printProgress(filter *client.EventFilter, quiet *quietSpell) error {
	if !p.JSON || filter.OneLedger {
		return nil
	}
	return console.PrintLines(p.Console, quiet.end(), nil)
}

func describeWithMemo(event client.Event, book addressBook) string {
	text := describeEvent(event.Event, book)
	if event.Deposit != nil && event.Memo != "" {
		text += fmt.Sprintf(", memo %q", event.Memo)
	}
	return text
}

func describeEvent(event chain.Event, book addressBook) string {
	text := event.Kind
	switch t, isTransfer := chain.TransferOf(event); {
	case isTransfer:
		text += fmt.Sprintf(" [transfer %d from ledger %d to ledger %d, asset %d", t.Number, t.Origin, t.Destination, t.Asset)
		if note := t.Memo + t.Refusal; note != "" {
			text += fmt.Sprintf(", %q", note)
		}
		text += "]"
	case event.IsMint():
		text = "mint"
	case event.Kind == chain.EventAssetMoved:
		text += " [asset " + event.Subject + "]"
	case event.Subject != "":
		text += " [" + event.Subject + "]"
	}
	if event.Amount > 0 {
		text += " " + console.Amount(event.Amount)
	}
	if !event.From.IsZero() {
		text += " from " + book.name(event.From)
	}
	if !event.To.IsZero() {
		text += " to " + book.name(event.To)
	}
	return text
}
