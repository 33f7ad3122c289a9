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
	"harbor/internal/lab/figures"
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
	offender string
	offences []*fault.Offence
	// peaks hold the most that each account had with the offender at any of them.
	peaks map[chain.Address]uint64
	// keys are those of the founding delegators, and newcomer's stake comes after every offence.
	keys     []chain.PrivateKey
	newcomer chain.PrivateKey
}

func playEvidenceFlood(s *stage) error {
	c := &crime{peaks: map[chain.Address]uint64{}, offender: devnet.Name(s.Validators - 1), newcomer: s.plan.AccountKey(s.plan.Accounts)}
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
	if err := s.commit(c); err != nil {
		return err
	}
	if err := s.flee(c); err != nil {
		return err
	}
	before, err := s.wealth(c)
	if err != nil {
		return err
	}
	floodFrom := time.Now()
	providerBack, err := s.flood(c)
	if err != nil {
		return err
	}
	floodTo := time.Now()
	if err := s.expectExactLosses(c, before); err != nil {
		return err
	}
	s.stopLoad()
	calm := s.over(calmFrom, calmTo)
	s.expectLittleRise("consumers", s.consumers, calm, floodFrom, floodTo)
	s.expectLittleRise("provider, once it was back", []netview.Ledger{s.provider}, calm, providerBack, floodTo)
	return nil
}

// commit double-signs on up to five consumers, each cut off from the provider at another stake.
func (s *stage) commit(c *crime) error {
	// Odd amounts make nearly every share a matter of rounding.
	odd := make([]burst.Order, len(c.keys))
	for i, key := range c.keys {
		odd[i] = order(key, provider.Delegate.With(provider.StakeChange{Validator: c.offender, Amount: 1 + s.rng.Uint64N(19)}))
	}
	if _, err := s.do(odd...); err != nil {
		return err
	}
	scenes := s.consumers[:min(len(s.consumers), 5)]
	// Stake rises and then falls, so that the worst offence is neither the first nor the last. While it
	// falls some still comes, so that no one offence has every holder's peak.
	peak := len(scenes) / 2
	for i, scene := range scenes {
		amount := 1000 + s.rng.Uint64N(50_000)
		changes := []burst.Order{order(c.keys[i%len(c.keys)], provider.Delegate.With(provider.StakeChange{Validator: c.offender, Amount: amount}))}
		if i > peak {
			changes = append(changes, order(s.operators[s.Validators-1], provider.Undelegate.With(provider.StakeChange{Validator: c.offender, Amount: 2 * amount})))
		}
		height, err := s.do(changes...)
		if err != nil {
			return err
		}
		offence, err := s.offendUnseen(c.offender, scene, height)
		if err != nil {
			return err
		}
		c.offences = append(c.offences, offence)
		page, err := ask(s, provider.DelegatorsQuery, provider.DelegatorsRequest{Validator: c.offender})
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
func (s *stage) offendUnseen(offender string, scene netview.Ledger, providerHeight uint64) (*fault.Offence, error) {
	followed, err := s.awaitFollowing(scene, max(scene.Seen(), 1), providerHeight)
	if err != nil {
		return nil, err
	}
	if err := s.inject((*fault.Devnet).StopRelays, on(scene)); err != nil {
		return nil, err
	}
	offence, err := s.faults.DoubleSign(s.ctx, offender, scene)
	if err != nil {
		return nil, err
	}
	s.result.Faults++
	s.say("%s double-signed on %s at height %d, on a stake of %d", offender, scene.Name(), offence.Height, offence.Stake)
	_, err = s.firstBlock("the nodes of "+scene.Name()+" have noticed the double-sign", scene, client.BlockRange{From: followed.Header.Height}, recoverWithin,
		func(b *client.Block) (bool, error) { return b.Header.Log.Length > 0, nil })
	return offence, err
}

// flee has a quarter of the delegators withdraw, a quarter redelegate, and a quarter do one and then the other.
func (s *stage) flee(c *crime) error {
	first := []burst.Order{order(c.newcomer, provider.Delegate.With(provider.StakeChange{Validator: c.offender, Amount: 77_777}))}
	var second []burst.Order
	for i, key := range c.keys {
		refuge := devnet.Name(s.rng.IntN(s.Validators - 1))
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
	s.say("%d delegators flee", len(first)-1)
	_, err := s.do(first...)
	if err == nil {
		_, err = s.do(second...)
	}
	return err
}

// flood brings the relays back with the copies, restarts the provider between the ban and the slash,
// and returns when the provider was back at work.
func (s *stage) flood(c *crime) (providerBack time.Time, err error) {
	returned, err := s.height(s.provider)
	if err != nil {
		return providerBack, err
	}
	ctx, cancel := context.WithCancel(s.ctx)
	var copies errgroup.Group
	defer func() {
		cancel()
		_ = copies.Wait() // Its error is reported below, unless an earlier one is.
	}()
	evidence := make([]*chain.Evidence, len(c.offences))
	for i, offence := range c.offences {
		evidence[i] = offence.Evidence
	}
	s.say("starting the relays, and sending %d copies", s.Size)
	copies.Go(func() error { return burst.Copies(ctx, s.ledgers, evidence, s.Size, s.Duration, s.rng) })
	if err := s.mend((*fault.Devnet).StartRelays, fault.Selection{}); err != nil {
		return providerBack, err
	}
	banned, err := s.awaitPenalty(c.offender, false, recoverWithin)
	if err != nil {
		return providerBack, err
	}
	delay := banned.Penalties[0].BanHeight - min(returned, banned.Penalties[0].BanHeight)
	if delay == 0 {
		return providerBack, errors.New("evidence reached the provider while its relays were stopped")
	}
	s.expectPace(delay <= banBlocks, "the ban came %d provider blocks after the relays' return (bound: %d)", delay, banBlocks)
	s.say("restarting the provider")
	if err := s.inject((*fault.Devnet).Restart, on(s.provider)); err != nil {
		return providerBack, err
	}
	if _, err := s.awaitWork(on(s.provider)); err != nil {
		return providerBack, err
	}
	providerBack = time.Now().Add(time.Second)
	return providerBack, copies.Wait()
}

func (s *stage) expectLittleRise(what string, ledgers []netview.Ledger, calm *figures.Report, from, to time.Time) {
	flooded := s.over(from, to)
	var worst figures.LedgerReport
	var rise float64
	for _, ledger := range ledgers {
		line := flooded.Ledger(ledger.Name())
		if ratio := float64(line.P99Ms) / float64(max(calm.Ledger(line.Name).P99Ms, 1)); ratio >= rise {
			worst, rise = line, ratio
		}
	}
	s.expectPace(rise < floodRise && worst.Sent > 0, "on the %s, honest p99 went at worst from %d to %d ms (bound: 20%% more)", what, calm.Ledger(worst.Name).P99Ms, worst.P99Ms)
}
