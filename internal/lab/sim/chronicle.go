package sim

import (
	"bytes"
	"fmt"
	"strings"
	"time"

	"harbor/app"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/engine"
	"harbor/internal/lab/assetmodel"
	"harbor/internal/storage/snapshot"
	"harbor/internal/storage/state"
)

// A chronicle is one ledger as an all-seeing observer knows it: each block from the moment that any
// node has saved it, and each vote that has left one.
type chronicle struct {
	genesis    *chain.Genesis
	firstState []byte
	nodes      []*node

	// blocks is indexed by height. The first stands for the genesis.
	blocks []*block
	// entries is the provider's update log, or a consumer's outbox.
	entries []chain.Bytes
	sent    map[chain.TxID]bool
	savedAt map[chain.TxID]uint64
	ballots ballots
	turns   turnsCheck

	// assets and, on the provider, hubs are from the newest state, and account from the events.
	assets  *assetmodel.State
	hubs    []*assetmodel.Hub
	account *assetmodel.Account

	// relayCuts counts the faults that keep every honest relay from this consumer.
	relayCuts int
	// recovering are the nodes that count as faulty because they lost data.
	recovering []*node
}

// A block is a final block, decoded.
type block struct {
	chain.CertifiedHeader
	ledger        *chronicle
	body          *chain.Body
	signers, next *chain.Set
	txs           []*chain.Tx
	rules         uint32
	// turn is one more than the number of full blocks below it, and gap the term that it leaves in force.
	turn uint64
	gap  chain.Duration
	// finalAt is when the first node saved it.
	finalAt time.Duration
	// nextLeader returns who leads a round of the next height. It is nil for the genesis.
	nextLeader func(round uint32) *validator
	// failures has each transaction's code, and last the block's own, which is empty.
	failures []string
	// events are the transactions' and then the block's own.
	events []chain.Event
	// supply is what the state says there is, and balances what its accounts add up to.
	supply, balances, staked uint64
	feePool                  map[chain.Asset]uint64
}

func newChronicle(genesis *chain.Genesis, tree *state.Tree) *chronicle {
	version := tree.Pin()
	defer version.Release()
	c := &chronicle{
		genesis: genesis, firstState: save(version),
		sent: map[chain.TxID]bool{}, savedAt: map[chain.TxID]uint64{}, ballots: newBallots(),
	}
	first := &block{ledger: c, gap: genesis.BlockGap, next: must(chain.NewSet(genesis.Validators))}
	first.Header.Time, first.Certificate.Block = genesis.Time, genesis.Hash()
	first.count(app.NewUnmeteredView(version, app.Namespace, app.Moment{}))
	c.blocks = append(c.blocks, first)
	c.readAssets(app.NewUnmeteredView(version, app.Namespace, app.Moment{Domain: genesis.Domain}), nil)
	c.account = assetmodel.NewAccount(genesis.Ledger, c.assets)
	return c
}

func save(version *state.Version) []byte {
	var file bytes.Buffer
	succeed(snapshot.Write(&file, version, nil))
	return file.Bytes()
}

func open(file []byte) *snapshot.File {
	return must(snapshot.Open(bytes.NewReader(file), int64(len(file))))
}

func (c *chronicle) loadFirstState() (*state.Tree, error) { return open(c.firstState).Load() }

func (c *chronicle) String() string   { return c.genesis.Name }
func (c *chronicle) isProvider() bool { return c.genesis.Ledger == chain.ProviderID }
func (c *chronicle) height() uint64   { return uint64(len(c.blocks) - 1) }
func (c *chronicle) newest() *block   { return c.blocks[c.height()] }

// signersOf returns the set of any height up to the one being decided.
func (c *chronicle) signersOf(height uint64) *chain.Set { return c.blocks[height-1].next }

func (b *block) hash() chain.Hash { return b.Certificate.Block }
func (b *block) parent() *block   { return b.ledger.blocks[b.Header.Height-1] }

// onFinal runs at the moment from which the node would give out receipts.
func (p *process) onFinal(final engine.Final) {
	if t := final.Trace; p.world.trace != nil && p.world.plan.costs != nil && t.Proposed != 0 {
		p.world.note("%v has block %d of %s, from its due time: stamp %d, proposed %d, whole %d, executed %d, locked %d, final %d ms; %d pulls", p, t.Height, t.Leader,
			t.Stamp.Since(t.Due), t.Proposed.Since(t.Due), max(t.Whole, t.Due).Since(t.Due), max(t.Executed, t.Due).Since(t.Due), max(t.Locked, t.Due).Since(t.Due), t.Final.Since(t.Due), t.Pulls)
	}
	w, c, head := p.world, p.ledger, final.Head
	p.saved = max(p.saved, head.Height)
	problem := p.engine.Status().Problem
	// A node whose clock a fault has set back is right to say so.
	isTrue := strings.Contains(problem, "ahead of most validators' clocks") && p.step < 0 && head.Time.Since(p.Now()) >= head.Settings.ClockAllowance
	if problem != "" && !isTrue && p.isHonest() && !p.mayStop {
		w.violate(promiseNoStop, "%v says: %s", p, problem)
	}
	if head.Height > p.head+1 {
		w.reach("snapshot from peers")
	}
	p.head = head.Height
	switch {
	case head.Height > c.height()+1:
		w.violate(promiseOneBlock, "%v is at block %d, though no node has saved block %d", p, head.Height, c.height()+1)
	case head.Height > c.height():
		w.record(p.readHead())
	case head.Hash != c.blocks[head.Height].hash():
		w.violate(promiseOneBlock, "%v saved block %v at height %d, and another node %v", p, head.Hash, head.Height, c.blocks[head.Height].hash())
	}
	if w.onShown != nil {
		p.afterWork(func() { w.onShown(p, head.Height) })
	}
}

func (p *process) readHead() *block {
	c, head := p.ledger, p.engine.Head()
	record := must(p.engine.Blocks().Record(head.Height))
	b := &block{
		CertifiedHeader: record.CertifiedHeader, ledger: c, body: must(chain.DecodeBody(record.Body)),
		signers: c.newest().next, next: head.NextSigners, rules: head.Rules, turn: c.newest().lastFull().turn + 1, gap: head.BlockGap,
	}
	leaders := p.schedule()
	b.nextLeader = func(round uint32) *validator {
		return p.world.validatorNamed(b.next.Members()[leaders.Leader(round)].Name)
	}
	for _, raw := range b.body.Txs {
		b.txs = append(b.txs, must(chain.ParseTx(c.genesis.Network, raw)))
	}
	for _, raw := range record.Results {
		result := must(codec.Decode[chain.Result](raw))
		b.events, b.failures = append(b.events, result.Events...), append(b.failures, result.Failure)
	}
	_, version := p.engine.PinHead()
	role := p.rules().Role
	defer version.Release()
	view := app.NewUnmeteredView(version, role.Namespace(), head.Moment())
	c.entries = append(c.entries, entriesAfter(role, view, uint64(len(c.entries)))...)
	b.count(view)
	b.countFees(view)
	c.readAssets(view, p.world.ledgers)
	return b
}

func (w *world) record(b *block) {
	b.ledger.blocks, b.finalAt = append(b.ledger.blocks, b), w.now
	w.counts.Blocks++
	w.counts.Transactions += len(b.txs)
	w.note("%v block %d: round %d, leader %s, P %d, %d transactions, %d deliveries, next %v", b.ledger, b.Header.Height,
		b.Certificate.Round, b.Header.Leader, b.Header.NextProviderHeight, len(b.txs), len(b.body.Deliveries), roster{b.next})
	if len(b.body.Encode()) >= 100<<10 {
		w.reach("block of 100 KiB or more")
	}
	if b.Certificate.Round > 0 {
		w.reach("block of a later round")
	}
	if b.next.Hash() != b.signers.Hash() {
		w.reach("change of the set")
	}
	for _, c := range w.checkers {
		if err := c.check(b); err != nil {
			w.violate(c.promise, "block %d of %v: %v", b.Header.Height, b.ledger, err)
		}
	}
}

// A roster prints a set briefly.
type roster struct{ *chain.Set }

func (r roster) String() string {
	var text []byte
	for _, member := range r.Members() {
		text = fmt.Appendf(text, " %s:%d", member.Name, member.Power)
	}
	return string(text[1:])
}
