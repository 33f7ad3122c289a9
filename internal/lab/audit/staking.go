package audit

import (
	"fmt"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
)

// staking enters every operation that succeeded in the book. It reads the signed operations and not
// their events, so a provider that moves another amount than it was asked to is found out.
type staking struct {
	counter
	book     *book
	assembly *assembly
}

func (s *staking) check(b *block) error {
	for i, tx := range b.txs {
		if b.results[i].Failure != "" {
			continue
		}
		for _, operation := range tx.Operations {
			if err := s.enter(b, tx.Sender, operation); err != nil {
				return fmt.Errorf("transaction %v succeeded, but %w", tx.ID, err)
			}
		}
	}
	return nil
}

// with decodes an operation's arguments for do.
func with[T any](operation chain.Operation, do func(T) error) error {
	arguments, err := codec.DecodeShared[T](operation.Body)
	if err != nil {
		return err
	}
	return do(arguments)
}

func (s *staking) enter(b *block, sender chain.Address, operation chain.Operation) error {
	height := b.Height
	// operate applies what only a validator's operator may do.
	operate := func(name string, edit func(*validator)) error {
		v, err := s.book.named(name)
		if err == nil && v.Operator != sender {
			return fmt.Errorf("%v is not the operator of %s", sender, name)
		}
		if err == nil {
			edit(v)
		}
		return err
	}
	switch operation.Kind {
	case provider.Delegate.Kind():
		return with(operation, func(c provider.StakeChange) error {
			return s.move(c.Validator, change{height: height, holder: sender, in: c.Amount})
		})
	case provider.Undelegate.Kind():
		return with(operation, func(c provider.StakeChange) error { return s.undelegate(height, sender, c) })
	case provider.Redelegate.Kind():
		return with(operation, func(r provider.Redelegation) error { return s.redelegate(height, sender, r) })
	case provider.Register.Kind():
		return with(operation, func(r provider.Registration) error {
			if s.book.validators[r.Name] != nil {
				return fmt.Errorf("the name %s was taken", r.Name)
			}
			s.book.register(chain.Validator{Name: r.Name, Key: r.Key, Operator: sender, Address: r.Address})
			return s.move(r.Name, change{height: height, holder: sender, in: r.Stake})
		})
	case provider.Update.Kind():
		return with(operation, func(a provider.Addresses) error {
			return operate(a.Validator, func(v *validator) { v.Address = a.Address })
		})
	case provider.RotateKey.Kind():
		return with(operation, func(r provider.KeyRotation) error {
			return operate(r.Validator, func(v *validator) { v.Key = r.Key })
		})
	case provider.Leave.Kind():
		return with(operation, func(n provider.ValidatorName) error {
			return operate(n.Validator, func(v *validator) { v.left = true })
		})
	case provider.Unjail.Kind():
		return with(operation, func(n provider.ValidatorName) error {
			return operate(n.Validator, func(v *validator) { v.unjail(height, b.rules) })
		})
	case provider.Launch.Kind():
		return with(operation, func(n provider.NewLedger) error {
			s.assembly.terms.ask(n)
			return nil
		})
	case provider.Vote.Kind():
		return with(operation, func(ballot provider.Ballot) error {
			if err := operate(ballot.Validator, func(*validator) {}); err != nil {
				return err
			}
			return s.assembly.vote(b, ballot)
		})
	}
	return nil
}

func (s *staking) move(name string, c change) error {
	v, err := s.book.named(name)
	if err != nil {
		return err
	}
	s.checked++
	s.book.total += c.in - c.out
	return v.apply(c)
}

func (s *staking) undelegate(height uint64, holder chain.Address, c provider.StakeChange) error {
	if err := s.move(c.Validator, change{height: height, holder: holder, out: c.Amount}); err != nil {
		return err
	}
	s.book.validators[c.Validator].startExit(holder, height, c.Amount)
	s.book.total += c.Amount
	return nil
}

func (s *staking) redelegate(height uint64, holder chain.Address, r provider.Redelegation) error {
	if err := s.move(r.Validator, change{height: height, holder: holder, out: r.Amount, to: r.To}); err != nil {
		return err
	}
	return s.move(r.To, change{height: height, holder: holder, in: r.Amount})
}
