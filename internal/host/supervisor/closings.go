package supervisor

import (
	"context"
	"errors"
	"slices"
	"sync"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/ending"
	"harbor/internal/node"
	"harbor/internal/sleep"
)

// heldClosings are the closings of one block that a host has.
type heldClosings struct {
	// last is nil if the ledger made no block.
	last *chain.Header
	// next would sign the block after it. It is nil if the node is gone.
	next     *chain.Set
	closings []chain.Closing
}

// bringClosings sends the provider this host's closings of a retired ledger, until its last block is settled or ctx ends.
// It goes on after a success, since the node may fetch a later block, and another key counts once the last set is paid.
func (r *retirees) bringClosings(ctx context.Context, genesis *chain.Genesis) {
	log := r.Log.With("ledger", genesis.Name)
	// The first try may come before the node has heard of the retirement.
	for pause := keepEvery / 16; ; pause = min(2*pause, keepEvery) {
		isSettled, err := r.sendClosings(ctx, genesis)
		if err != nil {
			log.Debug("the provider has not taken this validator's closing", "cause", err)
		}
		if isSettled || !sleep.For(ctx, pause) {
			return
		}
	}
}

func (r *retirees) sendClosings(ctx context.Context, genesis *chain.Genesis) (isSettled bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, client.DefaultPatience)
	defer cancel()
	r.provider.askCheckpoint(ctx)
	c, err := r.provider.connect()
	if err != nil {
		return false, err
	}
	defer c.Close()
	heard, err := client.Query(ctx, c.Provider(), provider.EndingQuery, provider.LedgerRequest{ID: genesis.Ledger})
	if err != nil || !heard.Value.Awaited {
		return err == nil, err
	}
	newest, err := c.Provider().Header(ctx, heard.Height)
	present := r.provider.verified.Load()
	if err != nil || present == nil {
		return false, err
	}
	held := r.closingsOf(ctx, genesis)
	news := held.news(genesis, heard.Value.Closers, newest.Header.MaturedThrough, present.Set, present.ProviderHeight)
	failures := make([]error, len(news))
	var sending sync.WaitGroup
	for i := range news {
		sending.Go(func() { failures[i] = sendClosing(ctx, c.Provider(), &news[i]) })
	}
	sending.Wait()
	return false, errors.Join(failures...)
}

func sendClosing(ctx context.Context, to *client.Ledger, closing *provider.Closing) error {
	tx, err := to.Sign(ctx, provider.Courier(closing), client.Draft{Operations: []chain.Operation{provider.Close.With(*closing)}})
	if err == nil {
		_, err = to.Send(ctx, tx)
	}
	return err
}

// closingsOf returns the closings that a ledger's node has signed, or gathered under release 0.3, even if the node has gone since.
func (r *retirees) closingsOf(ctx context.Context, genesis *chain.Genesis) (held heldClosings) {
	err := errNotReady
	if l := r.fleet.ledger(genesis.Ledger); l != nil {
		held, err = l.state().process.closings(ctx)
	}
	if kept, unkept := ReadLastState(r.Home, genesis.Domain); err != nil && unkept == nil && kept.Header.Height > 0 {
		held = heldClosings{last: &kept.Header}
	}
	held.closings = append(held.closings, node.GatheredClosings(r.setups.config.Load().Node(r.Home, genesis).Dir, held.hash(genesis))...)
	return held
}

func (h *heldClosings) hash(genesis *chain.Genesis) chain.Hash {
	if h.last == nil {
		return genesis.Hash()
	}
	return h.last.Hash()
}

// closings asks a node for its status, which makes it close its ledger if it may.
func (p *process) closings(ctx context.Context) (held heldClosings, _ error) {
	if p == nil {
		return held, errNotReady
	}
	status, err := p.api.GetStatus(ctx, &harborv1.GetStatusRequest{})
	if err != nil {
		return held, err
	}
	if status.Height > 0 {
		block, err := p.api.GetHeader(ctx, &harborv1.GetHeaderRequest{Height: status.Height})
		certified, unreadable := api.ParseCertifiedHeader(block.GetBlock())
		if err != nil || unreadable != nil {
			return held, errors.Join(err, unreadable)
		}
		held.last = &certified.Header
	}
	signers, err := p.api.GetValidators(ctx, &harborv1.GetValidatorsRequest{Height: status.Height + 1})
	if err == nil {
		held.next, err = api.ParseSet(signers.Validators)
	}
	for _, shown := range status.Node.GetClosings() {
		var key chain.PublicKey
		if key.UnmarshalText([]byte(shown.Key)) == nil && len(shown.Signature) == len(chain.Signature{}) {
			held.closings = append(held.closings, chain.Closing{Key: key, Signature: chain.Signature(shown.Signature)})
		}
	}
	return held, err
}

// news returns the closings that the provider lacks and may count, given its horizon and its set after a height.
func (h *heldClosings) news(genesis *chain.Genesis, taken []provider.Closer, horizon uint64, present *chain.Set, presentAt uint64) (news []provider.Closing) {
	nextAt := genesis.ProviderHeight
	if h.last != nil {
		nextAt = h.last.NextProviderHeight
	}
	jury, form := ending.Jury{Next: h.next}, provider.Closing{Ledger: genesis.Ledger, Last: h.last}
	if nextAt < horizon {
		// Without a node the old set is not at hand. The provider checks whether it is still the present one.
		if jury.Present = present; jury.Next == nil {
			jury.Next = present
		}
		form.Signers = ending.NewPastSet(jury.Next, present, presentAt)
	}
	hash := h.hash(genesis)
	for _, closing := range h.closings {
		form.Key, form.Signature = closing.Key, closing.Signature
		isKnown := slices.ContainsFunc(taken, func(c provider.Closer) bool { return c.Key == closing.Key && c.Hash == hash }) || slices.Contains(news, form)
		counts := jury.Next == nil
		if !counts {
			_, counts = jury.Member(closing.Key)
		}
		if counts && !isKnown {
			news = append(news, form)
		}
	}
	return news
}
