package sim

import (
	"time"

	"harbor/internal/engine/trace"
)

// What things cost one core of a live node. journal/simulated-costs.md derives each figure.
const (
	txSignatureCost   = 13_500 * time.Nanosecond
	voteSignatureCost = 13_500 * time.Nanosecond
	// batchCost is what a lone signature takes beyond one in a batch.
	batchCost = 25 * time.Microsecond
	parseCost = 1_900 * time.Nanosecond
	// runCost has execution, the Merkle update, the replay guard, results, allocation, the logs and snapshots.
	runCost = 18_650 * time.Nanosecond
	// entryCost is what the API spends on a transaction that a client hands in.
	entryCost = 90 * time.Microsecond
	// A message costs these at each end, in the kernel, TLS, hashing and wake-ups.
	messageCost = 35 * time.Microsecond
	byteCost    = 36 * time.Nanosecond
	callCost    = 2 * time.Microsecond
	// flushWait holds up its caller, but takes no core.
	flushWait = time.Millisecond

	paymentBytes = 143
	// fullSize is the number of validators that a run with costs stands for.
	fullSize = 150
)

// costs make a small network pay what a full one would.
type costs struct {
	// scale is how many real transactions a simulated one stands for.
	scale      int
	validators int
	cores      int
	// uplinkMbit is what all of a validator's nodes can send together, each second.
	uplinkMbit int
}

// perPeer raises a cost that a node pays for each of its peers.
func (c *costs) perPeer(cost time.Duration) time.Duration {
	return cost * fullSize / time.Duration(c.validators)
}

func (c *costs) ofWork(work *trace.Work) time.Duration {
	txs := time.Duration(work.TxSignatures.Load())*txSignatureCost +
		time.Duration(work.TxsParsed.Load())*parseCost + time.Duration(work.TxsRun.Load())*runCost
	return time.Duration(c.scale)*txs + c.perPeer(time.Duration(work.VoteSignatures.Load())*voteSignatureCost) +
		time.Duration(work.SignatureBatches.Load())*batchCost
}

func (c *costs) ofMessage(bytes int) time.Duration {
	return c.perPeer(messageCost) + time.Duration(bytes)*byteCost
}

// ofEntry is lowered, since a full network has more nodes to share the clients.
func (c *costs) ofEntry(txs int) time.Duration {
	return entryCost * time.Duration(txs*c.scale*c.validators) / fullSize
}

func (c *costs) onUplink(bytes int) time.Duration {
	return 8 * time.Microsecond * time.Duration(bytes) / time.Duration(c.uplinkMbit)
}
