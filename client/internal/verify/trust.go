package verify

import (
	"context"
	"errors"
	"fmt"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client/internal/nodes"
	"harbor/light"
)

var errNeedsProvider = errors.New("the validator set has moved too far to verify without the provider")

// A Header is a verified header, with its certificate and the set that signed it. It is shared, and
// must not be changed.
type Header struct {
	chain.CertifiedHeader
	Signers *chain.Set `json:"signers"`
}

// knownSet returns the set of a hash, if the client has met it. That says nothing of trust.
func (w *Network) knownSet(hash chain.Hash) (*chain.Set, bool) {
	if checkpoint, _ := w.Memory.Checkpoint(); checkpoint.Set.Hash() == hash {
		return checkpoint.Set, true
	}
	return w.sets.Get(hash)
}

// fetchSet returns the set of a hash, which n says signs that height.
func (w *Network) fetchSet(ctx context.Context, n *nodes.Node, hash chain.Hash, height uint64) (*chain.Set, error) {
	if set, known := w.knownSet(hash); known {
		return set, nil
	}
	response, err := n.Service().GetValidators(ctx, &harborv1.GetValidatorsRequest{Height: height})
	if err != nil {
		return nil, err
	}
	set, err := api.ParseSet(response.Validators)
	if err != nil || set.Hash() != hash {
		return nil, fmt.Errorf("it sent a false validator set for height %d", height)
	}
	w.sets.Add(hash, set)
	return set, nil
}

// Believe verifies a header that n sent.
func (l *Ledger) Believe(ctx context.Context, n *nodes.Node, message *harborv1.CertifiedHeader) (*Header, error) {
	certified, err := l.parseHeader(message)
	if err != nil {
		return nil, err
	}
	return l.believeParsed(ctx, n, certified)
}

func (l *Ledger) believeParsed(ctx context.Context, n *nodes.Node, certified *chain.CertifiedHeader) (*Header, error) {
	signers, err := l.network.fetchSet(ctx, n, certified.Header.Signers, certified.Header.Height)
	if err != nil {
		return nil, err
	}
	return l.Verify(ctx, certified, signers)
}

func (l *Ledger) parseHeader(message *harborv1.CertifiedHeader) (*chain.CertifiedHeader, error) {
	certified, err := api.ParseCertifiedHeader(message)
	if err != nil {
		return nil, fmt.Errorf("it sent a malformed header: %w", err)
	}
	if certified.Header.Domain != l.Pool.Domain {
		return nil, nodes.ErrOtherLedger
	}
	return certified, nil
}

// Verify proves that a header is final on this ledger. Each header is verified once, so the result
// may hold another certificate than the one given.
func (l *Ledger) Verify(ctx context.Context, certified *chain.CertifiedHeader, signers *chain.Set) (*Header, error) {
	if certified.Header.Domain != l.Pool.Domain {
		return nil, errors.New("the header belongs to another ledger or network")
	}
	// No fetch happens under the lock, or a false header could hold up the true ones.
	l.seen.verifying.Lock()
	header, known := l.network.headers.Get(certified.Header.Hash())
	var err error
	if !known {
		header = &Header{*certified, signers}
		err = l.advance(header, func(uint64) (*chain.CertifiedHeader, *chain.Set, error) { return nil, nil, errNeedsProvider })
	}
	l.seen.verifying.Unlock()
	if errors.Is(err, errNeedsProvider) || errors.Is(err, light.ErrOldSet) {
		err = l.verifyFar(ctx, header)
	}
	if err != nil {
		return nil, fmt.Errorf("header %d does not verify: %w", certified.Header.Height, err)
	}
	l.saw(header)
	if !l.IsProvider() {
		l.network.renewCheckpoint(ctx)
	}
	return header, nil
}

// advance verifies a header and its own certificate, and moves the profile forward to it.
func (l *Ledger) advance(header *Header, provider light.Fetch) error {
	checkpoint, err := l.network.Memory.Checkpoint()
	if err != nil {
		return err
	}
	if checkpoint, err = checkpoint.Advance(l.Pool.Domain.Ledger, &header.CertifiedHeader, header.Signers, provider); err != nil {
		return err
	}
	l.keep(header, checkpoint)
	return nil
}

// keep remembers a header that has been verified.
func (l *Ledger) keep(header *Header, checkpoint light.Checkpoint) {
	l.network.Memory.Learn(l.Pool.Ledger, l.Pool.Slot, &header.Header, checkpoint)
	l.network.headers.Add(header.Header.Hash(), header)
}

// verifyFar is advance with the help of other nodes.
func (l *Ledger) verifyFar(ctx context.Context, header *Header) error {
	err := l.Advance(ctx, header)
	if errors.Is(err, light.ErrOldSet) {
		return l.VerifyOld(ctx, header)
	}
	return err
}

// VerifyOld believes a header for which Advance gave light.ErrOldSet, by its link to a header that is believed, or
// else if its set is still liable. The link goes first, since it needs no provider.
func (l *Ledger) VerifyOld(ctx context.Context, header *Header) error {
	switch hash, unlinked := l.linkedHash(ctx, header.Header.Height); {
	case unlinked != nil:
		if err := l.verifyOldSet(ctx, header); err != nil {
			return fmt.Errorf("%w; and nothing links it to a newer header: %w", err, unlinked)
		}
	case hash != header.Header.Hash():
		return errForged
	}
	l.keep(header, light.Checkpoint{})
	return nil
}

// Advance verifies a header by its own certificate, and follows the provider to its set if need be.
func (l *Ledger) Advance(ctx context.Context, header *Header) error {
	return l.network.withProvider(ctx, func(provider light.Fetch) error { return l.advance(header, provider) })
}

// withProvider runs a proof over the provider's headers. A node can make up a step of the way, so a
// failure is put to a second one.
func (w *Network) withProvider(ctx context.Context, prove func(light.Fetch) error) error {
	err := prove(w.providerHeaders(ctx))
	if err == nil || nodes.IsUnserved(err) || errors.Is(err, light.ErrOldSet) || len(w.Provider.Pool.All()) < 2 {
		return err
	}
	w.Provider.Pool.MoveOn()
	return prove(w.providerHeaders(ctx))
}

func (l *Ledger) saw(header *Header) {
	height := header.Header.Height
	for old := l.seen.height.Load(); old < height && !l.seen.height.CompareAndSwap(old, height); {
		old = l.seen.height.Load()
	}
	if newest := l.seen.newest.Load(); newest == nil || newest.Header.Height < height {
		l.seen.newest.CompareAndSwap(newest, header)
	}
}

// providerHeaders fetches the steps by which package light follows a set that has moved far.
func (w *Network) providerHeaders(ctx context.Context) light.Fetch {
	l := w.Provider
	return func(height uint64) (*chain.CertifiedHeader, *chain.Set, error) {
		header, err := nodes.Ask(ctx, l.Pool, 0, func(ctx context.Context, n *nodes.Node) (*Header, error) {
			certified, err := l.fetchHeader(ctx, n, &harborv1.GetHeaderRequest{Height: height})
			if err != nil {
				return nil, err
			}
			signers, err := w.fetchSet(ctx, n, certified.Header.Signers, height)
			if err != nil {
				return nil, err
			}
			return &Header{*certified, signers}, certified.Verify(l.Pool.Domain, signers)
		})
		if err != nil {
			return nil, nil, err
		}
		return &header.CertifiedHeader, header.Signers, nil
	}
}

// fetchHeader returns a header of the right ledger and height, unverified.
func (l *Ledger) fetchHeader(ctx context.Context, n *nodes.Node, request *harborv1.GetHeaderRequest) (*chain.CertifiedHeader, error) {
	response, err := n.Service().GetHeader(ctx, request)
	if err != nil {
		return nil, err
	}
	certified, err := l.parseHeader(response.Block)
	if err == nil && request.Height != 0 && certified.Header.Height != request.Height {
		return nil, fmt.Errorf("it sent header %d in place of %d", certified.Header.Height, request.Height)
	}
	return certified, err
}
