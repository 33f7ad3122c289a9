package figures

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"harbor/chain"
)

// Endless is the wait of a transaction that was never saved. JSON has no infinity, and null would
// read as zero in many languages, so it is the largest number that JSON holds exactly.
const Endless = chain.MaxAmount

// precisionBits gives each doubling of the wait 128 buckets, so a bucket is under 1% wide.
const precisionBits = 8

// A Bucket counts the waits that round up to UpToMs.
type Bucket struct {
	UpToMs uint64
	Count  uint64
}

// A Histogram is a set of waits, as buckets in rising order. Its quantiles never read too low.
type Histogram struct {
	Buckets []Bucket `max:"8192"`
	MaxMs   uint64
}

// Add counts one wait, which may be Endless.
func (h *Histogram) Add(waitMs uint64) { h.AddMany(waitMs, 1) }

// AddMany counts equal waits.
func (h *Histogram) AddMany(waitMs, count uint64) {
	waitMs = min(waitMs, Endless)
	dropped := max(bits.Len64(waitMs)-precisionBits, 0)
	h.count(Bucket{UpToMs: waitMs | (1<<dropped - 1), Count: count})
	h.MaxMs = max(h.MaxMs, waitMs)
}

// Merge adds all of other's waits.
func (h *Histogram) Merge(other *Histogram) {
	for _, bucket := range other.Buckets {
		h.count(bucket)
	}
	h.MaxMs = max(h.MaxMs, other.MaxMs)
}

func (h *Histogram) count(bucket Bucket) {
	i, found := slices.BinarySearchFunc(h.Buckets, bucket.UpToMs, func(b Bucket, upTo uint64) int {
		return cmp.Compare(b.UpToMs, upTo)
	})
	if found {
		h.Buckets[i].Count += bucket.Count
	} else {
		h.Buckets = slices.Insert(h.Buckets, i, bucket)
	}
}

// Count returns how many waits there are, and how many of them ended.
func (h *Histogram) Count() (all, ended uint64) {
	for _, bucket := range h.Buckets {
		if all += bucket.Count; bucket.UpToMs < Endless {
			ended += bucket.Count
		}
	}
	return all, ended
}

// Quantile returns the least wait that a share q of the waits do not exceed, or 0 if there are none.
func (h *Histogram) Quantile(q float64) uint64 {
	all, _ := h.Count()
	rank, seen := uint64(math.Ceil(q*float64(all))), uint64(0)
	for _, bucket := range h.Buckets {
		if seen += bucket.Count; seen >= rank {
			return min(bucket.UpToMs, h.MaxMs)
		}
	}
	return 0
}

// Quantile returns the least of some sorted values that a share q of them do not exceed, or zero if there are none.
func Quantile[T cmp.Ordered](sorted []T, q float64) (value T) {
	if len(sorted) == 0 {
		return value
	}
	return sorted[max(int(math.Ceil(q*float64(len(sorted)))), 1)-1]
}
