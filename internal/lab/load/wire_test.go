package load

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/apps/items"
	"harbor/apps/lending"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
	"harbor/internal/p2p/compact"
)

// A second of load is 2,000 transactions, which a leader sends in parts of these sizes.
var partTxs = []int{1000, 750, 170, 80}

// blocks makes the bodies of a ledger under load. Their signatures are noise, which packs no better.
type blocks struct {
	draw  *draw
	start story
	due   []story
	now   chain.Time
}

func newBlocks(application string, accounts *Accounts, even bool) *blocks {
	validators := make([]string, 150)
	for i := range validators {
		validators[i] = fmt.Sprint("v", i)
	}
	d := newDraw(rand.New(rand.NewPCG(1, 2)), accounts, validators)
	if even {
		// So large an offset makes the law flat.
		d.zipf = rand.NewZipf(d.Rand, zipfExponent, 1e9, uint64(accounts.Len()-1))
	}
	return &blocks{draw: d, start: mixOf(application, validators), now: 1_800_000_000_000}
}

func (b *blocks) next() (body chain.Body) {
	stories := slices.Concat(b.due, slices.Repeat([]story{b.start}, 2000-len(b.due)))
	b.draw.Shuffle(len(stories), func(i, j int) { stories[i], stories[j] = stories[j], stories[i] })
	b.due, b.now = nil, b.now.Add(chain.Second)
	for i, tell := range stories {
		a := tell(b.draw)
		if a.next != nil {
			b.due = append(b.due, a.next)
		}
		// Senders are up to 200 ms from the leader.
		expiry := b.now.Add(chain.Minute + chain.Duration(i/2+b.draw.IntN(200)))
		tx := codec.Encode(&chain.TxBody{
			Version: chain.FormatVersion, Ledger: 1, Signer: chain.Signer{Scheme: chain.SchemeEd25519, Key: a.sender.key.public},
			Guard:  chain.Guard{Scheme: chain.SchemeExpiry, Expiry: expiry, Salt: b.draw.Uint32()},
			MaxFee: 1, Operations: []chain.Operation{a.operation},
		})
		for range len(chain.Signature{}) / 8 {
			tx = binary.BigEndian.AppendUint64(tx, b.draw.Uint64())
		}
		body.Txs = append(body.Txs, tx)
	}
	return body
}

// A wireCost is a sum over transactions.
type wireCost struct {
	txs, plain, sent   int
	encoding, decoding time.Duration
}

func (c *wireCost) send(t testing.TB, txs [][]byte, finder compact.Finder, past compact.Past) {
	for _, count := range partTxs {
		part := txs[:count]
		txs = txs[count:]
		started := time.Now()
		list := compact.Encode(part, finder)
		encoded := time.Now()
		got, err := compact.Decode(list, past)
		c.encoding, c.decoding = c.encoding+encoded.Sub(started), c.decoding+time.Since(encoded)
		require.NoError(t, err)
		require.Equal(t, part, got)
		c.txs, c.plain, c.sent = c.txs+count, c.plain+len(codec.Encode(&part)), c.sent+len(list)
	}
}

// costOnWire sends some blocks, after so many that fill the history.
func costOnWire(t testing.TB, b *blocks, before, sent int) (alone, withHistory wireCost) {
	history, index := compact.HistoryAt(0), compact.NewIndex()
	for i := range before + sent {
		body := b.next()
		if i >= before {
			alone.send(t, body.Txs, nil, nil)
			withHistory.send(t, body.Txs, index.Read(history).In(history), history)
		}
		history = history.With(body.Encode())
	}
	return alone, withHistory
}

func TestAPaymentOfTheLoadTakesUnder90BytesOnTheWire(t *testing.T) {
	_, cost := costOnWire(t, newBlocks("payments", testAccounts(1_000_000), false), 30, 2)
	require.Greater(t, cost.plain, 142*cost.txs)
	require.Less(t, cost.sent, 90*cost.txs)
}

func (c *wireCost) report(b *testing.B, name string) {
	txs := float64(c.txs)
	b.ReportMetric(float64(c.sent)/txs, name+"-B")
	b.ReportMetric(float64(c.encoding)/txs, name+"-encode-ns")
	b.ReportMetric(float64(c.decoding)/txs, name+"-decode-ns")
}

// BenchmarkWire gives a transaction's bytes and times on the wire, among a million accounts. One node
// leads every block but the first 32, and the time to encode includes its index.
func BenchmarkWire(b *testing.B) {
	accounts := testAccounts(1_000_000)
	for _, even := range []bool{false, true} {
		for _, application := range []string{payments.Application.Name, items.Application.Name, lending.Application.Name, provider.Application.Name} {
			b.Run(fmt.Sprintf("%s/even=%t", application, even), func(b *testing.B) {
				for b.Loop() {
					alone, withHistory := costOnWire(b, newBlocks(application, accounts, even), 32, 60)
					b.ReportMetric(float64(alone.plain)/float64(alone.txs), "plain-B")
					alone.report(b, "alone")
					withHistory.report(b, "history")
				}
			})
		}
	}
}
