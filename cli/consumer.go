package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/console"
)

func (p *program) consumerCommand() *cobra.Command {
	return console.Group("consumer", "Launch, change and retire the ledgers that the validators secure",
		p.launchCommand(), p.approveCommand(),
		&cobra.Command{
			Use:     "list",
			Short:   "List the consumers, as the provider knows them",
			Example: "  harbor consumer list",
			RunE:    func(command *cobra.Command, _ []string) error { return p.listConsumers(command.Context()) },
		},
		&cobra.Command{
			Use:     "show NAME",
			Short:   "Show a consumer's state, terms, approvals, end, predecessor and successor",
			Example: "  harbor consumer show quill",
			Args:    console.Arguments("NAME"),
			RunE:    func(command *cobra.Command, args []string) error { return p.showConsumer(command.Context(), args[0]) },
		},
		p.upgradeCommand(), p.setOwnerCommand(),
		p.voteCommand(&cobra.Command{
			Use:     "retire NAME",
			Short:   "Vote, as a validator, to retire a consumer",
			Long:    "Once the motion passes it cannot be undone.",
			Example: "  harbor consumer retire quill --from v0",
			Args:    console.Arguments("NAME"),
		}, p.proposeRetirement),
		p.endCommand(), p.exportCommand(),
	)
}

var errNotConsumer = errors.New("the provider is not a consumer; `harbor consumer list` shows those")

func (p *program) proposeRetirement(ctx context.Context, args []string) (provider.Motion, error) {
	record, err := p.ledgerRecord(ctx, args[0])
	switch {
	case err != nil:
	case record.ID == chain.ProviderID:
		err = errNotConsumer
	case record.State == provider.StateLaunching:
		err = fmt.Errorf("%s has not launched, and lapses unless it is approved; see `harbor consumer show %[1]s`", record.Name)
	}
	return provider.Motion{Retire: &record.ID}, err
}

// A listedConsumer has the ids of the other ledgers of its takeovers.
type listedConsumer struct {
	provider.Ledger
	Predecessor chain.LedgerID `json:"predecessor_id,omitempty"`
	Successor   chain.LedgerID `json:"successor_id,omitempty"`
}

func (p *program) listConsumers(ctx context.Context) error {
	records, err := p.ledgerRecords(ctx)
	if err != nil {
		return err
	}
	consumers, predecessors := []listedConsumer{}, map[chain.LedgerID]chain.LedgerID{}
	for _, record := range records[1:] {
		listed := listedConsumer{Ledger: record, Predecessor: predecessors[record.ID]}
		if record.State == provider.StateRetired {
			lineage, err := p.lineage(ctx, byID(record.ID))
			if err != nil {
				return err
			}
			if next := lineage.Successor; next != nil {
				listed.Successor, predecessors[next.ID] = next.ID, record.ID
			}
		}
		consumers = append(consumers, listed)
	}
	return p.Print(map[string]any{"consumers": consumers}, func(w io.Writer) {
		console.Row(w, "NAME", "ID", "STATE", "APPLICATION", "VERSION", "FEE", "MATURED THROUGH", "SUCCESSOR")
		for _, c := range consumers {
			successor := "-"
			if c.Successor != 0 {
				successor = byID(c.Successor)
			}
			console.Row(w, c.Name, c.ID, c.State, c.Terms.Application, c.Terms.Version, console.Amount(c.Terms.Fee), c.MaturedThrough, successor)
		}
	})
}

// A consumerReport is the provider's record, with the state that the consumer's own nodes show.
type consumerReport struct {
	provider.LedgerDetail
	Currency    chain.Asset         `json:"asset_id"`
	Predecessor *provider.Handover  `json:"predecessor,omitempty"`
	Successor   *provider.Handover  `json:"successor,omitempty"`
	Namesakes   []provider.Relative `json:"namesakes,omitempty"`
	// Ending is set for a retired ledger, from version 5 of the rules.
	Ending *provider.Ending `json:"ending,omitempty"`
	// StateBytes and StateLimit are as the consumer's nodes give them.
	StateBytes     uint64     `json:"state_bytes,omitempty"`
	StateLimit     uint64     `json:"state_limit_bytes,omitempty"`
	Height         uint64     `json:"height"`
	ProviderHeight uint64     `json:"provider_height"`
	LeaseEnd       chain.Time `json:"lease_end,omitzero"`
	Problem        string     `json:"problem,omitempty"`
}

func (p *program) showConsumer(ctx context.Context, name string) error {
	detail, err := p.ledgerDetail(ctx, name)
	if err != nil {
		return err
	}
	if detail.ID == chain.ProviderID {
		return errNotConsumer
	}
	lineage, err := p.lineage(ctx, byID(detail.ID))
	if err != nil {
		return err
	}
	record, report := detail.Ledger, consumerReport{
		LedgerDetail: detail, Currency: lineage.Currency, Predecessor: lineage.Predecessor, Successor: lineage.Successor, Namesakes: lineage.Namesakes,
	}
	if record.State == provider.StateRetired && detail.ProviderRules >= chain.ProvenRules {
		ending, err := askProvider(ctx, p, provider.EndingQuery, provider.LedgerRequest{ID: record.ID})
		if err != nil {
			return err
		}
		report.Ending = &ending
	}
	// With --node only the provider's node may be asked.
	if record.State != provider.StateLaunching && p.Node == "" {
		ledger, err := p.ledger(ctx, byID(record.ID))
		if err != nil {
			return err
		}
		live := inspect(ctx, ledger)
		live.add(record)
		report.State, report.Height, report.ProviderHeight = live.State, live.Height, *live.ProviderHeight
		report.LeaseEnd, report.Problem = live.LeaseEnd, live.Problem
		report.StateBytes, report.StateLimit = live.StateBytes, live.StateLimit
	}
	return p.Print(report, func(w io.Writer) { report.describe(w, record.State) })
}

var deadlineTitles = map[string]string{
	provider.StateLaunching: "Lapses",
	provider.StateRunning:   "Overdue if silent",
	provider.StateRetiring:  "Retires",
	provider.StateRetired:   "Retired",
}

func (r *consumerReport) describe(w io.Writer, recordedState string) {
	now := chain.TimeOf(time.Now())
	console.Row(w, "Name", fmt.Sprintf("%s (id %d)", r.Name, r.ID))
	console.Row(w, "State", r.State)
	console.Row(w, "Application", fmt.Sprintf("%s, version %d", r.Terms.Application, r.Terms.Version))
	describeCode(w, &r.LedgerDetail)
	r.describeLineage(w)
	console.Row(w, "Fee", console.Amount(r.Terms.Fee))
	if r.BlockGap > 0 {
		console.Row(w, "Block gap", r.BlockGap)
	}
	console.Row(w, "Price of state", console.Amount(r.StateTerms.Price)+" for each KiB")
	console.Row(w, "Size of state", r.describeSize())
	console.Row(w, "First state", fmt.Sprintf("%v (%s bytes)", r.FirstState, console.Amount(r.FirstStateBytes)))
	if recordedState == provider.StateLaunching {
		console.Row(w, "Launcher", r.Launcher)
		console.Row(w, "Approved by", describeApprovals(r.Ledger))
		if r.Contested {
			console.Row(w, "Beware", fmt.Sprintf("it may have replaced another launch of this name, so an approval needs --id %d", r.ID))
		}
	} else {
		console.Row(w, "Launched", fmt.Sprintf("at provider height %d", r.LaunchHeight))
		console.Row(w, "Acknowledged", fmt.Sprintf("through provider height %d", r.MaturedThrough))
	}
	if r.Height > 0 {
		console.Row(w, "Height", fmt.Sprintf("%d, with the stake after provider height %d", r.Height, r.ProviderHeight))
	}
	if r.LeaseEnd > 0 {
		console.Row(w, "Lease ends", describeMoment(r.LeaseEnd, now))
	}
	if r.Deadline != nil {
		console.Row(w, deadlineTitles[recordedState], describeMoment(r.Deadline.Time, now))
	}
	if r.Ending != nil {
		describeEnding(w, r.ID, r.Ending)
	}
	if advice := r.Advice(now); advice != "" {
		console.Row(w, "Late", advice)
	}
	if r.Problem != "" {
		console.Row(w, "Problem", r.Problem)
	}
}

func (r *consumerReport) describeLineage(w io.Writer) {
	if before := r.Predecessor; before != nil {
		title := "Took over"
		if r.State == provider.StateLaunching {
			title = "Takes over"
		}
		console.Row(w, title, fmt.Sprintf("%s, with its currency (asset %d) and all that it held", describeHandover(before), r.Currency))
		if before.Application != r.Terms.Application {
			console.Row(w, "Beware", fmt.Sprintf("%s ran %s, so another application now decides who holds those funds", before.Name, before.Application))
		}
	}
	if r.Successor != nil {
		console.Row(w, "Taken over by", describeHandover(r.Successor))
	}
	for _, other := range r.Namesakes {
		console.Row(w, "Same name", fmt.Sprintf("ledger %d, which is %s; see `harbor consumer show %[1]d`", other.ID, other.State))
	}
}

func describeHandover(h *provider.Handover) string {
	text := fmt.Sprintf("%s (id %d)", h.Name, h.ID)
	if h.Height > 0 {
		text += fmt.Sprintf(" as of block %d", h.Height)
	}
	return text
}

func (r *consumerReport) describeSize() string {
	switch {
	case r.StateLimit > 0:
		return fmt.Sprintf("%.1f MiB, of at most %s", float64(r.StateBytes)/(1<<20), console.Amount(r.StateLimit>>20))
	case r.StateTerms.LimitMiB > 0:
		return fmt.Sprintf("at most %s MiB", console.Amount(uint64(r.StateTerms.LimitMiB)))
	}
	return fmt.Sprintf("at most %s MiB, or twice its first size, from version 2 of Harbor's rules", console.Amount(chain.DefaultStateLimitMiB))
}

func describeApprovals(record provider.Ledger) string {
	return fmt.Sprintf("%s (%s of the power, of over two thirds needed)",
		cmp.Or(strings.Join(record.Approvals, ", "), "nobody"), percentage(record.ApprovedPower, record.SetPower))
}
