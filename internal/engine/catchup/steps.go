package catchup

import (
	"errors"
	"time"

	"harbor/chain"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/blockstore"
	"harbor/light"
)

var errNotYet = errors.New("the header has not come yet")

// steps are the headers fetched to bridge a change of the set.
type steps struct {
	fetched map[uint64]*blockstore.Record
	// progressAt is when the work that they are part of last moved on.
	progressAt time.Duration
}

// fetchSteps asks one source alone, so that a failure is surely its own.
func (s *Sync) fetchSteps(steps *steps, from *source) light.Fetch {
	if steps.fetched == nil {
		steps.fetched = map[uint64]*blockstore.Record{}
	}
	return func(height uint64) (*chain.CertifiedHeader, *chain.Set, error) {
		if steps.fetched[height] == nil {
			got := s.asker.ask(request{block: wire.WantBlock{Height: height, Part: wire.PartSigners}}, is(from))
			if got == nil {
				return nil, nil, errNotYet
			}
			step, err := recordOf(s.config.Domain, got.message.Block)
			if err != nil {
				return nil, nil, err
			}
			steps.fetched[height], steps.progressAt = step, s.asker.now
		}
		return &steps.fetched[height].CertifiedHeader, steps.fetched[height].Signers, nil
	}
}
