package execute

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"log/slog"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/consumer"
	"harbor/internal/engine/catchup"
	"harbor/internal/engine/trace"
	"harbor/internal/engine/upkeep"
	"harbor/internal/engine/verify"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/largestate"
	"harbor/internal/storage/snapshot"
	"harbor/internal/storage/state"
)

var (
	accounts = flag.Int("accounts", 1_000_000, "how many accounts BenchmarkWorker has")
	blockTxs = flag.Int("txs", 150_000, "how many payments each of its blocks has")
	isEven   = flag.Bool("even", false, "whether it draws accounts evenly, and not by Zipf's law")
	isCalm   = flag.Bool("calm", false, "whether a state in pages keeps the cache of a calm ledger")
)

// BenchmarkWorker times all that the worker does for a block of payments, but for the flush before the vote. With a backlog all
// parts are there at once. Streamed, each of 40 parts comes when the last has been dealt with. It logs the last roots.
func BenchmarkWorker(b *testing.B) {
	for _, name := range []string{"backlog", "streamed"} {
		b.Run(name, func(b *testing.B) {
			r := newRig(b, *accounts)
			for range 3 {
				r.runBlock(r.parts(*blockTxs, 40), false)
			}
			var total cost
			for b.Loop() {
				c := r.runBlock(r.parts(*blockTxs, 40), name == "streamed")
				if total.add(c); testing.Verbose() {
					b.Logf("ran for %v, and saved for %v", c.running, c.saving)
				}
			}
			txs := float64(b.N * *blockTxs)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric((total.running+total.saving).Seconds()*1e6/txs, "worker-µs/tx")
			b.ReportMetric(total.processor.Seconds()*1e6/txs, "cpu-µs/tx")
			b.ReportMetric(total.lastPart.Seconds()*1e3/float64(b.N), "ms/last-part")
			b.ReportMetric(total.saving.Seconds()*1e3/float64(b.N), "ms/save")
			b.Logf("state %.8v, results %.8v", r.machine.Head().Header.State, r.machine.Head().Header.Results)
		})
	}
}

// BenchmarkFinalBlocks times blocks that the worker first sees whole, as from a peer, and reading them from the log.
func BenchmarkFinalBlocks(b *testing.B) {
	maker, r := newRig(b, *accounts), newRig(b, *accounts)
	var saving, reading time.Duration
	for b.Loop() {
		maker.runBlock(maker.parts(*blockTxs, 40), false)
		record, err := maker.config.Blocks.Record(maker.machine.Head().Height)
		require.NoError(b, err)
		began := time.Now()
		r.save(&chain.Block{Header: record.Header, Body: record.Body})
		saving += time.Since(began)
	}
	// The log keeps the last few as they came.
	uncached := max(b.N-4, 1)
	for height := range uncached {
		began := time.Now()
		_, err := r.config.Blocks.Record(uint64(height + 1))
		require.NoError(b, err)
		reading += time.Since(began)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(saving.Seconds()*1e6/float64(b.N**blockTxs), "save-µs/tx")
	b.ReportMetric(reading.Seconds()*1e6/float64(uncached**blockTxs), "read-µs/tx")
}

// A rig is a pipeline on a ledger of payments with a fee, whose jobs run at once.
type rig struct {
	testing.TB
	*Pipeline
	machine *ledger.Machine
	random  *rand.Rand
	account func() int
	keeper  *upkeep.Keeper
	chores  int
	ended   chan func()
}

func keyOf(account int) (key chain.PublicKey) {
	binary.BigEndian.PutUint64(key[:], uint64(account))
	return key
}

func newRig(t testing.TB, accounts int) *rig {
	dir, err := disk.OpenDir(t.TempDir())
	require.NoError(t, err)
	snapshots, err := catchup.OpenSnapshots(dir)
	require.NoError(t, err)
	if snapshots.Large = largestate.In(dir, nil, nil); *isCalm {
		snapshots.Large.Spare = nil
	}
	tree := firstState(t, accounts, snapshots.Large)
	genesis := &chain.Genesis{
		Domain: chain.Domain{Ledger: 1}, Name: "bench", Time: ledgertest.Epoch, Rules: chain.NewestRules, FirstState: tree.Root(),
		Settings: chain.DefaultSettings(), Terms: chain.Terms{Application: "payments", Version: 1, Fee: 1},
		Validators: []chain.Validator{{Name: "v0", Power: 1, Key: ledgertest.SigningKey("v0").Public(), Operator: keyOf(0).Address()}},
	}
	blocks, err := blockstore.Open(dir, blockstore.Options{})
	require.NoError(t, err)

	atOnce := func(work, done func()) { work(); done() }
	r := &rig{TB: t, ended: make(chan func(), 8), random: rand.New(rand.NewPCG(1, 2)), Pipeline: New(Config{
		Blocks: blocks, Stepping: atOnce, Background: atOnce, Uptime: func() time.Duration { return 0 },
		Work: new(trace.Work), Fail: func(err error) { require.NoError(t, err) },
	})}
	r.keeper = &upkeep.Keeper{
		Genesis: genesis, Blocks: blocks, Snapshots: snapshots, Log: slog.Default(), Fail: r.config.Fail,
		Chore: func(work, done func()) {
			r.chores++
			go func() { work(); r.ended <- done }()
		},
	}
	t.Cleanup(func() {
		r.endChores(func() bool { return true })
		tree.Close()
		require.NoError(t, errors.Join(blocks.Close(), dir.Close()))
	})
	zipf := rand.NewZipf(r.random, 1.01, 10, uint64(accounts-1))
	if r.account = func() int { return int(zipf.Uint64()) }; *isEven {
		r.account = func() int { return r.random.IntN(accounts) }
	}
	rules := ledger.Rules{Role: consumer.NewRole(), Application: payments.Application, Watch: new(ledger.Watch)}
	r.machine, _, err = r.keeper.Load(rules, func() (*state.Tree, error) { return tree, nil })
	require.NoError(t, err)
	r.Use(r.machine)
	return r
}

// firstState lies in pages if a node's would.
func firstState(t testing.TB, accounts int, folder largestate.Folder) *state.Tree {
	addresses := make([]chain.Address, accounts)
	for i := range addresses {
		addresses[i] = keyOf(i).Address()
	}
	slices.SortFunc(addresses, func(a, b chain.Address) int { return bytes.Compare(a[:], b[:]) })
	builder, balance := state.NewBuilder(), binary.AppendUvarint(nil, 10_000_000)
	for _, address := range addresses {
		require.NoError(t, builder.Add(append([]byte(app.BankNamespace+"/"), address[:]...), balance))
	}
	var file bytes.Buffer
	require.NoError(t, snapshot.Write(&file, builder.Tree().Pin(), nil))
	tree, err := folder.LoadFirst(bytes.NewReader(file.Bytes()), int64(file.Len()))
	require.NoError(t, err)
	return tree
}

// endChores takes the chores that have ended, and waits for more as long as it must.
func (r *rig) endChores(mustWait func() bool) {
	for r.chores > 0 && (len(r.ended) > 0 || mustWait()) {
		r.chores--
		(<-r.ended)()
	}
}

// parts returns the next block. Nothing is signed.
func (r *rig) parts(txs, count int) (parts []*verify.Part) {
	head, raw := r.machine.Head(), make([][]byte, txs)
	opening := &wire.Opening{Time: head.Time.Add(chain.Second)}
	for i := range raw {
		raw[i] = append(codec.Encode(&chain.TxBody{
			Version: chain.FormatVersion, Ledger: 1, Signer: chain.Signer{Scheme: chain.SchemeEd25519, Key: keyOf(r.account())}, MaxFee: 1,
			Guard:      chain.Guard{Scheme: chain.SchemeExpiry, Expiry: opening.Time.Add(chain.Minute + chain.Duration(1+i*999/txs)), Salt: r.random.Uint32()},
			Operations: []chain.Operation{payments.Pay.With(payments.Payment{To: keyOf(r.account()).Address(), Amount: 1 + r.random.Uint64N(100)})},
		}), make([]byte, len(chain.Signature{}))...)
	}
	for part := range slices.Chunk(raw, (txs+count-1)/count) {
		parsed, err := chain.ParseTxs(head.Domain.Network, part)
		require.NoError(r, err)
		parts = append(parts, &verify.Part{Txs: parsed})
	}
	if parts[0].Opening = opening; head.Height > 0 {
		opening.Attendance = certificateOf(head.Height, head.Hash)
	}
	return parts
}

func certificateOf(height uint64, block chain.Hash) *chain.Certificate {
	statement := chain.Statement{Kind: chain.KindCommit, Position: chain.Position{Height: height}, Block: block}
	return &chain.Certificate{Statement: statement, Signers: []byte{1}, Signatures: make([]chain.Signature, 1)}
}

type cost struct{ running, lastPart, saving, processor time.Duration }

func (c *cost) add(more cost) {
	*c = cost{c.running + more.running, c.lastPart + more.lastPart, c.saving + more.saving, c.processor + more.processor}
}

func (r *rig) runBlock(parts []*verify.Part, isStreamed bool) (c cost) {
	run, began, before := NewRun("v0"), time.Now(), r.processorTime()
	var last time.Time
	for number, part := range parts {
		run.Put(number, part)
		isLast := number == len(parts)-1
		if last = time.Now(); isLast {
			run.End(len(parts))
		}
		if isLast || isStreamed {
			r.drain(run)
		}
	}
	require.NoError(r, run.Err)
	ran := time.Now()
	r.save(run.Result.Block)
	return cost{ran.Sub(began), ran.Sub(last), time.Since(ran), r.processorTime() - before}
}

func (r *rig) save(block *chain.Block) {
	commit := certificateOf(block.Header.Height, block.Header.Hash())
	r.Save(block, commit, nil, func(executed *ledger.Executed, err error) {
		require.NoError(r, err)
		r.keeper.AfterBlock(r.machine, executed, commit)
	})
	r.Advance(nil)
	r.endChores(r.keeper.HoldsBlocks)
}

func (r *rig) drain(run *Run) {
	for before := -1; run.TxsRun > before; r.Advance(run) {
		before = run.TxsRun
	}
}

func (r *rig) processorTime() time.Duration {
	var usage syscall.Rusage
	require.NoError(r, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
