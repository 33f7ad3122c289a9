package apptest

import (
	"sync"

	"harbor/app"
	"harbor/chain"
)

// named has every account that Address has given out.
var named sync.Map

// checkKeyless fails the test if the application pays out of an account that is no user's, and that its IsKeyless
// does not name. A real ledger cannot tell that such an account has no key, and would let users pay into it.
func (l *Ledger) checkKeyless(results []Result) {
	l.t.Helper()
	version := l.tree.Pin()
	defer version.Release()
	view, isKeyless := app.NewUnmeteredView(version, app.Namespace, l.moment), l.application.IsKeyless
	for _, result := range results {
		for _, event := range result.Events {
			isPayment := event.Kind == chain.EventTransfer || event.Kind == chain.EventAssetMoved
			if _, isUser := named.Load(event.From); !isPayment || isUser || app.IsHarbors(event.From) {
				continue
			}
			if isKeyless == nil || !isKeyless(view, event.From) {
				l.t.Fatalf("the application pays out of %v, which is no named account; if it has no key, IsKeyless must say so, or users' payments to it are lost", event.From)
			}
		}
	}
}
