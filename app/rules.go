package app

import (
	"encoding/binary"

	"harbor/chain"
)

// rulesKey is among the ledger's own records. A state without it is on the first rules. Once a ledger has had quick
// blocks, the count of those below its newest block follows the version. So every proof that shows the rules shows the turn too.
const rulesKey = "l/rules"

// RulesOf returns the version of Harbor's own rules that a state is on. It is for programs that run
// applications, which themselves read View.Rules.
func RulesOf(reader Reader) uint32 {
	if value, found := reader.Get([]byte(rulesKey)); found {
		return binary.BigEndian.Uint32(value)
	}
	return chain.FirstRules
}

// SetRules records the version of Harbor's own rules. It needs the Store itself, which no running
// application has.
func SetRules(store Store, version uint32) {
	if version > chain.FirstRules {
		store.Set([]byte(rulesKey), binary.BigEndian.AppendUint32(nil, version), nil)
	}
}

// QuickBlocksOf returns how many quick blocks came before the block of a state. Its height less that is its Moment.Height.
func QuickBlocksOf(reader Reader) uint64 {
	if value, _ := reader.Get([]byte(rulesKey)); len(value) == 12 {
		return binary.BigEndian.Uint64(value[4:])
	}
	return 0
}

// SetQuickBlocks records that count, beside the version of the rules.
func SetQuickBlocks(store Store, version uint32, count uint64) {
	store.Set([]byte(rulesKey), binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, version), count), nil)
}
