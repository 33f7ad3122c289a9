package catchup

import (
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk/memdisk"
	"harbor/light"
)

// A history is a ledger's blocks, with a snapshot of the newest, as an honest peer holds them.
type history struct {
	ledger, provider *ledgertest.Ledger
	// heads is indexed by height.
	heads  []*ledger.Head
	config Config
}

func emptyConfig(t testing.TB, domain chain.Domain) Config {
	config := Config{Domain: domain, SnapshotGap: 1000, Disk: memdisk.New(), Log: slog.New(slog.DiscardHandler)}
	var err error
	config.Blocks, err = blockstore.Open(config.Disk, blockstore.Options{SegmentBlocks: 4})
	require.NoError(t, err)
	config.Snapshots, err = OpenSnapshots(config.Disk)
	require.NoError(t, err)
	return config
}

// newHistory has every seat change hands on the way, so that the first set cannot vouch for the last.
func newHistory(t testing.TB) *history {
	return historyOf(t, chain.ProviderName, 12, func(step int) string { return ledgertest.Validator(4 + step/3) })
}

// historyOf returns a ledger of a network in which alice backs some validator at each step.
func historyOf(t testing.TB, name string, steps int, backed func(step int) string) *history {
	settings := ledgertest.Settings()
	settings.MaxValidators = 4
	n := ledgertest.New(t, ledgertest.Config{Settings: settings, Stakes: ledgertest.Equal(8, 1000), Consumers: []string{"quill"}})
	l := n.Provider
	if name != chain.ProviderName {
		l = n.Consumer(name)
	}
	h := &history{ledger: l, provider: n.Provider, heads: []*ledger.Head{l.Head()}, config: emptyConfig(t, l.Genesis.Domain)}
	for step := range steps {
		n.Do("alice", provider.Delegate.With(provider.StakeChange{Validator: backed(step), Amount: 1}))
		block := l.Last()
		record := &blockstore.Record{CertifiedHeader: block.CertifiedHeader, Body: block.Body.Encode(), Signers: block.Signers}
		for i := range block.Results {
			record.Results = append(record.Results, codec.Encode(&block.Results[i]))
		}
		require.NoError(t, h.config.Blocks.Append(record))
		h.heads = append(h.heads, l.Head())
	}
	version := l.Machine().Pin()
	defer version.Release()
	require.NoError(t, h.config.Snapshots.Write(&l.Last().CertifiedHeader, version, func() {}))
	require.NoError(t, h.config.Snapshots.Keep(h.top()))
	return h
}

func (h *history) top() uint64 { return h.ledger.Head().Height }

func (h *history) answer(request *wire.Message) *wire.Message {
	if request.WantBlock != nil {
		return &wire.Message{Block: serveBlock(h.config.Blocks, *request.WantBlock)}
	}
	return &wire.Message{Chunk: h.config.Snapshots.reader(*request.WantChunk)()}
}

// A conduct turns a peer's honest answer into the one that it gives, or nil.
type conduct func(*wire.Message) *wire.Message

func honest(m *wire.Message) *wire.Message { return m }
func silent(*wire.Message) *wire.Message   { return nil }

// A laggard is a node that catches up from peers, each of which takes 10 ms to answer.
type laggard struct {
	*Sync
	t        testing.TB
	history  *history
	peers    []conduct
	head     *ledger.Head
	now      time.Duration
	requests []func()
	dropped  []int
	trips    map[peer.ID]time.Duration
	// jumps counts the snapshots that it has taken.
	jumps int
}

func newLaggard(t testing.TB, h *history, snapshotGap uint64, peers ...conduct) *laggard {
	l := &laggard{t: t, history: h, peers: peers, head: h.heads[0]}
	config := emptyConfig(t, h.config.Domain)
	config.Network, config.Out, config.SnapshotGap = l, outbox.New(l, nil), snapshotGap
	l.Sync = NewSync(config)
	for i := range peers {
		l.OnStatus(peer.ID{byte(i)}, &wire.Status{First: 1, Final: h.top(), Snapshots: []uint64{h.top()}}, 1000)
	}
	return l
}

func (l *laggard) decode(raw []byte) *wire.Message {
	m, err := wire.Decode(raw)
	require.NoError(l.t, err)
	return m
}

func (l *laggard) Send(id peer.ID, raw []byte) {
	l.requests = append(l.requests, func() {
		if answer := l.peers[id[0]](l.decode(wire.Encode(l.history.answer(l.decode(raw))))); answer != nil {
			l.Receive(id, answer, l.now)
		}
	})
}

func (l *laggard) SendBulk(id peer.ID, raw []byte)    { l.Send(id, raw) }
func (l *laggard) RoundTrip(id peer.ID) time.Duration { return l.trips[id] }
func (*laggard) Queued(peer.ID) int                   { return 0 }
func (l *laggard) Drop(id peer.ID)                    { l.dropped = append(l.dropped, int(id[0])) }

// run goes on until the node holds every block, or a minute has passed. All that it finds must be true.
func (l *laggard) run() (finished bool) {
	for ; l.now < time.Minute; l.now += 10 * time.Millisecond {
		requests := l.requests
		l.requests = nil
		for _, answer := range requests {
			answer()
		}
		found, _, err := l.Advance(l.head, Hold{}, l.now)
		require.NoError(l.t, err)
		if found.Header != nil {
			l.take(found)
		}
		if l.head.Height == l.history.top() && l.config.Blocks.First() == 1 {
			return true
		}
	}
	return false
}

func (l *laggard) take(found Found) {
	l.head = l.history.heads[found.Header.Header.Height]
	require.Equal(l.t, *l.head.Header, found.Header.Header)
	if found.State != nil {
		l.jumps++
		require.Equal(l.t, l.head.Header.State, found.State.Root())
		return
	}
	record, err := l.history.config.Blocks.Record(l.head.Height)
	require.NoError(l.t, err)
	require.Equal(l.t, record.Body, found.Block.Body)
	require.NoError(l.t, l.config.Blocks.Append(record))
}

func TestAShortGapIsClosedBlockByBlock(t *testing.T) {
	l := newLaggard(t, newHistory(t), 100, honest)
	require.True(t, l.run())
	require.Zero(t, l.jumps)
}

func TestALongGapIsClosedWithASnapshotAcrossAChangeOfEverySeat(t *testing.T) {
	h := newHistory(t)
	steps := 0
	counting := func(m *wire.Message) *wire.Message {
		if m.Block != nil && m.Block.Part == wire.PartSigners {
			steps++
		}
		return m
	}
	l := newLaggard(t, h, 4, counting, counting)
	require.True(t, l.run())
	require.Positive(t, steps)
	require.Equal(t, 1, l.jumps)
	require.Empty(t, l.dropped)
	for height := uint64(1); height <= h.top(); height++ {
		want, _ := h.config.Blocks.Record(height)
		got, err := l.config.Blocks.Record(height)
		require.NoError(t, err)
		require.Equal(t, want.Results, got.Results)
	}
	files, err := l.config.Disk.List()
	require.NoError(t, err)
	require.NotContains(t, files, downloadName)
}

func TestACheckpointStandsInForHeadersThatEveryPeerHasPruned(t *testing.T) {
	h := newHistory(t)
	require.NoError(t, h.config.Blocks.Prune(h.top()))
	h.sweep(t)
	without := newLaggard(t, h, 4, honest)
	without.run()
	require.Zero(t, without.head.Height, "nothing links the snapshot to the first set")
	require.Empty(t, without.dropped)

	with := newLaggard(t, h, 4, honest)
	with.config.Checkpoint = &light.Checkpoint{ProviderHeight: h.top() - 1, Set: h.ledger.Last().Signers}
	with.run()
	require.Equal(t, h.top(), with.head.Height)
}

func TestASilentPeerLosesItsTurnButNotItsLink(t *testing.T) {
	for _, snapshotGap := range []uint64{4, 100} {
		l := newLaggard(t, newHistory(t), snapshotGap, silent, honest, silent)
		require.True(t, l.run())
		require.Empty(t, l.dropped)
	}
}

func TestAPeerThatServesSomethingFalseIsDroppedAndSyncFinishesWithoutIt(t *testing.T) {
	h := newHistory(t)
	for name, spoil := range map[string]func(*wire.Block){
		"another body":    func(b *wire.Block) { b.Body = append(b.Body, 0) },
		"a bad signature": func(b *wire.Block) { b.Header.Certificate.Signatures[0][0]++ },
		"another height":  func(b *wire.Block) { b.Header = &h.ledger.Blocks[b.Height%h.top()].CertifiedHeader },
		"signers of its own": func(b *wire.Block) {
			own := chain.Validator{Name: "mallory", Power: 1, Key: ledgertest.Key("mallory").Public()}
			set, _ := chain.NewSet([]chain.Validator{own})
			b.Header.Header.Signers, b.Signers = set.Hash(), set.Members()
			*b.Header = ledgertest.Certify(&b.Header.Header, set)
		},
	} {
		liar := func(m *wire.Message) *wire.Message {
			if m.Block != nil {
				spoil(m.Block)
			}
			return m
		}
		for _, snapshotGap := range []uint64{4, 100} {
			l := newLaggard(t, h, snapshotGap, honest, liar)
			require.True(t, l.run(), name)
			require.Equal(t, []int{1}, slices.Compact(l.dropped), name)
		}
	}
}

func TestBlocksKeepComingWhileASnapshotIsOfferedAndNeverDelivered(t *testing.T) {
	h := newHistory(t)
	var l *laggard
	dangler := func(m *wire.Message) *wire.Message {
		if m.Chunk != nil && m.Chunk.Piece > 0 {
			return nil
		}
		return m
	}
	// The honest peer has no snapshot, and is slower than the other.
	slow := func(m *wire.Message) *wire.Message {
		late := func() { l.Receive(peer.ID{1}, m, l.now) }
		for range 20 {
			next := late
			late = func() { l.requests = append(l.requests, next) }
		}
		late()
		return nil
	}
	l = newLaggard(t, h, 0, dangler, slow)
	l.OnStatus(peer.ID{1}, &wire.Status{First: 1, Final: h.top()}, 1000)
	var offer func()
	offer = func() {
		l.OnStatus(peer.ID{0}, &wire.Status{Snapshots: []uint64{h.top()}}, 1000)
		l.requests = append(l.requests, offer)
	}
	offer()
	require.True(t, l.run())
	require.Zero(t, l.jumps)
}

func TestTheTwoNewestSnapshotsAreKeptAndAnUnfinishedOneIsRemoved(t *testing.T) {
	h := newHistory(t)
	version := h.ledger.Machine().Pin()
	defer version.Release()
	for _, block := range h.ledger.Blocks[:2] {
		require.NoError(t, h.config.Snapshots.Write(&block.CertifiedHeader, version, func() {}))
	}
	_, err := h.config.Disk.Open(unfinished)
	require.NoError(t, err)

	reopened, err := OpenSnapshots(h.config.Disk)
	require.NoError(t, err)
	require.Equal(t, []uint64{h.top(), 2}, reopened.Heights())
	files, err := h.config.Disk.List()
	require.NoError(t, err)
	require.NotContains(t, files, unfinished)
	require.NotContains(t, files, snapshotName(1))
	require.Empty(t, reopened.reader(wire.WantChunk{Height: 1})().Data)
	require.Empty(t, reopened.reader(wire.WantChunk{Height: 2, Piece: 2})().Data)
}

// FuzzAnswer has one of two peers give the same bytes in place of each answer to the same request.
func FuzzAnswer(f *testing.F) {
	h := newHistory(f)
	for _, request := range []*wire.Message{
		{WantBlock: &wire.WantBlock{Height: 1}}, {WantBlock: &wire.WantBlock{Height: 6, Part: wire.PartSigners}},
		{WantBlock: &wire.WantBlock{Height: h.top(), Part: wire.PartAll}}, {WantBlock: &wire.WantBlock{Height: h.top() - 1, Part: wire.PartAll}},
		{WantChunk: &wire.WantChunk{Height: h.top()}}, {WantChunk: &wire.WantChunk{Height: h.top(), Piece: 1}},
	} {
		f.Add(wire.Encode(h.answer(request)), true)
		f.Add(wire.Encode(h.answer(request)), false)
	}
	f.Fuzz(func(t *testing.T, raw []byte, liarFirst bool) {
		liar := func(m *wire.Message) *wire.Message {
			switch lie, err := wire.Decode(slices.Clone(raw)); {
			case err != nil:
			case lie.Block != nil && m.Block != nil && lie.Block.WantBlock == m.Block.WantBlock,
				lie.Chunk != nil && m.Chunk != nil && lie.Chunk.WantChunk == m.Chunk.WantChunk:
				return lie
			}
			return m
		}
		peers, innocent := []conduct{honest, liar}, 0
		if liarFirst {
			peers, innocent = []conduct{liar, honest}, 1
		}
		l := newLaggard(t, h, 4, peers...)
		require.True(t, l.run())
		require.NotContains(t, l.dropped, innocent)
	})
}

// The asker does not look inside an answer, so these two need no true blocks.
func askFor(a *asker, now time.Duration, heights ...uint64) {
	a.begin(now)
	ask := a.ask
	for _, height := range heights {
		ask(bodyAt(height), func(*source) bool { return true })
		ask = a.askAhead
	}
	a.end()
}

func TestASourceIsNotAskedForMoreThanItWillQueue(t *testing.T) {
	for size, want := range map[int]int{1000: perSource, MaxBacklog / 2: 2, MaxBacklog: 1} {
		l := newLaggard(t, newHistory(t), 100, silent)
		askFor(&l.asker, 0, 1)
		first := wire.WantBlock{Height: 1}
		l.asker.onAnswer(peer.ID{}, request{block: first}, &wire.Message{Block: &wire.Block{WantBlock: first, Body: make([]byte, size)}}, true, 0)
		l.requests = nil
		askFor(&l.asker, 0, 2, 3, 4, 5, 6, 7)
		require.Len(t, l.requests, want)
	}
}

func TestOneSilenceBenchesASourceOnce(t *testing.T) {
	l := newLaggard(t, newHistory(t), 100, silent)
	askFor(&l.asker, 0, 1, 2, 3, 4)
	l.requests = nil
	askFor(&l.asker, pace.AnswerWait, 1, 2, 3, 4)
	require.Empty(t, l.requests)
	askFor(&l.asker, 2*pace.AnswerWait, 1, 2, 3, 4)
	require.Len(t, l.requests, 1, "only what is needed next is asked for twice")
}

// sweep deletes the pruned blocks, with their certificates.
func (h *history) sweep(t *testing.T) {
	for more := true; more; {
		var err error
		more, err = h.config.Blocks.Sweep(math.MaxUint64)
		require.NoError(t, err)
	}
}
