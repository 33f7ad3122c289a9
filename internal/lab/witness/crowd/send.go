package crowd

import (
	"context"
	"sync"
	"time"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/lab/witness/record"
)

// lifetime is that of an ordinary transaction: it outlives short faults, and expires in long ones.
const lifetime = 15 * time.Second

// sent is a transaction, and the node that last gave it a final status.
type sent struct {
	*chain.Tx
	status string
	teller *node
}

func operation[T any](kind string, arguments T) chain.Operation {
	return chain.Operation{Kind: kind, Body: codec.Encode(&arguments)}
}

func payment(to chain.PrivateKey, amount uint64) chain.Operation {
	return operation("pay", record.Payment{To: to.Address(), Amount: amount})
}

func (c *client) sign(key chain.PrivateKey, life time.Duration, after *chain.TxID, operations ...chain.Operation) *sent {
	l := c.ledger
	tx, err := chain.SignTx(l.genesis.Network, key, chain.TxBody{
		Ledger: l.genesis.Ledger, MaxFee: l.genesis.Terms.Fee, After: after, Operations: operations,
		Guard: chain.Guard{Expiry: chain.TimeOf(time.Now().Add(life)), Salt: c.rng.Uint32()},
	})
	if err != nil {
		panic(err) // The clients make only well-formed transactions.
	}
	s := &sent{Tx: tx}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sent = append(l.sent, s)
	return s
}

// learn keeps what a node said of a transaction, and reports whether that was final.
func (l *ledger) learn(tx *sent, teller *node, status string, height uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.highest = max(l.highest, height)
	if record.IsFinal(status) {
		tx.status, tx.teller = status, teller
	}
	return record.IsFinal(status)
}

func (l *ledger) known(tx *sent) (status string, teller *node) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return tx.status, tx.teller
}

func (l *ledger) newest() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.highest
}

func (l *ledger) submit(ctx context.Context, n *node, tx *sent) {
	answer := n.call(ctx, "Submit", record.Request{Transactions: [][]byte{tx.Raw}, WaitMS: 2500})
	if answer == nil {
		return
	}
	status := ""
	if len(answer.Expired) > 0 {
		status = record.Expired
	}
	for _, block := range answer.Receipts {
		for _, proven := range block.Results {
			if status = record.Succeeded; proven.Result.Failure != "" {
				status = record.Failed
			}
		}
	}
	l.learn(tx, n, status, answer.Height)
}

func (l *ledger) ask(ctx context.Context, n *node, tx *sent) (final bool) {
	answer := n.call(ctx, "GetTransaction", record.Request{ID: tx.ID})
	return answer != nil && l.learn(tx, n, answer.Status, 0)
}

// send hands the transactions in at once, each to up to three nodes, and a few times more to others
// while it has no outcome. It reports whether the first succeeded.
func (c *client) send(ctx context.Context, txs ...*sent) bool {
	for range 3 {
		var calls sync.WaitGroup
		open := false
		for _, tx := range txs {
			if status, _ := c.ledger.known(tx); status != "" {
				continue
			}
			open = true
			for range 1 + c.rng.IntN(3) {
				n := c.anyNode()
				calls.Go(func() { c.ledger.submit(ctx, n, tx) })
			}
		}
		calls.Wait()
		if !open || !rest(ctx, 100*time.Millisecond) {
			break
		}
	}
	status, _ := c.ledger.known(txs[0])
	return status == record.Succeeded
}
