package chain

// The limits of a block under the newest rules, which no earlier rules exceed.
const (
	MaxBlockTxs     = 393_216
	MaxBlockTxBytes = 60 << 20
	// Deliveries have room of their own, which no flood of transactions can take.
	MaxBlockDeliveries    = 64
	MaxBlockDeliveryBytes = 2 << 20
	// MaxBodyBytes adds the attendance and every length prefix.
	MaxBodyBytes = MaxBlockTxBytes + MaxBlockDeliveryBytes + 2*MaxBlockTxs + 192<<10
	// MaxResultsBytes bounds a block's results together. It adds those of the transaction that fills the
	// block, and the block's own.
	MaxResultsBytes = mostGrowth*baseResultBytes + 10<<20
)

// From rules version 2, room for work and results grows with the bytes of transactions: by growth times its base
// for each growthBytes. Leaders size blocks by their bytes, and under a flat limit that fits the most payments a
// few hundred small transactions could keep every validator busy for seconds.
const (
	baseWork, baseResultBytes = 600_000, 6 << 20
	growth, growthBytes       = 3, 20 << 20
	mostGrowth                = 1 + growth*MaxBlockTxBytes/growthBytes
)

// limitsOf returns the most transactions that a block holds under a version of the rules, and their most bytes.
func limitsOf(rules uint32) (txs, bytes int) {
	switch {
	case rules < AssetRules:
		return 32_768, 5 << 20
	case rules < WideRules:
		return 131_072, 20 << 20
	default:
		return MaxBlockTxs, MaxBlockTxBytes
	}
}

// MostTxBytes returns the most bytes of transactions that a block holds under a version of the rules.
func MostTxBytes(rules uint32) int {
	_, bytes := limitsOf(rules)
	return bytes
}

// From ProvenRules on, a block on a large state also has a limit on the different keys that its application touches, since
// each may take a read of the disk, of about 0.1 ms. A payment's bytes make room for four keys, and it needs two.
const baseKeys, txBytesPerKey = 16_000, 32

// LargeStateBytes is the size of state from which keys are counted. A node holds all of a smaller one in memory.
const LargeStateBytes = 128 << 20

// BlockUse is how much of a block its transactions have taken so far.
type BlockUse struct {
	Txs, TxBytes, ResultBytes int
	Work                      uint64
	// Keys is 0 unless they are counted.
	Keys int
	// MostWork, if set, is a lower limit on Work than the usual one.
	MostWork uint64
	// MostGrownWork is how far TxBytes may raise either limit, at moduleWorkPerByte.
	MostGrownWork uint64
}

// MostModuleWork limits a turn of a ledger that runs a module, from GuardedRules on. A hostile module can make a unit of
// work last 2.5 µs, so this is three quarters of the interval, and a slower validator has the rest to keep up in.
func MostModuleWork(interval Duration) uint64 { return 300_000 * uint64(interval) / uint64(Second) }

// MostKeys returns the number of keys at which the block is full.
func (u *BlockUse) MostKeys() int { return baseKeys + u.TxBytes/txBytesPerKey }

// HasRoom reports whether the block may take one more transaction, of so many bytes, under a version of the rules.
func (u *BlockUse) HasRoom(rules uint32, txBytes int) bool {
	if mostTxs, mostBytes := limitsOf(rules); u.Txs >= mostTxs || u.TxBytes+txBytes > mostBytes {
		return false
	}
	if rules < AssetRules {
		return u.Work < baseWork && u.ResultBytes < baseResultBytes
	}
	return u.Keys < u.MostKeys() && u.hasWorkLeft() && uint64(u.ResultBytes) < u.grown(baseResultBytes)
}

// moduleWorkPerByte gives a payment about 260 units. At a second's interval it adds nothing to a turn of under 150 KB.
const moduleWorkPerByte = 2

func (u *BlockUse) hasWorkLeft() bool {
	return u.Work < u.grown(baseWork) && (u.MostWork == 0 || u.Work < u.MostWork) ||
		u.Work < min(moduleWorkPerByte*uint64(u.TxBytes), u.MostGrownWork)
}

func (u *BlockUse) grown(base uint64) uint64 {
	return base + growth*base*uint64(u.TxBytes)/growthBytes
}
