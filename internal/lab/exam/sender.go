package exam

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor/internal/lab/audit"
	"harbor/internal/lab/figures"
	"harbor/internal/lab/history"
	"harbor/internal/lab/load"
	"harbor/internal/lab/netview"
	"harbor/internal/lab/schedule"
	"harbor/internal/sleep"
)

// A sender is the part of a host that loads its region's validators, and audits them afterwards.
type sender struct {
	*Candidate
	net    *netview.Network
	config load.Config
}

// near names the hosts of the validators in the sender's region.
func (s *sender) near() []string {
	return names(slices.DeleteFunc(slices.Clone(s.Exam.validators), func(h Host) bool { return h.Region != s.result.Host.Region }))
}

func (s *sender) prepare(ctx context.Context) (err error) {
	if s.net, err = netview.Open(s.Home, s.near()...); err != nil {
		return err
	}
	for {
		s.config = load.DefaultConfig()
		err := s.config.Aim(ctx, s.net, s.Exam.loaded(), 0)
		if err == nil {
			return nil
		}
		// The nodes are still starting, unless the exam has been called off.
		if _, off := s.line.await(ctx, "the nodes", func(reply) bool { return true }); off != nil || !sleep.For(ctx, time.Second) {
			return errors.Join(off, err)
		}
	}
}

func (s *sender) sit(ctx context.Context) (err error) {
	config, path := &s.config, s.Home.Path("history")
	config.Seed, config.Start, config.Duration = s.Exam.Seed, s.start.Std(), time.Duration(s.Exam.length())*time.Second
	config.Share, config.Shares = slices.Index(schedule.Regions, s.result.Host.Region), len(schedule.Regions)
	for i, target := range config.Targets {
		config.Targets[i].Rate = s.Exam.Rates[target.Ledger.Name()]
	}
	if config.History, err = history.Create(path, config.Seed); err != nil {
		return err
	}
	summary, err := s.send(ctx)
	if err == nil {
		err = summary.Save(filepath.Join(s.Out, summaryFile))
	}
	if err := errors.Join(err, config.History.Close()); err != nil {
		return err
	}
	s.Progress("the load is over; auditing")
	if s.result.Audit, err = s.audit(ctx, path); err != nil {
		return fmt.Errorf("the audit: %w", err)
	}
	return nil
}

// send runs the steady load, and beside it a further one for each burst.
func (s *sender) send(ctx context.Context) (*figures.Summary, error) {
	configs := []load.Config{s.config}
	for _, f := range s.Exam.faults {
		burst := s.config
		burst.Seed, burst.Targets = burst.Seed+uint64(len(configs)), nil
		burst.Start, burst.Duration = second(s.start, f.At).Std(), f.blow.For
		for _, target := range s.config.Targets {
			if target.Rate = f.Amount - target.Rate; f.blow.Loads(target.Ledger.Name()) && target.Rate > 0 {
				burst.Targets = append(burst.Targets, target)
			}
		}
		if burst.Targets != nil {
			configs = append(configs, burst)
		}
	}
	var merged figures.Summary
	var mutex sync.Mutex
	loads, ctx := errgroup.WithContext(ctx)
	for _, config := range configs {
		loads.Go(func() error {
			if config.Start.After(s.config.Start) {
				sleep.For(ctx, time.Until(config.Start)-LeadIn)
			}
			run, err := load.Start(ctx, config)
			if err != nil {
				return err
			}
			summary := run.Wait()
			mutex.Lock()
			defer mutex.Unlock()
			merged.Merge(summary)
			merged.Seed, merged.Merged = s.config.Seed, 1
			return nil
		})
	}
	return &merged, loads.Wait()
}

// audit reads the region's own nodes, and one of each other region to compare them with. So the
// three audits cover every node, and few blocks cross an ocean.
func (s *sender) audit(ctx context.Context, path string) (*audit.Report, error) {
	recorded, err := history.Load(path)
	if err != nil {
		return nil, err
	}
	net, err := netview.Open(s.Home, append(s.near(), names(s.Exam.validators[:len(schedule.Regions)])...)...)
	if err != nil {
		return nil, err
	}
	defer net.Close()
	return audit.Run(ctx, net, audit.Options{History: recorded})
}

func (s *sender) close() {
	if s.net != nil {
		s.net.Close()
	}
}
