package sim

import (
	"time"

	"harbor/internal/engine/trace"
)

// What things cost one core of a live node. journal/simulated-costs.md derives each figure.
const (
	txSignatureCost   = 6 * time.Microsecond
	voteSignatureCost = 6 * time.Microsecond
	// batchCost is what a lone signature takes beyond one in a batch.
	batchCost = 25 * time.Microsecond
	parseCost = time.Microsecond
	// runCost has execution, the Merkle update, the replay guard, results, allocation, the logs and snapshots.
	runCost = 9 * time.Microsecond
	// entryCost is what the API spends on a transaction that a client hands in, and refusalCost on one that
	// is turned away or known.
	entryCost   = 20 * time.Microsecond
	refusalCost = 2 * time.Microsecond
	// A message costs these at each end, in the kernel, TLS, hashing and wake-ups. Within one machine,
	// bytes need no packets.
	messageCost   = 35 * time.Microsecond
	byteCost      = 36 * time.Nanosecond
	localByteCost = 8 * time.Nanosecond
	callCost      = 2 * time.Microsecond
	// A flush holds up its caller for flushWait, but takes no core. A disk does parallelFlushes at a
	// time, and counts each as flushOperations.
	flushWait       = time.Millisecond
	parallelFlushes = 16
	flushOperations = 3

	paymentBytes = 143
	// fullSize is the number of validators that a run with costs stands for, unless it is a small one.
	fullSize = 150
)

// costs make a small network pay what a full one would.
type costs struct {
	// scale is how many real transactions a simulated one stands for, and standsFor how many validators all do.
	scale, validators, standsFor int
	// A machine has hostCores, of which its nodes may use cores.
	cores, hostCores int
	// oneMachine means that all validators share it.
	oneMachine bool
	// uplinkMbit is what all of a validator's nodes can send together, each second.
	uplinkMbit int
	message    time.Duration
}

// perPeer raises a cost that a node pays for each of its peers.
func (c *costs) perPeer(cost time.Duration) time.Duration {
	return cost * time.Duration(c.standsFor) / time.Duration(c.validators)
}

func (c *costs) ofWork(work *trace.Work) time.Duration {
	txs := time.Duration(work.TxSignatures.Load())*txSignatureCost +
		time.Duration(work.TxsParsed.Load())*parseCost + time.Duration(work.TxsRun.Load())*runCost
	return time.Duration(c.scale)*txs + c.perPeer(time.Duration(work.VoteSignatures.Load())*voteSignatureCost) +
		time.Duration(work.SignatureBatches.Load())*batchCost
}

func (c *costs) ofBytes(bytes int) time.Duration {
	if c.oneMachine {
		return time.Duration(bytes) * localByteCost
	}
	return time.Duration(bytes) * byteCost
}

func (c *costs) ofMessage(bytes int) time.Duration { return c.perPeer(c.message) + c.ofBytes(bytes) }

// ofPayment is what a validator must spend on one real payment. It receives it and passes it on, with spare shards.
func (c *costs) ofPayment() time.Duration {
	return txSignatureCost + parseCost + runCost + c.ofBytes(3*paymentBytes)
}

// capacity is the real payments a second that would fill a validator's cores.
func (c *costs) capacity() float64 {
	cores := float64(c.cores)
	if c.oneMachine {
		cores /= float64(c.validators)
	}
	return cores / c.ofPayment().Seconds()
}

// ofEntry is lowered, since a full network has more nodes to share the clients.
func (c *costs) ofEntry(txs, taken int) time.Duration {
	cost := entryCost*time.Duration(taken) + refusalCost*time.Duration(txs-taken)
	return cost * time.Duration(c.scale*c.validators) / time.Duration(c.standsFor)
}

func (c *costs) onUplink(bytes int) time.Duration {
	return 8 * time.Microsecond * time.Duration(bytes) / time.Duration(c.uplinkMbit)
}
