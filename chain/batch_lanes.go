package chain

import (
	"errors"
	"sync/atomic"

	"harbor/internal/lanes/edwards"
)

// VectorSignaturesOff returns the reason why this process checks batches of signatures with the library's
// arithmetic, or nil if it checks them in vector lanes, which is several times as fast. The verdicts are the same.
func VectorSignaturesOff() error {
	if lanesErred.Load() {
		return errLanesErred
	}
	return edwards.Start()
}

// lanesErred is set for good once the vector code refuses a batch in which the library finds nothing
// wrong. Arithmetic that errs one way cannot be trusted not to err the other.
var lanesErred atomic.Bool

var errLanesErred = errors.New("the vector code refused signatures that the library accepts")

func (s *Signed) inLanes(key *edwards.Prepared) edwards.Signed {
	return edwards.Signed{Key: s.Key, Digest: s.Digest, Signature: s.Signature, Prepared: key}
}

func holdsInLanes(all []Signed) bool {
	return edwards.Holds(len(all), func(i int) edwards.Signed { return all[i].inLanes(nil) })
}

var preparedKeys = keyCache[edwards.Prepared]{prepare: edwards.Prepare}

func votesHoldInLanes(all []Signed) bool {
	return edwards.Holds(len(all), func(i int) edwards.Signed { return all[i].inLanes(preparedKeys.get(all[i].Key)) })
}
