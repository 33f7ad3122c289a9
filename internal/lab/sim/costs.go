package sim

import (
	"time"

	"harbor/internal/engine/trace"
)

const (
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
	profile    profile
}

// perPeer raises a cost that a node pays for each of its peers.
func (c *costs) perPeer(cost time.Duration) time.Duration {
	return cost * time.Duration(c.standsFor) / time.Duration(c.validators)
}

func (c *costs) ofWork(work *trace.Work) time.Duration {
	txs := time.Duration(work.TxSignatures.Load())*txSignatureCost +
		time.Duration(work.TxsParsed.Load())*parseCost + time.Duration(work.TxsRun.Load())*(runCost+c.profile.tx)
	return time.Duration(c.scale)*txs + c.perPeer(time.Duration(work.VoteSignatures.Load())*voteSignatureCost) +
		time.Duration(work.SignatureBatches.Load())*batchCost
}

func (c *costs) ofBytes(bytes int) time.Duration {
	if c.oneMachine {
		return time.Duration(bytes) * localByteCost
	}
	return time.Duration(bytes) * byteCost
}

func (c *costs) ofMessage(bytes int) time.Duration {
	return c.perPeer(c.message+c.profile.message) + c.ofBytes(bytes)
}

// ofPayment is what a validator must spend on one real payment. It receives it and passes it on, with spare shards.
func (c *costs) ofPayment() time.Duration {
	return txSignatureCost + parseCost + runCost + c.profile.tx + c.ofBytes(3*paymentBytes)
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
