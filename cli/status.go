package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/console"
	"harbor/internal/sleep"
)

const (
	// statusWithin is how long a ledger's nodes get to answer before it is shown as stalled.
	statusWithin = 3 * time.Second
	// startWithin is how long after its launch a consumer without blocks is still launching.
	startWithin = time.Minute
)

// A ledgerStatus is one ledger as its own nodes show it.
type ledgerStatus struct {
	Name        string         `json:"name"`
	ID          chain.LedgerID `json:"id"`
	State       string         `json:"state"`
	Application string         `json:"application,omitempty"`
	Height      uint64         `json:"height"`
	Time        chain.Time     `json:"time,omitzero"`
	// Validators sign the next block. On a consumer they are the stake after ProviderHeight.
	Validators     []chain.Power `json:"validators"`
	ProviderHeight *uint64       `json:"provider_height,omitempty"`
	MaturedThrough *uint64       `json:"matured_through,omitempty"`
	LeaseEnd       chain.Time    `json:"lease_end,omitzero"`
	Horizon        *uint64       `json:"horizon,omitempty"`
	// Rules is the version of Harbor's own rules that is in force.
	Rules uint32 `json:"rules,omitempty"`
	// StateBytes is the size of the state, and StateLimit its limit.
	StateBytes uint64 `json:"state_bytes,omitempty"`
	StateLimit uint64 `json:"state_limit_bytes,omitempty"`
	// Problem is why the figures are missing or old.
	Problem string `json:"problem,omitempty"`
}

func (p *program) statusCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Show every ledger's state, height and validators",
		Long: `Show every ledger's state, height and validators, or with --node that node's ledger alone.
It answers within seconds and exits 0 whatever the states are. A ledger whose nodes
do not answer is shown as stalled.`,
		Example: "  harbor status",
		RunE: func(command *cobra.Command, _ []string) error {
			survey := p.surveyNetwork
			if p.Node != "" {
				survey = p.surveyNode
			}
			ledgers, err := survey(command.Context())
			if err != nil {
				return err
			}
			return p.Print(map[string]any{"ledgers": ledgers}, func(w io.Writer) { describeLedgers(w, ledgers) })
		},
	}
}

func (p *program) surveyNode(ctx context.Context) ([]*ledgerStatus, error) {
	// Connecting checks the home and the URL.
	if _, err := p.Connect(); err != nil {
		return nil, err
	}
	brief, cancel := context.WithTimeout(ctx, statusWithin)
	defer cancel()
	node := api.Dial(api.NewHTTPClient(), p.Node)
	claimed, err := node.GetStatus(brief, &harborv1.GetStatusRequest{})
	for errors.As(err, new(*api.ProxyError)) && sleep.For(brief, statusWithin/8) {
		claimed, err = node.GetStatus(brief, &harborv1.GetStatusRequest{})
	}
	if err != nil {
		return nil, fmt.Errorf("the node at %s did not answer (%w); check that it runs, or leave out --node", api.ShowURL(p.Node), err)
	}
	ledger, err := p.ledger(ctx, byID(chain.LedgerID(claimed.LedgerId)))
	if err != nil {
		return nil, err
	}
	return []*ledgerStatus{inspect(ctx, ledger)}, nil
}

// surveyNetwork asks the ledgers that the profile remembers while it waits for the provider's list,
// so that a provider which is down costs one wait and hides nothing.
func (p *program) surveyNetwork(ctx context.Context) ([]*ledgerStatus, error) {
	c, err := p.Connect()
	if err != nil {
		return nil, err
	}
	type inspection struct {
		id     chain.LedgerID
		result func() *ledgerStatus
	}
	byName := map[string]inspection{}
	start := func(ledger *client.Ledger) {
		result := sync.OnceValue(func() *ledgerStatus { return inspect(ctx, ledger) })
		byName[ledger.Name()] = inspection{ledger.Domain().Ledger, result}
		go result()
	}
	start(c.Provider())
	for name, known := range c.Profile().Ledgers {
		if name != chain.ProviderName {
			start(c.Open(name, known.ID, known.Slot))
		}
	}

	brief, cancel := context.WithTimeout(ctx, statusWithin)
	defer cancel()
	records, err := p.ledgerRecords(brief)
	if errors.Is(err, client.ErrCheckpointTooOld) {
		return nil, err
	}
	newest := map[string]provider.Ledger{}
	var ledgers []*ledgerStatus
	for _, record := range records {
		if record.State != provider.StateLaunching {
			newest[record.Name] = record
			continue
		}
		// A launch that waits has a row of its own, since its name still means any retired ledger that had it.
		waiting := newLedgerStatus(record.Name, record.ID)
		waiting.add(record)
		ledgers = append(ledgers, waiting)
	}
	for name, record := range newest {
		if started, known := byName[name]; !known || started.id != record.ID {
			start(c.Open(name, record.ID, record.Slot))
		}
	}

	for _, started := range byName {
		status := started.result()
		if record, listed := newest[status.Name]; listed {
			status.add(record)
		}
		ledgers = append(ledgers, status)
	}
	slices.SortFunc(ledgers, func(a, b *ledgerStatus) int { return cmp.Compare(a.ID, b.ID) })
	return ledgers, ctx.Err()
}

func newLedgerStatus(name string, id chain.LedgerID) *ledgerStatus {
	s := &ledgerStatus{Name: name, ID: id, State: api.StateStalled, Validators: []chain.Power{}}
	if id != chain.ProviderID {
		s.ProviderHeight, s.MaturedThrough = new(uint64), new(uint64)
	}
	return s
}

// inspect takes the state from a node's word, and the figures from a verified header.
func inspect(ctx context.Context, ledger *client.Ledger) *ledgerStatus {
	s := newLedgerStatus(ledger.Name(), ledger.Domain().Ledger)
	brief, cancel := context.WithTimeout(ctx, statusWithin)
	defer cancel()
	var told *client.Status
	var silence error
	var asking sync.WaitGroup
	asking.Go(func() { told, silence = ledger.Status(brief) })
	header, err := ledger.Header(brief, 0)
	if err == nil {
		s.read(ctx, ledger, header)
	} else {
		s.Height = ledger.Seen()
	}
	if asking.Wait(); silence == nil {
		s.State, s.Application, s.LeaseEnd, s.Rules = told.State, told.Terms.Application, told.LeaseEnd, told.Rules
		s.StateBytes, s.StateLimit = told.StateBytes, told.StateLimit
	}
	switch problem := cmp.Or(silence, err); {
	case silence == nil && told.State == api.StateStalled && told.Node.Problem != "" && !told.Node.WrongKey:
		s.Problem = fmt.Sprintf("%s says: %.300s", told.URL, told.Node.Problem)
	case errors.Is(problem, context.DeadlineExceeded):
		s.Problem = fmt.Sprintf("no node answered within %v", statusWithin)
	case problem != nil:
		s.Problem = problem.Error()
	}
	return s
}

func (s *ledgerStatus) read(ctx context.Context, ledger *client.Ledger, newest *client.Header) {
	brief, cancel := context.WithTimeout(ctx, statusWithin/2)
	defer cancel()
	header := newest.Header
	signers, providerHeight := newest.Signers, header.ProviderHeight
	if next, err := ledger.NextSigners(brief, newest); err == nil {
		signers, providerHeight = next, header.NextProviderHeight
	}
	s.Height, s.Time = header.Height, header.Time
	for _, member := range signers.Members() {
		s.Validators = append(s.Validators, chain.Power{Name: member.Name, Power: member.Power})
	}
	if s.ID == chain.ProviderID {
		s.Horizon = &header.MaturedThrough
	} else {
		s.ProviderHeight, s.MaturedThrough = &providerHeight, &header.MaturedThrough
	}
}

// add brings in the provider's record. It knows of a retirement before a stalled consumer does.
func (s *ledgerStatus) add(record provider.Ledger) {
	s.Application = record.Terms.Application
	// A founding ledger starts with the provider, so silence from it is never a launch.
	isNew := record.LaunchHeight > 0 && time.Since(record.LaunchTime.Std()) < startWithin
	switch {
	case record.State != provider.StateRunning:
		s.State = record.State
	case isNew && s.Height == 0 && record.ReportedHeight == 0:
		s.State = api.StateLaunching
	}
}

func describeLedgers(w io.Writer, ledgers []*ledgerStatus) {
	optional := func(n *uint64) any {
		if n == nil {
			return "-"
		}
		return *n
	}
	console.Row(w, "LEDGER", "ID", "APPLICATION", "STATE", "HEIGHT", "VALIDATORS", "POWER", "PROVIDER HEIGHT", "MATURED THROUGH", "RULES")
	for _, l := range ledgers {
		var power uint64
		for _, validator := range l.Validators {
			power += validator.Power
		}
		var rules any = l.Rules
		if l.Rules == 0 {
			rules = "-"
		}
		console.Row(w, l.Name, l.ID, cmp.Or(l.Application, "-"), l.State, l.Height, len(l.Validators), console.Amount(power),
			optional(l.ProviderHeight), optional(cmp.Or(l.MaturedThrough, l.Horizon)), rules)
	}
	for _, l := range ledgers {
		switch {
		case l.State == api.StateHalted:
			fmt.Fprintf(w, "%s: its lease ended at %v. Unless it is retired, it resumes when a relay brings the provider's updates.\n",
				l.Name, l.LeaseEnd)
		case l.Problem != "" && l.State != api.StateLaunching:
			fmt.Fprintf(w, "%s: %s\n", l.Name, console.Text(l.Problem))
		case l.State == api.StateStalled:
			fmt.Fprintf(w, "%s: no block since %v; over two thirds of the power must be up and connected.\n", l.Name, l.Time)
		case l.StateLimit > 0 && l.StateBytes > l.StateLimit/10*9:
			fmt.Fprintf(w, "%s: its state is at %s of its limit, where it takes nothing new. Validators raise that with `harbor consumer upgrade %[1]s --state-limit MIB`.\n",
				l.Name, percentage(l.StateBytes, l.StateLimit))
		}
	}
}
