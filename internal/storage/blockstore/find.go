package blockstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sort"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"harbor/chain"
	"harbor/internal/storage/disk"
)

// A finder looks for transactions. The catalog's mutex guards its cache.
type finder struct {
	*catalog
	// fingerprints are by height, as they are stored.
	fingerprints *simplelru.LRU[uint64, []byte]
	cachedBytes  int
}

func (f *finder) open(c *catalog) {
	f.catalog = c
	// Only a size of zero fails.
	f.fingerprints, _ = simplelru.NewLRU(cachedFingerprints, func(_ uint64, sorted []byte) { f.cachedBytes -= len(sorted) })
}

// Find returns the place of a transaction. Its id tells the span of time in which its block must
// lie, so there is no index of transactions: Find searches the fingerprints of each block of that
// span, and reads results only on a match.
//
// ErrAbsent says that no block up to Last holds the transaction. It speaks for no later block, so
// to call a transaction expired, read the time of Last's header first. If a block that could hold
// the transaction is absent, damaged or pruned, the error is ErrIncomplete.
func (f *finder) Find(id chain.TxID) (height uint64, index uint32, err error) {
	latest := id.Expiry()
	earliest := latest - min(latest, chain.Time(chain.MaxTxLifetime))
	next, err := f.lastUpTo(latest)
	if err != nil {
		return 0, 0, err
	}
	for outcome := ErrAbsent; ; next = height - 1 {
		var e entry
		if height, e, err = f.nearest(next); err != nil {
			return 0, 0, err
		}
		// Any heights that were passed over are later than e, and no earlier block has ended the search.
		if height < next && e.Time < latest {
			outcome = ErrIncomplete
		}
		if height == 0 || e.Time < earliest {
			return 0, 0, outcome
		}
		index, err := f.findIn(height, e, id)
		switch {
		case errors.Is(err, ErrAbsent):
			outcome = ErrIncomplete
		case err != nil:
			return 0, 0, err
		case index >= 0:
			return height, uint32(index), nil
		}
		if e.Time == earliest {
			return 0, 0, outcome
		}
	}
}

// nearest is atOrBelow for callers that do not hold the mutex.
func (f *finder) nearest(height uint64) (uint64, entry, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.closed {
		return 0, entry{}, ErrClosed
	}
	return f.atOrBelow(height)
}

// lastUpTo returns the height above which all blocks are known to be later than a time. Most ids are
// recent, so it steps back from the last block in doubling strides before it bisects.
func (f *finder) lastUpTo(time chain.Time) (uint64, error) {
	low, high := uint64(0), f.Last()
	for stride := uint64(1); low < high; stride = min(2*stride, maxHeight) {
		probe := high + 1 - min(stride, (high-low+1)/2)
		height, e, err := f.nearest(probe)
		switch {
		case err != nil:
			return 0, err
		case e.Time > time:
			high = height - 1
		default:
			low = probe
		}
	}
	return high, nil
}

// findIn returns the index of a transaction in one block, or −1.
func (f *finder) findIn(height uint64, e entry, id chain.TxID) (int, error) {
	if e.Frame.Sizes[partFingerprints] == disk.ChecksumBytes {
		return -1, nil
	}
	sorted, err := f.fingerprintsOf(height)
	if err != nil {
		return -1, err
	}
	wanted, count := fingerprintOf(id), len(sorted)/fingerprintBytes
	at := func(i int) uint32 { return binary.BigEndian.Uint32(sorted[i*fingerprintBytes:]) }
	if i := sort.Search(count, func(i int) bool { return at(i) >= wanted }); i == count || at(i) != wanted {
		return -1, nil
	}
	results, err := f.Results(height)
	if err != nil {
		return -1, err
	}
	return slices.IndexFunc(results[:min(count, len(results))], func(result []byte) bool {
		return bytes.HasPrefix(result, id[:])
	}), nil
}

func (f *finder) fingerprintsOf(height uint64) ([]byte, error) {
	f.mutex.Lock()
	cached, isCached := f.fingerprints.Get(height)
	f.mutex.Unlock()
	if isCached {
		return cached, nil
	}
	fromRecord := func(r *Record) []byte { return appendFingerprints(nil, r.Results[:r.Header.TxCount]) }
	sorted, err := read(f.catalog, f.entryOf, height, fromRecord, (*reading).fingerprints)
	if err != nil {
		return nil, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.fingerprints.Remove(height)
	f.fingerprints.Add(height, sorted)
	for f.cachedBytes += len(sorted); f.cachedBytes > cachedFingerprintBytes; {
		f.fingerprints.RemoveOldest()
	}
	return sorted, nil
}
