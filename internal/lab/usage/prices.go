package usage

import (
	"crypto/sha256"
	"math"
	"syscall"
	"time"

	"harbor/chain"
)

// Prices are the processor time of the arithmetic that no validator can avoid, on one machine.
type Prices struct {
	// SignatureMicros is for one of a large batch with different keys.
	SignatureMicros float64 `json:"signature_us"`
	// HashMicros is for one round of SHA-256.
	HashMicros float64 `json:"hash_round_us"`
}

// HashRounds is about the least for a payment: 3 for its id, 1 for its sender, 2 for the body, 4 for its result and its
// place in their tree, and 6 for two balances of a state whose upper branches are shared by a large block.
const HashRounds = 16

// FloorMicros is the least that a payment can cost.
func (p Prices) FloorMicros() float64 { return p.SignatureMicros + HashRounds*p.HashMicros }

// MeasurePrices takes about a tenth of a second, in which the process should do nothing else.
func MeasurePrices() (Prices, error) {
	const batch, rounds = 1024, 1 << 15
	txs := make([]*chain.Tx, batch)
	for i := range txs {
		var err error
		if txs[i], err = chain.SignTx(chain.Hash{}, chain.NewPrivateKey(), chain.TxBody{Operations: []chain.Operation{{Kind: "pay"}}}); err != nil {
			return Prices{}, err
		}
	}
	message := make([]byte, rounds*sha256.BlockSize)
	return Prices{leastMicros(func() { chain.VerifyTxs(txs) }) / batch, leastMicros(func() { sha256.Sum256(message) }) / rounds}, nil
}

func leastMicros(work func()) float64 {
	least := time.Duration(math.MaxInt64)
	for range 7 {
		before := OwnProcessorTime()
		work()
		least = min(least, OwnProcessorTime()-before)
	}
	return float64(least) / float64(time.Microsecond)
}

// OwnProcessorTime is what this process has used so far.
func OwnProcessorTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // It fails only for another argument.
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}
