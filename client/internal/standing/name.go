package standing

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"harbor/app"
	"harbor/client/internal/nodes"
	"harbor/client/internal/verify"
	"harbor/internal/crosschain/provider"
)

// ErrLaunching means that a ledger has no nodes yet, because validators have not approved it.
var ErrLaunching = errors.New("the ledger is still launching")

// Record returns the provider's record of a ledger that has launched, without a nonce.
func (r *Registry) Record(ctx context.Context, request provider.LedgerRequest) (verify.Answer[provider.Ledger], error) {
	answer, err := verify.Query(ctx, r.network.Provider, provider.LedgerQuery, request)
	if err == nil && answer.Value.State == provider.StateLaunching {
		err = fmt.Errorf("%w: %s awaits its validators' approval", ErrLaunching, answer.Value.Name)
	}
	return answer, err
}

// replayedAfter is the age at which the provider's answer about a name seems old. It allows for the longest block interval.
const replayedAfter = 20 * time.Second

// NeedsNonce reports whether a record must be proven anew before it gives a name its meaning. That a ledger runs is a
// plain read, which waits for no block. Any other answer may have just changed, and one that seems old may be replayed.
func (r *Registry) NeedsNonce(record *verify.Answer[provider.Ledger]) bool {
	return record.Value.State != provider.StateRunning || r.network.Now().Sub(record.Time.Std()).Abs() > replayedAfter
}

// named returns the newest ledger that has launched under a name.
func (r *Registry) named(ctx context.Context, name string) (*provider.Ledger, error) {
	request := provider.LedgerRequest{Name: name}
	answer, err := r.Record(ctx, request)
	if err == nil && r.NeedsNonce(&answer) {
		if _, err = r.network.Provider.ProveNewest(ctx); err == nil {
			answer, err = r.Record(ctx, request)
		}
	}
	if err != nil {
		return nil, err
	}
	return &answer.Value, nil
}

// NameHolder returns the newest ledger with the tracker's name. While the provider is slow or down, the ledger can
// prove by itself that it has kept the name. The result is then nil.
func (t *Tracker) NameHolder(ctx context.Context) (*provider.Ledger, error) {
	asking, isSettled := context.WithCancel(ctx)
	defer isSettled()
	headStart, endHeadStart := context.WithTimeout(asking, nodes.HedgeAfter/2)
	defer endHeadStart()
	hasKept, own := false, errStopped
	var proving sync.WaitGroup
	proving.Go(func() {
		if <-headStart.Done(); asking.Err() == nil {
			fate, err := t.Fate(asking)
			if u, isUnknown := errors.AsType[*unknown](err); isUnknown {
				own = u.own
			}
			if hasKept = err == nil && !fate.IsRetired(); hasKept {
				isSettled()
			}
		}
	})
	holder, err := t.registry.named(asking, t.ledger.Pool.Ledger)
	if err == nil {
		isSettled()
	}
	endHeadStart()
	proving.Wait()
	switch {
	case err == nil || hasKept:
		return holder, nil
	case ctx.Err() != nil:
		return nil, context.Cause(ctx)
	case !nodes.IsUnserved(err) && !errors.Is(err, nodes.ErrNoURL):
		return nil, err
	case errors.Is(own, errStopped) && t.precedesRetirement(ctx):
		return nil, nil
	}
	err = fmt.Errorf("%w; to use it all the same, ask for ledger %d", err, t.ledger.Pool.Domain.Ledger)
	return nil, needsProvider(t.ledger, "its name has passed to another ledger", own, err)
}

// precedesRetirement reports whether a ledger has been halted too briefly to have been retired. No name passes before that.
func (t *Tracker) precedesRetirement(ctx context.Context) bool {
	if fate, _ := t.known.get(); fate.IsRetired() || t.ledger.HasEnded() {
		return false
	}
	answer, err := verify.Query(ctx, t.ledger, app.Supply, struct{}{})
	return err == nil && verify.PrecedesRetirement(answer)
}
