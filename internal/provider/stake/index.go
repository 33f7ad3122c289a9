package stake

import (
	"cmp"
	"iter"
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/provider/validators"
)

// Holdings are in order of validator, as a slash needs them. To list one account's, the index says
// which validators have any holder whose address starts with the same two bytes. With a million
// delegations that is about 15 to try, for a fifteenth of the entries of an exact index.
type indexKey struct {
	Prefix [2]byte
	// Group keeps a value small however many validators there are.
	Group uint32
}

type indexCount struct {
	Validator validators.Number
	Holdings  uint32
}

const groupSize = 256

var (
	index   = app.NewMap[indexKey, []indexCount]("i")
	holders = app.NewMap[validators.Number, uint64]("holders")
)

// Holders counts the accounts that have stake with a validator, or had since the horizon.
func Holders(s app.State, validator validators.Number) uint64 {
	count, _ := holders.Get(s, validator)
	return count
}

func (k holdingKey) indexKey() indexKey {
	return indexKey{[2]byte(k.Holder[:2]), uint32(k.Validator) / groupSize}
}

func findCount(s app.State, key holdingKey) (counts []indexCount, at int, found bool) {
	counts, _ = index.Get(s, key.indexKey())
	at, found = slices.BinarySearchFunc(counts, key.Validator, func(c indexCount, n validators.Number) int {
		return cmp.Compare(c.Validator, n)
	})
	return counts, at, found
}

func addToIndex(c *app.Context, key holdingKey) {
	counts, at, found := findCount(c, key)
	if !found {
		counts = slices.Insert(counts, at, indexCount{Validator: key.Validator})
	}
	counts[at].Holdings++
	holders.Set(c, key.Validator, Holders(c, key.Validator)+1)
	index.Set(c, key.indexKey(), counts)
}

func removeFromIndex(c *app.Context, key holdingKey) {
	holders.Set(c, key.Validator, Holders(c, key.Validator)-1)
	counts, at, _ := findCount(c, key)
	if counts[at].Holdings--; counts[at].Holdings == 0 {
		counts = slices.Delete(counts, at, at+1)
	}
	if len(counts) == 0 {
		index.Delete(c, key.indexKey())
	} else {
		index.Set(c, key.indexKey(), counts)
	}
}

// Candidates yields, from first on, every validator that the account has a holding with, and a few
// that it has none with.
func Candidates(s app.State, holder chain.Address, first validators.Number) iter.Seq[validators.Number] {
	return func(yield func(validators.Number) bool) {
		for _, counts := range index.Within(s, holdingKey{first, holder}.indexKey(), 1) {
			for _, count := range counts {
				if count.Validator >= first && !yield(count.Validator) {
					return
				}
			}
		}
	}
}
