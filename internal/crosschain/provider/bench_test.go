package provider_test

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/storage/state"
)

// A large provider has 150 validators and a million delegators. The first 100,000 are with v0.
const (
	largeValidators = 150
	largeDelegators = 1_000_000
	largeCrowd      = 100_000
)

// A large provider runs real blocks, state root included, but its transactions are not signed.
// Signatures cost the same whatever a transaction does, and are checked before it is executed.
type large struct {
	b       *testing.B
	machine *ledger.Machine
	last    chain.CertifiedHeader
	now     chain.Time
	salt    uint32
	timings []time.Duration
}

func delegatorKey(index int) chain.PublicKey {
	return sha256.Sum256(binary.AppendUvarint(nil, uint64(index)))
}

func validatorOf(delegator int) string {
	if delegator < largeCrowd {
		return "v0"
	}
	return ledgertest.Validator(1 + delegator%(largeValidators-1))
}

func largeFounding(b *testing.B, delegators int, unbonding chain.Duration) (*state.Tree, provider.Founding) {
	f := founding(largeValidators)
	f.Settings.UnbondingPeriod = unbonding
	tree := state.New()
	draft := tree.Draft()
	for _, founder := range f.Validators {
		require.NoError(b, app.Fund(draft, founder.Operator, founder.Stake))
	}
	for i := range delegators {
		address := delegatorKey(i).Address()
		f.Delegations = append(f.Delegations, provider.FoundingDelegation{Delegator: address, Validator: validatorOf(i), Amount: 10_000})
		require.NoError(b, app.Fund(draft, address, 1_000_000))
	}
	draft.Commit()
	return tree, f
}

func foundOn(b *testing.B, tree *state.Tree, f provider.Founding) *chain.Genesis {
	draft := tree.Draft()
	genesis, err := provider.Found(draft, f)
	require.NoError(b, err)
	genesis.FirstState = draft.Root()
	genesis.Network = genesis.NetworkID()
	draft.Commit()
	return genesis
}

func newLarge(b *testing.B, unbonding chain.Duration) *large {
	tree, f := largeFounding(b, largeDelegators, unbonding)
	return startOn(b, tree, f)
}

func startOn(b *testing.B, tree *state.Tree, f provider.Founding) *large {
	machine, err := ledger.Start(ledger.Rules{Role: provider.NewRole(), Application: provider.Application}, foundOn(b, tree, f), tree)
	require.NoError(b, err)
	l := &large{b: b, machine: machine, now: f.Time}
	l.block(nil)
	l.timings = nil
	return l
}

func (l *large) tx(delegator int, operation chain.Operation) *chain.Tx {
	l.salt++
	body := chain.TxBody{
		Version: chain.FormatVersion, Signer: chain.Signer{Scheme: chain.SchemeEd25519, Key: delegatorKey(delegator)},
		Guard:      chain.Guard{Scheme: chain.SchemeExpiry, Expiry: l.now.Add(2 * chain.Second), Salt: l.salt},
		Operations: []chain.Operation{operation},
	}
	tx, err := chain.ParseTx(l.machine.Head().Domain.Network, append(codec.Encode(&body), make([]byte, len(chain.Signature{}))...))
	require.NoError(l.b, err)
	return tx
}

// block times one block, in which every transaction must succeed, and returns its own events.
func (l *large) block(txs []*chain.Tx, deliveries ...*chain.Delivery) []chain.Event {
	l.now = l.now.Add(chain.Second)
	head := l.machine.Head()
	offer := ledger.Offer{Time: l.now, Leader: "v1", Txs: txs, Deliveries: deliveries}
	if head.Height > 0 {
		offer.Attendance = &l.last.Certificate
	}
	start := time.Now()
	executed, err := l.machine.Build(offer)
	require.NoError(l.b, err)
	l.machine.Commit(executed)
	l.timings = append(l.timings, time.Since(start))

	// Nothing here checks a certificate but evidence, which signs its own.
	l.last.Header = executed.Block.Header
	l.last.Certificate = chain.Certificate{
		Statement: chain.Statement{Kind: chain.KindCommit, Position: chain.Position{Height: head.Height + 1}, Block: executed.Hash},
		Signers:   slices.Repeat([]byte{0xff}, (head.NextSigners.Len()+7)/8),
	}
	require.Len(l.b, executed.Results, len(txs)+1)
	var result chain.Result
	for _, raw := range executed.Results {
		if result, err = codec.Decode[chain.Result](raw); err != nil || result.Failure != "" {
			l.b.Fatal(err, result.Failure)
		}
	}
	return result.Events
}

// storm makes a block of 5,000 changes by different delegators outside the crowd.
func (l *large) storm(rng *rand.Rand) {
	txs := make([]*chain.Tx, 5000)
	for i := range txs {
		delegator := largeCrowd + rng.IntN(largeDelegators-largeCrowd)
		own, other := validatorOf(delegator), validatorOf(delegator+1+rng.IntN(100))
		txs[i] = l.tx(delegator, []chain.Operation{delegate(other, 50), undelegate(own, 50), redelegate(own, other, 50)}[i%3])
	}
	l.block(txs)
}

// crowdDoes has each of v0's 100,000 delegators send one operation, 10,000 to a block.
func (l *large) crowdDoes(operation func(delegator int) chain.Operation) {
	var txs []*chain.Tx
	for delegator := range largeCrowd {
		if txs = append(txs, l.tx(delegator, operation(delegator))); len(txs) == 10_000 {
			l.block(txs)
			txs = nil
		}
	}
}

func (l *large) report() {
	slices.Sort(l.timings)
	l.b.ReportMetric(0, "ns/op")
	l.b.ReportMetric(float64(len(l.timings)), "blocks")
	l.b.ReportMetric(l.timings[len(l.timings)/2].Seconds()*1000, "median-ms/block")
	l.b.ReportMetric(l.timings[len(l.timings)-1].Seconds()*1000, "worst-ms/block")
	l.timings = nil
}

func heapBytes() float64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

func BenchmarkFoundingWithAMillionDelegations(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		tree, f := largeFounding(b, largeDelegators, 21*chain.Day)
		before := heapBytes()
		b.StartTimer()
		foundOn(b, tree, f)
		b.StopTimer()
		b.ReportMetric((heapBytes()-before)/largeDelegators, "B/delegation")
		runtime.KeepAlive([]any{tree, f})
		b.StartTimer()
	}
}

// The old ledger has 100,000 blocks of history above its horizon, each with an update.
func BenchmarkABlockOf5000StakeChanges(b *testing.B) {
	for _, age := range []int{0, 100_000} {
		b.Run(fmt.Sprintf("age=%d", age), func(b *testing.B) {
			l, rng := newLarge(b, 21*chain.Day), rand.New(rand.NewPCG(1, 2))
			l.age(age)
			for b.Loop() {
				l.storm(rng)
			}
			l.report()
		})
	}
}

// Payments among the same accounts show how much of a block's cost is the state's, not the stake's.
func BenchmarkABlockOf5000Payments(b *testing.B) {
	l, rng := newLarge(b, 21*chain.Day), rand.New(rand.NewPCG(1, 2))
	for b.Loop() {
		l.pay(rng)
	}
	l.report()
}

func (l *large) pay(rng *rand.Rand) {
	txs := make([]*chain.Tx, 5000)
	for i := range txs {
		to := delegatorKey(rng.IntN(largeDelegators)).Address()
		txs[i] = l.tx(rng.IntN(largeDelegators), payments.Pay.With(payments.Payment{To: to, Amount: 1}))
	}
	l.block(txs)
}

func BenchmarkAnIdleBlockWithTwelveConsumers(b *testing.B) {
	tree, f := largeFounding(b, 0, 21*chain.Day)
	f.Settings.RetireAfter = chain.Never
	for i := range 12 {
		f.Consumers = append(f.Consumers, provider.NewLedger{Name: fmt.Sprintf("c%d", i), Terms: chain.Terms{Application: "payments", Version: 1}})
	}
	l := startOn(b, tree, f)
	for b.Loop() {
		l.block(nil)
	}
	l.report()
}

// The offence's set is the furthest that one can be from a whole one: 31 updates of every power.
func BenchmarkTurningAwayRepeatedEvidence(b *testing.B) {
	l, rng := newLarge(b, 21*chain.Day), rand.New(rand.NewPCG(1, 2))
	for range 31 {
		l.storm(rng)
	}
	l.block(nil)
	evidence := l.doubleSign()
	l.block(nil, evidence)
	for b.Loop() {
		if err := l.machine.TryDelivery(evidence, l.now); !errors.Is(err, ledger.ErrRedundant) {
			b.Fatal(err)
		}
	}
}

func (l *large) age(blocks int) {
	for i := range blocks {
		l.block([]*chain.Tx{l.tx(largeCrowd+i, undelegate(validatorOf(largeCrowd+i), 1))})
	}
	l.timings = nil
}

func BenchmarkSlashing100000Delegators(b *testing.B) {
	for _, run := range []struct {
		age  int
		fled bool
	}{{0, false}, {0, true}, {100_000, true}} {
		b.Run(fmt.Sprintf("age=%d/fled=%v", run.age, run.fled), func(b *testing.B) {
			for b.Loop() {
				l := newLarge(b, 21*chain.Day)
				l.age(run.age)
				evidence := l.doubleSign()
				if run.fled {
					l.crowdDoes(func(i int) chain.Operation { return redelegate("v0", validatorOf(largeCrowd+i), 6000) })
					l.crowdDoes(func(i int) chain.Operation { return undelegate(validatorOf(largeCrowd+i), 3000) })
				}
				l.block(nil, evidence)
				for range provider.SlashDelay - 1 {
					l.block(nil)
				}
				l.timings = nil
				l.runUntilMoved(chain.EventBurn, (largeCrowd*10_000+1000)/20)
				l.report()
			}
		})
	}
}

func BenchmarkRaisingASlashOf100000Delegators(b *testing.B) {
	for b.Loop() {
		l := newLarge(b, 21*chain.Day)
		l.block(nil)
		graver := l.doubleSign()
		l.crowdDoes(func(int) chain.Operation { return undelegate("v0", 5000) })
		l.block(nil)
		for _, evidence := range []*chain.Delivery{l.doubleSign(), graver} {
			l.block(nil, evidence)
			for range provider.SlashDelay - 1 {
				l.block(nil)
			}
			l.timings = nil
			for settled := false; !settled; {
				l.block(nil)
				settled = l.newestPenalty().Settled
			}
		}
		require.EqualValues(b, (largeCrowd*10_000+1000)/20, l.newestPenalty().Burned)
		l.report()
	}
}

func (l *large) newestPenalty() provider.Penalty {
	state := l.machine.Pin()
	defer state.Release()
	list, err := provider.PenaltiesQuery.Answer(app.NewView(state, app.Namespace, l.machine.Head().Moment()), provider.PenaltiesRequest{})
	require.NoError(l.b, err)
	return list.Penalties[0]
}

func (l *large) doubleSign() *chain.Delivery {
	head := l.machine.Head()
	evidence := &chain.Evidence{Anchor: new(ledgertest.Certify(head.Header, head.Signers))}
	statement := chain.Statement{Kind: chain.KindPrepare, Position: chain.Position{Height: head.Height}}
	evidence.First = ledgertest.Sign(head.Domain, head.Signers, 0, statement)
	statement.Block[0]++
	evidence.Second = ledgertest.Sign(head.Domain, head.Signers, 0, statement)
	return &chain.Delivery{Evidence: evidence}
}

// runUntilMoved makes empty blocks until their events of a kind add up to total.
func (l *large) runUntilMoved(kind string, total uint64) {
	for moved := uint64(0); moved != total; {
		before := moved
		for _, event := range l.block(nil) {
			if event.Kind == kind {
				moved += event.Amount
			}
		}
		require.Greater(l.b, moved, before)
	}
}

func Benchmark100000WithdrawalsDueTogether(b *testing.B) {
	for b.Loop() {
		l := newLarge(b, 100*chain.Second)
		firstDue := l.machine.Head().Height + 1 + 100
		l.crowdDoes(func(int) chain.Operation { return undelegate("v0", 10_000) })
		l.now = l.now.Add(100 * chain.Second)
		for l.machine.Head().Height < firstDue-1 {
			l.block(nil)
		}
		l.timings = nil
		l.runUntilMoved(provider.EventPayout, largeCrowd*10_000)
		l.report()
	}
}

func BenchmarkABlockOf8000Withdrawals(b *testing.B) {
	l, rng := newLarge(b, 21*chain.Day), rand.New(rand.NewPCG(1, 2))
	for delegators := range slices.Chunk(rng.Perm(largeDelegators)[:96_000], 8000) {
		var txs []*chain.Tx
		for _, delegator := range delegators {
			txs = append(txs, l.tx(delegator, undelegate(validatorOf(delegator), 10_000)))
		}
		l.block(txs)
	}
	l.report()
}
