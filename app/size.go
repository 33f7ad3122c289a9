package app

import (
	"bytes"

	"harbor/chain"
)

// EntryOverhead is what an entry of the state costs in memory besides its key and value, roughly.
const EntryOverhead = 64

// EntrySize is how many bytes an entry counts for in the size of a ledger's state. A value counts as
// at least the longest amount, so that no change of a balance is growth.
func EntrySize(keyBytes, valueBytes int) int64 {
	return int64(EntryOverhead + keyBytes + max(valueBytes, 8))
}

// From version 7 of the rules the records of transfers do not count in that size. Other ledgers decide how many there
// are, nobody pays for them, and none can be refused. If they counted, they would take the room of a ledger's own users.
// Each has a bound of its own, which journal/tabs-for-neighbours.md lists.
var (
	bankRecords = prefixesOf(BankNamespace,
		"out", "withheld", "load", "refused", "newest", "highest", "had", "banned", tabName, "tabs", "unlisted", "ahead-until")
	// providerBooks are those of package transfer. On a consumer that namespace is the application's.
	providerBooks = prefixesOf(Namespace,
		"link", "q", "withheld", "queued", "queued-from", "returning", "early", "early-from",
		"stock", "taken", "taken-from", "allowed", "heeding", "ahead", "ahead-lines", "ahead-next")
)

func prefixesOf(namespace string, collections ...string) map[string]bool {
	prefixes := map[string]bool{}
	for _, name := range collections {
		prefixes[namespace+name+"/"] = true
	}
	return prefixes
}

// isCounted leaves out the copy of a confirmed transfer under all rules: it stays for as long as the ledger is idle,
// and the exit bounds how many there are.
func isCounted(at *Moment, key []byte) bool {
	if bytes.HasPrefix(key, []byte(balancePrefix)) {
		return true
	}
	collection := collectionOf(key)
	if string(collection) == BankNamespace+retainedName+"/" {
		return false
	}
	isRecord := bankRecords[string(collection)] || at.Ledger == chain.ProviderID && providerBooks[string(collection)]
	return !isRecord || at.Rules < chain.WideRules
}

// collectionOf returns a key's namespace and the name of its collection, with the slashes that end them.
func collectionOf(key []byte) []byte {
	name := bytes.IndexByte(key, '/') + 1
	return key[:name+bytes.IndexByte(key[name:], '/')+1]
}

// CountedSize returns what an entry adds to the size of a state. It is for programs that run applications.
func CountedSize(at Moment, key, value []byte) int64 {
	switch {
	case isCounted(&at, key):
		return EntrySize(len(key), len(value))
	case string(collectionOf(key)) == BankNamespace+tabName+"/":
		return -sizeOfFreeBans(value)
	}
	return 0
}

// DiscountRecords takes the records of transfers out of the size, in the block that moves to version 7 of the rules.
func (r *Run) DiscountRecords(at Moment) {
	v, before := NewUnmeteredView(r.store, Namespace, at), at
	before.Rules--
	for _, prefixes := range []map[string]bool{bankRecords, providerBooks} {
		for prefix := range prefixes {
			if isCounted(&at, []byte(prefix)) {
				continue
			}
			for key, value := range v.scan([]byte(prefix), []byte(prefix)) {
				r.growth += CountedSize(at, key, value) - CountedSize(before, key, value)
			}
		}
	}
}

// Growth returns by how many bytes the run has changed the size of the state so far.
func (r *Run) Growth() int64 { return r.growth }
