package provider

import (
	"fmt"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider/history"
	"harbor/internal/crosschain/provider/ledgers"
	"harbor/internal/crosschain/provider/penalty"
	"harbor/internal/crosschain/provider/validators"
	"harbor/internal/ledger"
	"harbor/light"
)

// An inquiry checks one delivery against the provider's own history. Its checks of evidence and of
// downtime write nothing unless they succeed, but for a report that a ban excuses.
type inquiry struct {
	c        *app.Context
	settings *chain.Settings
	sets     *history.Sets
	// lookups counts the sets that were asked for, which is what the work of a report grows with.
	lookups uint64
	// inOutbox means that a report which is turned away will not come again.
	inOutbox bool
}

func (r *role) newInquiry(b *ledger.Block) *inquiry {
	return &inquiry{c: b.Context, settings: &b.Previous.Settings, sets: &r.sets}
}

func (q *inquiry) setAfter(providerHeight uint64) (*chain.Set, error) {
	q.lookups++
	return q.sets.After(&q.c.View, providerHeight)
}

// dutySet is setAfter for a height that a ledger names as the P of its signers.
func (q *inquiry) dutySet(r *ledgers.Record, providerHeight uint64) (*chain.Set, error) {
	if providerHeight < r.Launched.Height {
		return nil, fmt.Errorf("provider height %d is before the launch of %s", providerHeight, r.Name)
	}
	return q.setAfter(providerHeight)
}

func (q *inquiry) secured(id chain.LedgerID) (*ledgers.Record, error) {
	r, err := ledgers.Get(q.c, id)
	if err == nil && !r.IsSecured() {
		return nil, fmt.Errorf("ledger %s is %s, so the provider takes nothing from it", r.Name, r.State)
	}
	return r, err
}

func (q *inquiry) domain(r *ledgers.Record) chain.Domain {
	return chain.Domain{Network: q.c.Network, Ledger: r.ID}
}

// scene returns the ledger of an offence. Its signers' stake stays liable after it is retired.
func (q *inquiry) scene(id chain.LedgerID) (*ledgers.Record, error) {
	if r, err := ledgers.Get(q.c, id); err == nil && r.State == ledgers.Retired && q.c.Rules >= chain.FairRules {
		return r, nil
	}
	return q.secured(id)
}

func (q *inquiry) doubleSign(evidence *chain.Evidence) error {
	scene, err := q.scene(evidence.Ledger)
	if err != nil {
		return err
	}
	var final chain.Hash
	if q.c.Rules >= chain.GuardedRules {
		final = ledgers.TipOf(q.c, scene.ID).Hash
	}
	charge, err := light.ReadEvidenceAfter(final, q.domain(scene), scene.Launched.Height, evidence, q.setAfter)
	if err != nil {
		return err
	}
	offender := validators.Get(q.c, charge.Offender.Name)
	proof := &penalty.Proof{
		Offence: penalty.DoubleSign, Ledger: scene.ID, Height: charge.Height, ProviderHeight: charge.ProviderHeight,
		Stake: charge.Offender.Power, Votes: []chain.Vote{evidence.First, evidence.Second},
	}
	if err := penalty.Weigh(&q.c.View, offender, proof, q.settings); err != nil {
		return err
	}
	if err := penalty.CheckRoom(&q.c.View, offender); err != nil && !q.inOutbox {
		return err
	}
	if err := charge.VerifyUnder(q.c.Rules); err != nil {
		return err
	}
	penalty.Impose(q.c, offender, proof, q.settings)
	return nil
}
