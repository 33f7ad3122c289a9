// Package apps_test times the built-in applications side by side.
package apps_test

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/items"
	"harbor/apps/lending"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/consumer"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/storage/state"
)

const (
	accounts, validators = 1_000_000, 150
	blockTxs, partTxs    = 2000, 250
	// The first blocks fill the replay guard, so that each timed one also forgets a block's ids.
	firstBlocks, timedBlocks = 125, 200
)

var rulesVersion = flag.Uint("rules", 2, "the version of Harbor's rules that BenchmarkBlock runs")

// BenchmarkBlock parses, runs and commits blocks of 2,000 transactions in parts, as a voter does, among a
// million accounts that are drawn by Zipf's law. The mixes are the load generator's, and "stake" is
// changes of stake alone. Nothing is signed. It logs the last roots, which no speed-up may change.
func BenchmarkBlock(b *testing.B) {
	for _, run := range []struct {
		name        string
		application *app.Application
		payPercent  int
		story       func(*traffic) []act
	}{
		{"payments", payments.Application, 100, nil},
		{"items", items.Application, 40, (*traffic).item},
		{"lending", lending.Application, 40, (*traffic).loan},
		{"provider", provider.Application, 95, (*traffic).stake},
		{"stake", provider.Application, 0, (*traffic).stake},
	} {
		b.Run(run.name, func(b *testing.B) {
			for b.Loop() {
				machine := start(b, run.application)
				t := &traffic{Rand: rand.New(rand.NewPCG(1, 2)), ledger: machine.Head().Domain.Ledger, payPercent: run.payPercent, story: run.story}
				t.zipf = rand.NewZipf(t.Rand, 1.01, 10, accounts-1)
				timeBlocks(b, machine, t)
			}
		})
	}
}

func key(i int) (key chain.PublicKey) {
	binary.BigEndian.PutUint64(key[:], uint64(i))
	return key
}

func account(i int) chain.Address { return key(i).Address() }

// start founds a ledger with a fee. On the provider each account also has a delegation.
func start(b *testing.B, application *app.Application) *ledger.Machine {
	tree := state.New()
	draft := tree.Draft()
	for i := range accounts {
		require.NoError(b, app.Fund(draft, account(i), 1_000_000_000))
	}
	rules := ledger.Rules{Role: consumer.NewRole(), Application: application}
	rules.Watch = &ledger.Watch{OnFault: func(_ ledger.Handler, err error) { b.Error(err) }}
	genesis := &chain.Genesis{
		Domain: chain.Domain{Ledger: 1}, Name: "bench", Time: ledgertest.Epoch,
		Settings: chain.DefaultSettings(), Terms: chain.Terms{Application: application.Name, Version: 1, Fee: 1},
		Validators: []chain.Validator{{Name: "v0", Power: 1, Key: ledgertest.SigningKey("v0").Public(), Operator: account(0)}},
	}
	genesis.Rules = uint32(*rulesVersion)
	switch application {
	case lending.Application:
		require.NoError(b, lending.SetTerms(draft, lending.Terms{Limit: 50 * chain.Percent, Rate: 5 * chain.Percent, Treasury: account(0)}))
	case provider.Application:
		rules.Role, genesis = provider.NewRole(), found(b, draft)
	}
	genesis.FirstState = draft.Root()
	draft.Commit()
	machine, err := ledger.Start(rules, genesis, tree)
	require.NoError(b, err)
	return machine
}

func found(b *testing.B, store app.Store) *chain.Genesis {
	founding := provider.Founding{Time: ledgertest.Epoch, Settings: ledgertest.Settings()}
	founding.Rules = uint32(*rulesVersion)
	for i := range validators {
		name := ledgertest.Validator(i)
		founding.Validators = append(founding.Validators, provider.NewFounder(name, account(i), ledgertest.SigningKey(name), name+".example:7000", "", 1000))
	}
	for i := range accounts {
		founding.Delegations = append(founding.Delegations, provider.FoundingDelegation{Delegator: account(i), Validator: ledgertest.Validator(i % validators), Amount: 10_000})
	}
	genesis, err := provider.Found(store, founding)
	require.NoError(b, err)
	return genesis
}

type act struct {
	sender    int
	operation chain.Operation
}

// traffic starts stories, such as the life of one item, and takes each a step further in every block.
type traffic struct {
	*rand.Rand
	zipf       *rand.Zipf
	ledger     chain.LedgerID
	payPercent int
	story      func(*traffic) []act
	underWay   [][]act
}

func (t *traffic) account() int { return int(t.zipf.Uint64()) }

func (t *traffic) pay() []act {
	return []act{{t.account(), payments.Pay.With(payments.Payment{To: account(t.account()), Amount: 1 + t.Uint64N(100)})}}
}

func (t *traffic) item() []act {
	owner, id := t.account(), items.ID(t.Uint64N(chain.MaxAmount))
	acts := []act{{owner, items.Mint.With(items.Minting{Item: id, Attributes: items.Attributes{{Name: "rarity", Value: "common"}}})}}
	for {
		other, offer := t.account(), items.Offer{Item: id, Price: 1 + t.Uint64N(100)}
		switch choice := t.IntN(100); {
		case choice < 55 || other == owner:
			acts = append(acts, act{owner, items.Give.With(items.Gift{Item: id, To: account(other)})})
		case choice < 85:
			acts = append(acts, act{owner, items.Sell.With(offer)}, act{other, items.Buy.With(offer)})
		default:
			return append(acts, act{owner, items.Burn.With(items.Choice{Item: id})})
		}
		owner = other
	}
}

func (t *traffic) loan() []act {
	sender, loan := t.account(), lending.Sum{Amount: 10 + t.Uint64N(25)}
	return []act{
		{sender, lending.Deposit.With(lending.Sum{Amount: 8 * loan.Amount})}, {sender, lending.Borrow.With(loan)},
		{sender, lending.Repay.With(loan)}, {sender, lending.Withdraw.With(loan)},
	}
}

// stake draws its accounts evenly, since even a busy payer seldom moves stake.
func (t *traffic) stake() []act {
	sender, at := t.IntN(accounts), t.IntN(validators)
	change := provider.StakeChange{Validator: ledgertest.Validator(at), Amount: 1 + t.Uint64N(100)}
	acts := []act{{sender, provider.Delegate.With(change)}}
	if t.IntN(4) == 0 {
		to := ledgertest.Validator((at + 1) % validators)
		acts = append(acts, act{sender, provider.Redelegate.With(provider.Redelegation{Validator: change.Validator, To: to, Amount: change.Amount})})
		change.Validator = to
	}
	return append(acts, act{sender, provider.Undelegate.With(change)})
}

// block returns the bytes of a block's body.
func (t *traffic) block(now chain.Time) []byte {
	for len(t.underWay) < blockTxs {
		if t.IntN(100) < t.payPercent {
			t.underWay = append(t.underWay, t.pay())
		} else {
			t.underWay = append(t.underWay, t.story(t))
		}
	}
	var body chain.Body
	for i, acts := range t.underWay {
		raw := codec.Encode(&chain.TxBody{
			Version: chain.FormatVersion, Ledger: t.ledger, Signer: chain.Signer{Scheme: chain.SchemeEd25519, Key: key(acts[0].sender)},
			Guard:  chain.Guard{Scheme: chain.SchemeExpiry, Expiry: now.Add(chain.Minute + chain.Duration(i/2)), Salt: t.Uint32()},
			MaxFee: 1, Operations: []chain.Operation{acts[0].operation},
		})
		body.Txs, t.underWay[i] = append(body.Txs, append(raw, make([]byte, len(chain.Signature{}))...)), acts[1:]
	}
	t.underWay = slices.DeleteFunc(t.underWay, func(acts []act) bool { return len(acts) == 0 })
	return body.Encode()
}

func timeOf(height uint64) chain.Time {
	return ledgertest.Epoch.Add(chain.Duration(height) * chain.Second)
}

func timeBlocks(b *testing.B, machine *ledger.Machine, t *traffic) {
	bodies := make([][]byte, firstBlocks+timedBlocks)
	for i := range bodies {
		bodies[i] = t.block(timeOf(uint64(i + 1)))
	}
	for _, body := range bodies[:firstBlocks] {
		runBlock(b, machine, body)
	}
	runtime.GC()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	finishes, started := make([]time.Duration, 0, timedBlocks), processorTime(b)
	for _, body := range bodies[firstBlocks:] {
		finishes = append(finishes, runBlock(b, machine, body))
	}
	took := processorTime(b) - started
	runtime.ReadMemStats(&after)
	slices.Sort(finishes)

	const txs = timedBlocks * blockTxs
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(took.Seconds()*1e6/txs, "cpu-µs/tx")
	b.ReportMetric(finishes[timedBlocks/2].Seconds()*1e3, "ms/finish")
	b.ReportMetric(float64(after.Mallocs-before.Mallocs)/txs, "allocs/tx")
	b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/txs, "B/tx")
	header := machine.Head().Header
	b.Logf("state %.8v, results %.8v", header.State, header.Results)
}

// runBlock returns how long the block took from the arrival of its last part until it had a header.
func runBlock(b *testing.B, machine *ledger.Machine, raw []byte) (finish time.Duration) {
	head := machine.Head()
	offer := ledger.Offer{Time: timeOf(head.Height + 1), Leader: "v0"}
	if head.Height > 0 {
		offer.Attendance = &chain.Certificate{
			Statement: chain.Statement{Kind: chain.KindCommit, Position: chain.Position{Height: head.Height}, Block: head.Hash},
			Signers:   slices.Repeat([]byte{0xff}, (head.Signers.Len()+7)/8),
		}
	}
	body, err := chain.DecodeBody(raw)
	require.NoError(b, err)
	building, err := machine.Begin(offer, blockTxs)
	require.NoError(b, err)
	var started time.Time
	for first := 0; first < blockTxs; first += partTxs {
		if first+partTxs == blockTxs {
			building.Settle()
			started = time.Now()
		}
		txs, err := chain.ParseTxs(head.Domain.Network, body.Txs[first:first+partTxs])
		require.NoError(b, err)
		building.Add(txs)
	}
	executed, err := building.Finish()
	finish = time.Since(started)
	require.NoError(b, err)
	machine.Commit(executed)

	require.Len(b, executed.Results, blockTxs+1)
	failed := 0
	for _, result := range executed.Results {
		failed += int(min(result[len(chain.TxID{})], 1))
	}
	require.Less(b, failed, blockTxs/100)
	return finish
}

// processorTime counts every thread, and so the garbage collector too.
func processorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
