package ledgertest

import (
	"bytes"

	"github.com/stretchr/testify/require"

	"harbor/app"
)

// Read calls read with an unmetered view of one namespace of the newest state.
func (l *Ledger) Read(namespace string, read func(*app.View)) {
	version := l.machine.Pin()
	defer version.Release()
	read(app.NewUnmeteredView(version, namespace, l.Head().Moment()))
}

// StateSize returns the number of entries whose keys start with prefix, and the bytes of their values.
func (l *Ledger) StateSize(prefix string) (entries, size int) {
	version := l.machine.Pin()
	defer version.Release()
	for from := []byte(prefix); ; entries++ {
		key, value, found := version.Seek([]byte(prefix), from)
		if !found {
			return entries, size
		}
		from, size = append(bytes.Clone(key), 0), size+len(value)
	}
}

// Balance returns what Address(name) holds.
func (l *Ledger) Balance(name string) uint64 {
	return Ask(l, app.Balance, app.BalanceRequest{Account: Address(name)})
}

// Ask runs a query on the newest state, within a node's budget. It fails the test if the query fails.
func Ask[Request, Answer any](l *Ledger, query *app.Query[Request, Answer], request Request) Answer {
	version := l.machine.Pin()
	defer version.Release()
	answer, err := query.Answer(app.NewView(version, app.Namespace, l.Head().Moment()), request)
	require.NoError(l.network.t, err, "query %s", query.Name())
	return answer
}

// Rehearse calls do with the application's namespace of a copy of the newest state, which is then thrown away.
func (l *Ledger) Rehearse(do func(*app.Context)) {
	draft := l.network.load(l.network.save(l.machine.Pin())).Draft()
	defer draft.Discard()
	do(app.NewRun(draft).Context(app.Namespace, l.Head().Moment()))
}
