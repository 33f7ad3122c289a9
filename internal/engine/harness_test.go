package engine_test

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/engine"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/standing"
	"harbor/internal/engine/trace"
	"harbor/internal/genesis/firststate"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
	"harbor/internal/signer"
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
	// stalled are the senders and receivers whose last letter was lost. While slow is set there are none, as if readers were only late.
	stalled map[[2]int]bool
	slow    bool
	// checkpoint is given to the members that start from now on.
	checkpoint *light.Checkpoint
	liable     light.Liable
	retired    bool
	// older are the members that announce no rules beyond chain.StrictRules.
	older []int
	// unread takes away the reader that otherwise asks each member for its status, next at readAt.
	unread bool
	readAt time.Duration
	// snapshotStep is 2 unless it is set.
	snapshotStep uint64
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
	keys    []chain.PublicKey
	// disk holds the signer's record too.
	disk   *memdisk.Disk
	signer *signer.Signer
	wake   time.Duration
	// stepped is how far its wall clock is from the others'.
	stepped time.Duration
	// slept is what steps forward have added to its uptime.
	slept time.Duration
	// far are the members to which its round trip is long.
	far     []int
	dropped []peer.ID
	// paused is the uptime until which it has asked not to read from a peer.
	paused map[peer.ID]time.Duration
	work   trace.Work
	// arriving, if set, reports whether a letter from another member is partly here.
	arriving func(from int) bool
	// While slow is set, jobs wait in held.
	slow bool
	held []func()
	// worked, if set, is called when a job has been done and the engine has not been told.
	worked func()
}

func idOf(index int) peer.ID { return peer.ID{byte(index)} }

func keyOf(index int) chain.PrivateKey { return ledgertest.SigningKey(ledgertest.Validator(index)) }

func found(t testing.TB, validators int) (*chain.Genesis, *state.Tree) {
	return foundOn(t, validators, chain.NewestRules)
}

func foundOn(t testing.TB, validators int, rules uint32) (*chain.Genesis, *state.Tree) {
	return foundWith(t, slices.Repeat([]uint64{1000}, validators), rules)
}

func foundWith(t testing.TB, stakes []uint64, rules uint32) (*chain.Genesis, *state.Tree) {
	tree := state.New()
	draft := tree.Draft()
	founding := provider.Founding{Time: ledgertest.Epoch, Settings: ledgertest.Settings(), Rules: rules}
	require.NoError(t, app.Fund(draft, ledgertest.Address("alice"), ledgertest.Funds))
	for i, stake := range stakes {
		name := ledgertest.Validator(i)
		require.NoError(t, app.Fund(draft, ledgertest.Address(name), stake))
		founding.Validators = append(founding.Validators, provider.NewFounder(name, ledgertest.Address(name), keyOf(i), fmt.Sprint(name, ":7000"), "", stake))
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
	return newClusterOf(t, validators, providerOf(t, validators))
}

func providerOf(t testing.TB, validators int) func() (ledger.Rules, *chain.Genesis, *state.Tree) {
	return func() (ledger.Rules, *chain.Genesis, *state.Tree) {
		genesis, tree := found(t, validators)
		return ledger.Rules{Role: provider.NewRole(), Application: provider.Application}, genesis, tree
	}
}

// newClusterOf is newCluster for the ledger that origin gives to each validator.
func newClusterOf(t testing.TB, validators int, origin func() (ledger.Rules, *chain.Genesis, *state.Tree)) *cluster {
	c := &cluster{t: t, origin: origin}
	c.launch(validators)
	return c
}

func (c *cluster) launch(validators int) {
	for i := range validators {
		c.set = c.start(keyOf(i)).Head().NextSigners
	}
	for _, m := range c.members {
		for _, other := range c.members[:m.index] {
			c.link(m, other)
		}
	}
	c.reach(3)
}

// start adds a member that has no link yet.
func (c *cluster) start(keys ...chain.PrivateKey) *member {
	disk := memdisk.New()
	if len(keys) > 0 {
		require.NoError(c.t, signer.Create(disk, keys[0].Public()))
	}
	return c.startOn(disk, keys...)
}

func (c *cluster) startOn(disk *memdisk.Disk, keys ...chain.PrivateKey) *member {
	m, err := c.openOn(disk, keys...)
	require.NoError(c.t, err)
	m.Start()
	c.members = append(c.members, m)
	return m
}

func (c *cluster) openOn(disk *memdisk.Disk, keys ...chain.PrivateKey) (*member, error) {
	rules, genesis, tree := c.origin()
	c.genesis = genesis
	m := &member{cluster: c, index: len(c.members), disk: disk, paused: map[peer.ID]time.Duration{}}
	for _, key := range keys {
		m.keys = append(m.keys, key.Public())
	}
	var session signer.Session
	if checkpoint := c.checkpoint; len(keys) > 0 {
		m.signer = must(signer.Open(signer.Config{
			Disk: disk, Genesis: genesis, Keys: keys, Checkpoint: func() *light.Checkpoint { return checkpoint }, Liable: c.liable,
			Retired: func() bool { return c.retired }, Now: func() time.Time { return m.Now().Std() },
		}))
		session = m.signer
	}
	var err error
	m.Engine, err = engine.Open(engine.Config{
		Genesis: genesis, Rules: rules,
		FirstState: func() (*state.Tree, error) { return tree, nil }, Signer: session, SnapshotStep: cmp.Or(c.snapshotStep, 2), Checkpoint: c.checkpoint, Liable: c.liable,
		Retired: func() bool { return c.retired },
		Disk:    m.disk, Clock: m, Network: m, Background: m.inBackground, Chore: m.inBackground, Work: &m.work,
		Log: slog.New(slog.DiscardHandler), OnFinal: func(engine.Final) {}, OnTurn: func() {}, OnCaughtUp: func() {},
	})
	return m, err
}

func (m *member) Now() chain.Time {
	return ledgertest.Epoch.Add(chain.DurationOf(m.cluster.now + m.stepped))
}

func (m *member) Uptime() time.Duration           { return m.cluster.now + m.slept }
func (m *member) Awake() time.Duration            { return m.cluster.now }
func (m *member) WakeAt(uptime time.Duration)     { m.wake = uptime - m.slept }
func (m *member) SendBulk(id peer.ID, raw []byte) { m.Send(id, raw) }
func (m *member) Drop(id peer.ID)                 { m.dropped = append(m.dropped, id) }
func (*member) Queued(peer.ID) int                { return 0 }
func (*member) Want([]peer.Target)                {}
func (*member) Know([]chain.PublicKey)            {}

func (m *member) Pause(id peer.ID, span time.Duration) { m.paused[id] = m.cluster.now + span }

func (m *member) IsStalled(id peer.ID) bool { return m.cluster.stalled[[2]int{m.index, int(id[0])}] }

func (m *member) IsArriving(id peer.ID) bool { return m.arriving != nil && m.arriving(int(id[0])) }

func (m *member) RoundTrip(id peer.ID) time.Duration {
	if slices.Contains(m.far, int(id[0])) {
		return 100 * time.Millisecond
	}
	return time.Millisecond
}

func (m *member) Send(id peer.ID, raw []byte) {
	raw = m.cluster.asAnnounced(m.index, raw)
	m.cluster.letters = append(m.cluster.letters, letter{m.index, int(id[0]), raw})
}

func (m *member) inBackground(work, done func()) {
	m.held = append(m.held, func() {
		if work(); m.worked != nil {
			m.worked()
		}
		done()
	})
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
		if c.letters = c.letters[1:]; next.to < len(c.members) && !c.isLost(next) {
			require.NoError(c.t, c.members[next.to].Receive(idOf(next.from), slices.Clone(next.raw)))
		}
		return
	}
	first := slices.MinFunc(c.members, func(a, b *member) int { return int(a.wake - b.wake) })
	if !c.unread && c.readAt < first.wake {
		c.glance()
		return
	}
	c.now, first.wake = max(c.now, first.wake), time.Hour
	first.Tick()
}

func (c *cluster) isLost(l letter) bool {
	lost := c.loses != nil && c.loses(l, c.open(l))
	if c.stalled == nil {
		c.stalled = map[[2]int]bool{}
	}
	c.stalled[[2]int{l.from, l.to}] = lost && !c.slow
	return lost
}

// glance does for each member that is awake what a node does when it is asked for its status.
func (c *cluster) glance() {
	c.now = max(c.now, c.readAt)
	c.readAt = c.now + 100*time.Millisecond
	for _, m := range c.members {
		if m.wake != pace.Never && !m.StaysCaughtUp(standing.ReadMargin) {
			m.AwaitCurrent(standing.Glance, func(bool) {})
		}
	}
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

func (c *cluster) link(a, b *member) {
	a.Linked(idOf(b.index), b.keys)
	b.Linked(idOf(a.index), a.keys)
}

func (c *cluster) unlink(a, b *member) {
	c.letters = slices.DeleteFunc(c.letters, func(l letter) bool {
		return l.from == a.index && l.to == b.index || l.from == b.index && l.to == a.index
	})
	a.Unlinked(idOf(b.index))
	b.Unlinked(idOf(a.index))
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
	defer m.settle()
	batch := m.Check(raw, false)
	m.Admit(batch)
	return batch.Admissions
}

// deliver returns the outcome of a delivery, once the member has tried it.
func (m *member) deliver(delivery *chain.Delivery) error {
	err := errors.New("the delivery was never answered")
	m.Deliver(delivery, func(outcome error) { err = outcome })
	m.settle()
	return err
}

func rawOf(txs []*chain.Tx) (raw [][]byte) {
	for _, tx := range txs {
		raw = append(raw, tx.Raw)
	}
	return raw
}

func (c *cluster) vote(signer int, statement chain.Statement) chain.Vote {
	seat, _ := c.set.ByKey(keyOf(signer).Public())
	return chain.SignVote(c.genesis.Domain, keyOf(signer), seat, statement)
}

func (c *cluster) certify(statement chain.Statement, signers ...int) *chain.Certificate {
	var votes []chain.Vote
	for _, signer := range signers {
		votes = append(votes, c.vote(signer, statement))
	}
	return new(chain.NewCertificate(c.set, votes))
}

// take submits transactions in one batch.
func (m *member) take(txs ...*chain.Tx) {
	for _, admission := range m.submit(rawOf(txs)...) {
		require.Nil(m.cluster.t, admission.Err)
	}
}

// txsIn returns how many transactions a block holds, once all members have it.
func (c *cluster) txsIn(height uint64) int {
	c.reach(height)
	return int(must(c.members[0].Blocks().Header(height)).Header.TxCount)
}

// leaderAt takes one of the next schedule.Horizon heights.
func (c *cluster) leaderAt(height uint64) *member {
	head := c.members[0].Head()
	return c.members[head.Schedule(int(height-head.Height-1)).Leader(0)]
}

// anyBut returns the first member that is none of those.
func (c *cluster) anyBut(those ...*member) *member {
	return c.members[slices.IndexFunc(c.members, func(m *member) bool { return !slices.Contains(those, m) })]
}

// countForwards counts from now on, by reader, the transactions that a member forwards.
func (m *member) countForwards() map[int]int {
	counts := map[int]int{}
	m.cluster.loses = func(l letter, message *wire.Message) bool {
		if f := message.Forward; f != nil && l.from == m.index {
			counts[l.to] += len(f.Txs)
		}
		return false
	}
	return counts
}

var firstRound, secondRound = chain.Position{Height: 4}, chain.Position{Height: 4, Round: 1}

func (c *cluster) comingLeader() *member { return c.leaderOf(0) }

func (c *cluster) leaderOf(round uint32) *member {
	// From eleven validators on, seats are not in the members' order.
	key := c.set.Members()[c.members[0].Head().Schedule(0).Leader(round)].Key
	return c.members[slices.IndexFunc(c.members, func(m *member) bool { return slices.Contains(m.keys, key) })]
}

func (c *cluster) payments(count int) (txs []*chain.Tx) {
	for range count {
		txs = append(txs, c.payment(func(*chain.TxBody) {}))
	}
	return txs
}

func (c *cluster) isOnItsWay(wanted func(from int, message *wire.Message) bool) bool {
	return slices.ContainsFunc(c.letters, func(l letter) bool { return wanted(l.from, c.open(l)) })
}

// pass lets the cluster run for a while.
func (c *cluster) pass(span time.Duration) {
	end := c.now + span
	c.until(func() bool {
		return len(c.letters) == 0 && (c.unread || c.readAt >= end) && !slices.ContainsFunc(c.members, func(m *member) bool { return m.wake < end })
	})
	c.now = end
}

// requireBlock waits for a height, whose block must be of that round and hold just these transactions.
func (c *cluster) requireBlock(height uint64, round uint32, txs []*chain.Tx) (*chain.Header, *chain.Body) {
	c.t.Helper()
	c.reach(height)
	record := must(c.members[0].Blocks().Record(height))
	require.Equal(c.t, round, record.Certificate.Round, "the round")
	body := must(chain.DecodeBody(record.Body))
	require.Equal(c.t, len(txs), len(body.Txs), "the number of transactions")
	require.ElementsMatch(c.t, rawOf(txs), body.Txs)
	return &record.Header, body
}

func (c *cluster) allBut(one *member) (others []int) {
	for _, m := range c.members {
		if m != one {
			others = append(others, m.index)
		}
	}
	return others
}

// newConsumerCluster runs the consumer quill of the network that it returns.
func newConsumerCluster(t *testing.T) (*cluster, *ledgertest.Network) {
	return newConsumerClusterOf(t, 4)
}

func newConsumerClusterOf(t *testing.T, validators int) (*cluster, *ledgertest.Network) {
	n := ledgertest.New(t, ledgertest.Config{Stakes: ledgertest.Equal(validators, 1000), Accounts: []string{"alice"}, Consumers: []string{"quill"}})
	quill := n.Consumer("quill")
	c := newClusterOf(t, validators, func() (ledger.Rules, *chain.Genesis, *state.Tree) {
		grants := []firststate.Grant{{Account: ledgertest.Address("alice"), Amount: ledgertest.Funds}}
		for i := range validators {
			grants = append(grants, firststate.Grant{Account: ledgertest.Address(ledgertest.Validator(i)), Amount: ledgertest.Funds})
		}
		return quill.Rules(), quill.Genesis, must(firststate.Build(grants))
	})
	return c, n
}

// withForgery spoils the last signature, which leaves that transaction's id as it was.
func (c *cluster) withForgery(txs []*chain.Tx) []*chain.Tx {
	last := len(txs) - 1
	raw := slices.Clone(txs[last].Raw)
	raw[len(raw)-40] ^= 1
	return append(slices.Clone(txs[:last]), must(chain.ParseTx(c.genesis.Network, raw)))
}

// skipTo shows every member a quorum's skips of the round before one.
func (c *cluster) skipTo(to chain.Position) {
	skip := chain.Statement{Kind: chain.KindSkip, Position: chain.Position{Height: to.Height, Round: to.Round - 1}}
	for _, m := range c.members {
		for _, from := range c.allBut(m)[:2*len(c.members)/3+1] {
			require.NoError(c.t, m.hear(from, &wire.Message{Vote: &wire.Vote{Vote: c.vote(from, skip)}}))
		}
	}
	c.until(func() bool {
		return !slices.ContainsFunc(c.members, func(m *member) bool { return m.Status().Round < to.Round })
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// offer has a member hear another forward transactions to it as a coming leader.
func (m *member) offer(from int, txs ...*chain.Tx) {
	for some := range slices.Chunk(rawOf(txs), wire.MaxForwardTxs) {
		require.NoError(m.cluster.t, m.hear(from, &wire.Message{Forward: &wire.Forward{Txs: some}}))
	}
}

// isCasting reports whether a member's vote of some kind is on its way.
func (m *member) isCasting(kind chain.Kind) bool {
	return m.cluster.isOnItsWay(func(from int, message *wire.Message) bool {
		return from == m.index && message.Vote != nil && message.Vote.Vote.Kind == kind
	})
}

// doubleSign returns evidence against a member at height 3.
func (c *cluster) doubleSign(offender int) *chain.Delivery {
	vote := func(block byte) chain.Vote {
		return c.vote(offender, chain.Statement{Kind: chain.KindPrepare, Position: chain.Position{Height: 3}, Block: chain.Hash{block}})
	}
	return &chain.Delivery{Evidence: &chain.Evidence{First: vote(1), Second: vote(2), Anchor: must(c.members[0].Blocks().Header(3))}}
}
