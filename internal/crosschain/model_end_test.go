package crosschain

import (
	"maps"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
	"harbor/light"
)

// An ending is what the provider has heard of one consumer's last block.
type ending struct {
	end *provider.End
	// closedAt has the height at which each key has closed, and votedFor the one that each validator backs.
	closedAt map[chain.PublicKey]uint64
	votedFor map[string]uint64
}

func (m *model) awaitsEnd(e *entry) bool {
	return m.state(e) == provider.StateRetired && e.end == nil && e.successor == nil
}

// finish is called in the block that must record an end.
func (m *model) finish(e *entry, height uint64, by string) {
	c, end := m.consumers[e.id], provider.End{Hash: e.ledger.Genesis.Hash(), State: e.ledger.Genesis.FirstState}
	if last := e.ledger.HeaderAt(height); last != nil {
		end = provider.End{Height: height, Hash: last.Hash(), State: last.State}
	}
	if by == provider.EndedByTakeover && height > 0 {
		if end.State = (chain.Hash{}); height != c.tip.Height {
			end.Hash = chain.Hash{}
		}
	} else if height > 0 {
		c.tip = provider.Tip{Height: height, Hash: end.Hash}
	}
	end.By, end.At, e.end = by, m.height(), &end
	m.seen["end by "+by]++
}

func (m *model) finishByTakeover(e *entry) {
	if m.network.Provider.Head().Rules < chain.ProvenRules || e.end != nil || e.successor == nil {
		return
	}
	if height := e.successor.launch.HandoverHeight; height > 0 {
		m.finish(e, height, provider.EndedByTakeover)
	}
}

// closersAfter returns the set that would sign the block after a height, and the set whose keys and stake count for it.
func (m *model) closersAfter(e *entry, height uint64) (next, staked *chain.Set, isPaid bool) {
	next, p := e.ledger.SignersAfter(height), e.ledger.Genesis.ProviderHeight
	if height > 0 {
		p = e.ledger.HeaderAt(height).NextProviderHeight
	}
	if p < m.stake.Horizon() {
		return next, m.network.Provider.Last().Signers, true
	}
	return next, next, false
}

func heightOf(last *chain.Header) uint64 {
	if last == nil {
		return 0
	}
	return last.Height
}

func (m *model) counts(closing *provider.Closing) bool {
	e, height := m.byID(closing.Ledger), heightOf(closing.Last)
	next, staked, _ := m.closersAfter(e, height)
	seat, isCloser := staked.ByKey(closing.Key)
	if isCloser {
		_, isCloser = next.ByName(staked.Members()[seat].Name)
	}
	before, hasClosed := e.closedAt[closing.Key]
	return m.awaitsEnd(e) && isCloser && height >= m.consumers[e.id].read && (!hasClosed || height > before)
}

func (m *model) takeClosing(closing provider.Closing) {
	require.True(m.t, m.counts(&closing), "block %d holds a closing that does not count", m.height())
	e, height := m.byID(closing.Ledger), heightOf(closing.Last)
	e.closedAt[closing.Key] = height
	next, staked, isPaid := m.closersAfter(e, height)
	closer := func(member chain.Validator) (int, bool) {
		seat, isStaked := staked.ByName(member.Name)
		if !isStaked {
			return 0, false
		}
		at, hasClosed := e.closedAt[staked.Members()[seat].Key]
		return seat, hasClosed && at == height
	}
	var power uint64
	for _, member := range next.Members() {
		if _, hasClosed := closer(member); hasClosed {
			power += member.Power
		}
	}
	if isPaid {
		m.seen["closing of a paid set"]++
	}
	if 3*power > 2*next.Power() && (!isPaid || light.CoversAmong(staked, next, closer)) {
		m.finish(e, height, provider.EndedByClosings)
	}
}

func (m *model) takeEndBallot(b provider.EndBallot, failure string) {
	e, height := m.byID(b.Ledger), heightOf(b.Last)
	_, isSeated := m.network.Provider.Last().Signers.ByName(b.Validator)
	if m.awaitsEnd(e) && isSeated {
		require.Equal(m.t, height >= m.consumers[e.id].read, failure == "", "the vote to end %v at block %d", e, height)
	}
	if m.awaitsEnd(e) && failure == "" {
		e.votedFor[b.Validator] = height
	}
}

// decideEnds comes after a provider block's transactions, and before its launches.
func (m *model) decideEnds(signers *chain.Set) {
	for _, closing := range m.closings {
		require.False(m.t, m.counts(&closing), "block %d turned away a closing that counts", m.height())
	}
	m.closings = nil
	for _, e := range m.launched()[1:] {
		power := map[uint64]uint64{}
		maps.DeleteFunc(e.votedFor, func(voter string, height uint64) bool {
			seat, stands := signers.ByName(voter)
			if stands = stands && m.awaitsEnd(e) && height >= m.consumers[e.id].read; stands {
				power[height] += signers.Members()[seat].Power
			}
			return !stands
		})
		for height, power := range power {
			if 3*power > 2*signers.Power() {
				m.finish(e, height, provider.EndedByVote)
				clear(e.votedFor)
			}
		}
	}
}

func (m *model) checkEndingsShown() {
	for _, e := range m.launched()[1:] {
		shown := ask(m, m.network.Provider, provider.EndingQuery, provider.LedgerRequest{ID: e.id})
		got := ending{shown.End, map[chain.PublicKey]uint64{}, map[string]uint64{}}
		for _, closer := range shown.Closers {
			got.closedAt[closer.Key] = closer.Height
		}
		for _, tally := range shown.Votes {
			for _, voter := range tally.Voters {
				got.votedFor[voter] = tally.Height
			}
		}
		standing := maps.Clone(e.votedFor)
		maps.DeleteFunc(standing, func(voter string, _ uint64) bool {
			_, isSeated := m.network.Provider.Head().NextSigners.ByName(voter)
			return !isSeated
		})
		require.Equal(m.t, []any{e.end, e.closedAt, standing}, []any{got.end, got.closedAt, got.votedFor}, "%v after block %d", e, m.height())
		require.Equal(m.t, m.awaitsEnd(e), shown.Awaited)
	}
}

// end has validators close retired ledgers and vote on their ends, rightly and wrongly.
func (w *world) end() {
	m, random := w.model, w.endRandom
	if w.Provider.Head().Rules < chain.ProvenRules || w.Provider.Stopped {
		return
	}
	for _, e := range m.launched()[1:] {
		if m.state(e) != provider.StateRetired || random.IntN(5) > 0 {
			continue
		}
		w.dead[e.ledger], e.ledger.Stopped = true, true
		height := e.ledger.Head().Height
		if read := m.consumers[e.id].read; read > 0 && random.IntN(3) == 0 {
			height = read - 1
		}
		isVote := random.IntN(3) == 0
		// The two sets may differ in their members, and in the members' keys.
		set := []*chain.Set{w.Provider.Head().NextSigners, e.ledger.SignersAfter(height)}[random.IntN(2)]
		for _, member := range set.Members() {
			switch {
			case random.IntN(3) == 0:
			case isVote:
				w.Provider.Send(member.Name, provider.VoteEnd.With(provider.EndBallot{Validator: member.Name, Ledger: e.id, Last: e.ledger.HeaderAt(height)}))
			default:
				closing := e.ledger.Closing(ledgertest.KeyOf(member), height)
				w.SendClosing(closing)
				m.closings = append(m.closings, closing)
			}
		}
	}
}
