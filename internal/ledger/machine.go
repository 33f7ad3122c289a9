// Package ledger runs blocks: it turns a state and a block into the next state, with the same result
// on every node. It knows nothing of consensus, clocks, peers or disks.
//
// A block runs in this order: the role begins; deliveries; transactions and the application's
// EveryBlock, unless the lease has run out; the role ends. A quick block runs only its transactions (turn.go).
// Leaders, voters and nodes that catch up all run a block as a Building.
package ledger

import (
	"errors"
	"fmt"
	"sync"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/storage/state"
)

// ErrUnsupportedVersion means that the ledger has moved to rules that this program lacks.
var ErrUnsupportedVersion = errors.New("this program is too old for the ledger")

// namespace holds what the engine itself needs, so that a snapshot proves all of it.
const namespace = "l/"

var (
	headCell        = app.NewCell[storedHead]("head")
	signersCell     = app.NewCell[[]chain.Validator]("signers")
	nextSignersCell = app.NewCell[[]chain.Validator]("next-signers")
)

type storedHead struct {
	NextProviderHeight uint64
	Standing           Standing
	Absent             []string
	BlockGap           chain.Duration `codec:"added"`
}

// A Machine holds a ledger's final state. One goroutine at a time may run blocks on it. Head, Pin,
// PinHead, Saved and OpenGate are safe on any other meanwhile.
type Machine struct {
	rules Rules
	tree  *state.Tree
	// committing keeps those from seeing a block half committed.
	committing sync.RWMutex
	head       *Head
	recent     recentTxs
	// These spare the next block allocations.
	lastBlock chain.BlockUse
	ahead     window
	spareKeys keySet
}

// Start begins a ledger at height 0, from a tree that holds its first state.
func Start(rules Rules, genesis *chain.Genesis, tree *state.Tree) (*Machine, error) {
	draft := tree.Draft()
	defer draft.Discard()
	if draft.Root() != genesis.FirstState {
		return nil, errors.New("the first state is not the one that the genesis names")
	}
	head := &Head{Domain: genesis.Domain, Time: genesis.Time, Hash: genesis.Hash(), Rules: max(genesis.Rules, chain.FirstRules)}
	if genesis.Ledger == chain.ProviderID && app.RulesOf(draft) != head.Rules {
		return nil, errors.New("the provider's first state was not founded on the rules that its genesis names")
	}
	if err := checkRules(head.Rules, 1); err != nil {
		return nil, err
	}
	app.SetRules(draft, head.Rules)
	run, moment := app.NewRun(draft), head.Moment()
	moment.Version = genesis.Terms.Version
	var err error
	if head.Outcome, err = rules.Role.Start(run.Context(rules.Role.Namespace(), moment), genesis); err != nil {
		return nil, err
	}
	if head.Room = measure(moment, draft.Skim).after(0, head.StateTerms); head.Rules > chain.FirstRules {
		head.Room.setDefaultLimit(genesis.Ledger)
	}
	own, before := run.Context(namespace, moment), &Head{Hash: head.Hash}
	head.store(own, before)
	head.turnRota(own, before, "")
	if err := head.loadModule(rules, before, draft); err != nil {
		return nil, err
	}
	draft.Commit()
	return &Machine{rules: rules, tree: tree, head: head}, nil
}

// Resume continues a ledger from a tree that holds the state after header.
func Resume(rules Rules, genesis *chain.Genesis, tree *state.Tree, header *chain.Header) (*Machine, error) {
	version := tree.Pin()
	defer version.Release()
	if header.Domain != genesis.Domain || version.Root() != header.State {
		return nil, fmt.Errorf("the state is not that of block %d of %s", header.Height, genesis.Name)
	}
	head := &Head{Domain: header.Domain, Height: header.Height, Time: header.Time, Hash: header.Hash(), Header: header}
	head.Rules = app.RulesOf(version)
	// Newer rules may store even the head in another form.
	if err := checkRules(head.Rules, head.Height); err != nil {
		return nil, err
	}
	view := app.NewUnmeteredView(version, namespace, head.Moment())
	stored := headCell.Get(view)
	head.NextProviderHeight, head.Standing, head.Absent, head.BlockGap = stored.NextProviderHeight, stored.Standing, stored.Absent, stored.BlockGap
	if head.Room = roomCell.Get(view); head.Rules == chain.FirstRules {
		head.Room = measure(head.Moment(), version.Entries)
	}
	head.StateTerms, head.Rota = head.Room.Terms, loadRota(view)
	var errSigners, errNext error
	head.Signers, errSigners = chain.NewSet(signersCell.Get(view))
	head.NextSigners, errNext = chain.NewSet(nextSignersCell.Get(view))
	if err := errors.Join(errSigners, errNext, head.loadTurn(view, app.QuickBlocksOf(version)), head.loadModule(rules, new(Head), version)); err != nil {
		return nil, err
	}
	if damage := tree.Damage(); damage != nil {
		// The ids may lie in the pages that peers are about to mend, and no block runs until then.
		m := &Machine{rules: rules, tree: tree, head: head}
		damage.OnMended = append(damage.OnMended, m.reloadRecent)
		return m, nil
	}
	return &Machine{rules: rules, tree: tree, head: head, recent: loadRecent(version)}, nil
}

func (m *Machine) reloadRecent() error {
	m.committing.Lock()
	defer m.committing.Unlock()
	version := m.tree.Pin()
	return version.Use(func() { m.recent = loadRecent(version) })
}

// store writes the head. A set is large and seldom changes, so it is written only when it does.
func (h *Head) store(c *app.Context, parent *Head) {
	headCell.Set(c, storedHead{h.NextProviderHeight, h.Standing, h.Absent, h.BlockGap})
	if h.Rules > chain.FirstRules && h.Room != parent.Room {
		roomCell.Set(c, h.Room)
	}
	if !sameSet(h.Signers, parent.Signers) {
		signersCell.Set(c, h.Signers.Members())
	}
	if !sameSet(h.NextSigners, parent.NextSigners) {
		nextSignersCell.Set(c, h.NextSigners.Members())
	}
}

func sameSet(a, b *chain.Set) bool { return a == b || a != nil && b != nil && a.Hash() == b.Hash() }

// Head returns the newest committed block.
func (m *Machine) Head() *Head {
	m.committing.RLock()
	defer m.committing.RUnlock()
	return m.head
}

// Pin returns the head's state, which stays readable on any goroutine until it is released.
func (m *Machine) Pin() *state.Version { return m.tree.Pin() }

// State returns the tree, for saving it between blocks.
func (m *Machine) State() *state.Tree { return m.tree }

// PinHead is Head and Pin at one moment.
func (m *Machine) PinHead() (*Head, *state.Version) {
	m.committing.RLock()
	defer m.committing.RUnlock()
	return m.head, m.tree.Pin()
}

// Saved reports whether a transaction is in a block of the last MaxTxLifetime.
func (m *Machine) Saved(id chain.TxID) bool {
	m.committing.RLock()
	defer m.committing.RUnlock()
	_, saved := m.recent.outcomeOf(&id)
	return saved
}

// FindSaved is Saved for a few dozen transactions, whose searches wait for memory together.
func (m *Machine) FindSaved(txs []*chain.Tx, saved []bool) {
	m.committing.RLock()
	defer m.committing.RUnlock()
	m.recent.findSaved(txs, saved)
}

// RecentCount returns how many ids the head's state holds. It is for the goroutine that runs blocks.
func (m *Machine) RecentCount() int { return m.recent.count }

// Supported returns ErrUnsupportedVersion if this program cannot run the next block.
func (m *Machine) Supported() error {
	if terms, have := m.head.Terms, m.rules.Application.Version; terms.Version > have && m.head.loaded == nil {
		return fmt.Errorf("%w: block %d needs version %d of %s, and this program has %d; install the newer one",
			ErrUnsupportedVersion, m.head.Height+1, terms.Version, terms.Application, have)
	}
	return nil
}

// Commit makes an executed block the head. Other blocks of its height can no longer be committed.
func (m *Machine) Commit(e *Executed) {
	if e.Block.Header.Parent != m.head.Hash {
		panic("ledger: committed a block that does not follow the head")
	}
	m.committing.Lock()
	defer m.committing.Unlock()
	e.draft.Commit()
	m.recent.commit(e.saved, e.head.Time)
	m.head, m.lastBlock = e.head, chain.BlockUse{Txs: len(e.Body.Txs), TxBytes: e.used.TxBytes - m.head.open.used.TxBytes}
}

// TryDelivery returns the error that a block of that time would meet in applying a delivery.
func (m *Machine) TryDelivery(delivery *chain.Delivery, now chain.Time) error {
	x := m.newExecution(m.rules.After(m.head), max(now, m.head.Time+1))
	defer x.draft.Discard()
	return x.deliver(delivery)
}
