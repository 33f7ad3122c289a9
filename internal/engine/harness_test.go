package engine_test

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/crosschain/provider"
	"harbor/internal/engine"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/disk/memdisk"
	"harbor/internal/storage/state"
	"harbor/light"
)

// A cluster is a ledger's validators on one clock, with links that deliver at once and in order.
// Package internal/lab/sim has the faults; these tests are about single messages.
type cluster struct {
	t       testing.TB
	genesis *chain.Genesis
	set     *chain.Set
	members []*member
	now     time.Duration
	// letters are the messages that are on their way.
	letters []letter
	// loses, if set, sees each letter as it arrives, and may keep it from its reader.
	loses  func(letter, *wire.Message) bool
	origin func() (ledger.Rules, *chain.Genesis, *state.Tree)
	salt   uint32
	// checkpoint is given to the members that start from now on.
	checkpoint *light.Checkpoint
}

type letter struct {
	from, to int
	raw      []byte
}

// A member is an engine with its clock and network.
type member struct {
	*engine.Engine
	cluster *cluster
	index   int
	wake    time.Duration
	// stepped is how far its wall clock is from the others'.
	stepped time.Duration
	// far are the members to which its round trip is long.
	far     []int
	dropped []peer.ID
	// While slow is set, background work waits in held.
	slow bool
	held []func()
}

func idOf(index int) peer.ID { return peer.ID{byte(index)} }

func keyOf(index int) chain.PrivateKey { return ledgertest.SigningKey(ledgertest.Validator(index)) }

func found(t testing.TB, validators int) (*chain.Genesis, *state.Tree) {
	tree := state.New()
	draft := tree.Draft()
	founding := provider.Founding{Time: ledgertest.Epoch, Settings: ledgertest.Settings()}
	require.NoError(t, app.Fund(draft, ledgertest.Address("alice"), ledgertest.Funds))
	for i := range validators {
		name := ledgertest.Validator(i)
		require.NoError(t, app.Fund(draft, ledgertest.Address(name), 1000))
		founding.Validators = append(founding.Validators, provider.NewFounder(name, ledgertest.Address(name), keyOf(i), fmt.Sprint(name, ":7000"), "", 1000))
	}
	genesis, err := provider.Found(draft, founding)
	require.NoError(t, err)
	genesis.FirstState = draft.Root()
	genesis.Network = genesis.NetworkID()
	draft.Commit()
	return genesis, tree
}

// newCluster returns a provider's validators that have just made their third block.
func newCluster(t testing.TB, validators int) *cluster {
	return newClusterOf(t, validators, func() (ledger.Rules, *chain.Genesis, *state.Tree) {
		genesis, tree := found(t, validators)
		return ledger.Rules{Role: provider.NewRole(), Application: provider.Application}, genesis, tree
	})
}

// newClusterOf is newCluster for the ledger that origin gives to each validator.
func newClusterOf(t testing.TB, validators int, origin func() (ledger.Rules, *chain.Genesis, *state.Tree)) *cluster {
	c := &cluster{t: t, origin: origin}
	for i := range validators {
		c.set = c.start(keyOf(i)).Head().NextSigners
	}
	for _, m := range c.members {
		for other := range c.members {
			if other != m.index {
				m.Linked(idOf(other), []chain.PublicKey{keyOf(other).Public()})
			}
		}
	}
	c.reach(3)
	return c
}

// start adds a member that has no link yet.
func (c *cluster) start(keys ...chain.PrivateKey) *member {
	rules, genesis, tree := c.origin()
	c.genesis = genesis
	m := &member{cluster: c, index: len(c.members)}
	var err error
	m.Engine, err = engine.Open(engine.Config{
		Genesis: genesis, Rules: rules,
		FirstState: func() (*state.Tree, error) { return tree, nil }, Keys: keys, SnapshotStep: 2, Checkpoint: c.checkpoint,
		Disk: memdisk.New(), Clock: m, Network: m, Background: m.inBackground,
		Log: slog.New(slog.DiscardHandler), OnFinal: func(engine.Final) {}, OnTurn: func() {},
	})
	require.NoError(c.t, err)
	m.Start()
	c.members = append(c.members, m)
	return m
}

func (m *member) Now() chain.Time {
	return ledgertest.Epoch.Add(chain.DurationOf(m.cluster.now + m.stepped))
}

func (m *member) Uptime() time.Duration           { return m.cluster.now }
func (m *member) WakeAt(uptime time.Duration)     { m.wake = uptime }
func (m *member) SendBulk(id peer.ID, raw []byte) { m.Send(id, raw) }
func (m *member) Drop(id peer.ID)                 { m.dropped = append(m.dropped, id) }
func (*member) Queued(peer.ID) int                { return 0 }
func (*member) Want([]peer.Target)                {}
func (*member) Know([]chain.PublicKey)            {}

func (m *member) RoundTrip(id peer.ID) time.Duration {
	if slices.Contains(m.far, int(id[0])) {
		return 100 * time.Millisecond
	}
	return time.Millisecond
}

func (m *member) Send(id peer.ID, raw []byte) {
	m.cluster.letters = append(m.cluster.letters, letter{m.index, int(id[0]), raw})
}

func (m *member) inBackground(work, done func()) {
	m.held = append(m.held, func() { work(); done() })
}

// settle ends the background work of a member that is not slow, outside any call of its engine.
func (m *member) settle() {
	for !m.slow && len(m.held) > 0 {
		m.release()
	}
}

func (m *member) Receive(id peer.ID, raw []byte) error {
	defer m.settle()
	return m.Engine.Receive(id, raw)
}

func (m *member) Tick() {
	m.Engine.Tick()
	m.settle()
}

// release does the background work that waits.
func (m *member) release() {
	held := m.held
	m.held = nil
	for _, finish := range held {
		finish()
	}
}

// hear hands the member a message from another.
func (m *member) hear(from int, message *wire.Message) error {
	return m.Receive(idOf(from), wire.Encode(message))
}

// step delivers one message, or else lets time pass until the next alarm.
func (c *cluster) step() {
	for _, m := range c.members {
		m.settle()
	}
	if len(c.letters) > 0 {
		next := c.letters[0]
		if c.letters = c.letters[1:]; next.to < len(c.members) && (c.loses == nil || !c.loses(next, c.open(next))) {
			require.NoError(c.t, c.members[next.to].Receive(idOf(next.from), slices.Clone(next.raw)))
		}
		return
	}
	first := slices.MinFunc(c.members, func(a, b *member) int { return int(a.wake - b.wake) })
	c.now, first.wake = max(c.now, first.wake), time.Hour
	first.Tick()
}

func (c *cluster) until(done func() bool) {
	for end := c.now + time.Minute; !done(); c.step() {
		require.Less(c.t, c.now, end, "it did not happen in a minute")
		for _, m := range c.members {
			require.NoError(c.t, m.Err())
		}
	}
}

func (c *cluster) reach(height uint64) {
	c.until(func() bool {
		return len(c.letters) == 0 && !slices.ContainsFunc(c.members, func(m *member) bool { return m.Head().Height < height })
	})
}

func (c *cluster) open(l letter) *wire.Message {
	message, err := wire.Decode(slices.Clone(l.raw))
	require.NoError(c.t, err)
	return message
}

// nextProposal stops when a leader has sent its proposal, and nobody has received it.
func (c *cluster) nextProposal() (leader int, listener *member, proposal *wire.Proposal) {
	c.until(func() bool { return len(c.letters) > 0 && c.open(c.letters[0]).Proposal != nil })
	return c.letters[0].from, c.members[c.letters[0].to], c.open(c.letters[0]).Proposal
}

// payment returns a transaction of alice's, changed by alter before it is signed.
func (c *cluster) payment(alter func(*chain.TxBody)) *chain.Tx {
	c.salt++
	body := chain.TxBody{
		Ledger:     c.genesis.Ledger,
		Guard:      chain.Guard{Expiry: c.members[0].Now().Add(chain.Minute), Salt: c.salt},
		Operations: []chain.Operation{payments.Pay.With(payments.Payment{To: ledgertest.Address("bob"), Amount: 1})},
	}
	alter(&body)
	tx, err := chain.SignTx(c.genesis.Network, ledgertest.Key("alice"), body)
	require.NoError(c.t, err)
	return tx
}

func (m *member) submit(raw ...[]byte) []engine.Admission {
	batch := engine.ParseBatch(m.cluster.genesis.Network, raw)
	m.Screen(batch)
	batch.Verify()
	m.Admit(batch)
	return batch.Admissions
}

// fillBlock makes the next block large enough to travel in shards.
func (c *cluster) fillBlock() {
	for range 24 {
		tx := c.payment(func(body *chain.TxBody) {
			body.Memo, body.Operations = string(make([]byte, chain.MaxMemoBytes)), slices.Repeat(body.Operations, chain.MaxOperations)
		})
		require.Nil(c.t, c.members[0].submit(tx.Raw)[0].Err)
	}
}

func (c *cluster) vote(signer int, statement chain.Statement) chain.Vote {
	return chain.SignVote(c.genesis.Domain, keyOf(signer), signer, statement)
}

func (c *cluster) certify(statement chain.Statement, signers ...int) *chain.Certificate {
	var votes []chain.Vote
	for _, signer := range signers {
		votes = append(votes, c.vote(signer, statement))
	}
	return new(chain.NewCertificate(c.set, votes))
}

// takeAll submits transactions in one batch.
func (m *member) takeAll(txs []*chain.Tx) {
	var raw [][]byte
	for _, tx := range txs {
		raw = append(raw, tx.Raw)
	}
	for _, admission := range m.submit(raw...) {
		require.Nil(m.cluster.t, admission.Err)
	}
}

// txsIn returns how many transactions a block holds, once all members have it.
func (c *cluster) txsIn(height uint64) int {
	c.reach(height)
	return int(must(c.members[0].Blocks().Header(height)).Header.TxCount)
}

// leaderAt expects the set and its attendance to stay as they are.
func (c *cluster) leaderAt(height uint64) *member {
	return c.members[consensus.NewSchedule(c.genesis.Ledger, height, c.set, nil).Leader(0)]
}

// anyBut returns the first member that is none of those.
func (c *cluster) anyBut(those ...*member) *member {
	return c.members[slices.IndexFunc(c.members, func(m *member) bool { return !slices.Contains(those, m) })]
}

// countForwards counts from now on, by reader, the transactions that a member forwards to a position.
func (m *member) countForwards(to chain.Position) map[int]int {
	counts := map[int]int{}
	m.cluster.loses = func(l letter, message *wire.Message) bool {
		if f := message.Forward; f != nil && l.from == m.index && f.Position == to {
			counts[l.to] += len(f.Txs)
		}
		return false
	}
	return counts
}
