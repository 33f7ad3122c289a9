package engine_test

import (
	"cmp"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/crosschain/consumer"
	"harbor/internal/engine"
	"harbor/internal/genesis/firststate"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
	"harbor/internal/signer"
	"harbor/internal/storage/disk/memdisk"
	"harbor/internal/storage/state"
)

// A leader is a validator with nearly all the power, on a ledger with a fee of 1. It is linked to the
// other validator and to a stranger, and what it sends them is lost.
type leader struct {
	*engine.Engine
	t      *testing.T
	uptime time.Duration
	salt   uint32
	jobs   []func()
}

var (
	network            = chain.Hash{1}
	rich, poor         = ledgertest.Key("rich"), ledgertest.Key("poor")
	colleague, unknown = peer.ID{1}, peer.ID{2}
)

var (
	toil        = app.NewOperation("toil", func(c *app.Context, _ struct{}) error { c.Spend(app.TxWork); return nil })
	application = &app.Application{Name: "payments", Version: 1, Operations: []app.AnyOperation{payments.Pay, toil}}
)

func (l *leader) Now() chain.Time                      { return ledgertest.Epoch.Add(chain.DurationOf(l.uptime)) }
func (l *leader) Uptime() time.Duration                { return l.uptime }
func (l *leader) Awake() time.Duration                 { return l.uptime }
func (*leader) WakeAt(time.Duration)                   {}
func (*leader) Send(peer.ID, []byte)                   {}
func (*leader) SendBulk(peer.ID, []byte)               {}
func (*leader) Queued(peer.ID) int                     { return 0 }
func (*leader) IsArriving(peer.ID) bool                { return false }
func (*leader) IsStalled(peer.ID) bool                 { return false }
func (*leader) Pause(peer.ID, time.Duration)           {}
func (*leader) Drop(peer.ID)                           {}
func (*leader) Want([]peer.Target)                     {}
func (*leader) Know([]chain.PublicKey)                 {}
func (*leader) ClockGap(peer.ID) (peer.ClockGap, bool) { return peer.ClockGap{}, false }

func (*leader) RoundTrip(peer.ID) time.Duration { return time.Millisecond }

func newLeader(t *testing.T) *leader {
	tree, err := firststate.Build([]firststate.Grant{{Account: rich.Address(), Amount: 1000}, {Account: poor.Address(), Amount: 1}})
	require.NoError(t, err)
	own, other := ledgertest.SigningKey("v0"), ledgertest.SigningKey("v1").Public()
	genesis := &chain.Genesis{
		Domain: chain.Domain{Network: network, Ledger: 1}, Name: "quill", Time: ledgertest.Epoch, FirstState: tree.Root(),
		Settings: chain.DefaultSettings(), Terms: chain.Terms{Application: "payments", Version: 1, Fee: 1},
		Validators: []chain.Validator{
			{Name: "v0", Power: 1_000_000, Key: own.Public(), Operator: ledgertest.Address("v0")}, {Name: "v1", Power: 1, Key: other},
		},
	}
	l, record := &leader{t: t}, memdisk.New()
	require.NoError(t, signer.Create(record, own.Public()))
	session := must(signer.Open(signer.Config{Disk: record, Genesis: genesis, Keys: []chain.PrivateKey{own}}))
	l.Engine, err = engine.Open(engine.Config{
		Genesis: genesis, Rules: ledger.Rules{Role: consumer.NewRole(), Application: application},
		FirstState: func() (*state.Tree, error) { return tree, nil }, Signer: session,
		Disk: memdisk.New(), Clock: l, Network: l, Log: slog.New(slog.DiscardHandler), OnFinal: func(engine.Final) {}, OnTurn: func() {},
		OnCaughtUp: func() {}, Background: l.later, Chore: l.later,
	})
	require.NoError(t, err)
	l.Start()
	l.Linked(colleague, []chain.PublicKey{other})
	l.Linked(unknown, nil)
	for range 3 {
		l.nextBlock()
	}
	return l
}

func (l *leader) later(work, done func()) { l.jobs = append(l.jobs, func() { work(); done() }) }

// pass lets a little time go by, and ends every job.
func (l *leader) pass() {
	l.uptime += 20 * time.Millisecond
	for l.Tick(); len(l.jobs) > 0; {
		next := l.jobs[0]
		l.jobs[0], l.jobs = nil, l.jobs[1:]
		next()
	}
}

// nextBlock returns how many transactions the block holds.
func (l *leader) nextBlock() int {
	for height, limit := l.Head().Height, l.uptime+time.Minute; l.Head().Height == height; l.pass() {
		require.Less(l.t, l.uptime, limit, "no block came: %v", l.Err())
	}
	return int(l.Head().Header.TxCount)
}

func (l *leader) sign(key chain.PrivateKey, count int, operation chain.Operation) (raw [][]byte) {
	for range count {
		l.salt++
		tx, err := chain.SignTx(network, key, chain.TxBody{
			Ledger: 1, MaxFee: 1, Guard: chain.Guard{Expiry: l.Now().Add(chain.Minute), Salt: l.salt}, Operations: []chain.Operation{operation},
		})
		require.NoError(l.t, err)
		raw = append(raw, tx.Raw)
	}
	return raw
}

func (l *leader) payments(key chain.PrivateKey, count int) [][]byte {
	return l.sign(key, count, payments.Pay.With(payments.Payment{To: ledgertest.Address("bob"), Amount: 1}))
}

// junk is large, well signed transactions of unknown senders.
func (l *leader) junk(count int) (raw [][]byte) {
	for i := range count {
		raw = append(raw, l.sign(ledgertest.Key(fmt.Sprint(i)), 1, chain.Operation{Kind: "pay", Body: make([]byte, 16_000)})...)
	}
	return raw
}

const offered, adopted = false, true

// forward returns the first of the messages, once they have been checked.
func (l *leader) forward(from peer.ID, adopt bool, txs [][]byte) (first weak.Pointer[byte]) {
	for some := range slices.Chunk(txs, wire.MaxForwardTxs) {
		message := wire.Encode(&wire.Message{Forward: &wire.Forward{Adopt: adopt, Txs: some}})
		require.NoError(l.t, l.Receive(from, message))
		first = cmp.Or(first, weak.Make(&message[0]))
	}
	for range 8 {
		l.pass()
	}
	return first
}

func TestOnlyAMemberOffersStraightToTheLeader(t *testing.T) {
	l := newLeader(t)
	l.forward(unknown, offered, l.payments(rich, 1))
	l.forward(colleague, offered, l.payments(rich, 2))
	l.forward(unknown, adopted, l.payments(rich, 4))
	require.Equal(t, 6, l.nextBlock())
}

func TestWhatNoBlockCouldHoldCrowdsOutNothing(t *testing.T) {
	l := newLeader(t)
	l.forward(colleague, offered, l.junk(400))
	l.forward(unknown, adopted, l.payments(rich, 100))
	require.Equal(t, 100, l.nextBlock())
}

func TestAPooledTransactionDoesNotKeepTheMessageThatBroughtIt(t *testing.T) {
	l := newLeader(t)
	message := l.forward(unknown, adopted, append(l.junk(100), l.payments(rich, 1)...))
	runtime.GC()
	require.True(t, message.Value() == nil, "the message is still in memory")
	require.Equal(t, 1, l.Status().PoolTxs)
}

func TestAnOfferedTransactionDoesNotKeepTheMessageThatBroughtIt(t *testing.T) {
	l := newLeader(t)
	message := l.forward(colleague, offered, append(l.junk(100), l.payments(rich, 1)...))
	runtime.GC()
	require.True(t, message.Value() == nil, "the message is still in memory")
	require.Equal(t, 1, l.nextBlock())
}

func TestTransactionsWhoseSenderCanPayNoMoreFeesLeaveThePool(t *testing.T) {
	l := newLeader(t)
	l.forward(unknown, adopted, l.payments(poor, 100))
	require.Equal(t, 1, l.nextBlock())
	for range 6 {
		l.nextBlock()
	}
	require.Zero(t, l.Status().PoolTxs)
}

func TestOneSendersCostlyTransactionsKeepOthersOutOfOneBlockAtMost(t *testing.T) {
	c := newClusterOf(t, 4, func() (ledger.Rules, *chain.Genesis, *state.Tree) {
		tree := must(firststate.Build([]firststate.Grant{{Account: ledgertest.Address("alice"), Amount: ledgertest.Funds}, {Account: ledgertest.Address("carol"), Amount: 1000}}))
		genesis := &chain.Genesis{
			Domain: chain.Domain{Network: network, Ledger: 1}, Name: "quill", Time: ledgertest.Epoch, FirstState: tree.Root(),
			Settings: chain.DefaultSettings(), Terms: chain.Terms{Application: "payments", Version: 1},
		}
		for i := range 4 {
			genesis.Validators = append(genesis.Validators, chain.Validator{Name: ledgertest.Validator(i), Power: 1, Key: keyOf(i).Public()})
		}
		return ledger.Rules{Role: consumer.NewRole(), Application: application}, genesis, tree
	})
	entry, honest := c.anyBut(c.leaderAt(4), c.leaderAt(5)), c.payments(1)[0]
	var distant []letter
	c.loses = func(l letter, m *wire.Message) bool {
		isDistant := l.from == entry.index && m.Forward != nil
		if isDistant {
			distant = append(distant, l)
		}
		return isDistant
	}
	entry.take(honest)
	first := c.leaderAt(4)
	for height := uint64(4); height <= 5; height++ {
		var costly []*chain.Tx
		for range 2000 {
			costly = append(costly, c.payment(func(body *chain.TxBody) { body.Operations = []chain.Operation{toil.With(struct{}{})} }))
		}
		// What the door refuses after the first such block reaches the leader as another member's offer.
		flooded := c.comingLeader()
		var refused [][]byte
		for i, admission := range flooded.submit(rawOf(costly)...) {
			if admission.Err != nil {
				refused = append(refused, costly[i].Raw)
			}
		}
		require.Equal(t, height == 4, len(refused) == 0)
		for some := range slices.Chunk(refused, wire.MaxForwardTxs) {
			require.NoError(t, flooded.Receive(idOf(c.anyBut(flooded, entry).index), wire.Encode(&wire.Message{Forward: &wire.Forward{Txs: some}})))
			flooded.settle()
		}
		c.pass(400 * time.Millisecond)
		for i, tx := range costly {
			require.True(t, flooded.Pending(tx.ID) || flooded.IsOffered(tx.ID), "number %d at height %d", i, height)
		}
		for _, l := range distant {
			require.NoError(t, c.members[l.to].Receive(idOf(l.from), l.raw))
		}
		distant = nil
		require.Less(t, c.txsIn(height), len(costly))
	}
	require.False(t, entry.Pending(honest.ID))

	// The first burst is far over what its node may now hold, which shuts the door to its sender alone.
	more := c.payments(1)[0]
	require.NotNil(t, first.submit(more.Raw)[0].Err)
	newcomer := must(chain.SignTx(network, ledgertest.Key("carol"), more.TxBody))
	first.take(newcomer)
	c.reach(8)
	require.False(t, first.Pending(newcomer.ID))
}
