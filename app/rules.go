package app

import (
	"encoding/binary"

	"harbor/chain"
)

// rulesKey is among the ledger's own records. A state without it is on the first rules.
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
