package servertest

import (
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/engine"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk/memdisk"
	"harbor/internal/storage/state"
)

// Conduct is how a node behaves. The zero value is well.
type Conduct struct {
	// Lagging takes no new block, and CatchingUp admits to being behind.
	Lagging, CatchingUp bool
	// Replaying puts new blocks in its log, and runs none. Undone knows that its newest block was given up.
	Replaying, Undone bool
	// Swallowing accepts transactions, calls them pending, and brings them to no leader. Stranded admits to that.
	Swallowing, Stranded bool
	// Old never has a proof of standing, and NoQuorum as one whose peers are silent.
	Old, NoQuorum bool
	// Refusal is given to every transaction.
	Refusal *engine.Refusal
	// Closes names the validator with whose key the node closes the ledger at its head.
	Closes string
	// Wanted and Evidence are what a relay is told.
	Wanted   bool
	Evidence []*chain.Evidence
}

// A Node is a server.Node with a block store of its own.
type Node struct {
	network *Network
	ledger  *ledgertest.Ledger
	blocks  *blockstore.Store

	mu            sync.Mutex
	conduct       Conduct
	head          *ledger.Head
	version       *state.Version
	footing       *footing
	next, changed chan struct{}
	pool          map[chain.TxID]*chain.Tx
	// orphans are the transactions that were turned away for their predecessors.
	orphans map[chain.TxID]bool
	// handedIn is all that came, in order.
	handedIn []chain.TxID
}

// NewNode adds a node of a ledger, which holds its blocks from a height on.
func (n *Network) NewNode(name string, from uint64) *Node {
	blocks, err := blockstore.Open(memdisk.New(), blockstore.Options{})
	require.NoError(n.t, err)
	node := &Node{network: n, blocks: blocks, next: make(chan struct{}), changed: make(chan struct{}), pool: map[chain.TxID]*chain.Tx{}, orphans: map[chain.TxID]bool{}}
	n.Edit(func(ledgers *ledgertest.Network) {
		if node.ledger = ledgers.Provider; name != chain.ProviderName {
			node.ledger = ledgers.Consumer(name)
		}
		if from > 1 {
			node.store(node.ledger.Blocks[from-1])
		}
		n.nodes = append(n.nodes, node)
	})
	return node
}

// Behave changes the node's conduct.
func (n *Node) Behave(conduct Conduct) {
	n.network.Edit(func(*ledgertest.Network) {
		n.mu.Lock()
		defer n.mu.Unlock()
		close(n.changed)
		n.conduct, n.changed = conduct, make(chan struct{})
	})
}

// follow runs under the network's lock.
func (n *Node) follow() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.footing = footingOf(n.ledger, n.network.ledgers.Now)
	if n.conduct.Lagging || n.head == n.ledger.Head() {
		return
	}
	for _, block := range n.ledger.Blocks[n.blocks.Last():] {
		n.store(block)
	}
	if n.conduct.Replaying {
		return
	}
	n.head = n.ledger.Head()
	for id, tx := range n.pool {
		if id.Expiry() < n.head.Time || n.abandons(tx) {
			delete(n.pool, id)
		}
	}
	if n.version != nil {
		n.version.Release()
	}
	close(n.next)
	n.version, n.next = n.ledger.Machine().Pin(), make(chan struct{})
}

func (n *Node) store(block *ledgertest.Block) {
	record := &blockstore.Record{CertifiedHeader: block.CertifiedHeader, Body: block.Body.Encode(), Signers: block.Signers}
	for i := range block.Results {
		record.Results = append(record.Results, codec.Encode(&block.Results[i]))
		delete(n.pool, block.Results[i].Tx)
	}
	require.NoError(n.network.t, n.blocks.Append(record))
}

// abandons reports whether a transaction's predecessor can no longer be saved. As in the engine, one
// whose predecessor is saved as failed stays, and is saved as failed too.
func (n *Node) abandons(tx *chain.Tx) bool {
	if tx.After != nil && !n.ledger.Machine().Saved(*tx.After) && (tx.After.Expiry() <= n.head.Time || n.orphans[*tx.After]) {
		n.orphans[tx.ID] = true
	}
	return n.orphans[tx.ID]
}

// HandedIn returns every transaction that the node was sent, copies included, in order.
func (n *Node) HandedIn() []chain.TxID {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.handedIn)
}

// Genesis implements server.Node.
func (n *Node) Genesis() *chain.Genesis { return n.ledger.Genesis }

// Rules implements server.Node.
func (n *Node) Rules() ledger.Rules { return n.ledger.Rules() }

// Blocks implements server.Node.
func (n *Node) Blocks() *blockstore.Store { return n.blocks }

// Head implements server.Node.
func (n *Node) Head() (*ledger.Head, <-chan struct{}) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.head, n.next
}

// PinLast implements server.Node.
func (n *Node) PinLast() (*ledger.Head, *state.Version) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.head, n.version.Pin()
}

// Pin implements server.Node.
func (n *Node) Pin() (*ledger.Head, *state.Version, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.conduct.Undone {
		return nil, nil, server.ErrUndone
	}
	if n.conduct.CatchingUp {
		return nil, nil, engine.ErrCatchingUp
	}
	return n.head, n.version.Pin(), nil
}

// Status implements server.Node.
func (n *Node) Status() server.Status {
	n.mu.Lock()
	defer n.mu.Unlock()
	halted := n.conduct.Refusal != nil && n.conduct.Refusal.Code == engine.RefusedHalted
	status := server.Status{Status: engine.Status{Height: n.head.Height, Time: n.head.Time, CaughtUp: !n.conduct.CatchingUp, Stranded: n.conduct.Stranded, Halted: halted, PoolTxs: len(n.pool)}}
	if status.Validator = n.conduct.Closes; status.Validator != "" {
		key := ledgertest.SigningKey(status.Validator)
		status.Closings = []chain.Closing{{Key: key.Public(), Signature: key.Sign(chain.ClosingDigest(n.head.Domain, n.head.Hash))}}
	}
	return status
}

// CaughtUp implements server.Node.
func (n *Node) CaughtUp() bool { return n.Status().CaughtUp }

// Changed implements server.Node.
func (n *Node) Changed() <-chan struct{} {
	_, changed := n.Turn()
	return changed
}

// Submit implements server.Node.
func (n *Node) Submit(raw [][]byte, _ bool, _ func(saved bool)) []engine.Admission {
	n.network.mu.Lock()
	defer n.network.mu.Unlock()
	n.mu.Lock()
	defer n.mu.Unlock()
	admissions := make([]engine.Admission, len(raw))
	for i := range raw {
		if tx, err := chain.ParseTx(n.Genesis().Network, slices.Clone(raw[i])); err != nil {
			admissions[i].Err = &engine.Refusal{Code: engine.RefusedMalformed, Detail: err.Error()}
		} else {
			wasHeld := n.pool[tx.ID] != nil
			admissions[i] = engine.Admission{ID: tx.ID, Err: n.admit(tx)}
			admissions[i].Pooled = !wasHeld && n.pool[tx.ID] != nil
		}
		n.handedIn = append(n.handedIn, admissions[i].ID)
	}
	return admissions
}

func (n *Node) admit(tx *chain.Tx) *engine.Refusal {
	gate := n.ledger.Machine().OpenGate(chain.TimeOf(time.Now()))
	defer gate.Close()
	switch {
	case len(chain.VerifyTxs([]*chain.Tx{tx})) > 0:
		return &engine.Refusal{Code: engine.RefusedSignature, Detail: "the signature is bad"}
	case n.pool[tx.ID] != nil:
		return nil
	case n.conduct.Swallowing:
		n.pool[tx.ID] = tx
		return nil
	case n.conduct.Refusal != nil || gate.Saved(tx.ID):
		return n.conduct.Refusal
	case n.abandons(tx):
		return &engine.Refusal{Code: engine.RefusedAfter, Detail: "its predecessor can no longer be saved"}
	}
	if _, err := gate.Admit(tx); err != nil {
		return &engine.Refusal{Code: engine.RefusedOperation, Detail: err.Error()}
	}
	n.ledger.Pool(tx)
	n.pool[tx.ID] = tx
	return nil
}

// Pending implements server.Node.
func (n *Node) Pending(id chain.TxID) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.pool[id] != nil
}

// Deliver implements server.Node.
func (n *Node) Deliver(delivery *chain.Delivery) (err error) {
	n.network.Edit(func(*ledgertest.Network) {
		if err = n.ledger.Try(delivery); err == nil {
			n.ledger.Offer(delivery)
		}
	})
	return err
}

// Evidence implements server.Node.
func (n *Node) Evidence() []*chain.Evidence {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.conduct.Evidence
}

// Turn implements server.Node.
func (n *Node) Turn() (bool, <-chan struct{}) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.conduct.Wanted, n.changed
}
