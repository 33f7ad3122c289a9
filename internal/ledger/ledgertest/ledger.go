package ledgertest

import (
	"bytes"
	"errors"
	"slices"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/ledger"
	"harbor/internal/storage/snapshot"
	"harbor/internal/storage/state"
)

// ErrNoQuorum means that too much power is absent for a block to become final.
var ErrNoQuorum = errors.New("the validators present are no quorum")

// A Ledger is one ledger, run by one machine. A test steers it through the fields that come first.
type Ledger struct {
	// Stopped keeps Network.Step from making its blocks, and Cut from relaying to or from it.
	Stopped, Cut bool
	// Absent names the validators that sign none of its blocks.
	Absent []string
	// MoveTo is the version of Harbor's rules that its next block moves to, if it is behind that.
	MoveTo uint32

	Genesis *chain.Genesis
	// Blocks holds every block; that of height h is at h−1.
	Blocks []*Block

	network    *Network
	rules      ledger.Rules
	machine    *ledger.Machine
	firstState []byte
	sent       []*Sent
	deliveries []*chain.Delivery
	salt       uint32
}

// A Block is a final block with all that a node would store of it.
type Block struct {
	chain.CertifiedHeader
	Body    *chain.Body
	Signers *chain.Set
	// Results has one entry for each transaction, and last the block's own.
	Results []chain.Result
}

// Events returns the events that no transaction caused.
func (b *Block) Events() []chain.Event { return b.Results[len(b.Results)-1].Events }

// Sent is a transaction, and what became of it.
type Sent struct {
	Tx *chain.Tx
	// Height is that of its block, or 0 until it is saved. Result is set with it.
	Height uint64
	chain.Result
}

func (n *Network) start(rules ledger.Rules, genesis *chain.Genesis, tree *state.Tree) *Ledger {
	version := tree.Pin()
	l := &Ledger{Genesis: genesis, network: n, rules: rules, firstState: n.save(version)}
	var err error
	l.machine, err = ledger.Start(rules, genesis, tree)
	require.NoError(n.t, err)
	return l
}

// save writes a snapshot of version, and releases it.
func (n *Network) save(version *state.Version) []byte {
	defer version.Release()
	var file bytes.Buffer
	require.NoError(n.t, snapshot.Write(&file, version, nil))
	return file.Bytes()
}

func (n *Network) load(file []byte) *state.Tree {
	tree, err := snapshot.Load(bytes.NewReader(file), int64(len(file)))
	require.NoError(n.t, err)
	return tree
}

// ID returns the ledger's id.
func (l *Ledger) ID() chain.LedgerID { return l.Genesis.Ledger }

// Head returns the newest block's outcome.
func (l *Ledger) Head() *ledger.Head { return l.machine.Head() }

// Machine returns what runs the ledger, until its next Restart.
func (l *Ledger) Machine() *ledger.Machine { return l.machine }

// FirstState returns a copy of the state that the ledger started from.
func (l *Ledger) FirstState() *state.Tree { return l.network.load(l.firstState) }

// Rules returns the ledger's role and application.
func (l *Ledger) Rules() ledger.Rules { return l.rules }

// Last returns the newest block.
func (l *Ledger) Last() *Block { return l.Blocks[len(l.Blocks)-1] }

// Halted reports whether the lease has run out by the network's clock.
func (l *Ledger) Halted() bool { return l.network.Now > l.Head().LeaseEnd }

// Send signs a transaction with Key(from) and pools it until a block saves it or it expires.
func (l *Ledger) Send(from string, operations ...chain.Operation) *Sent {
	return l.sendWith(Key(from), operations...)
}

func (l *Ledger) sendWith(key chain.PrivateKey, operations ...chain.Operation) *Sent {
	l.salt++
	tx, err := chain.SignTx(l.Genesis.Network, key, chain.TxBody{
		Ledger: l.ID(), MaxFee: l.Head().Terms.Fee, Operations: operations,
		Guard: chain.Guard{Expiry: l.network.Now.Add(chain.Minute), Salt: l.salt},
	})
	require.NoError(l.network.t, err)
	return l.Pool(tx)
}

// Pool is Send for a transaction that is already signed. Its signature is not checked.
func (l *Ledger) Pool(tx *chain.Tx) *Sent {
	sent := &Sent{Tx: tx}
	l.sent = append(l.sent, sent)
	return sent
}

// Offer pools deliveries for the next block only. It does not check them; the block leaves out
// those that it cannot take.
func (l *Ledger) Offer(deliveries ...*chain.Delivery) {
	l.deliveries = append(l.deliveries, deliveries...)
}

// Try returns the error that a block made now would meet in applying a delivery.
func (l *Ledger) Try(delivery *chain.Delivery) error {
	return l.machine.TryDelivery(delivery, l.network.Now)
}

// MakeBlock builds, certifies and commits a block at the network's time, or a millisecond after the
// last if that is later. It fails with ledger.ErrHalted, ledger.ErrRetired or ErrNoQuorum.
func (l *Ledger) MakeBlock() error { return l.makeBlock(false) }

// MakeQuickBlock is MakeBlock for a quick block, which leaves the deliveries waiting.
func (l *Ledger) MakeQuickBlock() error { return l.makeBlock(true) }

func (l *Ledger) makeBlock(isQuick bool) error {
	head := l.Head()
	signers := head.NextSigners
	present := signers.Power()
	for _, member := range signers.Members() {
		if slices.Contains(l.Absent, member.Name) {
			present -= member.Power
		}
	}
	if !signers.IsQuorum(present) {
		return ErrNoQuorum
	}
	offer := ledger.Offer{
		Time: max(l.network.Now, head.Time+1), Leader: signers.Members()[head.LastFull().Turn%uint64(signers.Len())].Name,
	}
	if isQuick {
		offer.Leader = signers.Members()[head.Schedule(0).Leader(0)].Name
	} else {
		offer.Deliveries, offer.Rules, l.deliveries = l.deliveries, l.MoveTo, nil
	}
	if head.Height > 0 && !isQuick {
		offer.Attendance = &l.Blocks[len(l.Blocks)-1-int(head.Height-head.LastFull().Height)].Certificate
	}
	for _, sent := range l.sent {
		offer.Txs = append(offer.Txs, sent.Tx)
	}
	executed, err := l.machine.Build(offer)
	if err != nil {
		return err
	}
	l.machine.Commit(executed)
	l.keep(executed, signers)
	return nil
}

func (l *Ledger) keep(executed *ledger.Executed, signers *chain.Set) {
	block := &Block{CertifiedHeader: Certify(&executed.Block.Header, signers, l.Absent...), Body: executed.Body, Signers: signers}
	saved := make(map[chain.TxID]int, len(executed.Results))
	for i, raw := range executed.Results {
		result, err := codec.Decode[chain.Result](raw)
		require.NoError(l.network.t, err)
		block.Results, saved[result.Tx] = append(block.Results, result), i
	}
	l.Blocks = append(l.Blocks, block)
	l.sent = slices.DeleteFunc(l.sent, func(sent *Sent) bool {
		if i, ok := saved[sent.Tx.ID]; ok {
			sent.Height, sent.Result = block.Header.Height, block.Results[i]
		}
		return sent.Height > 0 || sent.Tx.ID.Expiry() < block.Header.Time
	})
}

// Restart loses the pools and all memory, and resumes from a snapshot of the newest state.
func (l *Ledger) Restart() {
	l.sent, l.deliveries = nil, nil
	l.machine = l.restarted(l.machine)
}

// Mark returns what gives up every block that the ledger makes from now on, as its operators can.
func (l *Ledger) Mark() (abandon func()) {
	machine, blocks := l.restarted(l.machine), slices.Clone(l.Blocks)
	return func() { l.machine, l.Blocks, l.sent, l.deliveries = machine, blocks, nil, nil }
}

func (l *Ledger) restarted(machine *ledger.Machine) *ledger.Machine {
	var err error
	if header := machine.Head().Header; header == nil {
		machine, err = ledger.Start(l.rules, l.Genesis, l.network.load(l.firstState))
	} else {
		machine, err = ledger.Resume(l.rules, l.Genesis, l.network.load(l.network.save(machine.Pin())), header)
	}
	require.NoError(l.network.t, err)
	return machine
}

// Replay checks every block as a voter would, on a new machine that restarts from a snapshot after
// each height for which restart is true. It fails the test unless every header comes out the same.
func (l *Ledger) Replay(restart func(height uint64) bool) {
	machine, err := ledger.Start(l.rules, l.Genesis, l.network.load(l.firstState))
	require.NoError(l.network.t, err)
	for _, block := range l.Blocks {
		executed, err := machine.Execute(&chain.Block{Header: block.Header, Body: block.Body.Encode()})
		require.NoError(l.network.t, err, "block %d of %s", block.Header.Height, l.Genesis.Name)
		machine.Commit(executed)
		if restart(block.Header.Height) {
			machine = l.restarted(machine)
		}
	}
}

// DoubleSign returns evidence that a validator prepared two blocks at a height: any so far, or the
// next, whose evidence is anchored in the header before it.
func (l *Ledger) DoubleSign(validator string, height uint64) *chain.Delivery {
	evidence, set := &chain.Evidence{Ledger: l.ID()}, l.Head().NextSigners
	if height <= l.Head().Height {
		evidence.Anchor, set = new(l.Blocks[height-1].CertifiedHeader), l.Blocks[height-1].Signers
	} else if height > 1 {
		evidence.Anchor = new(l.Last().CertifiedHeader)
	}
	index, isMember := set.ByName(validator)
	require.True(l.network.t, isMember, "%s does not sign block %d of %s", validator, height, l.Genesis.Name)
	statement := chain.Statement{Kind: chain.KindPrepare, Position: chain.Position{Height: height}, Block: chain.Hash{1}}
	evidence.First = Sign(l.Genesis.Domain, set, index, statement)
	statement.Block = chain.Hash{2}
	evidence.Second = Sign(l.Genesis.Domain, set, index, statement)
	return &chain.Delivery{Evidence: evidence}
}
