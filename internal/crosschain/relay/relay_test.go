package relay_test

import (
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/relay"
	"harbor/internal/ledger/ledgertest"
)

// A rig is a running relay between one node of each ledger, on a fake clock.
type rig struct {
	*relay.Relay
	network                 *ledgertest.Network
	provider, quill, tessel *node
}

// rigOf returns a rig whose relay is yet to be started.
func rigOf(n *ledgertest.Network) *rig {
	mutex := new(sync.Mutex)
	nodeOf := func(l *ledgertest.Ledger) *node { return &node{mutex: mutex, ledger: l, changed: make(chan struct{})} }
	return &rig{network: n, provider: nodeOf(n.Provider), quill: nodeOf(n.Consumer("quill")), tessel: nodeOf(n.Consumer("tessel"))}
}

func withRig(t *testing.T, mode relay.Mode, test func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		n, _ := start(t, 4, ledgertest.Settings())
		r := rigOf(n)
		r.Relay = relay.Start(r.provider, mode, slog.New(slog.DiscardHandler))
		defer r.Close()
		r.serve(r.quill, r.tessel)
		test(t, r)
	})
}

func (r *rig) serve(nodes ...*node) {
	consumers := map[chain.LedgerID]relay.Node{}
	for _, n := range nodes {
		consumers[n.ledger.ID()] = n
	}
	r.SetConsumers(consumers)
}

// steps gives the relay a second before each block.
func (r *rig) steps(count int) {
	for range count {
		time.Sleep(time.Second)
		synctest.Wait()
		r.provider.change(r.network.Step)
		r.quill.change(func() {})
		r.tessel.change(func() {})
		synctest.Wait()
	}
}

func (r *rig) changeStake() {
	r.provider.change(func() { r.network.Provider.Send("alice", delegate(1, 5)) })
	r.steps(1)
}

func (r *rig) caughtUp(n *node) (yes bool) {
	n.change(func() { yes = n.ledger.Head().NextSigners.Hash() == r.network.Provider.Head().NextSigners.Hash() })
	return yes
}

func (r *rig) banned(validator string) (yes bool) {
	r.provider.change(func() {
		detail := ledgertest.Ask(r.network.Provider, provider.ValidatorQuery, provider.ValidatorName{Validator: validator})
		yes = detail.Status == provider.StatusBanned
	})
	return yes
}

func (n *node) detect(validator string) {
	n.change(func() {
		n.evidence = append(n.evidence, n.ledger.DoubleSign(validator, n.ledger.Head().Height+1).Evidence)
	})
}

func (n *node) counts() (calls, deliveries int) {
	n.change(func() { calls, deliveries = n.calls, n.deliveries })
	return calls, deliveries
}

func TestALazyRelayDoesNothingUntilItsOwnNodeIsAboutToLead(t *testing.T) {
	withRig(t, relay.Lazy, func(t *testing.T, r *rig) {
		r.changeStake()
		r.steps(10)
		for _, n := range []*node{r.provider, r.quill, r.tessel} {
			calls, _ := n.counts()
			require.Zero(t, calls)
		}
		r.quill.change(func() { r.quill.leading = true })
		r.steps(1)
		require.True(t, r.caughtUp(r.quill))
		require.False(t, r.caughtUp(r.tessel))
	})
}

func TestAProviderBlockDuringATurnIsBroughtTooButNoLaterOne(t *testing.T) {
	withRig(t, relay.Lazy, func(t *testing.T, r *rig) {
		r.steps(1)
		r.quill.change(func() { r.quill.leading = true })
		synctest.Wait()
		r.quill.change(func() { r.quill.leading = false })
		_, before := r.quill.counts()
		r.changeStake()
		r.changeStake()
		r.steps(3)
		_, deliveries := r.quill.counts()
		require.Equal(t, before+1, deliveries)
		require.False(t, r.caughtUp(r.quill))
	})
}

func TestAnEagerRelayServesNodesThatNeverLead(t *testing.T) {
	withRig(t, relay.Eager, func(t *testing.T, r *rig) {
		r.changeStake()
		r.quill.change(func() { r.quill.ledger.Offer(r.quill.ledger.DoubleSign("v2", 1)) })
		r.steps(1)
		require.True(t, r.caughtUp(r.quill) && r.caughtUp(r.tessel))
		r.steps(1)
		require.True(t, r.banned("v2"))
	})
}

func TestTheProvidersTurnBringsEveryOutbox(t *testing.T) {
	withRig(t, relay.Lazy, func(t *testing.T, r *rig) {
		r.quill.change(func() { r.quill.ledger.Offer(r.quill.ledger.DoubleSign("v1", 1)) })
		r.tessel.change(func() { r.tessel.ledger.Offer(r.tessel.ledger.DoubleSign("v2", 1)) })
		r.steps(1)
		r.provider.change(func() { r.provider.leading = true })
		r.steps(1)
		require.True(t, r.banned("v1") && r.banned("v2"))
	})
}

func TestAPausedLedgerHaltsAndItsFirstBlockBackIsTheHandOver(t *testing.T) {
	for _, paused := range []chain.LedgerID{1, chain.ProviderID} {
		withRig(t, relay.Lazy, func(t *testing.T, r *rig) {
			r.SetPaused([]chain.LedgerID{paused})
			r.changeStake()
			r.steps(40)
			r.quill.detect("v2")
			r.steps(3)
			calls, _ := r.quill.counts()
			require.Zero(t, calls)
			require.False(t, r.banned("v2"))
			require.Equal(t, paused != chain.ProviderID, r.caughtUp(r.tessel))

			r.SetPaused(nil)
			r.steps(1)
			r.quill.change(func() { require.False(t, r.quill.ledger.Halted()) })
			require.True(t, r.banned("v2"))
		})
	}
}

func TestDetectedEvidenceIsOfferedUntilTheProviderHasAppliedIt(t *testing.T) {
	withRig(t, relay.Lazy, func(t *testing.T, r *rig) {
		r.provider.change(func() { r.quill.ledger.Stopped = true })
		r.quill.detect("v2")
		time.Sleep(time.Second)
		// The provider's node had pooled it, and now loses it.
		r.provider.change(func() { r.provider.down = true; r.network.Provider.Restart() })
		r.steps(3)
		require.False(t, r.banned("v2"))

		r.provider.change(func() { r.provider.down, r.provider.leading = false, true })
		r.steps(2)
		require.True(t, r.banned("v2"))
		r.steps(1)
		_, before := r.provider.counts()
		r.steps(5)
		_, after := r.provider.counts()
		require.Equal(t, before, after)
	})
}

func TestWhatTheProvidersOwnNodeDetectedIsOfferedAtItsTurns(t *testing.T) {
	withRig(t, relay.Lazy, func(t *testing.T, r *rig) {
		r.steps(1)
		r.provider.detect("v2")
		r.provider.change(func() { r.provider.leading = true })
		r.steps(2)
		require.True(t, r.banned("v2"))
	})
}

func TestARetiredLedgersEvidenceIsBroughtWhileItsSignersAreLiable(t *testing.T) {
	withRig(t, relay.Eager, func(t *testing.T, r *rig) {
		r.serve()
		quill := r.quill.ledger
		record := func() provider.Ledger {
			return ledgertest.Ask(r.network.Provider, provider.LedgerQuery, provider.LedgerRequest{ID: quill.ID()})
		}
		r.provider.change(func() {
			quill.Offer(quill.DoubleSign("v2", 1))
			r.network.Pass(provider.Motion{Retire: new(quill.ID())})
			r.network.RunUntil(2*chain.Minute, func() bool { return record().State == provider.StateRetired })
		})
		r.quill.detect("v3")
		require.False(t, r.banned("v2"))
		retired := relay.Retired{Node: r.quill, Reports: record().Reports, At: record().Deadline.Height}
		r.SetConsumers(map[chain.LedgerID]relay.Node{quill.ID(): retired})
		r.steps(2)
		require.True(t, r.banned("v2"), "from the outbox")
		require.True(t, r.banned("v3"), "from what the node detected")

		r.provider.change(func() { r.network.Provider.Cut = false })
		r.steps(200)
		require.Greater(t, r.network.Provider.Head().MaturedThrough, retired.At)
		before, _ := r.quill.counts()
		r.steps(60)
		after, _ := r.quill.counts()
		require.Equal(t, before, after, "the horizon has passed the retirement")
	})
}

func TestAFrozenConsumerDelaysNoOther(t *testing.T) {
	withRig(t, relay.Eager, func(t *testing.T, r *rig) {
		r.quill.change(func() { r.quill.frozen = true })
		r.steps(2)
		r.changeStake()
		r.steps(1)
		require.True(t, r.caughtUp(r.tessel))
		require.False(t, r.caughtUp(r.quill))

		r.quill.change(func() { r.quill.frozen = false })
		r.steps(10)
		require.True(t, r.caughtUp(r.quill), "the call that hung has timed out")
	})
}

func TestConsumersComeAndGo(t *testing.T) {
	withRig(t, relay.Eager, func(t *testing.T, r *rig) {
		r.serve(r.tessel)
		r.changeStake()
		r.steps(2)
		require.False(t, r.caughtUp(r.quill))
		r.serve(r.quill, r.tessel)
		r.steps(2)
		require.True(t, r.caughtUp(r.quill))
	})
}
