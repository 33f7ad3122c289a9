package supervisor

import (
	"context"

	"harbor/chain"
	"harbor/internal/host/signingkeys"
)

// KeepKeys has the supervisor write back each signing key that is missing from the home and still needed.
// The caller has seen that no ledger needs the spent ones.
func (c Control) KeepKeys(ctx context.Context, spent ...chain.PublicKey) error {
	return c.order(ctx, "keep-keys", controlRequest{Keys: spent})
}

// MayCloseWithOldKey reports whether the closing of a node from Status may need the key from before a provider height.
func (n *Node) MayCloseWithOldKey(keySince uint64) bool {
	if n.Elsewhere {
		return n.AwaitsEnd && n.Applied() < keySince
	}
	return n.OwesClosing && (n.Report == nil || n.Report.ProviderHeight < keySince)
}

func keyHolders(ledgers []*ledger) (holders []*signingkeys.Holder) {
	for _, l := range ledgers {
		holders = append(holders, l.keys)
	}
	return holders
}

func (l *ledger) keyHolder() *signingkeys.Holder {
	return &signingkeys.Holder{Ledger: l.genesis.Name, IsRunning: func() bool { return l.state().process != nil }, Ask: l.keyUse}
}

func (l *ledger) keyUse(ctx context.Context) (use signingkeys.Use) {
	state, isRetired := l.state(), l.retired.Load() != nil
	report := state.process.ask(ctx)
	if report != nil {
		use = signingkeys.Use{IsKnown: true, WrongKey: report.WrongKey, ProviderHeight: report.ProviderHeight}
	}
	use.IsOver = (isRetired || report != nil && report.Ended) && !report.owesClosing(state, isRetired, l.isSettled())
	return use
}
