package crosschain

import (
	"fmt"
	"maps"
	"slices"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/lab/assetmodel"
	"harbor/internal/ledger/ledgertest"
)

// An entry is the provider, a consumer, or a launch that waits.
type entry struct {
	id   chain.LedgerID
	name string
	// line is the id of the first ledger that had its currency.
	line     chain.Asset
	launcher chain.Address
	launch   provider.NewLedger
	// from is the export that it takes over, if any.
	from      *export
	successor *entry
	ending

	// The rest is set once it has launched.
	ledger   *ledgertest.Ledger
	purses   map[purse]uint64
	supply   uint64
	deposits []deposit
	first    *assetmodel.State
	account  *assetmodel.Account
	// queued counts the transfers that the provider has queued for it, and isProven means that the provider,
	// on the third rules, has seen a proof of its transfers.
	queued   uint64
	isProven bool
}

// An export is a ledger's state after one block, as a launch and as the model had it.
type export struct {
	of     *entry
	height uint64
	launch provider.NewLedger
	purses map[purse]uint64
	port   app.Port
}

func (e *entry) String() string { return fmt.Sprintf("%s (id %d)", e.name, e.id) }

func (m *model) export(e *entry) *export {
	x := &export{e, e.ledger.Head().Height, m.network.NewSuccessor(e.name, e.ledger), maps.Clone(e.purses), stateOf(e.ledger).Port}
	require.Equal(m.t, chain.Succession{Currency: e.line, Sent: x.port.Sent, Received: x.port.Received}, x.launch.Succession)
	return x
}

func (m *model) find(wanted func(*entry) bool) (newest *entry) {
	for _, e := range m.ledgers {
		if wanted(e) {
			newest = e
		}
	}
	return newest
}

func (m *model) byID(id chain.LedgerID) *entry {
	return m.find(func(e *entry) bool { return e.id == id })
}

func (m *model) heir(line chain.Asset) *entry {
	return m.find(func(e *entry) bool { return e.line == line && e.ledger != nil })
}

// named returns the newest ledger that has launched under a name, or nil.
func (m *model) named(name string) *entry {
	return m.find(func(e *entry) bool { return e.name == name && e.ledger != nil })
}

func (m *model) waiting(name string) *entry {
	return m.find(func(e *entry) bool { return e.name == name && e.ledger == nil })
}

func (m *model) launched() []*entry {
	return slices.DeleteFunc(slices.Clone(m.ledgers), func(e *entry) bool { return e.ledger == nil })
}

func (m *model) state(e *entry) string {
	switch {
	case e.ledger == nil:
		return provider.StateLaunching
	case e.id == chain.ProviderID:
		return provider.StateRunning
	}
	return m.consumers[e.id].state
}

// propose comes after the lapse of any launch that this one has outbid.
func (m *model) propose(tx *chain.Tx, launch provider.NewLedger, result *chain.Result) {
	from, holder := m.exports[tx.ID], m.named(launch.Name)
	var want error
	switch {
	case from == nil:
	case m.state(m.heir(from.of.line)) != provider.StateRetired:
		want = app.ErrNotAllowed
	case from.of.end != nil && from.of.end.Height != launch.HandoverHeight:
		want = provider.ErrLedgerEnded
	default:
		if link := ledgertest.Ask(m.network.Provider, transfer.LineQuery, transfer.LineRequest{Ledger: from.of.id}); from.port.Sent < link.Received || from.port.Received < link.Confirmed {
			want = transfer.ErrStaleSuccession
		}
	}
	isTaken := m.waiting(launch.Name) != nil || holder != nil && m.state(holder) != provider.StateRetired
	// A launch that outbids another and then fails leaves that one waiting.
	if isTaken && (want == nil || result.Failure == app.FailureCode(provider.ErrNameInUse)) {
		want = provider.ErrNameInUse
	}
	require.Equal(m.t, app.FailureCode(want), result.Failure, "the launch of %s", launch.Name)
	if m.seen["launch "+result.Failure]++; want != nil {
		return
	}
	m.lastID++
	e := &entry{id: m.lastID, name: launch.Name, line: m.lastID, launcher: tx.Sender, launch: launch, from: from}
	if from != nil {
		e.line = from.of.line
	}
	if holder != nil {
		m.seen["launch under a retired name"]++
	}
	m.ledgers = append(m.ledgers, e)
	m.ledgers[0].pay(tx.Sender, chain.DepositPool, chain.ProviderID, launch.Deposit)
}

func (m *model) endWait(event chain.Event) {
	e := m.waiting(event.Subject)
	m.ledgers[0].pay(chain.DepositPool, e.launcher, chain.ProviderID, e.launch.Deposit)
	if event.Kind == provider.EventLapsed {
		m.seen["lapses"]++
		m.ledgers = slices.DeleteFunc(m.ledgers, func(other *entry) bool { return other == e })
		return
	}
	m.seen["launches"]++
	l := m.network.Consumer(e.name)
	require.Equal(m.t, []uint64{uint64(e.id), m.height()}, []uint64{uint64(l.ID()), l.Genesis.ProviderHeight})
	if x := e.from; x != nil {
		require.Same(m.t, m.heir(e.line), x.of, "%v takes over from a ledger that has a successor", e)
		m.seen[map[bool]string{true: "takeover under the old name", false: "takeover under a new name"}[e.name == x.of.name]]++
		m.undoAfter(x.of, x.height)
		require.True(m.t, x.of.end == nil || x.of.end.Height == x.height, "%v does not start from the end of %v", e, x.of)
		x.of.successor = e
		m.finishByTakeover(x.of)
	}
	m.start(e, l)
}

// start begins to follow a ledger, before its first block.
func (m *model) start(e *entry, l *ledgertest.Ledger) {
	e.ledger, e.first, e.purses, e.supply = l, stateOf(l), map[purse]uint64{}, uint64(len(m.holders))*ledgertest.Funds
	for _, holder := range m.holders {
		e.purses[purse{ledgertest.Address(holder), e.line}] = ledgertest.Funds
	}
	if e.from != nil {
		e.purses, e.queued = maps.Clone(e.from.purses), e.from.of.queued
	}
	e.account = assetmodel.NewAccount(e.id, e.first)
	e.closedAt, e.votedFor = map[chain.PublicKey]uint64{}, map[string]uint64{}
	if launch := l.Genesis.ProviderHeight; e.id != chain.ProviderID {
		m.consumers[e.id] = &consumer{ledger: l, launch: launch, state: provider.StateRunning, acknowledged: launch, newest: launch, p: launch}
	}
}

func (m *model) relative(e *entry) provider.Relative {
	r := provider.Relative{ID: e.id, Name: e.name, State: m.state(e), Application: e.launch.Terms.Application}
	if e.ledger != nil {
		r.Slot, r.Application = e.ledger.Genesis.Slot, e.ledger.Genesis.Terms.Application
	}
	return r
}

func (m *model) lineage(e *entry) provider.Lineage {
	want := provider.Lineage{Relative: m.relative(e), Currency: e.line, End: e.end, Namesakes: []provider.Relative{}}
	if e.from != nil {
		want.Predecessor = &provider.Handover{Relative: m.relative(e.from.of), Height: e.launch.HandoverHeight}
	}
	if next := e.successor; next != nil {
		want.Successor = &provider.Handover{Relative: m.relative(next), Height: next.launch.HandoverHeight}
	}
	for _, other := range slices.Backward(m.launched()) {
		if other != e && other.name == e.name {
			want.Namesakes = append(want.Namesakes, m.relative(other))
		}
	}
	return want
}

// checkLedgersShown asks about every ledger by its id and by its name.
func (m *model) checkLedgersShown() {
	source := m.network.Provider
	list := ask(m, source, provider.LedgersQuery, provider.LedgersRequest{}).Ledgers
	require.Len(m.t, list, len(m.ledgers))
	for i, e := range m.ledgers {
		shown, byID, byName := list[i], provider.LedgerRequest{ID: e.id}, provider.LedgerRequest{Name: e.name}
		require.Equal(m.t, m.relative(e), provider.Relative{ID: shown.ID, Name: shown.Name, State: shown.State, Application: shown.Terms.Application, Slot: shown.Slot})
		if c := m.consumers[e.id]; c != nil {
			require.Equal(m.t, []uint64{c.launch, c.acknowledged, c.consumed}, []uint64{shown.LaunchHeight, shown.MaturedThrough, shown.Reports})
		}
		requests, launched, waiting := []provider.LedgerRequest{byID}, m.named(e.name), m.waiting(e.name)
		if launched == e || launched == nil {
			requests = append(requests, byName)
		}
		for _, request := range requests {
			require.Equal(m.t, shown, ask(m, source, provider.LedgerQuery, request), "%+v", request)
			require.Equal(m.t, m.lineage(e), ask(m, source, provider.LineageQuery, request))
			if e.ledger != nil && e.id != chain.ProviderID {
				require.Equal(m.t, e.ledger.Genesis, ask(m, source, provider.GenesisQuery, request))
			}
		}
		detail := ask(m, source, provider.LedgerDetailQuery, byID)
		require.Equal(m.t, []any{shown, e.launch.Succession}, []any{detail.Ledger, detail.Succession})
		if waiting == e || waiting == nil && launched == e {
			require.Equal(m.t, detail, ask(m, source, provider.LedgerDetailQuery, byName))
		}
		m.checkLineShown(e)
	}
	votes := ask(m, source, provider.VotesQuery, struct{}{})
	require.Equal(m.t, source.Head().NextSigners.Power(), votes.SetPower)
	require.Empty(m.t, votes.Scheduled)
	for _, open := range votes.Open {
		require.True(m.t, m.consumers[*open.Motion.Retire].votedOut)
	}
}

// checkLineShown leaves the counts and the stocks to checkQueues.
func (m *model) checkLineShown(e *entry) {
	shown, heir := ask(m, m.network.Provider, transfer.LineQuery, transfer.LineRequest{Ledger: e.id}), m.heir(e.line)
	if heir == nil {
		heir = e
	}
	want := transfer.Line{
		Currency: e.line, Heir: heir.id, Name: heir.name, State: m.state(heir), Link: shown.Link, Stocks: shown.Stocks, Succession: e.launch.Succession,
	}
	if holder := m.named(heir.name); holder != nil && holder.line != e.line {
		want.NameLost = true
		m.seen["name lost"]++
	}
	if e.from != nil {
		want.Predecessor = e.from.of.id
	}
	require.Equal(m.t, want, shown)
}
