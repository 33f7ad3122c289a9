package crosschain

import (
	"fmt"
	"math"
	"slices"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/lab/stakemodel"
	"harbor/internal/ledger/ledgertest"
)

// A model follows a network block by block, and fails the test at the first broken rule.
type model struct {
	t        require.TestingT
	network  *ledgertest.Network
	settings chain.Settings
	// past[h] is the provider after its block h. Nothing is ever dropped.
	past []providerBlock

	stake     *stakemodel.Model
	holders   []string
	consumers map[chain.LedgerID]*consumer
	// offences says what each piece of evidence proves.
	offences map[chain.Signature]offence
	// offered is the evidence that the provider's next block has been handed directly.
	offered []*chain.Evidence
	// closings are those that it has been sent.
	closings []provider.Closing

	// ledgers are in order of id, and exports has what each transaction that launches a successor takes over.
	ledgers []*entry
	lastID  chain.LedgerID
	exports map[chain.TxID]*export
	// payees are all accounts that can hold anything.
	payees []chain.Address
	// journeys are all transfers, and numbered those that have left.
	journeys []*journey
	numbered map[app.TransferID]*journey

	// asked has the queries that were checked since the provider's last block.
	asked map[string]bool
	seen  tally
}

type providerBlock struct {
	time chain.Time
	set  chain.Hash
	log  chain.LogEnd
}

// An offence is a double-sign as the test committed it.
type offence struct {
	validator string
	// providerHeight is the P of its signers, and anchoredAt that of its anchor's.
	providerHeight, anchoredAt uint64
	stake                      uint64
}

// A tally counts what happened, so that an idle run cannot pass for a good one.
type tally map[string]int

func position(holder, validator string) stakemodel.Position {
	return stakemodel.Position{Holder: ledgertest.Address(holder), Validator: validator}
}

func newModel(t require.TestingT, network *ledgertest.Network, stakes []uint64, holders []string) *model {
	m := &model{
		t: t, network: network, settings: network.Provider.Genesis.Settings, holders: holders, payees: slices.Clone(strangers),
		consumers: map[chain.LedgerID]*consumer{}, offences: map[chain.Signature]offence{}, seen: tally{},
		exports: map[chain.TxID]*export{}, numbered: map[app.TransferID]*journey{}, asked: map[string]bool{},
	}
	for _, holder := range holders {
		m.payees = append(m.payees, ledgertest.Address(holder))
	}
	for _, l := range slices.Concat([]*ledgertest.Ledger{network.Provider}, network.Consumers) {
		m.ledgers, m.lastID = append(m.ledgers, &entry{id: l.ID(), name: l.Genesis.Name, line: l.ID()}), l.ID()
		m.start(m.ledgers[l.ID()], l)
	}
	bonded := map[stakemodel.Position]uint64{}
	for i, stake := range stakes {
		bonded[position(ledgertest.Validator(i), ledgertest.Validator(i))] = stake
		m.ledgers[0].supply += stake
	}
	m.stake = stakemodel.New(network.Provider.Genesis, bonded, func(what string) { m.seen[what]++ })
	m.remember()
	return m
}

// height is that of the provider block being checked.
func (m *model) height() uint64 { return uint64(len(m.past)) }

func (m *model) remember() {
	head := m.network.Provider.Head()
	m.past = append(m.past, providerBlock{head.Time, head.NextSigners.Hash(), head.Log})
}

// observe checks the blocks of the network's last step, of which each ledger made at most one.
func (m *model) observe() {
	if m.network.Provider.Head().Height == m.height() {
		m.providerBlock(m.network.Provider.Last())
	}
	for _, e := range m.launched()[1:] {
		if c := m.consumers[e.id]; e.ledger.Head().Height > uint64(len(c.signedBy)) {
			m.consumerBlock(c, e.ledger.Last())
			m.followFunds(e, e.ledger.Last())
			m.checkFundsShown(e)
		}
	}
	m.checkQueues()
}

func (m *model) providerBlock(block *ledgertest.Block) {
	head := m.network.Provider.Head()
	check := func(err error) { require.NoError(m.t, err, "provider block %d", head.Height) }
	m.seen[fmt.Sprint("blocks under rules ", head.Rules)]++
	m.stake.Begin(head.Time, head.Rules)
	for _, e := range m.launched() {
		m.finishByTakeover(e)
	}
	for _, delivery := range block.Body.Relayed() {
		if delivery.Packet != nil {
			m.takePacket(delivery.Packet)
		} else {
			require.True(m.t, m.takeEvidence(delivery.Evidence), "block %d holds evidence that is late or changes nothing", m.height())
		}
	}
	for _, evidence := range m.offered {
		require.False(m.t, m.takeEvidence(evidence), "block %d turned away evidence that counts", m.height())
	}
	m.offered = nil
	for i, raw := range block.Body.Txs {
		tx, err := chain.ParseTx(head.Domain.Network, raw)
		check(err)
		check(m.stake.Transact(tx, block.Results[i].Failure))
	}
	check(m.stake.Settle(block.Events()))
	m.followFunds(m.ledgers[0], block)
	m.followLifecycles(block)
	for _, j := range m.journeys {
		if j.status == transfer.InFlight {
			m.noteExcuses(j)
		}
	}
	check(m.stake.Release(head.MaturedThrough, m.acknowledged(), block.Events()))
	check(m.stake.Elect(head.NextSigners))
	check(m.stake.Share(head.NextSigners, allEvents(block)))
	m.checkProviderShown()
	m.remember()
}

func (m *model) acknowledged() uint64 {
	lowest := uint64(math.MaxUint64)
	for _, c := range m.consumers {
		if c.state != provider.StateRetired {
			lowest = min(lowest, c.acknowledged)
		}
	}
	return lowest
}

// takeEvidence reports whether evidence changed anything.
func (m *model) takeEvidence(evidence *chain.Evidence) bool {
	o := m.offences[evidence.First.Signature]
	// From version 6 of the rules, the tip fixes the next block's set although its own signers are paid.
	if c := m.consumers[evidence.Ledger]; c != nil && m.network.Provider.Head().Rules >= chain.GuardedRules && evidence.Anchor != nil && evidence.Anchor.Header.Hash() == c.tip.Hash {
		o.anchoredAt = o.providerHeight
	}
	if c := m.consumers[evidence.Ledger]; c != nil && c.state == provider.StateRetired && o.anchoredAt >= m.stake.Horizon() {
		if m.network.Provider.Head().Rules < chain.FairRules {
			return false
		}
		m.seen["evidence of a retired ledger"]++
	}
	if o.anchoredAt < m.stake.Horizon() {
		m.seen["late evidence"]++
		return false
	}
	return m.stake.Convict(o.validator, provider.OffenceDoubleSign, o.providerHeight)
}

func (m *model) isPastGrace(c *consumer, report *chain.Downtime) bool {
	return report.FirstTime >= m.past[c.launch].time.Add(m.settings.LaunchGrace)
}
