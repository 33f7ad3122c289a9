package stakemodel

import (
	"fmt"

	"harbor/app"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
)

// A step is what one operation would do. It must fail, or may, for a reason that the model can see.
type step struct {
	must, may bool
	apply     func()
}

// Transact checks that a transaction had to end as it did, or might, and applies it. It reads the
// signed operations and not their events, so a provider that moves another amount is found out.
func (m *Model) Transact(tx *chain.Tx, failure string) error {
	for _, operation := range tx.Operations {
		s, err := m.stepOf(tx.Sender, operation)
		switch {
		case err != nil:
			return err
		case s == nil:
		case failure == "" && s.must:
			return fmt.Errorf("it allowed the %s of transaction %v", operation.Kind, tx.ID)
		case failure == "":
			m.saw(operation.Kind)
			s.apply()
		case s.must || s.may || len(tx.Operations) > 1 || failure == app.FailureCode(app.ErrInsufficientFunds):
			m.saw("failed " + operation.Kind)
		default:
			return fmt.Errorf("it failed the %s of transaction %v with %s", operation.Kind, tx.ID, failure)
		}
	}
	return nil
}

// stepOf returns nil for an operation that is not about stake or seats.
func (m *Model) stepOf(sender chain.Address, operation chain.Operation) (*step, error) {
	switch operation.Kind {
	case provider.Delegate.Kind():
		return decoded(sender, operation, m.delegate)
	case provider.Undelegate.Kind():
		return decoded(sender, operation, m.undelegate)
	case provider.Redelegate.Kind():
		return decoded(sender, operation, m.redelegate)
	case provider.Unjail.Kind():
		return decoded(sender, operation, m.unjail)
	case provider.Claim.Kind():
		return decoded(sender, operation, m.claim)
	case provider.SetCommission.Kind():
		return decoded(sender, operation, m.setCommission)
	case provider.Register.Kind(), provider.Leave.Kind():
		return nil, fmt.Errorf("the model does not know the operation %s", operation.Kind)
	}
	return nil, nil
}

func decoded[T any](sender chain.Address, operation chain.Operation, plan func(chain.Address, T) step) (*step, error) {
	arguments, err := codec.Decode[T](operation.Body)
	if err != nil {
		return nil, err
	}
	return new(plan(sender, arguments)), nil
}

func (m *Model) delegate(holder chain.Address, c provider.StakeChange) step {
	return step{must: m.standings[c.Validator].banned, apply: func() { m.bond(Position{holder, c.Validator}, c.Amount) }}
}

func (m *Model) undelegate(holder chain.Address, c provider.StakeChange) step {
	p := Position{holder, c.Validator}
	return step{must: c.Amount > m.bonded[p], apply: func() {
		reduce(m.bonded, p, c.Amount)
		m.unbonding[Place{p, m.height()}] += c.Amount
	}}
}

func (m *Model) redelegate(holder chain.Address, r provider.Redelegation) step {
	p := Position{holder, r.Validator}
	least, most := m.stillMoving(p)
	return step{
		must: r.Amount > minus(m.bonded[p], least) || m.standings[r.To].banned,
		may:  r.Amount > minus(m.bonded[p], most),
		apply: func() {
			reduce(m.bonded, p, r.Amount)
			m.bond(Position{holder, r.To}, r.Amount)
			m.moves = append(m.moves, move{p, r.To, m.height(), r.Amount})
		},
	}
}

func (m *Model) unjail(_ chain.Address, v provider.ValidatorName) step {
	s := m.standings[v.Validator]
	p := s.answered[provider.OffenceDowntime]
	return step{must: !s.jailed || s.banned || p.SlashHeight >= m.height() || p.docket != nil && len(p.sweeps) > 0, apply: func() {
		if m.rules >= chain.StrictRules {
			s.served = append(s.served, term{s.unjailedAt, m.height(), p})
		}
		s.jailed, s.unjailedAt, s.awaitsSeat = false, m.height(), true
		delete(s.answered, provider.OffenceDowntime)
	}}
}

// stillMoving bounds the units of a position that came by a redelegation above the horizon. It is a
// range because nothing says which units an undelegation takes first.
func (m *Model) stillMoving(p Position) (least, most uint64) {
	for _, mv := range m.moves {
		if (Position{mv.from.Holder, mv.to}) == p && mv.height > m.horizon {
			most += mv.amount
		}
	}
	if most == 0 {
		return 0, 0
	}
	least = minus(most, m.lostAfter(p.Holder, m.horizon))
	for at, amount := range m.unbonding {
		if at.Position == p {
			least = minus(least, amount)
		}
	}
	return least, most
}
