package sim

import (
	"math/rand/v2"
	"time"
)

// This file has every price that an exam charges. journal/simulated-costs.md and journal/an-honest-simulator.md derive them.

// What things cost one core of a live node.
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
)

// The kinds of machine that an exam can run on.
const (
	// OwnMachines are alike, and have their cores to themselves.
	OwnMachines = "own"
	// RentedMachines are virtual ones whose hosts take part of their cores, and whose links are tunnels on those cores.
	RentedMachines = "rented"
)

// A profile is what a kind of machine costs beyond the prices above.
type profile struct {
	// tx is added to each transaction that is run, and message to each message at each end.
	tx, message time.Duration
	// offer is what a leader spends on each transaction that is forwarded to it, apart from its signature. It is serial work.
	offer time.Duration
	// slice is how long a job waits for a core if all are taken, since a real scheduler does not share them at once.
	slice time.Duration
	// thefts are the parts of a thread's time that hosts take.
	thefts []theft
}

// A theft is suffered by some part of all machines.
type theft struct{ machines, stolen float64 }

var profiles = map[string]profile{
	OwnMachines: {},
	RentedMachines: {
		tx: 5 * time.Microsecond, message: 20 * time.Microsecond, offer: 6 * time.Microsecond, slice: 12 * time.Millisecond,
		thefts: []theft{{0.03, 0.5}, {0.15, 0.25}, {0.82, 0.07}},
	},
}

// drawTheft returns the part of its time that one machine loses.
func (p profile) drawTheft(rng *rand.Rand) float64 {
	if p.thefts == nil {
		return 0
	}
	point := rng.Float64()
	for _, t := range p.thefts {
		if point -= t.machines; point < 0 {
			return t.stolen
		}
	}
	return 0
}
