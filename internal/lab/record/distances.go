package record

import (
	"context"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
	"harbor/internal/host/devnet"
)

const (
	probeEvery  = 10 * time.Second
	probeWithin = 2 * time.Second
	probeAtOnce = 16
	// keptProbes is how many of the newest round trips to a validator give its distance, by their median.
	keptProbes = 31
)

// distances measures how far away each validator is, and how far this host's clock is from the first one's.
type distances struct {
	plan *devnet.Plan

	mutex      sync.Mutex
	roundTrips map[string][]time.Duration
	// ahead comes from the quickest answer so far, since that leaves it the least room for error.
	ahead, quickest time.Duration
}

func newDistances(plan *devnet.Plan) *distances {
	return &distances{plan: plan, roundTrips: map[string][]time.Duration{}, quickest: math.MaxInt64}
}

func (d *distances) probe(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(probeAtOnce)
	for i, host := range d.plan.Hosts {
		group.Go(func() error {
			d.connect(ctx, devnet.Name(i), host.API.At(0))
			return nil
		})
	}
	d.compareClocks(ctx)
	return group.Wait()
}

// connect times a handshake of TCP, which the kernel answers however busy the node is.
func (d *distances) connect(ctx context.Context, name, address string) {
	began := time.Now()
	link, err := (&net.Dialer{Timeout: probeWithin}).DialContext(ctx, "tcp", address)
	took := time.Since(began)
	if err != nil || link.Close() != nil {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	earlier := d.roundTrips[name]
	d.roundTrips[name] = append(earlier[max(len(earlier)+1-keptProbes, 0):], took)
}

// compareClocks asks a consumer, whose proven answers carry its node's time. The first question also connects.
func (d *distances) compareClocks(ctx context.Context) {
	const firstConsumer, questions = 1, 4
	ctx, cancel := context.WithTimeout(ctx, probeWithin)
	defer cancel()
	http := api.NewHTTPClient()
	defer http.CloseIdleConnections()
	node := api.Dial(http, d.plan.Hosts[0].API.URL(firstConsumer))
	for range questions {
		asked := time.Now()
		answer, err := node.Query(ctx, &harborv1.QueryRequest{Name: app.OwnCurrency.Name(), RequestJson: "{}", Prove: true})
		took := time.Since(asked)
		if err != nil || answer.NodeTimeMs == 0 {
			return
		}
		d.mutex.Lock()
		if took < d.quickest {
			// The node's time is rounded down.
			d.quickest, d.ahead = took, asked.Add(took/2).Sub(chain.Time(answer.NodeTimeMs).Std().Add(time.Millisecond/2))
		}
		d.mutex.Unlock()
	}
}

func (d *distances) known() (roundTripsMs map[string]float64, ahead time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	roundTripsMs = map[string]float64{}
	for name, all := range d.roundTrips {
		median := slices.Sorted(slices.Values(all))[(len(all)-1)/2]
		roundTripsMs[name] = float64(median.Microseconds()/100) / 10
	}
	return roundTripsMs, d.ahead
}
