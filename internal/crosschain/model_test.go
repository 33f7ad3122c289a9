package crosschain

import (
	"maps"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
)

// A model follows a network block by block, and fails the test at the first broken rule.
type model struct {
	t        require.TestingT
	network  *ledgertest.Network
	settings chain.Settings
	// past[h] is the provider after its block h. Nothing is ever dropped.
	past    []providerBlock
	horizon uint64

	books
	standings map[string]*standing
	penalties []*penalty
	consumers map[chain.LedgerID]*consumer
	// intents says what each transaction was for, and offences what each piece of evidence proves.
	intents  map[chain.TxID]intent
	offences map[chain.Signature]offence
	// offered is the evidence that the provider's next block has been handed directly.
	offered []*chain.Evidence
	seen    tally
}

type providerBlock struct {
	time   chain.Time
	bonded map[position]uint64
	set    chain.Hash
	log    chain.LogEnd
}

// A tally counts what happened, so that an idle run cannot pass for a good one.
type tally map[string]int

func newModel(t require.TestingT, network *ledgertest.Network, stakes []uint64, holders []string) *model {
	m := &model{
		t: t, network: network, settings: network.Provider.Genesis.Settings, books: newBooks(holders),
		standings: map[string]*standing{}, consumers: map[chain.LedgerID]*consumer{},
		intents: map[chain.TxID]intent{}, offences: map[chain.Signature]offence{}, seen: tally{},
	}
	for i, stake := range stakes {
		name := ledgertest.Validator(i)
		m.standings[name], m.bonded[position{name, name}] = new(standing), stake
		m.supply += stake
	}
	m.remember()
	for _, l := range network.Consumers {
		m.launched(l)
	}
	return m
}

// height is that of the provider block being checked.
func (m *model) height() uint64 { return uint64(len(m.past)) }

func (m *model) remember() {
	head := m.network.Provider.Head()
	m.past = append(m.past, providerBlock{head.Time, maps.Clone(m.bonded), head.NextSigners.Hash(), head.Log})
}

// observe checks the blocks of the network's last step, of which each ledger made at most one.
func (m *model) observe() {
	if m.network.Provider.Head().Height == m.height() {
		m.providerBlock(m.network.Provider.Last())
	}
	for _, l := range m.network.Consumers {
		if c := m.consumers[l.ID()]; l.Head().Height > uint64(len(c.signedBy)) {
			m.consumerBlock(c, l.Last())
		}
	}
}

func (m *model) providerBlock(block *ledgertest.Block) {
	m.seen["provider blocks"]++
	for _, delivery := range block.Body.Deliveries {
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
	for _, result := range block.Results {
		if intent, known := m.intents[result.Tx]; known {
			m.transact(intent, result.Failure)
		}
	}
	m.followLifecycles(block)
	m.advanceHorizon(&block.Header)
	m.reconcile(m.dueSlashes())
	m.checkPenalties()
	m.checkSet(m.network.Provider.Head().NextSigners)
	m.remember()
}

func (m *model) advanceHorizon(header *chain.Header) {
	mayReach := func(height uint64) bool {
		if height == m.height() || header.Time < m.past[height].time+chain.Time(m.settings.UnbondingPeriod) {
			return false
		}
		for _, c := range m.consumers {
			if c.state != provider.StateRetired && c.acknowledged < height {
				return false
			}
		}
		for _, p := range m.penalties {
			if p.slashHeight > m.height() && p.providerHeight < height {
				return false
			}
		}
		return true
	}
	for mayReach(m.horizon + 1) {
		m.horizon++
	}
	require.Equal(m.t, m.horizon, header.MaturedThrough, "the horizon after block %d", m.height())
}

// checkSet allows either outcome of a tie.
func (m *model) checkSet(set *chain.Set) {
	weakest := set.Power()
	for _, member := range set.Members() {
		require.True(m.t, m.standings[member.Name].eligible(), "%s has a seat after block %d", member.Name, m.height())
		require.Equal(m.t, stakeOf(m.bonded, member.Name), member.Power, "the power of %s after block %d", member.Name, m.height())
		weakest = min(weakest, member.Power)
	}
	require.LessOrEqual(m.t, uint64(set.Len()), m.settings.MaxValidators)
	if uint64(set.Len()) < m.settings.MaxValidators {
		weakest = 0
	}
	for name, s := range m.standings {
		if _, seated := set.ByName(name); !seated && s.eligible() {
			require.LessOrEqual(m.t, stakeOf(m.bonded, name), weakest, "%s has no seat after block %d", name, m.height())
		}
	}
}
