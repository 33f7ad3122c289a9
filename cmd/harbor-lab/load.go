package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"harbor/client"
	"harbor/internal/lab/figures"
	"harbor/internal/lab/history"
	"harbor/internal/lab/load"
	"harbor/internal/sleep"
)

type loadFlags struct {
	load.Config
	rate             float64
	climb            []float64
	rates            map[string]string
	ledgers, entries []string
	start            moment
	history, summary string
	timeline         bool
}

func (l lab) loadCommand() *cobra.Command {
	f := loadFlags{Config: load.DefaultConfig()}
	command := &cobra.Command{
		Use:   "load",
		Short: "Send open-loop traffic and time it from planned send to verified receipt",
		Long: `Send times are planned in advance, and a refused transaction is tried again until it expires.

Waits are rounded up by under 1%. A transaction that is never saved waits for ever, which JSON shows as
9007199254740991. latest_send_ms is the most that the load itself fell behind its plan. stake_lag runs from
a stake change's block until every loaded consumer has a block signed with it.`,
		Example: `  harbor-lab load --rate 2000 --duration 60s --ledger quill
  harbor-lab load --climb 60000,80000,100000 --duration 10s --ramp 2s --ledger quill
  harbor-lab load --rate 200 --rate-of quill=20000 --share 3 --shares 150 --start 1800000000 --summary share.summary`,
		RunE: func(command *cobra.Command, _ []string) error { return l.load(command.Context(), &f) },
	}
	flags := command.Flags()
	flags.Float64Var(&f.rate, "rate", 100, "transactions a second on each ledger, over all shares")
	flags.StringToStringVar(&f.rates, "rate-of", nil, "another rate for one ledger, as `name=rate`")
	flags.TextVar(&f.Transfers, "transfers", f.Transfers, "the `percentage` of transactions that send funds to another loaded ledger")
	flags.StringVar(&f.Signers, "signers", "", "sign by session, two-keys or passkey, from 1,000 accounts that first get those keys")
	flags.BoolVar(&f.Uniform, "uniform", false, "draw every account equally often, and not by Zipf's law")
	flags.TextVar(&f.NewPayees, "new-payees", f.NewPayees, "the `percentage` of payments that open a new account")
	flags.TextVar(&f.OnePayee, "one-payee", f.OnePayee, "the `percentage` of payments that go to one account")
	flags.BoolVar(&f.SingleCalls, "single-calls", false, "send each transaction in a call of its own, and not over streams")
	flags.DurationVar(&f.Duration, "duration", f.Duration, "how long to send for, at each rate")
	flags.Float64SliceVar(&f.climb, "climb", nil, "send at these `rates` in turn, in place of --rate, until one breaks --bound")
	flags.DurationVar(&f.Bound, "bound", f.Bound, "the p99 that every ledger must keep at each rate of --climb")
	flags.DurationVar(&f.Ramp, "ramp", 0, "how long each rate takes to be reached, which --climb does not judge")
	flags.StringSliceVar(&f.ledgers, "ledger", nil, "the ledgers to load, by `name` (default all)")
	flags.StringVar(&f.history, "history", "", "record every outcome in this `file`, for audit")
	flags.StringVar(&f.summary, "summary", "", "write per-second figures to this `file`, for report")
	flags.BoolVar(&f.timeline, "timeline", false, "also show each second")
	flags.IntVar(&f.Share, "share", 0, "which of --shares this process sends, from 0")
	flags.IntVar(&f.Shares, "shares", f.Shares, "how many processes share the load")
	flags.Var(&f.start, "start", "the first planned send time, the same for all shares (default now)")
	flags.DurationVar(&f.Lifetime, "lifetime", f.Lifetime, "how long each transaction stays valid")
	flags.DurationVar(&f.Drain, "drain", f.Drain, "how long to wait for the last receipts")
	entryFlag(command, &f.entries)
	seedFlag(command, &f.Seed)
	command.MarkFlagsMutuallyExclusive("rate", "climb")
	return command
}

func (l lab) load(ctx context.Context, f *loadFlags) (err error) {
	net, err := l.network(f.entries)
	if err != nil {
		return err
	}
	defer net.Close()
	f.setSteps()
	debug.SetGCPercent(loadGCPercent)
	if err := l.aim(ctx, &f.Config, func() error { return f.Aim(ctx, net, f.ledgers, f.rate) }); err != nil {
		return err
	}
	if err := f.setRates(); err != nil {
		return err
	}
	f.Start = f.start.Time
	if err := f.Check(); err != nil {
		return err
	}
	// Both files are made first, so that a wrong path costs no run.
	if f.summary != "" {
		if err := new(figures.Summary).Save(f.summary); err != nil {
			return err
		}
	}
	if f.history != "" {
		if f.History, err = history.Create(f.history, f.Seed); err != nil {
			return err
		}
	}
	run, err := load.Start(ctx, f.Config)
	if err != nil {
		return errors.Join(err, f.History.Close())
	}
	l.Progress("loading for %v with seed %d", f.Duration, f.Seed)
	summary := run.Wait()
	if err = f.History.Close(); err == nil && f.summary != "" {
		err = summary.Save(f.summary)
	}
	report := summary.Report(summary.Whole(), f.timeline)
	return cmp.Or(l.Print(report, report.Describe), err, ctx.Err())
}

// setSteps turns the rates of --climb into multiples of the first.
func (f *loadFlags) setSteps() {
	if len(f.climb) == 0 {
		return
	}
	f.rate, f.Duration = f.climb[0], f.Duration*time.Duration(len(f.climb))
	for _, rate := range f.climb {
		f.Steps = append(f.Steps, rate/f.rate)
	}
}

const (
	// loadGCPercent trades memory for processor time: all that a load allocates lives for about a second.
	loadGCPercent = 300
	// A load outlasts outages once it runs, so a short one at its start must not end it either.
	aimFor   = 30 * time.Second
	aimEvery = 250 * time.Millisecond
)

// aim calls try, which adds targets to config, until the nodes serve it or the time is up.
func (l lab) aim(ctx context.Context, config *load.Config, try func() error) error {
	for end, first := time.Now().Add(aimFor), true; ; first = false {
		config.Targets = nil
		err := try()
		outage, ok := errors.AsType[*client.NodeError](err)
		if !ok || time.Now().After(end) {
			return err
		}
		if first {
			l.Progress("no node serves %s; waiting for up to %v", outage.Ledger, aimFor)
		}
		if !sleep.For(ctx, aimEvery) {
			return err
		}
	}
}

func (f *loadFlags) setRates() error {
	rates, err := parseRates(f.rates)
	for name, rate := range rates {
		i := slices.IndexFunc(f.Targets, func(t load.Target) bool { return t.Ledger.Name() == name })
		if i < 0 {
			return badRate(name, f.rates[name])
		}
		f.Targets[i].Rate = rate
	}
	return err
}

// parseRates reads the values of --rate-of.
func parseRates(texts map[string]string) (rates map[string]float64, err error) {
	rates = map[string]float64{}
	for name, text := range texts {
		if rates[name], err = strconv.ParseFloat(text, 64); err != nil {
			return nil, badRate(name, text)
		}
	}
	return rates, nil
}

func badRate(name, text string) error {
	return fmt.Errorf("--rate-of %.40s=%.40s must name a loaded ledger and a rate, as in quill=20000", name, text)
}
