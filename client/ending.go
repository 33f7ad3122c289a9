package client

import (
	"context"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"

	"harbor/api/harborv1"
	"harbor/chain"
)

// askAll runs a call on every node at once, and waits briefly for those that are frozen or cut off.
func (l *Ledger) askAll(ctx context.Context, do func(context.Context, *node)) {
	ctx, cancel := context.WithTimeout(ctx, surveyWithin)
	defer cancel()
	var asking sync.WaitGroup
	for _, n := range l.nodes() {
		asking.Go(func() { do(ctx, n) })
	}
	asking.Wait()
}

// Survey asks every node at which the ledger may be served, whatever Options.Node says. It returns what
// they say of themselves, and how many were asked.
func (l *Ledger) Survey(ctx context.Context) (answers []*Status, asked int) {
	var mu sync.Mutex
	all := l.everywhere()
	all.askAll(ctx, func(ctx context.Context, n *node) {
		if status, err := all.askStatus(ctx, n); err == nil {
			mu.Lock()
			defer mu.Unlock()
			answers = append(answers, status)
		}
	})
	return answers, len(all.nodes())
}

// IsFollowed reports whether a node holds a later block that the header's next signers have certified. If they are
// no longer liable that block proves nothing, but the header must not pass for the ledger's last.
func (l *Ledger) IsFollowed(ctx context.Context, header *chain.Header) bool {
	ctx, found := context.WithCancel(ctx)
	defer found()
	var followed atomic.Bool
	l.askAll(ctx, func(ctx context.Context, n *node) {
		later, err := l.fetchHeader(ctx, n, &harborv1.GetHeaderRequest{Height: header.Height + 1})
		if connect.CodeOf(err) == connect.CodeOutOfRange {
			later, err = l.fetchHeader(ctx, n, &harborv1.GetHeaderRequest{})
		}
		if err != nil || later.Header.Height <= header.Height {
			return
		}
		signers, err := l.client.fetchSet(ctx, n, header.NextSigners, later.Header.Height)
		if err == nil && later.Verify(l.domain, signers) == nil {
			followed.Store(true)
			found()
		}
	})
	return followed.Load()
}
