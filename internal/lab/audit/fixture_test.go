package audit

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
	"harbor/internal/lab/history"
	"harbor/internal/ledger/ledgertest"
)

// A recording is a network's whole past in the form that the checkers read, ready to be doctored.
type recording struct {
	net      *ledgertest.Network
	firsts   map[string]*statement
	ledgers  map[string]*recorded
	claims   []provider.Penalty
	lineages map[string]*provider.Lineage
	// certified stands for validators who signed the doctored blocks, by leaving certificates unchecked.
	certified bool
	// subjects are those of the last audit, the provider first.
	subjects []*subject
}

type recorded struct {
	record
	all []*block
}

func stateOf(t require.TestingT, l *ledgertest.Ledger) *statement {
	moment := l.Head().Moment()
	moment.Height = l.Head().Height
	s, err := readStatement(l.Machine().Pin(), listOf(t, l.Machine().Pin()), moment)
	require.NoError(t, err)
	return s
}

func found(t require.TestingT, config ledgertest.Config) *recording {
	r := &recording{net: ledgertest.New(t, config), firsts: map[string]*statement{}}
	for _, l := range append(slices.Clone(r.net.Consumers), r.net.Provider) {
		r.firsts[l.Genesis.Name] = stateOf(t, l)
	}
	return r
}

// take reads the network's blocks afresh, so that doctoring them leaves the network as it was.
func (r *recording) take(t require.TestingT) {
	r.ledgers, r.lineages, r.certified = map[string]*recorded{}, map[string]*provider.Lineage{}, false
	r.claims = ledgertest.Ask(r.net.Provider, provider.PenaltiesQuery, provider.PenaltiesRequest{}).Penalties
	for _, l := range append(slices.Clone(r.net.Consumers), r.net.Provider) {
		r.lineages[l.Genesis.Name] = new(ledgertest.Ask(r.net.Provider, provider.LineageQuery, provider.LedgerRequest{ID: l.ID()}))
		first := *r.firsts[l.Genesis.Name]
		first.balances.changed, first.credits = map[chain.Address]uint64{}, maps.Clone(first.credits)
		one := &recorded{record: record{genesis: l.Genesis, first: &first, late: stateOf(t, l), history: new(history.Batch), sightings: map[uint64][]sighting{}}}
		for _, source := range l.Blocks {
			message := &harborv1.EncodedBlock{Block: api.CertifiedHeader(&source.CertifiedHeader), Body: source.Body.Encode()}
			for i := range source.Results {
				message.Results = append(message.Results, codec.Encode(&source.Results[i]))
			}
			b, err := decodeBlock(message)
			require.NoError(t, err)
			one.all = append(one.all, b)
			for i, tx := range b.txs {
				outcome := map[bool]history.Outcome{true: history.Succeeded, false: history.Failed}[b.results[i].Failure == ""]
				one.history.Txs = append(one.history.Txs, history.Tx{Key: history.KeyOf(tx.ID), Outcome: outcome, Height: b.Height, Index: uint32(i)})
			}
		}
		one.blocks = func(yield func(*block, error) bool) {
			for _, b := range one.all {
				if !yield(b, nil) {
					return
				}
			}
		}
		r.ledgers[l.Genesis.Name] = one
	}
}

func (r *recording) audit() (map[Invariant]uint64, error) {
	checked := map[Invariant]uint64{}
	r.subjects = nil
	run := func(l *recorded, checkers []checker) error {
		s := &subject{survey: new(survey)}
		r.subjects = append(r.subjects, s)
		err := s.inspect(&l.record, slices.DeleteFunc(checkers, func(c checker) bool {
			_, isQuorums := c.(*quorums)
			return isQuorums && r.certified
		}))
		for _, count := range s.counts {
			checked[count.Invariant] += count.Checked
		}
		return err
	}
	var launches []launch
	for _, c := range r.net.Consumers {
		launches = append(launches, launch{c.ID(), c.Genesis.Name, c.Genesis.ProviderHeight, r.lineages[c.Genesis.Name]})
	}
	own := r.ledgers[chain.ProviderName]
	checkers, t, err := providerCheckers(&own.record, launches, r.claims)
	if err == nil {
		err = run(own, checkers)
	}
	for _, l := range launches {
		if err == nil {
			checkers, err = consumerCheckers(&r.ledgers[l.name].record, t)
		}
		if err == nil {
			err = run(r.ledgers[l.name], checkers)
		}
	}
	if err == nil {
		_, err = conclude(r.subjects, true)
	}
	return checked, err
}

var delegate, undelegate, redelegate = ledgertest.Delegate, ledgertest.Undelegate, ledgertest.Redelegate

// eventful plays a history that gives every checker something to do: v6 double-signs on two stakes and
// its holders flee, v5 goes absent, quill's lease runs out, and brightwater dies, is retired and is closed.
func eventful(t *testing.T) *recording {
	settings := ledgertest.Settings()
	settings.UnbondingPeriod, settings.MaturityPeriod, settings.TrustPeriod = 20*chain.Second, 8*chain.Second, 10*chain.Second
	settings.RetireAfter, settings.DowntimeWindow = 30*chain.Second, 10
	r := found(t, ledgertest.Config{Settings: settings, Stakes: ledgertest.Equal(7, 100_000), Consumers: []string{"quill", "tessel", "brightwater"}})
	n, quill := r.net, r.net.Consumer("quill")
	pay := func() {
		quill.Send("alice", payments.Pay.With(payments.Payment{To: ledgertest.Address("bob"), Amount: 25}))
		quill.Send("carol", payments.Pay.With(payments.Payment{To: ledgertest.Address("bob"), Amount: chain.MaxAmount}))
		n.Step()
	}
	n.Do("alice", delegate("v6", 1003), payments.Pay.With(payments.Payment{To: chain.FeePool, Amount: 700}))
	pay()
	lighter := quill.DoubleSign("v6", quill.Head().Height+1)
	n.Do("bob", delegate("v6", 2007))
	pay()
	heavier := quill.DoubleSign("v6", quill.Head().Height+1)
	n.Do("alice", undelegate("v6", 500))
	n.Do("bob", redelegate("v6", "v1", 2007), undelegate("v1", 1000))
	n.Do("carol", delegate("v6", 900), delegate("v2", 40))
	n.Provider.Offer(lighter)
	quill.Send("alice", app.SendTransfer.With(app.Remittance{Ledger: n.Consumer("tessel").ID(), To: ledgertest.Address("bob"), Asset: quill.ID(), Amount: 40}))
	n.Step()
	quill.Offer(heavier)
	n.Run(8 * chain.Second)

	n.Consumer("tessel").Absent, n.Consumer("brightwater").Stopped, quill.Cut = []string{"v5"}, true, true
	n.Do("carol", undelegate("v2", 40))
	n.Run(15 * chain.Second)
	quill.Cut = false
	pay()
	pay()
	n.Pass(provider.Motion{Settings: []provider.SettingChange{{Name: "max_validators", Value: "4"}}})
	n.Run(50 * chain.Second)
	n.Close("brightwater")
	return r
}

// find returns a ledger's first block that has an event of a kind, and that event.
func (l *recorded) find(t *testing.T, kind string) (*block, *chain.Event) {
	for _, b := range l.all {
		if i := slices.IndexFunc(b.ownEvents(), func(e chain.Event) bool { return e.Kind == kind }); i >= 0 {
			return b, &b.ownEvents()[i]
		}
	}
	require.FailNow(t, "no block has the event", kind)
	return nil, nil
}

func (l *recorded) earliest(t *testing.T, wanted func(*block) bool) *block {
	i := slices.IndexFunc(l.all, wanted)
	require.GreaterOrEqual(t, i, 0)
	return l.all[i]
}

func (b *block) add(events ...chain.Event) {
	own := &b.results[len(b.txs)]
	own.Events = append(own.Events, events...)
}

func (b *block) drop(kinds ...string) {
	own := &b.results[len(b.txs)]
	own.Events = slices.DeleteFunc(own.Events, func(e chain.Event) bool { return slices.Contains(kinds, e.Kind) })
}

// include puts a transaction that did nothing at the end of a block.
func (b *block) include(tx *chain.Tx) {
	b.txs, b.results = slices.Insert(b.txs, len(b.txs), tx), slices.Insert(b.results, len(b.txs), chain.Result{Tx: tx.ID})
}
