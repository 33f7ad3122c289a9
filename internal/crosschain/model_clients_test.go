package crosschain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/client"
	"harbor/client/transfers"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
	"harbor/light"
)

// watched is the account whose deposits an exchange reads.
var watched = ledgertest.Address("alice")

type deposit struct {
	height uint64
	client.Deposit
}

// An outsider knows the network only through the real client and API, and holds their answers to the model.
type outsider struct {
	*model
	nodes  *servertest.Network
	random *rand.Rand
	urls   map[*entry]string
	// cursors say how far the deposits of each line have been read.
	cursors map[chain.Asset]client.Cursor
}

// serve starts a node for each ledger that has none. It must come before the ledger's name can pass on.
func (o *outsider) serve() {
	for _, e := range o.launched() {
		if o.urls[e] == "" {
			o.urls[e] = o.nodes.Serve(e.name).URL
		}
	}
}

// check looks at a sample, since each answer costs a call and a certificate.
func (o *outsider) check() {
	all := o.launched()
	if count := len(o.journeys); count > 0 {
		o.track(o.journeys[count-1-o.random.IntN(min(count, []int{10, 40, count}[o.random.IntN(3)]))])
	}
	o.readDeposits(all[o.random.IntN(len(all))].line)
}

// checkAll is for a network at rest.
func (o *outsider) checkAll() {
	for _, j := range o.journeys {
		if j.status == neverLeft {
			o.track(j)
		} else if j.status != transfers.InFlight {
			require.False(o.t, o.isUnconfirmed(j), "the provider never confirms %+v", j)
		}
	}
	for _, e := range o.launched() {
		// A reader that the provider is slow to answer stays where it is.
		for tries := 0; o.readDeposits(e.line) && o.cursors[e.line].Ledger != o.heir(e.line).id; tries++ {
			require.Less(o.t, tries, 5, "the reader does not get past %v", o.cursors[e.line])
		}
	}
}

// visit gives a new client of some ledgers to use, unless one of them has no block. The network's clock is
// far behind the real one, so no set counts as liable. The client therefore meets the blocks that it may
// need in the order of their sets: the newest of each ledger, and those past a reader's cursor.
func (o *outsider) visit(ledgers []*entry, reader *client.Cursor, use func(context.Context, *client.Client)) (visited bool) {
	ledgers = append(slices.DeleteFunc(slices.Clone(ledgers), func(e *entry) bool { return e == nil }), o.ledgers[0])
	var blocks []*ledgertest.Block
	for i, e := range ledgers {
		// Those who miss their votes still answer a reader, or it would wait out its patience.
		defer func(absent []string) { o.setAbsent(e, absent) }(o.setAbsent(e, nil))
		first := uint64(len(e.ledger.Blocks))
		switch {
		case first == 0:
			return false
		case reader == nil || i == len(ledgers)-1:
		case e.id == reader.Ledger:
			first = min(first, max(reader.Height, 1))
		default:
			first = 1
		}
		blocks = append(blocks, e.ledger.Blocks[first-1:]...)
	}
	slices.SortStableFunc(blocks, func(a, b *ledgertest.Block) int { return cmp.Compare(a.Header.ProviderHeight, b.Header.ProviderHeight) })
	oldest := blocks[0]
	profile := client.Profile{
		Network: oldest.Header.Network, Providers: []string{o.urls[o.ledgers[0]]}, URLs: map[string][]string{},
		Checkpoint: light.Checkpoint{Network: oldest.Header.Network, ProviderHeight: oldest.Header.ProviderHeight, Set: oldest.Signers},
	}
	for _, e := range ledgers {
		if !slices.Contains(profile.URLs[e.name], o.urls[e]) {
			profile.URLs[e.name] = append(profile.URLs[e.name], o.urls[e])
		}
	}
	c, err := client.New(profile, client.Options{})
	require.NoError(o.t, err)
	defer c.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	for _, block := range blocks {
		_, err := open(c, o.byID(block.Header.Ledger)).Verify(ctx, &block.CertifiedHeader, block.Signers)
		require.NoError(o.t, err)
	}
	use(ctx, c)
	return true
}

func (o *outsider) setAbsent(e *entry, absent []string) (before []string) {
	o.nodes.Edit(func(*ledgertest.Network) { before, e.ledger.Absent = e.ledger.Absent, absent })
	return before
}

// cannotProveEnd reports whether only validators who have been paid could say which of a ledger's blocks is the last.
func (o *outsider) cannotProveEnd(e *entry) bool {
	lineage := ledgertest.Ask(o.network.Provider, provider.LineageQuery, provider.LedgerRequest{ID: e.id})
	isNamed := lineage.End != nil || lineage.Successor != nil && lineage.Successor.Lacks(math.MaxUint64)
	return !isNamed && e.ledger.Last().Header.ProviderHeight < o.network.Provider.Head().MaturedThrough
}

func open(c *client.Client, e *entry) *client.Ledger {
	return c.Open(e.name, e.id, e.ledger.Genesis.Slot)
}

// isUnconfirmed reports whether a transfer has ended on a consumer, and neither the provider's books nor a recorded end vouch for that.
func (o *outsider) isUnconfirmed(j *journey) bool {
	heir := o.heir(j.ender.line)
	passage := ledgertest.Ask(o.network.Provider, transfer.PassageQuery, transfer.PassageRequest{TransferID: j.id(), Destination: j.Destination})
	end := ledgertest.Ask(o.network.Provider, provider.LineageQuery, provider.LedgerRequest{ID: heir.id}).End
	isHeld := j.status == transfers.Delivered && passage.Queued || passage.Refusal != ""
	return heir.id != chain.ProviderID && isHeld && end == nil
}

func (o *outsider) track(j *journey) {
	ends := []*entry{o.heir(j.Origin), nil}
	if to := o.byID(j.Destination); to != nil {
		ends[1] = o.heir(to.line)
	}
	o.visit(ends, nil, func(ctx context.Context, c *client.Client) {
		progress, err := transfers.Track(ctx, c, open(c, j.sender), j.Transfer)
		if o.seen["tracked "+j.status]++; j.status == neverLeft {
			require.ErrorIs(o.t, err, transfers.ErrNeverLeft, "%+v is %+v", j, progress)
			return
		}
		require.NoError(o.t, err)
		if j.status != transfers.InFlight && o.isUnconfirmed(j) {
			// Only a successor that has confirmed nothing yet can hide what was final on its predecessor.
			line, want := ledgertest.Ask(o.network.Provider, transfer.LineQuery, transfer.LineRequest{Ledger: o.heir(j.ender.line).id}), transfers.InFlight
			if line.Confirmed < line.Succession.Received {
				want = transfers.Unknown
			}
			require.Equal(o.t, want, progress.Status, "%+v", j)
			return
		}
		if j.status != transfers.InFlight {
			require.Equal(o.t, transfers.Progress{Status: j.status, Refusal: j.Refusal}, progress, "%+v", j)
			return
		}
		require.Equal(o.t, j.status, progress.Status, "%+v", j)
		require.True(o.t, slices.ContainsFunc(ends, func(e *entry) bool {
			return e != nil && (progress.WaitingFor == e.name || progress.WaitingFor == chain.ProviderName) && progress.Successor == (o.state(e) == provider.StateRetired)
		}), "%+v is %+v", j, progress)
	})
}

// readDeposits goes on from a line's cursor, as an exchange does that knows the ledger by its name, or by its
// id once that name means another currency.
func (o *outsider) readDeposits(line chain.Asset) (read bool) {
	cursor, heir := o.cursors[line], o.heir(line)
	var unread []*entry
	for e := o.byID(max(cursor.Ledger, line)); e != nil; e = e.successor {
		unread = append(unread, e)
	}
	cursor.Ledger = unread[0].id
	return o.visit(unread, &cursor, func(ctx context.Context, c *client.Client) {
		l, err := c.Ledger(ctx, heir.name)
		require.NoError(o.t, err)
		require.Equal(o.t, o.named(heir.name).id, l.Domain().Ledger)
		asset, err := transfers.Asset(ctx, c, heir.name)
		require.NoError(o.t, err)
		require.Equal(o.t, o.named(heir.name).line, asset)
		if asset != line {
			l, err = c.LedgerByID(ctx, heir.id)
			require.NoError(o.t, err)
		}
		o.cursors[line] = o.readFrom(ctx, l, cursor, unread)
	})
}

func (o *outsider) readFrom(ctx context.Context, l *client.Ledger, from client.Cursor, unread []*entry) (end client.Cursor) {
	var got, want []client.Deposit
	end, next := from, unread[0].successor
	isUndone := next != nil && from.Height > next.from.height+1
	for page, err := range l.Events(ctx, client.EventFilter{After: from, Account: watched}) {
		if isUndone {
			require.ErrorContains(o.t, err, "was undone")
			o.seen["reader past a takeover"]++
			return client.Cursor{Ledger: next.id}
		}
		if e := o.byID(end.Ledger); errors.Is(err, client.ErrUnknownStanding) && o.cannotProveEnd(e) {
			require.Equal(o.t, e.ledger.Head().Height+1, end.Height, "it gives every block before it fails")
			o.seen["reader without a proven end"]++
			if e.successor != nil {
				// The exchange goes on as the error says.
				require.ErrorContains(o.t, err, fmt.Sprint("0:0@", e.successor.id))
				defer func() { end = client.Cursor{Ledger: e.successor.id} }()
			}
			break
		}
		require.NoError(o.t, err)
		for _, event := range page.Events {
			if event.Deposit != nil && event.Deposit.To == watched {
				got = append(got, *event.Deposit)
			}
		}
		end = page.Cursor
	}
	for _, e := range unread {
		for _, d := range e.deposits {
			counts := e.successor == nil || d.height <= e.successor.from.height
			if counts && (e.id > from.Ledger || d.height >= from.Height) && e.id <= end.Ledger {
				want = append(want, d.Deposit)
			}
		}
	}
	require.Equal(o.t, want, got, "from %v to %v", from, end)
	if o.seen["deposits"] += len(got); end.Ledger != from.Ledger {
		o.seen["reader follows a takeover"]++
	}
	return end
}
