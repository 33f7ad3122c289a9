package verdict

import (
	"fmt"
	"sort"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/lab/witness/record"
)

// A ledger is the history that one node handed over in the end. Everything else is held against it.
type ledger struct {
	genesis chain.Genesis
	blocks  []*block
	// places says where each id first appears.
	places map[chain.TxID]place
}

type place struct {
	height uint64
	index  int
}

func (p place) before(other place) bool {
	return p.height < other.height || p.height == other.height && p.index < other.index
}

type block struct {
	chain.Header
	bodyHash chain.Hash
	// rules is the version of Harbor's rules that it ran under.
	rules      uint32
	deliveries []chain.Delivery
	txs        []*chain.Tx
	// fullBlocks counts those up to this one that are not quick.
	fullBlocks uint64
	// results has one for each transaction, and last the block's own.
	results []chain.Result
}

func (l *ledger) String() string { return l.genesis.Name }
func (l *ledger) height() uint64 { return uint64(len(l.blocks)) }

// at returns nil outside the history.
func (l *ledger) at(height uint64) *block {
	if height == 0 || height > l.height() {
		return nil
	}
	return l.blocks[height-1]
}

// timeAt takes a height from 0 to the history's last.
func (l *ledger) timeAt(height uint64) chain.Time {
	if height == 0 {
		return l.genesis.Time
	}
	return l.at(height).Time
}

// setAfter names the signers of the block after a height from 0 to the history's last.
func (l *ledger) setAfter(height uint64) chain.Hash {
	if height == 0 {
		return digest("set", &l.genesis.Validators)
	}
	return l.at(height).NextSigners
}

// outcome returns nil if the transaction is in no block.
func (l *ledger) outcome(id chain.TxID) *chain.Result {
	if p, ok := l.places[id]; ok {
		return &l.at(p.height).results[p.index]
	}
	return nil
}

func (l *ledger) append(header chain.Header, body *chain.Body, wire *record.Block) error {
	if len(wire.Results) != len(body.Txs)+1 {
		return fmt.Errorf("block %d has %d transactions and %d results", header.Height, len(body.Txs), len(wire.Results))
	}
	b := &block{Header: header, bodyHash: labelled("body", wire.Body), deliveries: body.Relayed()}
	if b.rules = max(l.genesis.Rules, 1); len(l.blocks) > 0 {
		b.rules = l.blocks[len(l.blocks)-1].rules
	}
	b.rules += body.Moves()
	for index, raw := range body.Txs {
		tx, err := chain.ParseTx(l.genesis.Network, raw)
		if err != nil {
			return fmt.Errorf("block %d: %w", header.Height, err)
		}
		if _, ok := l.places[tx.ID]; !ok {
			l.places[tx.ID] = place{header.Height, index}
		}
		b.txs = append(b.txs, tx)
	}
	for _, raw := range wire.Results {
		result, err := codec.Decode[chain.Result](raw)
		if err != nil {
			return fmt.Errorf("a result of block %d: %w", header.Height, err)
		}
		b.results = append(b.results, result)
	}
	if b.fullBlocks = 1; len(l.blocks) > 0 {
		b.fullBlocks = l.at(l.height()).fullBlocks
	}
	if body.Attendance != nil {
		b.fullBlocks++
	}
	l.blocks = append(l.blocks, b)
	return nil
}

func (b *block) ownEvents() []chain.Event { return b.results[len(b.txs)].Events }

func (b *block) events() (all []chain.Event) {
	for _, result := range b.results {
		all = append(all, result.Events...)
	}
	return all
}

func (b *block) packets() (all []*chain.Packet) {
	for _, delivery := range b.deliveries {
		if delivery.Packet != nil {
			log, _ := delivery.Packet.SplitTransfers()
			all = append(all, log)
		}
	}
	return all
}

func (e *Evidence) provider() *ledger    { return e.ledgers[0] }
func (e *Evidence) consumers() []*ledger { return e.ledgers[1:] }

// A journal gives each key's value after any height. Values are set in order of height.
type journal[K comparable, V any] map[K][]dated[V]

type dated[V any] struct {
	height uint64
	value  V
}

func (j journal[K, V]) set(key K, height uint64, value V) {
	j[key] = append(j[key], dated[V]{height, value})
}

func (j journal[K, V]) at(key K, height uint64) (value V) {
	values := j[key]
	if count := sort.Search(len(values), func(i int) bool { return values[i].height > height }); count > 0 {
		return values[count-1].value
	}
	return value
}

func credit[K comparable](j journal[K, int64], key K, height uint64, amount int64) {
	j.set(key, height, j.at(key, height)+amount)
}
