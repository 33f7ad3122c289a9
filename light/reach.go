package light

import (
	"errors"
	"fmt"

	"harbor/chain"
)

// MaxFetches bounds the headers that one call of Reach asks for.
const MaxFetches = 4096

// A Fetch asks an untrusted source for one ledger's header at a height, and for its signers.
type Fetch func(height uint64) (*chain.CertifiedHeader, *chain.Set, error)

// A foothold is a height and its signers. Header is nil where only the set is known.
type foothold struct {
	height  uint64
	header  *chain.CertifiedHeader
	signers *chain.Set
}

// Reach is Verify for a header at any distance, earlier or later. Trusted is the set that signs
// height from of the same ledger. Where the sets overlap too little, Reach first gains trust in the
// header halfway there. It fetches nothing if Verify would do. It believes the sets on the way, so
// the caller must know that the earlier end is still liable.
func Reach(domain chain.Domain, from uint64, trusted *chain.Set, target *chain.CertifiedHeader, signers *chain.Set, fetch Fetch) error {
	here := foothold{height: from, signers: trusted}
	pending := []foothold{{target.Header.Height, target, signers}}
	for fetches := 0; len(pending) > 0; {
		next := pending[len(pending)-1]
		err := here.vouchFor(domain, next)
		if err == nil {
			here, pending = next, pending[:len(pending)-1]
			continue
		}
		if !errors.Is(err, ErrTooFar) {
			return fmt.Errorf("header %d: %w", next.height, err)
		}
		low, high := min(here.height, next.height), max(here.height, next.height)
		between := low + (high-low)/2
		if high-low <= 1 {
			// Neighbours are tied by hashes, however much the set changed. That takes our own header.
			if here.header != nil || high == low {
				return fmt.Errorf("header %d does not belong with the trusted height %d", next.height, here.height)
			}
			between = here.height
		}
		if fetches++; fetches > MaxFetches {
			return fmt.Errorf("%w, and %d headers in between were not enough; start from a nearer checkpoint", ErrTooFar, MaxFetches)
		}
		step, err := fetch.at(between)
		if err != nil {
			return err
		}
		pending = append(pending, step)
	}
	return nil
}

func (f foothold) vouchFor(domain chain.Domain, next foothold) error {
	if f.header != nil {
		namesSigners := f.header.Header.NextSigners == next.signers.Hash()
		if namesSigners || next.height+1 == f.height && f.header.Header.Parent == next.header.Header.Hash() {
			return next.header.Verify(domain, next.signers)
		}
	}
	return Verify(domain, f.signers, next.header, next.signers)
}

func (fetch Fetch) at(height uint64) (foothold, error) {
	header, signers, err := fetch(height)
	if err != nil {
		return foothold{}, fmt.Errorf("fetching header %d: %w", height, err)
	}
	if header.Header.Height != height {
		return foothold{}, fmt.Errorf("asked for header %d and got %d", height, header.Header.Height)
	}
	return foothold{height, header, signers}, nil
}
