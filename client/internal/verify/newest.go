package verify

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client/internal/nodes"
	"harbor/light"
)

const (
	// longestKept bounds KeptFor.
	longestKept = 5 * time.Second
	// longestProof is how much of the wait for a proof is not counted toward KeptFor.
	longestProof = 3 * time.Duration(chain.MaxBlockInterval) * time.Millisecond
	// usualProof is how long a node gets for a proof, beyond what it gets for any answer, before more are asked.
	usualProof = time.Second
)

// A Newest is a block that was the ledger's newest, or had yet to come, when a nonce was drawn.
type Newest struct {
	// State is light.Running or light.Stopped.
	State  light.State
	Header *Header
	// At is when KeptFor begins.
	At time.Time
	// holdsNonce means that the block was made after the nonce. Any other may have been made long before, and stalled.
	holdsNonce bool
}

// Elapsed returns the time between two readings of the clock. The monotonic clock stands still while a machine is
// suspended, and the wall clock can be set back, so it takes the longer.
func Elapsed(from, to time.Time) time.Duration {
	return max(to.Sub(from), to.Round(0).Sub(from.Round(0)))
}

// KeptFor returns how long a proof of standing is relied on by calls that need no nonce of their own. A ledger
// that runs cannot be retired within a maturity period, which only a test's network makes the shorter of the two.
func (w *Network) KeptFor() time.Duration {
	return cmp.Or(time.Duration(w.keptFor.Load()), longestKept)
}

// NoteSettings takes a node's word for the maturity period. A false one leaves KeptFor within its bound.
func (w *Network) NoteSettings(settings *chain.Settings) {
	w.keptFor.Store(int64(min(settings.MaturityPeriod, chain.DurationOf(longestKept)).Std()))
}

// ProveNewest draws a nonce, and has the ledger's validators prove how far they have got. On a running ledger
// that takes a block or two.
func (l *Ledger) ProveNewest(ctx context.Context) (*Newest, error) {
	// This also passes over frozen nodes, sooner than the wait for a proof could.
	status, err := nodes.AskTimed(ctx, l.Pool, nodes.Timing{Widening: true}, l.Pool.Status)
	if err != nil {
		return nil, err
	}
	// A false interval changes only how long the call waits.
	settings, _ := api.ParseSettings(status.Settings)
	l.network.NoteSettings(&settings)
	interval := min(settings.BlockInterval, chain.MaxBlockInterval).Std()

	var nonce chain.Hash
	rand.Read(nonce[:])
	drawn := l.network.Now()
	request := &harborv1.GetStandingRequest{Nonce: nonce.String(), WaitMs: uint32(max(api.StandingWait, 3*interval).Milliseconds())}
	timing := nodes.Timing{Wait: usualProof, Extra: 2 * interval, Widening: true}
	newest, err := nodes.AskTimed(ctx, l.Pool, timing, func(ctx context.Context, n *nodes.Node) (*Newest, error) {
		response, err := n.Service().GetStanding(ctx, request)
		if err != nil {
			return nil, err
		}
		return l.believeStanding(ctx, n, nonce, response)
	})
	if err != nil {
		return nil, err
	}
	if newest.At = l.network.Now(); Elapsed(drawn, newest.At) > longestProof {
		newest.At = drawn.Add(longestProof)
	}
	l.seen.proven.Store(newest)
	return newest, nil
}

// KeptNewest is ProveNewest, unless that has succeeded within KeptFor.
func (l *Ledger) KeptNewest(ctx context.Context) (*Newest, error) {
	if kept := l.seen.proven.Load(); kept != nil && Elapsed(kept.At, l.network.Now()) < l.network.KeptFor() {
		return kept, nil
	}
	return l.ProveNewest(ctx)
}

func (l *Ledger) believeStanding(ctx context.Context, n *nodes.Node, nonce chain.Hash, response *harborv1.GetStandingResponse) (*Newest, error) {
	proof, err := api.ParseStandingProof(response)
	if err != nil {
		return nil, fmt.Errorf("it sent a malformed proof of standing: %w", err)
	}
	verified, err := l.believeParsed(ctx, n, &proof.Block)
	if err != nil {
		return nil, err
	}
	header := &verified.Header
	var next *chain.Set
	if len(proof.Whereabouts) > 0 {
		if next, err = l.network.fetchSet(ctx, n, header.NextSigners, header.Height+1); err != nil {
			return nil, err
		}
	}
	question := light.Question{Ledger: header.Ledger, Nonce: nonce}
	if question.Checkpoint, err = l.network.Memory.Checkpoint(); err != nil {
		return nil, err
	}
	standing, err := light.Decide(question, proof, verified.Signers, next)
	overcome := func(doubt error, providerHeight uint64, set *chain.Set) {
		if !errors.Is(err, doubt) {
			return
		}
		if err = l.checkLiable(ctx, providerHeight, set); err == nil {
			question.Liable = append(question.Liable, set.Hash())
			standing, err = light.Decide(question, proof, verified.Signers, next)
		}
	}
	overcome(light.ErrTooFar, header.ProviderHeight, verified.Signers)
	overcome(light.ErrNextSetDoubted, header.NextProviderHeight, next)
	if err != nil {
		return nil, fmt.Errorf("its proof that block %d is the newest fails: %w", header.Height, err)
	}
	return &Newest{State: standing.State, Header: verified, holdsNonce: len(proof.Whereabouts) == 0}, nil
}
