package chain

import (
	"errors"
	"sync"
	"sync/atomic"

	"harbor/internal/lanes"
	narrow "harbor/internal/lanes/avx2/edwards"
	"harbor/internal/lanes/edwards"
)

// VectorSignaturesOff returns the reason why this process checks batches of signatures with the library's
// arithmetic, or nil if it checks them in vector lanes, which is several times as fast. The verdicts are the same.
func VectorSignaturesOff() error {
	if lanesErred.Load() {
		return errLanesErred
	}
	return lanesInUse().start()
}

// lanesErred is set for good once the vector code refuses a batch in which the library finds nothing
// wrong. Arithmetic that errs one way cannot be trusted not to err the other.
var lanesErred atomic.Bool

var errLanesErred = errors.New("the vector code refused signatures that the library accepts")

// A width is the vector code for one number of lanes.
type width struct {
	start            func() error
	holds, votesHold equation
}

var (
	preparedKeys = keyCache[edwards.Prepared]{prepare: edwards.Prepare}
	eightLanes   = widthOf(edwards.Start, edwards.Holds, &preparedKeys)
	fourLanes    = widthOf(narrow.Start, narrow.Holds, &keyCache[narrow.Prepared]{prepare: narrow.Prepare})
)

// lanesInUse goes by the processor alone. If the wider code fails its self-test, the narrower is not trusted either.
var lanesInUse = sync.OnceValue(func() *width {
	if lanes.Unusable(8) == nil {
		return &eightLanes
	}
	return &fourLanes
})

func widthOf[Key any, InLanes ~struct {
	Key, Digest [32]byte
	Signature   [64]byte
	Prepared    *Key
}](start func() error, holds func(int, func(int) InLanes) bool, keys *keyCache[Key]) width {
	with := func(prepared func(PublicKey) *Key) equation {
		return func(all []Signed) bool {
			return holds(len(all), func(i int) InLanes {
				return InLanes{Key: all[i].Key, Digest: all[i].Digest, Signature: all[i].Signature, Prepared: prepared(all[i].Key)}
			})
		}
	}
	return width{start, with(func(PublicKey) *Key { return nil }), with(keys.get)}
}

func holdsInLanes(all []Signed) bool     { return lanesInUse().holds(all) }
func votesHoldInLanes(all []Signed) bool { return lanesInUse().votesHold(all) }
