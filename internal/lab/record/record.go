// Package record follows a host's validators through a run: what their machine did in each second, and the traces
// of their nodes, which a restart would wipe. It keeps both in files that are whole at any time.
package record

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/lab/stages"
	"harbor/internal/lab/usage"
	"harbor/internal/sleep"
)

const (
	// keepEvery is the most of its trace that a node which is killed can lose, and how stale the files may be.
	keepEvery = 4 * time.Second
	// lastLookWithin bounds the end, when some node is frozen.
	lastLookWithin = 3 * time.Second
)

type recorder struct {
	home           home.Home
	prefix, region string
	traces         []stages.Node

	mutex     sync.Mutex
	sampler   *usage.Sampler
	distances *distances
}

// Run records until ctx ends, into two files whose paths begin with prefix.
func Run(ctx context.Context, h home.Home, prefix, region string) error {
	plan, err := devnet.Load(h)
	if err != nil {
		return err
	}
	names := plan.Local(h)
	if len(names) == 0 {
		return fmt.Errorf("no validator runs in %s, so there is nothing to record", h)
	}
	controls, err := devnet.Controls(h, names)
	if err != nil {
		return err
	}
	r := &recorder{home: h, prefix: prefix, region: region, distances: newDistances(plan)}
	if r.sampler, err = usage.NewSampler(ctx, names, controls); err != nil {
		return err
	}
	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { return every(running, time.Second, r.sample) })
	group.Go(func() error { return every(running, keepEvery, r.keep) })
	group.Go(func() error { return every(running, probeEvery, r.distances.probe) })
	err = group.Wait()
	last, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastLookWithin)
	defer cancel()
	return errors.Join(err, r.keep(last))
}

// every calls do now, and then on each whole period of the clock, so that all hosts' seconds are the same.
func every(ctx context.Context, period time.Duration, do func(context.Context) error) error {
	for {
		if err := do(ctx); err != nil {
			return err
		}
		if !sleep.For(ctx, time.Until(time.Now().Truncate(period).Add(period))) {
			return nil
		}
	}
}

func (r *recorder) sample(ctx context.Context) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.sampler.Sample(ctx)
}

func (r *recorder) keep(ctx context.Context) error {
	brief, cancel := context.WithTimeout(ctx, keepEvery)
	defer cancel()
	// A node that is down has no trace to give. The report says which blocks are missing.
	newest, _ := stages.Collect(brief, r.home, r.region, 0)
	r.traces = stages.Join(r.traces, newest)
	roundTrips, ahead := r.distances.known()
	for i := range r.traces {
		r.traces[i].AheadMs = ahead.Round(time.Millisecond).Milliseconds()
	}
	r.mutex.Lock()
	machines := append([]usage.Machine(nil), r.sampler.Machines...)
	r.mutex.Unlock()
	for i := range machines {
		machines[i].RoundTripsMs = roundTrips
	}
	return errors.Join(stages.Save(r.prefix+".traces", r.traces), usage.Save(r.prefix+".usage", machines))
}
