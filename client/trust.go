package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/light"
)

// ErrCheckpointTooOld means that the profile's checkpoint is older than its TrustFor.
var ErrCheckpointTooOld = errors.New("the profile's checkpoint is too old to trust; get a newer one from a source that you trust")

var (
	errOtherLedger   = errors.New("it serves another ledger or network")
	errNeedsProvider = errors.New("the validator set has moved too far to verify without the provider")
)

// A Header is a verified header, with its certificate and the set that signed it. It is shared, and
// must not be changed.
type Header struct {
	chain.CertifiedHeader
	Signers *chain.Set `json:"signers"`
}

func (c *Client) checkpoint() (light.Checkpoint, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.profile.TooOld() {
		return c.profile.Checkpoint, orTheClock(ErrCheckpointTooOld)
	}
	return c.profile.Checkpoint, nil
}

// knownSet returns the set of a hash, if the client has met it. That says nothing of trust.
func (c *Client) knownSet(hash chain.Hash) (*chain.Set, bool) {
	if checkpoint, _ := c.checkpoint(); checkpoint.Set.Hash() == hash {
		return checkpoint.Set, true
	}
	return c.sets.Get(hash)
}

// fetchSet returns the set of a hash, which n says signs that height.
func (c *Client) fetchSet(ctx context.Context, n *node, hash chain.Hash, height uint64) (*chain.Set, error) {
	if set, known := c.knownSet(hash); known {
		return set, nil
	}
	response, err := n.service().GetValidators(ctx, &harborv1.GetValidatorsRequest{Height: height})
	if err != nil {
		return nil, err
	}
	set, err := api.ParseSet(response.Validators)
	if err != nil || set.Hash() != hash {
		return nil, fmt.Errorf("it sent a false validator set for height %d", height)
	}
	c.sets.Add(hash, set)
	return set, nil
}

// believe verifies a header that n sent.
func (l *Ledger) believe(ctx context.Context, n *node, message *harborv1.CertifiedHeader) (*Header, error) {
	certified, err := l.parseHeader(message)
	if err != nil {
		return nil, err
	}
	return l.believeParsed(ctx, n, certified)
}

func (l *Ledger) believeParsed(ctx context.Context, n *node, certified *chain.CertifiedHeader) (*Header, error) {
	signers, err := l.client.fetchSet(ctx, n, certified.Header.Signers, certified.Header.Height)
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
	if certified.Header.Domain != l.domain {
		return nil, errOtherLedger
	}
	return certified, nil
}

// Verify proves that a header is final on this ledger. Each header is verified once, so the result
// may hold another certificate than the one given.
func (l *Ledger) Verify(ctx context.Context, certified *chain.CertifiedHeader, signers *chain.Set) (*Header, error) {
	if certified.Header.Domain != l.domain {
		return nil, errors.New("the header belongs to another ledger or network")
	}
	// No fetch happens under the lock, or a false header could hold up the true ones.
	l.seen.verifying.Lock()
	header, known := l.client.headers.Get(certified.Header.Hash())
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
	l.renewCheckpoint(ctx)
	return header, nil
}

// advance verifies a header and its own certificate, and moves the profile forward to it.
func (l *Ledger) advance(header *Header, provider light.Fetch) error {
	checkpoint, err := l.client.checkpoint()
	if err != nil {
		return err
	}
	if checkpoint, err = checkpoint.Advance(l.domain.Ledger, &header.CertifiedHeader, header.Signers, provider); err != nil {
		return err
	}
	l.keep(header, checkpoint)
	return nil
}

// keep remembers a header that has been verified.
func (l *Ledger) keep(header *Header, checkpoint light.Checkpoint) {
	l.client.update(func(p *Profile) bool {
		before := p.Checkpoint
		p.Checkpoint = before.Merge(checkpoint)
		// A ledger that is still proving its name is not remembered yet.
		return l.name != "" && p.learn(l.name, Known{ID: l.domain.Ledger, Slot: l.slot, Height: header.Header.Height, Time: header.Header.Time}) || p.Checkpoint != before
	})
	l.client.headers.Add(header.Header.Hash(), header)
}

// verifyFar is advance with the help of other nodes. A header of a set that has been replaced is
// believed if that set is still liable, or else by its link to a header that is believed.
func (l *Ledger) verifyFar(ctx context.Context, header *Header) error {
	err := l.advanceFar(ctx, header)
	if !errors.Is(err, light.ErrOldSet) {
		return err
	}
	// The link needs no provider, so one that is slow or down is waited for only if the link fails.
	brief, cancel := context.WithTimeout(ctx, refreshWithin)
	defer cancel()
	if err = l.verifyOldSet(brief, header); err != nil {
		hurried := brief.Err() != nil
		if err = l.verifyLink(ctx, header, err); err != nil && hurried && !errors.Is(err, errForged) {
			err = l.verifyOldSet(ctx, header)
		}
	}
	if err == nil {
		l.keep(header, light.Checkpoint{})
	}
	return err
}

func (l *Ledger) advanceFar(ctx context.Context, header *Header) error {
	return l.client.withProvider(ctx, func(provider light.Fetch) error { return l.advance(header, provider) })
}

// withProvider runs a proof over the provider's headers. A node can make up a step of the way, so a
// failure is put to a second one.
func (c *Client) withProvider(ctx context.Context, prove func(light.Fetch) error) error {
	err := prove(c.providerHeaders(ctx))
	if _, unserved := errors.AsType[*NodeError](err); err == nil || unserved || errors.Is(err, light.ErrOldSet) || len(c.anyProvider.nodes()) < 2 {
		return err
	}
	c.anyProvider.moveOn()
	return prove(c.providerHeaders(ctx))
}

// renewCheckpoint keeps the checkpoint young for a client that reads only a quiet consumer, whose
// headers seldom date it.
func (l *Ledger) renewCheckpoint(ctx context.Context) {
	c := l.client
	c.mu.Lock()
	due := l.domain.Ledger != chain.ProviderID && c.endRenewal == nil && c.profile.isOlderThan(c.profile.TrustFor/2) &&
		chain.DurationOf(time.Since(c.renewedAt)) > min(chain.Minute, c.profile.TrustFor/8)
	if !due {
		c.mu.Unlock()
		return
	}
	renewal, cancel := context.WithTimeout(context.WithoutCancel(ctx), c.options.Patience)
	ended := make(chan struct{})
	c.renewedAt, c.endRenewal = time.Now(), func() { cancel(); <-ended }
	c.mu.Unlock()
	go func() {
		defer close(ended)
		defer cancel()
		_, _ = c.anyProvider.Header(renewal, 0) // It is tried again.
		c.mu.Lock()
		defer c.mu.Unlock()
		c.endRenewal = nil
	}()
	// The checkpoint is still good, so the call waits only briefly, and a slower provider is heard out behind it.
	select {
	case <-ended:
	case <-ctx.Done():
	case <-time.After(refreshWithin):
	}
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
func (c *Client) providerHeaders(ctx context.Context) light.Fetch {
	l := c.anyProvider
	return func(height uint64) (*chain.CertifiedHeader, *chain.Set, error) {
		header, err := ask(ctx, l, 0, func(ctx context.Context, n *node) (*Header, error) {
			certified, err := l.fetchHeader(ctx, n, &harborv1.GetHeaderRequest{Height: height})
			if err != nil {
				return nil, err
			}
			signers, err := c.fetchSet(ctx, n, certified.Header.Signers, height)
			if err != nil {
				return nil, err
			}
			return &Header{*certified, signers}, certified.Verify(l.domain, signers)
		})
		if err != nil {
			return nil, nil, err
		}
		return &header.CertifiedHeader, header.Signers, nil
	}
}

// fetchHeader returns a header of the right ledger and height, unverified.
func (l *Ledger) fetchHeader(ctx context.Context, n *node, request *harborv1.GetHeaderRequest) (*chain.CertifiedHeader, error) {
	response, err := n.service().GetHeader(ctx, request)
	if err != nil {
		return nil, err
	}
	certified, err := l.parseHeader(response.Block)
	if err == nil && request.Height != 0 && certified.Header.Height != request.Height {
		return nil, fmt.Errorf("it sent header %d in place of %d", certified.Header.Height, request.Height)
	}
	return certified, err
}
