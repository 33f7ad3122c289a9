// Package audit checks a network's promises from its nodes' public API and a load's history.
//
// It shares no rule with the node. It uses the formats, hashes and signature checks of package chain
// and the argument types of operations, and does its own arithmetic for quorums, sets, stake, leases,
// maturity, the horizon and penalties. A mistake would have to be made twice to go unseen.
//
// The provider is replayed first, into a timeline of the set after each of its blocks (checks.go).
// The consumers are then checked against that, in parallel. Blocks are streamed, never all held.
package audit

import (
	"context"
	"errors"
	"net/http"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"harbor/api"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/lab/assetmodel"
	"harbor/internal/lab/history"
	"harbor/internal/lab/netview"
)

// Options say what to audit.
type Options struct {
	// Ledgers names the consumers to check, or none for all. The provider is always checked.
	Ledgers []string
	// History is what loads recorded. Without it, receipts and reads go unchecked.
	History map[chain.Domain]*history.Batch
}

type auditor struct {
	net    *netview.Network
	http   *http.Client
	folder string
}

// Run audits a network. The error is a *Violation if a promise was broken.
func Run(ctx context.Context, net *netview.Network, options Options) (_ *Report, err error) {
	if net, err = net.WithPublished(ctx); err != nil {
		return nil, err
	}
	defer net.Close()
	a := &auditor{net: net, http: api.NewHTTPClient()}
	defer a.http.CloseIdleConnections()
	if a.folder, err = os.MkdirTemp("", "harbor-audit-"); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(a.folder)) }()
	subjects, err := a.subjects(ctx, options)
	if err != nil {
		return nil, err
	}
	// The provider's end is fixed last, so that it reaches every height that a consumer names.
	own, consumers := subjects[0], subjects[1:]
	if err := each(ctx, consumers, a.fixEnd); err != nil {
		return nil, err
	}
	for _, s := range consumers {
		if s.lateHeader != nil {
			own.known = max(own.known, s.lateHeader.Header.NextProviderHeight)
		}
	}
	if err := a.fixEnd(ctx, own); err != nil {
		return nil, err
	}
	if err := own.checkHeard(); err != nil {
		return nil, err
	}
	t, err := a.checkProvider(ctx, own)
	if err != nil {
		return nil, err
	}
	err = each(ctx, consumers, func(ctx context.Context, s *subject) error { return a.checkConsumer(ctx, s, t) })
	if err != nil {
		return nil, err
	}
	// This comes last, so that a silent ledger hides no violation on the others.
	for _, s := range consumers {
		if err := s.checkHeard(); err != nil {
			return nil, err
		}
	}
	// A ledger that launched meanwhile may have sent funds to those that were read.
	ledgers, err := net.Ledgers(ctx)
	if err != nil {
		return nil, err
	}
	report := reportOn(subjects)
	if report.Transfers, err = conclude(subjects, len(ledgers) == len(subjects)); err != nil {
		return nil, err
	}
	return report, nil
}

// conclude makes the checks that need every subject inspected.
func conclude(subjects []*subject, isWhole bool) (*assetmodel.Balance, error) {
	transfers, err := reconcile(subjects, isWhole)
	if err == nil {
		err = checkRelayed(subjects)
	}
	return transfers, err
}

// each runs on a few ledgers at once, since every one holds two whole states meanwhile.
func each(ctx context.Context, subjects []*subject, do func(context.Context, *subject) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), 6))
	for _, s := range subjects {
		group.Go(func() error { return do(ctx, s) })
	}
	return group.Wait()
}

func (a *auditor) subjects(ctx context.Context, options Options) ([]*subject, error) {
	ledgers, err := a.net.Ledgers(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := netview.Choose(ledgers, options.Ledgers); err != nil {
		return nil, err
	}
	for domain := range options.History {
		if !slices.ContainsFunc(ledgers, func(l netview.Ledger) bool { return l.Domain() == domain }) {
			return nil, errors.New("the history was recorded on another network; pass the --home that the load used")
		}
	}
	var subjects []*subject
	for _, ledger := range ledgers {
		if ledger.Record.ID == chain.ProviderID || provider.IsChosen(options.Ledgers, ledger.Name(), ledger.Record.ID) {
			s := &subject{Ledger: ledger, history: options.History[ledger.Domain()]}
			if subjects = append(subjects, s); s.history == nil {
				s.history = new(history.Batch)
			}
		}
	}
	return subjects, nil
}

func (a *auditor) checkProvider(ctx context.Context, s *subject) (*timeline, error) {
	// These are asked for after the end was fixed, so they cover every launch, end and penalty before it.
	ledgers, err := a.net.Ledgers(ctx)
	if err != nil {
		return nil, err
	}
	claims, err := a.net.Penalties(ctx)
	if err != nil {
		return nil, err
	}
	var launches []launch
	for _, ledger := range ledgers[1:] {
		lineage, err := client.Query(ctx, a.net.Provider(), provider.LineageQuery, provider.LedgerRequest{ID: ledger.Record.ID})
		if err != nil {
			return nil, err
		}
		launches = append(launches, launch{ledger.Record.ID, ledger.Name(), ledger.Record.LaunchHeight, &lineage.Value})
	}
	r, err := a.open(ctx, s)
	if err != nil {
		return nil, err
	}
	checkers, t, err := providerCheckers(r, launches, claims)
	if err == nil {
		err = s.inspect(r, checkers)
	}
	if err == nil {
		err = a.checkBeyond(ctx, s, r.sightings)
	}
	return t, err
}

func (a *auditor) checkConsumer(ctx context.Context, s *subject, t *timeline) error {
	if len(s.survey.witnesses) == 0 {
		return nil
	}
	r, err := a.open(ctx, s)
	if err != nil {
		return err
	}
	checkers, err := consumerCheckers(r, t)
	if err == nil {
		err = s.inspect(r, checkers)
	}
	if err == nil {
		err = a.checkBeyond(ctx, s, r.sightings)
	}
	return err
}

// inspect keeps what the checkers find, so that the record and its states can go.
func (s *subject) inspect(r *record, checkers []checker) (err error) {
	s.counts, err = inspect(r, checkers)
	s.account, s.escapes, s.unrelayed = r.account, r.escapes, r.unrelayed
	return err
}

func reportOn(subjects []*subject) *Report {
	report := &Report{Counts: slices.Clone(units)}
	for _, s := range subjects {
		report.Blocks += s.end()
		report.Escapes = append(report.Escapes, s.escapes...)
		report.Ledgers = append(report.Ledgers, LedgerReport{s.Name(), s.end(), len(s.survey.witnesses), s.survey.unreachable, s.lateHeader != nil})
		for _, count := range s.counts {
			report.Counts[slices.IndexFunc(units, func(c Count) bool { return c.Invariant == count.Invariant })].Checked += count.Checked
		}
	}
	return report
}
