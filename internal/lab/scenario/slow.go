package scenario

import (
	"errors"
	"slices"
	"time"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/devnet"
	"harbor/internal/lab/burst"
	"harbor/internal/lab/fault"
	"harbor/internal/lab/netview"
)

var slowConsumer = &Scenario{
	Name:            "slow-consumer",
	Summary:         "a consumer stalls and returns, then stalls for good while 100,000 withdrawals wait",
	sizes:           Sizes{Validators: 7, Consumers: 12, Duration: 36 * time.Second, Size: 100_000},
	leastValidators: 1,
	prepare: func(o *devnet.Options, sizes Sizes) {
		// The first stall outlasts the unbonding period, and ends well before the consumer is overdue.
		stall := max(chain.DurationOf(sizes.Duration), 12*chain.Second)
		o.Settings.UnbondingPeriod, o.Settings.MaturityPeriod = stall*3/4, stall/4
		o.Settings.TrustPeriod, o.Settings.RetireAfter = stall/2, stall+20*chain.Second
		// The delegators who leave are others than the accounts of the honest load.
		o.Delegations = o.Accounts + sizes.Size
	},
	play: playSlowConsumer,
}

// A stall is the outages of one consumer.
type stall struct {
	*stage
	slow netview.Ledger
}

func playSlowConsumer(stage *stage) error {
	s := &stall{stage, stage.consumers[stage.rng.IntN(len(stage.consumers))]}
	if err := s.startLoad(); err != nil {
		return err
	}
	start := time.Now().Add(time.Second)
	if err := s.sleep(3 * time.Second); err != nil {
		return err
	}
	if err := s.stallAndReturn(); err != nil {
		return err
	}
	if err := s.stallForGood(); err != nil {
		return err
	}
	end := time.Now()
	// Its nodes come back only so that the audit can read its blocks.
	if err := s.mend((*fault.Devnet).Revive, on(s.slow)); err != nil {
		return err
	}
	s.stopLoad()
	others := slices.DeleteFunc(slices.Clone(s.ledgers), func(l netview.Ledger) bool { return l.Name() == s.slow.Name() })
	s.expectSteady("the other ledgers kept their pace", others, start, end)
	return nil
}

func (s *stall) withdrawal(holder chain.Address) (provider.Withdrawal, error) {
	stake, err := ask(s.stage, provider.StakeQuery, provider.StakeRequest{Account: holder})
	if err != nil {
		return provider.Withdrawal{}, err
	}
	if len(stake.Withdrawals) == 0 {
		return provider.Withdrawal{}, errors.New("a withdrawal was paid while a consumer had not acknowledged it")
	}
	return stake.Withdrawals[0], nil
}

func (s *stall) stallAndReturn() error {
	s.say("killing every node of %s", s.slow.Name())
	if err := s.inject((*fault.Devnet).Kill, on(s.slow)); err != nil {
		return err
	}
	operator := s.operators[0]
	left, err := s.do(order(operator, provider.Undelegate.With(provider.StakeChange{Validator: devnet.Name(0), Amount: 1000})))
	if err != nil {
		return err
	}
	if err := s.sleep(s.plan.Settings.UnbondingPeriod.Std() * 4 / 3); err != nil {
		return err
	}
	waiting, err := s.withdrawal(operator.Address())
	if err != nil {
		return err
	}
	s.expect(waiting.Reason == provider.ReasonConsumers && slices.Contains(waiting.WaitingFor, s.slow.Name()),
		"past its unbonding period a withdrawal still waits, for %s %v", waiting.Reason, waiting.WaitingFor)

	s.say("restarting %s", s.slow.Name())
	if err := s.mend((*fault.Devnet).Revive, on(s.slow)); err != nil {
		return err
	}
	var acknowledged uint64
	paid, err := s.firstBlock("the withdrawal is paid", s.provider, client.BlockRange{From: left, Body: true, Results: true}, recoverWithin+s.Duration,
		func(b *client.Block) (bool, error) {
			for _, delivery := range b.Body.Deliveries {
				if p := delivery.Packet; acknowledged == 0 && p != nil && p.Header.Ledger == s.slow.Record.ID && p.Header.MaturedThrough >= left {
					acknowledged = b.Header.Height
				}
			}
			events, err := ownEvents(b)
			return slices.ContainsFunc(events, func(e chain.Event) bool { return e.Kind == provider.EventPayout && e.To == operator.Address() }), err
		})
	if err != nil {
		return err
	}
	record, err := ask(s.stage, provider.LedgerQuery, provider.LedgerRequest{ID: s.slow.Record.ID})
	s.expect(acknowledged != 0 && paid.Header.Height <= acknowledged+1 && record.State == provider.StateRunning,
		"%s returned and is %s; its acknowledgement came in provider block %d and the payment in %d", s.slow.Name(), record.State, acknowledged, paid.Header.Height)
	return err
}

// A payday is what the provider's blocks show of many withdrawals.
type payday struct {
	waiting map[chain.Address]bool
	// retired, first and last are the blocks of the retirement and of the first and last payment.
	retired, first, last uint64
	previous             chain.Time
	longestGap           chain.Duration
}

func (p *payday) read(b *client.Block) (done bool, _ error) {
	events, err := ownEvents(b)
	for _, event := range events {
		if event.Kind == provider.EventRetired {
			p.retired = b.Header.Height
		}
		if event.Kind == provider.EventPayout && p.waiting[event.To] {
			delete(p.waiting, event.To)
			if p.last = b.Header.Height; p.first == 0 {
				p.first = p.last
			}
		}
	}
	if p.first != 0 {
		p.longestGap = max(p.longestGap, b.Header.Time.Since(p.previous))
	}
	p.previous = b.Header.Time
	return len(p.waiting) == 0, err
}

func (s *stall) stallForGood() error {
	orders, err := burst.Withdrawals(s.plan, s.plan.Accounts, s.Size)
	if err != nil {
		return err
	}
	day := &payday{waiting: map[chain.Address]bool{}}
	for _, o := range orders {
		day.waiting[o.Key.Address()] = true
	}
	s.say("killing %s for good, and starting %d withdrawals", s.slow.Name(), s.Size)
	if err := s.inject((*fault.Devnet).Kill, on(s.slow)); err != nil {
		return err
	}
	from, err := s.height(s.provider)
	if err != nil {
		return err
	}
	if _, err := s.do(orders...); err != nil {
		return err
	}
	waiting, err := s.withdrawal(orders[len(orders)-1].Key.Address())
	if err != nil {
		return err
	}
	if waiting.Latest == nil {
		return errors.New("a withdrawal that waits for a stalled consumer has no published bound")
	}
	s.say("the published bound is %v", *waiting.Latest)
	within := time.Until(waiting.Latest.Std()) + recoverWithin
	last, err := s.firstBlock("every withdrawal is paid", s.provider, client.BlockRange{From: from, Results: true}, within, day.read)
	if err != nil {
		return err
	}
	s.expect(day.retired != 0 && day.first >= day.retired, "%s was retired in provider block %d, and %d withdrawals were paid in blocks %d to %d",
		s.slow.Name(), day.retired, s.Size, day.first, day.last)
	s.expectPace(last.Header.Time <= *waiting.Latest, "the last was paid at %v (published bound: %v)", last.Header.Time, *waiting.Latest)
	s.expectPace(day.longestGap <= 1500, "no block that paid them came over %v after the one before (bound: 1.5s)", day.longestGap)
	return nil
}
