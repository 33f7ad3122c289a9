package compatibility

import (
	"bytes"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/items"
	"harbor/apps/lending"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
	"harbor/internal/engine"
	"harbor/internal/engine/voting/voted"
	"harbor/internal/host/home"
	"harbor/internal/host/signingkeys"
	"harbor/internal/host/supervisor"
	"harbor/internal/lab/assetmodel"
	"harbor/internal/ledger"
	"harbor/internal/node"
	"harbor/internal/p2p/peer"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/snapshot"
	"harbor/internal/storage/state"
)

// kept says what every archive holds, so that one which lacks something cannot pass.
var kept = map[string]struct {
	application *app.Application
	hasSnapshot bool
	history     []string
}{
	"provider": {nil, true, []string{
		"packet", "evidence", "delegate", "redelegate_to", "undelegate", "payout", "ban", "slash", "rotate_key", "motion_enacted",
	}},
	"tessel":      {items.Application, true, []string{"packet", "transfer", "fee", "item_minted", "item_given", "item_sold", "item_burned"}},
	"brightwater": {lending.Application, false, []string{"loan_deposited", "loan_borrowed", "loan_interest", "loan_repaid"}},
	retired:       {payments.Application, false, []string{"transfer"}},
}

// retired is a ledger that only the archives under chain.StrictRules have. Their histories also hold keptWhenStrict.
const retired = "fallow"

var keptWhenStrict = map[string][]string{"provider": {"downtime_report", "onset_report"}, "tessel": {chain.EventHasMemo}, retired: {chain.EventHasMemo}}

// releases has the version of the rules that each archive's ledgers run.
var releases = map[string]uint32{
	"0.1.0": chain.FirstRules, "segment-2": chain.FirstRules, "rules-2": chain.AssetRules, "0.2.0": chain.FairRules, "0.3.0": chain.StrictRules,
	"0.4.0": chain.ProvenRules, "0.5.0": chain.GuardedRules,
}

// rulesOf takes a test that eachRelease runs.
func rulesOf(t *testing.T) uint32 {
	names := strings.Split(t.Name(), "/")
	return releases[names[slices.IndexFunc(names, func(name string) bool { return releases[name] != 0 })]]
}

// hasSigner reports whether the test's release kept its votes in a signer's record.
func hasSigner(t *testing.T) bool { return rulesOf(t) >= chain.ProvenRules }

func eachRelease(t *testing.T, test func(*testing.T, home.Home)) {
	archives, err := filepath.Glob("testdata/*.tar.gz")
	require.NoError(t, err)
	require.Len(t, archives, len(releases))
	for name := range releases {
		t.Run(name, func(t *testing.T) { test(t, unpack(t, name)) })
	}
}

func unpack(t *testing.T, archive string) home.Home {
	folder := t.TempDir()
	output, err := exec.Command("tar", "-xzof", "testdata/"+archive+".tar.gz", "-C", folder).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return home.Home(folder)
}

// eachLedger gives a test what the home holds for each of its nodes.
func eachLedger(t *testing.T, test func(*testing.T, engine.Config)) {
	eachRelease(t, func(t *testing.T, h home.Home) {
		geneses, err := h.Ledgers()
		require.NoError(t, err)
		if rulesOf(t) >= chain.StrictRules {
			require.Len(t, geneses, len(kept))
		} else {
			require.Len(t, geneses, len(kept)-1)
		}
		for _, genesis := range geneses {
			t.Run(genesis.Name, func(t *testing.T) { test(t, nodeOf(t, h, genesis, kept[genesis.Name].application)) })
		}
	})
}

func nodeOf(t *testing.T, h home.Home, genesis *chain.Genesis, application *app.Application) engine.Config {
	validator, err := supervisor.LoadConfig(h)
	require.NoError(t, err)
	rules, err := node.RulesFor(genesis, application)
	require.NoError(t, err)
	dir, err := disk.OpenDir(validator.Node(h, genesis).Dir)
	require.NoError(t, err)
	closeAfter(t, dir.Close)
	return engine.Config{Genesis: genesis, Rules: rules, Disk: dir, FirstState: func() (*state.Tree, error) {
		return loadSnapshot(t, h.StatePath(genesis.FirstState))
	}}
}

func closeAfter(t *testing.T, closeIt func() error) {
	t.Cleanup(func() { require.NoError(t, closeIt()) })
}

func loadSnapshot(t *testing.T, path string) (*state.Tree, error) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	file, err := snapshot.Open(bytes.NewReader(data), int64(len(data)))
	require.NoError(t, err)
	return file.Load()
}

func TestAKeptHomesProfileKeysAndConfigurationStillAgree(t *testing.T) {
	eachRelease(t, func(t *testing.T, h home.Home) {
		profile, err := h.Profile()
		require.NoError(t, err)
		genesis, err := h.Genesis(chain.ProviderID)
		require.NoError(t, err)
		require.Equal(t, genesis.NetworkID(), profile.Network)

		validator, err := supervisor.LoadConfig(h)
		require.NoError(t, err)
		operator, err := h.Key(validator.Name)
		require.NoError(t, err)
		require.Equal(t, validator.Operator, operator.Address())

		keys, err := signingkeys.Read(h)
		require.NoError(t, err)
		require.Len(t, keys, 2)
		require.Equal(t, profile.Checkpoint.Set.Members()[0].Key, keys[0].Public())
		require.Equal(t, genesis.Validators[0].Key, keys[1].Public())
	})
}

// A replayedLedger has run all the blocks in a node's folder. Its history has their contents.
type replayedLedger struct {
	machine      *ledger.Machine
	tree         *state.Tree
	last         *blockstore.Record
	history      []string
	transactions []chain.TxID
}

func replay(t *testing.T, config engine.Config) (l replayedLedger) {
	blocks, err := blockstore.Open(config.Disk, blockstore.Options{})
	require.NoError(t, err)
	closeAfter(t, blocks.Close)
	l.tree, err = config.FirstState()
	require.NoError(t, err)
	l.machine, err = ledger.Start(config.Rules, config.Genesis, l.tree)
	require.NoError(t, err)

	for height := uint64(1); height <= blocks.Last(); height++ {
		record, err := blocks.Record(height)
		require.NoError(t, err)
		require.NoError(t, record.Verify(config.Genesis.Domain, l.machine.Head().NextSigners), "block %d", height)
		executed, err := l.machine.Execute(&chain.Block{Header: record.Header, Body: record.Body})
		require.NoError(t, err, "block %d", height)
		require.Equal(t, record.Results, executed.Results, "block %d", height)
		l.machine.Commit(executed)
		l.last, l.history = record, append(l.history, contents(t, executed)...)
		for _, raw := range executed.Results {
			result, err := codec.DecodeShared[chain.Result](raw)
			require.NoError(t, err)
			l.transactions = append(l.transactions, result.Tx)
		}
	}
	return l
}

func TestEveryKeptBlockReplaysToTheSameRoots(t *testing.T) {
	eachLedger(t, func(t *testing.T, config engine.Config) {
		l := replay(t, config)
		machine, tree, last := l.machine, l.tree, l.last
		require.Subset(t, l.history, kept[config.Genesis.Name].history)
		if rulesOf(t) >= chain.StrictRules {
			require.Subset(t, l.history, keptWhenStrict[config.Genesis.Name])
		}

		resumed, err := ledger.Resume(config.Rules, config.Genesis, tree, &last.Header)
		require.NoError(t, err)
		require.Equal(t, resumed.Head().Room, machine.Head().Room, "the size that was counted is the one that is measured")
		require.Equal(t, rulesOf(t), machine.Head().Rules)
		before := waitingIn(t, machine)
		if rulesOf(t) < chain.NewestRules {
			requireMovesToNewestRules(t, machine, &last.Certificate)
		}
		require.Equal(t, before, waitingIn(t, machine))
		if rulesOf(t) >= chain.AssetRules {
			require.Equal(t, keptWaiting[config.Genesis.Name], before)
		}
		if rulesOf(t) >= chain.FairRules && config.Genesis.Name == "tessel" {
			require.Equal(t, []uint64{9}, creditsIn(machine), "a sponsor gave 10, which has paid one fee")
		}
	})
}

func creditsIn(machine *ledger.Machine) (amounts []uint64) {
	version := machine.Pin()
	defer version.Release()
	for _, amount := range app.NewView(version, app.Namespace, machine.Head().Moment()).FeeCredits() {
		amounts = append(amounts, amount)
	}
	return amounts
}

// waiting has the amounts that wait in a ledger's queues.
type waiting struct{ transfers, withdrawals []uint64 }

// keptWaiting is what each archive holds from version 2 of the rules, in which the provider's two queues had one name.
var keptWaiting = map[string]waiting{"provider": {[]uint64{11}, []uint64{500, 300}}, "tessel": {transfers: []uint64{13}}}

func waitingIn(t *testing.T, machine *ledger.Machine) (w waiting) {
	version := machine.Pin()
	defer version.Release()
	v := app.NewView(version, app.Namespace, machine.Head().Moment())
	queue := assetmodel.Read(v).Outgoing
	if v.Ledger == chain.ProviderID {
		const tessel = 1
		hub, err := assetmodel.ReadHub(v, tessel)
		require.NoError(t, err)
		queue = hub.Queued
		list, err := provider.WithdrawalsQuery.Answer(v, provider.WithdrawalsRequest{})
		require.NoError(t, err)
		for _, withdrawal := range list.Withdrawals {
			w.withdrawals = append(w.withdrawals, withdrawal.Amount)
		}
	}
	for _, transfer := range queue {
		if transfer.From != chain.FeePool {
			w.transfers = append(w.transfers, transfer.Amount)
		}
	}
	return w
}

// requireMovesToNewestRules adds the block with which an upgraded network would go on.
func requireMovesToNewestRules(t *testing.T, machine *ledger.Machine, commit *chain.Certificate) {
	addBlock(t, machine, ledger.Offer{Attendance: commit, Rules: chain.NewestRules})
	require.Equal(t, chain.NewestRules, machine.Head().Rules)
	require.Less(t, machine.Head().Room.Size, machine.Head().Room.Limit())
}

func addBlock(t *testing.T, machine *ledger.Machine, offer ledger.Offer) {
	head := machine.Head()
	offer.Time, offer.Leader = head.Time+1, head.NextSigners.Members()[0].Name
	built, err := machine.Build(offer)
	require.NoError(t, err)
	built.Discard()
	executed, err := machine.Execute(built.Block)
	require.NoError(t, err)
	machine.Commit(executed)
}

// contents names the kinds of a block's deliveries, reports and events.
func contents(t *testing.T, executed *ledger.Executed) (kinds []string) {
	for _, delivery := range executed.Body.Deliveries {
		if delivery.IsNonceMark() {
			continue
		}
		if delivery.Packet != nil {
			kinds = slices.Concat(kinds, []string{"packet"}, reportsIn(t, delivery.Packet))
		} else {
			kinds = append(kinds, "evidence")
		}
	}
	for _, raw := range executed.Results {
		result, err := codec.DecodeShared[chain.Result](raw)
		require.NoError(t, err)
		for _, event := range result.Events {
			kinds = append(kinds, event.Kind)
		}
	}
	return kinds
}

func reportsIn(t *testing.T, packet *chain.Packet) (kinds []string) {
	if packet.Header.Ledger == chain.ProviderID {
		return nil
	}
	packet, _ = packet.SplitTransfers()
	for _, entry := range packet.Entries {
		report, err := codec.Decode[chain.Report](entry)
		require.NoError(t, err)
		if report.Downtime != nil {
			kinds = append(kinds, "downtime_report")
		}
		if report.Onset != nil {
			kinds = append(kinds, "onset_report")
		}
	}
	return kinds
}

func TestAKeptRetiredLedgerIsStillClosedAtItsLastState(t *testing.T) {
	eachRelease(t, func(t *testing.T, h home.Home) {
		if rulesOf(t) < chain.StrictRules {
			return
		}
		validator, err := supervisor.LoadConfig(h)
		require.NoError(t, err)
		genesis, err := h.Genesis(2)
		require.NoError(t, err)
		require.Equal(t, retired, genesis.Name)
		last, err := supervisor.ReadLastState(h, genesis.Domain)
		require.NoError(t, err)
		closings := node.GatheredClosings(validator.Node(h, genesis).Dir, last.Header.Hash())
		require.Equal(t, rulesOf(t) == chain.StrictRules, len(closings) > 0, "under later rules the provider gathers them")
		for _, closing := range closings {
			require.True(t, closing.Key.Verify(chain.ClosingDigest(genesis.Domain, last.Header.Hash()), closing.Signature))
		}
		tree, err := loadSnapshot(t, last.Path)
		require.NoError(t, err)
		require.Equal(t, last.Header.State, tree.Root())
	})
}

// A node survives damage by cutting a file short, so opening without an error proves too little.
func TestANodeOpensAKeptFolderWhole(t *testing.T) {
	eachLedger(t, func(t *testing.T, config engine.Config) {
		if !hasSigner(t) {
			require.NoError(t, config.Disk.Rename(voted.OldFileName, voted.FileName))
		}
		before := sizes(t, config.Disk)
		var warnings strings.Builder
		world := &isolation{}
		config.Log = slog.New(slog.NewTextHandler(&warnings, &slog.HandlerOptions{Level: slog.LevelWarn}))
		config.Clock, config.Network, config.OnFinal, config.OnTurn = world, world, func(engine.Final) {}, func() {}
		var jobs []func()
		config.Background = func(work, done func()) { jobs = append(jobs, work, done) }
		config.Chore, config.OnCaughtUp = config.Background, func() {}
		e, err := engine.Open(config)
		require.NoError(t, err)
		closeAfter(t, e.Close)
		require.Equal(t, kept[config.Genesis.Name].hasSnapshot, e.Head().Height > 0, "whether it starts from a snapshot")

		last, err := e.Blocks().Header(e.Blocks().Last())
		require.NoError(t, err)
		world.now = last.Header.Time
		e.Start()
		for ; len(jobs) > 0; jobs = jobs[1:] {
			jobs[0]()
		}
		require.NoError(t, e.Err())
		require.Equal(t, last.Header.Hash(), e.Head().Hash)
		require.Empty(t, warnings.String())
		require.Equal(t, before, sizes(t, config.Disk))
	})
}

func sizes(t *testing.T, fs disk.FS) map[string]int64 {
	names, err := fs.List()
	require.NoError(t, err)
	all := map[string]int64{}
	for _, name := range names {
		file, err := fs.Open(name)
		require.NoError(t, err)
		all[name], err = file.Size()
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	return all
}

// isolation is a stopped clock and a network without peers, so all that a node has is from its disk.
type isolation struct {
	engine.Network
	now chain.Time
}

func (i *isolation) Now() chain.Time      { return i.now }
func (*isolation) Uptime() time.Duration  { return 0 }
func (*isolation) Awake() time.Duration   { return 0 }
func (*isolation) WakeAt(time.Duration)   {}
func (*isolation) Want([]peer.Target)     {}
func (*isolation) Know([]chain.PublicKey) {}
