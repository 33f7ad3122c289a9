package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/client/staking"
	"harbor/internal/crosschain/provider"
	"harbor/internal/sleep"
)

// ledger returns the ledger of a name or an id.
func (p *program) ledger(ctx context.Context, name string) (*client.Ledger, error) {
	c, err := p.Connect()
	if err != nil {
		return nil, err
	}
	ledger, err := c.Ledger(ctx, name)
	switch {
	case errors.Is(err, app.ErrNotFound):
		return nil, unknownLedger(name, err)
	case errors.Is(err, client.ErrLaunching):
		return nil, fmt.Errorf("%w; `harbor consumer show %s` lists the approvals", err, name)
	}
	return ledger, err
}

// byID writes an id as commands take it, in place of a name.
func byID(id chain.LedgerID) string { return strconv.FormatUint(uint64(id), 10) }

// An answered is a query's value, and where it was read.
type answered[Value any] struct {
	Value Value
	reading
}

// ask runs a verified query on the ledger of a name or an id.
func ask[Request, Value any](ctx context.Context, p *program, name string, query *app.Query[Request, Value], request Request) (none answered[Value], _ error) {
	ledger, err := p.ledger(ctx, name)
	if err != nil {
		return none, err
	}
	answer, err := client.Query(ctx, ledger, query, request)
	return answered[Value]{answer.Value, readingOf(ledger, answer)}, err
}

func askProvider[Request, Value any](ctx context.Context, p *program, query *app.Query[Request, Value], request Request) (Value, error) {
	answer, err := ask(ctx, p, chain.ProviderName, query, request)
	return answer.Value, err
}

// askAll is ask for a paged query. It returns where the last page was read.
func askAll[Request, Page any](ctx context.Context, p *program, name string, query *app.Query[Request, Page], first Request, take func(Page) *Request) (last reading, _ error) {
	ledger, err := p.ledger(ctx, name)
	if err != nil {
		return last, err
	}
	err = client.QueryPages(ctx, ledger, query, first, func(page client.Answer[Page]) *Request {
		last = readingOf(ledger, page)
		return take(page.Value)
	})
	return last, err
}

// ledgerRecords returns every ledger that the provider knows, the provider itself first.
func (p *program) ledgerRecords(ctx context.Context) ([]provider.Ledger, error) {
	ledger, err := p.ledger(ctx, chain.ProviderName)
	if err != nil {
		return nil, err
	}
	return staking.Ledgers(ctx, ledger)
}

// ledgerRecord returns what the provider knows of the ledger of a name or an id.
func (p *program) ledgerRecord(ctx context.Context, name string) (provider.Ledger, error) {
	return askOfLedger(ctx, p, provider.LedgerQuery, name)
}

func (p *program) lineage(ctx context.Context, name string) (provider.Lineage, error) {
	return askOfLedger(ctx, p, provider.LineageQuery, name)
}

// ledgerDetail differs in that a name means the launch that waits under it, if one does.
func (p *program) ledgerDetail(ctx context.Context, name string) (provider.LedgerDetail, error) {
	return askOfLedger(ctx, p, provider.LedgerDetailQuery, name)
}

func askOfLedger[Value any](ctx context.Context, p *program, query *app.Query[provider.LedgerRequest, Value], name string) (record Value, _ error) {
	request, err := provider.ParseLedger(name)
	if err != nil {
		return record, err
	}
	record, err = askProvider(ctx, p, query, request)
	if errors.Is(err, app.ErrNotFound) {
		err = unknownLedger(name, err)
	}
	return record, err
}

// An absence is a proven app.ErrNotFound in a command's own words.
type absence struct {
	message string
	cause   error
}

func (a absence) Error() string { return a.message }

func (a absence) Unwrap() error { return a.cause }

func unknownLedger(name string, cause error) error {
	return absence{fmt.Sprintf("there is no ledger %q; `harbor status` lists them", name), cause}
}

func (p *program) validatorRecords(ctx context.Context) ([]provider.Validator, error) {
	ledger, err := p.ledger(ctx, chain.ProviderName)
	if err != nil {
		return nil, err
	}
	return staking.Validators(ctx, ledger)
}

func (p *program) validatorRecord(ctx context.Context, name string) (provider.ValidatorDetail, error) {
	if err := chain.CheckName(name); err != nil {
		return provider.ValidatorDetail{}, fmt.Errorf("validator %w", err)
	}
	detail, err := askProvider(ctx, p, provider.ValidatorQuery, provider.ValidatorName{Validator: name})
	if errors.Is(err, app.ErrNotFound) {
		err = absence{fmt.Sprintf("there is no validator %q; `harbor validator list` shows them", name), err}
	}
	return detail, err
}

// pollInterval spaces the questions of a command that waits for a block to do something.
const pollInterval = 150 * time.Millisecond

// poll calls isDone until it says yes or fails, or the context ends.
func poll(ctx context.Context, isDone func() (bool, error)) error {
	for {
		if done, err := isDone(); done || err != nil {
			return err
		}
		if !sleep.For(ctx, pollInterval) {
			return ctx.Err()
		}
	}
}

// A reading names the block whose state gave an answer.
type reading struct {
	Ledger   string         `json:"ledger"`
	LedgerID chain.LedgerID `json:"ledger_id"`
	Height   uint64         `json:"height"`
	Time     chain.Time     `json:"time"`
}

func readingOf[Value any](ledger *client.Ledger, answer client.Answer[Value]) reading {
	return reading{ledger.Name(), ledger.Domain().Ledger, answer.Height, answer.Time}
}
