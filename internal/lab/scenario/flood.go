package scenario

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/devnet"
	"harbor/internal/lab/burst"
	"harbor/internal/lab/fault"
	"harbor/internal/lab/netview"
)

var evidenceFlood = &Scenario{
	Name:            "evidence-flood",
	Summary:         "one key double-signs on 5 consumers, its delegators flee, and 10,000 copies cross a restart",
	sizes:           Sizes{Validators: 7, Consumers: 12, Duration: 25 * time.Second, Size: 10_000},
	leastValidators: 4,
	prepare: func(o *devnet.Options, sizes Sizes) {
		// The last validator's delegators are then others than the accounts of the honest load.
		o.Accounts, o.Delegations = 2000, 4000
		// No lease runs out, no offence matures and no withdrawal is paid while the scenario plays.
		o.Settings.TrustPeriod = 3*chain.Minute + chain.DurationOf(sizes.Duration)
		o.Settings.MaturityPeriod, o.Settings.UnbondingPeriod = o.Settings.TrustPeriod, 2*o.Settings.TrustPeriod
	},
	play: playEvidenceFlood,
}

const (
	// banBlocks is how many provider blocks may pass between a relay's return and the ban.
	banBlocks = 3
	// floodRise is how much the honest p99 may rise during the flood.
	floodRise = 1.2
)

// A crime is one validator's offences, and what they should cost.
type crime struct {
	*stage
	offender string
	offences []*fault.Offence
	// peaks hold the most that each account had with the offender at any of them.
	peaks map[chain.Address]uint64
	// keys are those of the founding delegators, and newcomer's stake comes after every offence.
	keys     []chain.PrivateKey
	newcomer chain.PrivateKey
}

func playEvidenceFlood(s *stage) error {
	c := &crime{stage: s, peaks: map[chain.Address]uint64{}, offender: devnet.Name(s.Validators - 1), newcomer: s.plan.AccountKey(s.plan.Accounts)}
	for i, backed := range s.plan.Backed() {
		if backed == s.Validators-1 {
			c.keys = append(c.keys, s.plan.AccountKey(i))
		}
	}
	if err := s.startLoad(c.offender); err != nil {
		return err
	}
	calmFrom := time.Now().Add(2 * time.Second)
	if err := s.sleep(time.Until(calmFrom.Add(s.Duration))); err != nil {
		return err
	}
	calmTo := time.Now()
	if err := c.commit(); err != nil {
		return err
	}
	if err := c.flee(); err != nil {
		return err
	}
	before, err := c.wealth()
	if err != nil {
		return err
	}
	floodFrom := time.Now()
	providerBack, err := c.flood()
	if err != nil {
		return err
	}
	floodTo := time.Now()
	if err := c.expectExactLosses(before); err != nil {
		return err
	}
	s.stopLoad()
	calm := s.over(calmFrom, calmTo)
	s.expectLittleRise("consumers", s.consumers, calm, floodFrom, floodTo)
	s.expectLittleRise("provider, once it was back", []netview.Ledger{s.provider}, calm, providerBack, floodTo)
	return nil
}

// commit double-signs on up to five consumers, each cut off from the provider at another stake.
func (c *crime) commit() error {
	// Odd amounts make nearly every share a matter of rounding.
	odd := make([]burst.Order, len(c.keys))
	for i, key := range c.keys {
		odd[i] = order(key, provider.Delegate.With(provider.StakeChange{Validator: c.offender, Amount: 1 + c.rng.Uint64N(19)}))
	}
	if _, err := c.do(odd...); err != nil {
		return err
	}
	scenes := c.consumers[:min(len(c.consumers), 5)]
	// Stake rises and then falls, so that the worst offence is neither the first nor the last. While it
	// falls some still comes, so that no one offence has every holder's peak.
	peak := len(scenes) / 2
	for i, scene := range scenes {
		amount := 1000 + c.rng.Uint64N(50_000)
		changes := []burst.Order{order(c.keys[i%len(c.keys)], provider.Delegate.With(provider.StakeChange{Validator: c.offender, Amount: amount}))}
		if i > peak {
			changes = append(changes, order(c.operators[c.Validators-1], provider.Undelegate.With(provider.StakeChange{Validator: c.offender, Amount: 2 * amount})))
		}
		height, err := c.do(changes...)
		if err != nil {
			return err
		}
		offence, err := c.offendUnseen(scene, height)
		if err != nil {
			return err
		}
		c.offences = append(c.offences, offence)
		page, err := ask(c.stage, provider.DelegatorsQuery, provider.DelegatorsRequest{Validator: c.offender})
		if err != nil {
			return err
		}
		for _, holder := range page.Delegators {
			c.peaks[holder.Account] = max(c.peaks[holder.Account], holder.Amount)
		}
	}
	return nil
}

// offendUnseen lets a consumer follow a provider block, cuts its relay, and double-signs on it.
func (c *crime) offendUnseen(scene netview.Ledger, providerHeight uint64) (*fault.Offence, error) {
	followed, err := c.awaitFollowing(scene, max(scene.Seen(), 1), providerHeight)
	if err != nil {
		return nil, err
	}
	if err := c.inject((*fault.Devnet).StopRelays, on(scene)); err != nil {
		return nil, err
	}
	offence, err := c.faults.DoubleSign(c.ctx, c.offender, scene)
	if err != nil {
		return nil, err
	}
	c.result.Faults++
	c.say("%s double-signed on %s at height %d, on a stake of %d", c.offender, scene.Name(), offence.Height, offence.Stake)
	_, err = c.firstBlock("the nodes of "+scene.Name()+" have noticed the double-sign", scene, client.BlockRange{From: followed.Header.Height}, recoverWithin,
		func(b *client.Block) (bool, error) { return b.Header.Log.Length > 0, nil })
	return offence, err
}

// flee has a quarter of the delegators withdraw, a quarter redelegate, and a quarter do one and then the other.
func (c *crime) flee() error {
	first := []burst.Order{order(c.newcomer, provider.Delegate.With(provider.StakeChange{Validator: c.offender, Amount: 77_777}))}
	var second []burst.Order
	for i, key := range c.keys {
		refuge := devnet.Name(c.rng.IntN(c.Validators - 1))
		switch i % 4 {
		case 0:
			first = append(first, order(key, provider.Undelegate.With(provider.StakeChange{Validator: c.offender, Amount: devnet.DelegationAmount})))
		case 1:
			second = append(second, order(key, provider.Undelegate.With(provider.StakeChange{Validator: refuge, Amount: devnet.DelegationAmount})))
			fallthrough
		case 2:
			first = append(first, order(key, provider.Redelegate.With(provider.Redelegation{Validator: c.offender, To: refuge, Amount: devnet.DelegationAmount})))
		}
	}
	c.say("%d delegators flee", len(first)-1)
	_, err := c.do(first...)
	if err == nil {
		_, err = c.do(second...)
	}
	return err
}

// flood brings the relays back with the copies, restarts the provider between the ban and the slash,
// and returns when the provider was back at work.
func (c *crime) flood() (providerBack time.Time, err error) {
	returned, err := c.height(c.provider)
	if err != nil {
		return providerBack, err
	}
	ctx, cancel := context.WithCancel(c.ctx)
	var copies errgroup.Group
	defer func() {
		cancel()
		_ = copies.Wait() // Its error is reported below, unless an earlier one is.
	}()
	evidence := make([]*chain.Evidence, len(c.offences))
	for i, offence := range c.offences {
		evidence[i] = offence.Evidence
	}
	c.say("starting the relays, and sending %d copies", c.Size)
	copies.Go(func() error { return burst.Copies(ctx, c.ledgers, evidence, c.Size, c.Duration, c.rng) })
	if err := c.mend((*fault.Devnet).StartRelays, fault.Selection{}); err != nil {
		return providerBack, err
	}
	banned, err := c.awaitPenalty(c.offender, false, recoverWithin)
	if err != nil {
		return providerBack, err
	}
	delay := banned.Penalties[0].BanHeight - min(returned, banned.Penalties[0].BanHeight)
	if delay == 0 {
		return providerBack, errors.New("evidence reached the provider while its relays were stopped")
	}
	c.expectPace(delay <= banBlocks, "the ban came %d provider blocks after the relays' return (bound: %d)", delay, banBlocks)
	c.say("restarting the provider")
	if err := c.inject((*fault.Devnet).Restart, on(c.provider)); err != nil {
		return providerBack, err
	}
	if _, err := c.awaitWork(on(c.provider)); err != nil {
		return providerBack, err
	}
	providerBack = time.Now().Add(time.Second)
	return providerBack, copies.Wait()
}
