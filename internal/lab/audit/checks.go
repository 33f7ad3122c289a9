package audit

import (
	"errors"
	"fmt"
	"iter"
	"maps"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/lab/assetmodel"
	"harbor/internal/lab/history"
)

// A record is all that the audit has of one ledger.
type record struct {
	genesis *chain.Genesis
	// late is nil if no node would give its state.
	first, late *statement
	history     *history.Batch
	sightings   map[uint64][]sighting
	blocks      iter.Seq2[*block, error]
	// account, escapes and unrelayed are set by its checkers. The last names the first evidence that has waited too long.
	account   *assetmodel.Account
	escapes   []Escape
	unrelayed error
}

// A launch is a consumer and the provider block that started it.
type launch struct {
	id     chain.LedgerID
	name   string
	height uint64
	// lineage is what the provider says of it now.
	lineage *provider.Lineage
}

// commonCheckers watch what every ledger promises. Quorums come early, because the rest rely on
// the provider heights that a header names.
func commonCheckers(r *record, t *timeline) ([]checker, *funds) {
	for _, seen := range r.history.Blocks {
		r.sightings[seen.Height] = append(r.sightings[seen.Height], sighting{seen.Hash, "the load's history"})
	}
	money := newFunds(r.first, r.late)
	r.account = assetmodel.NewAccount(r.genesis.Ledger, r.first.assets)
	return []checker{
		newAgreement(r.genesis, r.sightings), newQuorums(r.genesis, t),
		newReceipts(r.history), newOnce(r.history), money, newReads(r.history, money),
		&assets{counter: counter{invariant: Transfers}, account: r.account, late: r.late},
		&issuer{counter{invariant: Supply}, r.first.currency, maps.Clone(r.first.bans), r.late, nil}, newConsent(r.first),
	}, money
}

// providerCheckers returns the provider's checkers in the order in which a block runs, and the
// timeline that they fill in. Claims are the provider's own records of its penalties.
func providerCheckers(r *record, launches []launch, claims []provider.Penalty) ([]checker, *timeline, error) {
	settings, stake := &r.genesis.Settings, newBook(r.first)
	listed, err := chain.NewSet(r.genesis.Validators)
	if err != nil {
		return nil, nil, err
	}
	if elected, err := elect(stake, listed, settings.MaxValidators); err != nil || elected.Hash() != listed.Hash() {
		return nil, nil, &Violation{Stake, r.genesis.Name, 0, "the genesis's set is not the top of the first state's stake"}
	}
	t := &timeline{moments: []moment{{r.genesis.Hash(), r.genesis.Time, r.genesis.Updates, listed, settings, 0}}, consumers: map[chain.LedgerID]*consumer{}, book: stake}
	for _, l := range launches {
		t.consumers[l.id] = &consumer{name: l.name, launched: l.height, acknowledged: l.height, headers: map[uint64]chain.Hash{}, lineage: l.lineage}
	}
	votes := newAssembly(settings, newTermsBook(r.first, launches), t.consumers)
	present := &attendance{counter: counter{invariant: Innocence}, timeline: t}
	brought := &inbox{counter{invariant: Quorum}, t, stake, map[charge][]*proof{}, map[chain.LedgerID]bool{}}
	slashes := &penalties{
		counter: counter{invariant: OnePenalty}, inbox: brought, claims: claims,
		answered: map[charge]*penalty{}, charged: map[chain.Address]lastCharges{},
	}
	checkers, money := commonCheckers(r, t)
	return append(checkers,
		present, brought, &innocence{counter{invariant: Innocence}, brought, present, claims},
		&staking{counter{invariant: Stake}, stake, votes}, slashes, &election{counter{invariant: Stake}, stake, votes, t},
		newEnds(t), &release{counter{invariant: Release}, stake, t, votes, slashes, []chain.Duration{0}, 0},
		newEarnings(stake, t, r.first),
		&pool{counter{invariant: Supply}, stake, money, provider.StakePool, r.late, 0},
	), t, nil
}

// consumerCheckers needs a timeline that reaches every provider height that the consumer names.
func consumerCheckers(r *record, t *timeline) ([]checker, error) {
	g, self := r.genesis, t.consumers[r.genesis.Ledger]
	launch, err := t.at(g.ProviderHeight)
	if err != nil || !sameMembers(launch.set, g.Validators) || g.Updates != launch.log || g.Time != launch.time {
		return nil, &Violation{UpdateOrder, g.Name, 0, "the genesis is not the provider as its launch block left it"}
	}
	for height, hash := range self.headers {
		r.sightings[height] = append(r.sightings[height], sighting{hash, "a packet that the provider took"})
	}
	checkers, _ := commonCheckers(r, t)
	return append(checkers,
		newUpdates(g, t), newLease(g, t), newMaturity(g, t), &unbrought{counter: counter{invariant: OnePenalty}, timeline: t, record: r},
		&attendance{counter: counter{invariant: Innocence}, timeline: t, reports: self.downtimes}, &lastBlock{counter{invariant: Ends}, g, self},
	), nil
}

// inspect runs a ledger's blocks past its checkers, and returns the first violation.
func inspect(r *record, checkers []checker) ([]Count, error) {
	var height, quickBlocks uint64
	rules := max(r.genesis.Rules, chain.FirstRules)
	violation := func(c checker, err error) error {
		return &Violation{c.counted().Invariant, r.genesis.Name, height, err.Error()}
	}
	for b, err := range r.blocks {
		if found, ok := errors.AsType[*Violation](err); ok {
			return nil, found
		} else if err != nil {
			return nil, fmt.Errorf("the audit could not read block %d of %s: %w", height+1, r.genesis.Name, err)
		}
		height, rules = height+1, rules+b.moves
		if b.rules, b.turn = rules, height-quickBlocks; b.isQuick() {
			quickBlocks++
		}
		for _, c := range checkers {
			if err := c.check(b); err != nil {
				return nil, violation(c, err)
			}
		}
	}
	counts := make([]Count, len(checkers))
	for i, c := range checkers {
		if err := c.finish(); err != nil {
			return nil, violation(c, err)
		}
		counts[i] = c.counted()
	}
	return counts, nil
}
