package client

import (
	"cmp"
	"context"
	"errors"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client/internal/nodes"
)

// A Status is what one node says of itself and its ledger. None of it is proven.
type Status struct {
	// URL is the node that answered, with any password hidden.
	URL string
	// State is one of api.StateRunning and the others.
	State    string
	Height   uint64
	Time     chain.Time
	Terms    chain.Terms
	Settings chain.Settings
	// LeaseEnd is zero on the provider, and RetireAt on a ledger that is not retiring.
	LeaseEnd, RetireAt chain.Time
	// ProviderHeight is the P of the next block's signers.
	ProviderHeight uint64
	MaturedThrough uint64
	// Updates is how many a consumer has applied, or the provider has made.
	Updates uint64
	// Rules is the version of Harbor's own rules that is in force.
	Rules uint32
	// StateBytes is the size of the state, and StateLimit its limit. That is 0 under the first rules.
	// StatePrice is that of chain.StateTerms.
	StateBytes, StateLimit, StatePrice uint64
	Node                               *harborv1.NodeStatus
}

// MaxFee returns a Draft.MaxFee that covers the fee and the price of the state that the operations
// are likely to add: 4 KiB for each, and 32 times their own bytes. One address of 20 bytes may open an
// account and get an item with its index. Only what is really added is charged.
func (s *Status) MaxFee(operations []chain.Operation) uint64 {
	var growth uint64
	for _, operation := range operations {
		growth += 4*chain.PricedBytes + 32*uint64(len(operation.Body))
	}
	return min(min(s.Terms.Fee, chain.MaxAmount)+growth/chain.PricedBytes*min(s.StatePrice, chain.MaxStatePrice), chain.MaxAmount)
}

// Status asks a node how the ledger is. If that node sees trouble it asks a few others, since the
// trouble may be the node's own.
func (l *Ledger) Status(ctx context.Context) (*Status, error) {
	if err := l.ready(ctx); err != nil {
		return nil, err
	}
	return nodes.AskFresh(ctx, l.pool, 0, l.askStatus, func(s *Status) (uint64, bool) {
		return s.Height, s.Node.GetCaughtUp() && l.client.verifier.SeemsRecent(s.Time)
	})
}

// PricedStatus is Status for a caller who signs. Its fee and price of state are proven, since a transaction that
// offers too little is never saved. They stay a node's word only if no proof comes within a moment, as before the first block.
func (l *Ledger) PricedStatus(ctx context.Context) (*Status, error) {
	status, err := l.Status(ctx)
	if err != nil {
		return nil, err
	}
	if prices, err := nodes.Briefly(ctx, l.verifier.Prices); err == nil {
		status.Terms.Fee, status.StatePrice = prices.Fee, *cmp.Or(prices.State, &status.StatePrice)
	}
	return status, nil
}

func (l *Ledger) askStatus(ctx context.Context, n *nodes.Node) (*Status, error) {
	m, err := l.pool.Status(ctx, n)
	if err != nil {
		return nil, err
	}
	terms, termsErr := api.ParseTerms(m.Terms)
	settings, settingsErr := api.ParseSettings(m.Settings)
	if termsErr != nil || settingsErr != nil || m.Node == nil || chain.CheckName(m.State) != nil {
		return nil, errors.New("it sent a malformed status")
	}
	l.client.verifier.NoteSettings(&settings)
	return &Status{
		URL: api.ShowURL(n.URL), State: m.State, Height: m.Height, Time: chain.Time(m.TimeMs), Terms: terms, Settings: settings,
		LeaseEnd: chain.Time(m.LeaseEndMs), RetireAt: chain.Time(m.RetireAtMs), ProviderHeight: m.ProviderHeight,
		MaturedThrough: m.MaturedThrough, Updates: m.Updates, Node: m.Node, Rules: max(m.Rules, chain.FirstRules),
		StateBytes: m.StateBytes, StateLimit: m.StateLimitBytes, StatePrice: m.StatePrice,
	}, nil
}
