// Package servertest puts the real API server in front of real ledgers and block stores, without
// consensus, and lets a test make any node lag, refuse, lie, freeze or die.
package servertest

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/sleep"
	"harbor/light"
)

// A Network is a ledgertest.Network that runs on the wall clock and is safe for concurrent use.
type Network struct {
	t testing.TB

	mu      sync.Mutex
	ledgers *ledgertest.Network
	nodes   []*Node
}

// New founds a network with the consumer quill, which began that long ago. It has no block yet.
func New(t testing.TB, age time.Duration) *Network { return NewUnder(t, age, chain.DefaultSettings()) }

// NewUnder is New with other settings than a real network's.
func NewUnder(t testing.TB, age time.Duration, settings chain.Settings) *Network {
	start := chain.TimeOf(time.Now().Add(-age))
	return NewOf(t, ledgertest.Config{Settings: settings, Start: start, Consumers: []string{"quill"}})
}

// NewOf founds any network. Two of one config start alike, so one can be a fork of the other.
func NewOf(t testing.TB, config ledgertest.Config) *Network {
	return &Network{t: t, ledgers: ledgertest.New(t, config)}
}

// Edit calls change with the ledgers to itself, and then gives every node the new blocks.
func (n *Network) Edit(change func(*ledgertest.Network)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change(n.ledgers)
	for _, node := range n.nodes {
		node.follow()
	}
}

// Step makes a block on every ledger, at the present time.
func (n *Network) Step() {
	n.Edit(func(ledgers *ledgertest.Network) {
		ledgers.Now = chain.TimeOf(time.Now()) - chain.Time(ledgers.Provider.Head().Settings.BlockInterval)
		ledgers.Step()
	})
}

// Run steps once now, and then often until the test ends.
func (n *Network) Run() {
	n.Step()
	var stepping sync.WaitGroup
	stepping.Go(func() {
		for sleep.For(n.t.Context(), 50*time.Millisecond) {
			n.Step()
		}
	})
	n.t.Cleanup(stepping.Wait)
}

// Checkpoint returns that of the provider's genesis.
func (n *Network) Checkpoint() light.Checkpoint {
	checkpoint, err := light.CheckpointOf(n.ledgers.Provider.Genesis)
	require.NoError(n.t, err)
	return checkpoint
}
