package burst

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/consumer"
	"harbor/internal/lab/netview"
	"harbor/internal/sleep"
)

const (
	copiesAtOnce = 64
	// A copy is offered to one node after another, through an outage of up to giveUpAfter.
	retryAfter  = 100 * time.Millisecond
	giveUpAfter = time.Minute
)

// Copies delivers count copies of some evidence, shuffled and spread over a duration. A copy has its
// votes in either order, and goes to a node of the provider, or one time in five of the ledger of its
// offence. Ledgers are the network's, with the provider first.
func Copies(ctx context.Context, ledgers []netview.Ledger, evidence []*chain.Evidence, count int, duration time.Duration, rng *rand.Rand) error {
	scenes := make([]netview.Ledger, len(evidence))
	for i, piece := range evidence {
		at := slices.IndexFunc(ledgers, func(l netview.Ledger) bool { return l.Record.ID == piece.Ledger })
		if at < 0 {
			return fmt.Errorf("the evidence is about ledger %d, which this network lacks; pass what `fault double-sign --out` wrote", piece.Ledger)
		}
		scenes[i] = ledgers[at]
	}
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(copiesAtOnce)
	start := time.Now()
	for i, number := range rng.Perm(count) {
		if !sleep.For(running, time.Until(start.Add(duration/time.Duration(count)*time.Duration(i)))) {
			break
		}
		which, variant := number%len(evidence), number/len(evidence)
		piece, to := *evidence[which], ledgers[0]
		if variant%2 == 1 {
			piece.First, piece.Second = piece.Second, piece.First
		}
		if variant%5 == 4 {
			to = scenes[which]
		}
		group.Go(func() error {
			delivery := &chain.Delivery{Evidence: &piece}
			err := deliver(running, to.Ledger, i, delivery)
			// A consumer refuses an offence that has matured, which the provider still takes. No other refusal is excused.
			if err != nil && strings.Contains(err.Error(), consumer.ErrTooOld.Error()) {
				return deliver(running, ledgers[0].Ledger, i, delivery)
			}
			return err
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func deliver(ctx context.Context, ledger *client.Ledger, turn int, delivery *chain.Delivery) error {
	nodes := ledger.Nodes()
	if len(nodes) == 0 {
		return fmt.Errorf("%s has no entry node; leave out --node", ledger.Name())
	}
	for deadline := time.Now().Add(giveUpAfter); ; turn++ {
		_, err := ledger.At(nodes[turn%len(nodes)]).Deliver(ctx, delivery)
		if code := connect.CodeOf(err); err == nil || code == connect.CodeInvalidArgument || code == connect.CodeFailedPrecondition {
			return err
		}
		if time.Now().After(deadline) || !sleep.For(ctx, retryAfter) {
			return err
		}
	}
}
