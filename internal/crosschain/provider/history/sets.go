package history

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"

	"harbor/app"
	"harbor/chain"
	"harbor/codec"
	"harbor/light"
)

// ErrTooOld refuses what needs a set from below the horizon, whose stake may have been paid.
var ErrTooOld = errors.New("too old")

// cachedSets bounds a Sets, at about 30 KB each.
const cachedSets = 64

// Sets rebuilds past sets from the log, and keeps some, so that a flood of evidence about a few
// heights is turned away cheaply. Its zero value is ready, and any goroutine may use it.
type Sets struct {
	mutex sync.Mutex
	// An update commits to the whole log before it, so a set that is filed under one is right for
	// every state that holds it. No block that is thrown away can leave a wrong answer here.
	byUpdate map[cacheKey]*chain.Set
}

type cacheKey struct{ network, update chain.Hash }

// After returns the set that was made from the stake after a provider block before v's own.
func After(v *app.View, height uint64) (*chain.Set, error) {
	length, err := logLengthAfter(v, height)
	if err != nil {
		return nil, err
	}
	return replay(v, length)
}

func logLengthAfter(v *app.View, height uint64) (uint64, error) {
	if first := Horizon(v); height < first {
		return 0, fmt.Errorf("%w: provider height %d is below the horizon, %d", ErrTooOld, height, first)
	}
	if height >= v.Height {
		return 0, fmt.Errorf("provider height %d is not in the past", height)
	}
	return At(v, height).Updates, nil
}

// After is the function After with a cache. What it reads differs from node to node, so it is only for a view that is not metered.
func (s *Sets) After(v *app.View, height uint64) (*chain.Set, error) {
	length, err := logLengthAfter(v, height)
	if err != nil {
		return nil, err
	}
	newest, _ := updates.Get(v, length)
	key := cacheKey{v.Network, sha256.Sum256(newest)}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if set, cached := s.byUpdate[key]; cached {
		return set, nil
	}
	set, err := replay(v, length)
	if err != nil {
		return nil, err
	}
	if s.byUpdate == nil || len(s.byUpdate) == cachedSets {
		s.byUpdate = make(map[cacheKey]*chain.Set)
	}
	s.byUpdate[key] = set
	return set, nil
}

// Newest returns the set after the whole log.
func Newest(s app.State) (*chain.Set, error) { return replay(s, LogEnd(s).Length) }

func replay(s app.State, length uint64) (*chain.Set, error) {
	start := checkpointBefore(length)
	checkpoint, _ := checkpoints.Get(s, start)
	set, err := chain.DecodeSet(checkpoint)
	if err != nil {
		return nil, err
	}
	since := make([]chain.Update, length-start)
	for i := range since {
		entry, _ := updates.Get(s, start+1+uint64(i))
		if err := codec.DecodeInto(entry, &since[i]); err != nil {
			return nil, err
		}
	}
	return light.Apply(set, since...)
}
