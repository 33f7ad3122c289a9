package ledger

import (
	"cmp"
	"errors"

	"harbor/app"
	"harbor/chain"
)

// apply runs a transaction. An error means that the block may not hold it, and nothing has changed.
func (x *execution) apply(tx decodedTx) error {
	switch {
	case !x.withinLease():
		return errors.New("the block holds a transaction past the lease")
	case !x.used.HasRoom(x.role.Rules, len(tx.Raw)):
		return errBlockFull
	}
	if _, saved := x.outcomeOf(&tx.ID); saved {
		return errRepeated
	}
	var failure error
	if tx.After != nil {
		if succeeded, saved := x.outcomeOf(tx.After); !saved {
			return errAfterMissing
		} else if !succeeded {
			failure = app.ErrAfterFailed
		}
	}
	namesake, hasNamesakes := namesakeID(x.head.Domain.Network, x.role.Rules, tx.Tx)
	if hasNamesakes {
		if _, saved := x.outcomeOf(&namesake); saved {
			failure = app.ErrAlreadyDone
		}
	}
	failure, refusal := x.perform(tx, failure)
	if refusal != nil {
		return refusal
	}
	x.used.ResultBytes += x.results.add(new(x.resultOf(tx.Tx, failure)))
	x.used.Txs, x.used.TxBytes = x.used.Txs+1, x.used.TxBytes+len(tx.Raw)
	x.body.Txs = append(x.body.Txs, tx.Raw)
	if x.remember(savedTx{tx.ID, failure == nil}); hasNamesakes && failure == nil {
		x.remember(savedTx{namesake, true})
	}
	return nil
}

func (x *execution) remember(tx savedTx) {
	if isFull := x.saved.add(tx); isFull {
		x.saved.store(x.own, x.draft)
	}
}

// perform charges for a transaction, and runs it unless it has failed already. After a refusal nothing has changed.
func (x *execution) perform(tx decodedTx, earlier error) (failure, refusal error) {
	if tx.mandates, refusal = x.authority().judge(tx.Tx); refusal != nil {
		return nil, cmp.Or(tx.err, refusal)
	}
	if refusal = x.head.check(&x.role.View, tx); refusal != nil {
		if earlier != nil || !x.forgives(&x.role.View, tx.Tx, refusal) || !x.succeedsUnpaid(tx) {
			return nil, refusal
		}
		x.useMandates(tx, 0)
		x.endProposal(tx, nil)
		return nil, nil
	}
	if refusal = x.takeCharge(tx.Tx); refusal != nil {
		return nil, refusal
	}
	if x.useMandates(tx, x.head.FeeOf(tx.Tx)); earlier != nil {
		return earlier, nil
	}
	failure = x.applySteps(tx)
	x.endProposal(tx, failure)
	return failure, nil
}

// resultOf takes the events of the transaction that has just run.
func (x *execution) resultOf(tx *chain.Tx, failure error) chain.Result {
	events := x.run.TakeEvents()
	if tx.Memo != "" && x.role.Rules >= chain.StrictRules {
		events = append(events, chain.Event{Kind: chain.EventHasMemo})
	}
	return chain.Result{Tx: tx.ID, Failure: app.FailureCode(failure), Events: events}
}

func (x *execution) takeCharge(tx *chain.Tx) error {
	if err := x.run.PayFee(x.role.Context, tx.FeePayer(), x.feeAccount(), x.head.Terms.Fee); err != nil {
		return err
	}
	if price := x.room.priceOf(len(tx.Raw)); price > 0 {
		// The check has seen the funds, so this cannot fail.
		_ = x.run.PayPrice(x.role.Context, tx.FeePayer(), price)
	}
	x.charged += x.head.FeeOf(tx)
	return nil
}

func (x *execution) feeAccount() chain.Address {
	if x.role.Rules < chain.AssetRules {
		return x.leader.Operator
	}
	return chain.FeePool
}

func (x *execution) applySteps(tx decodedTx) error {
	failure := x.runApplication(tx.Sender, app.TxWork, func(c *app.Context) error {
		app.UseTape(c, tx.tape)
		app.ChargeDecoding(c, tx.steps)
		before, charges := x.run.Growth(), len(x.run.Events())
		var ofGuards int64
		for i, step := range tx.steps {
			beforeStep := x.run.Growth()
			x.watched.begin(partApply, &tx.Operations[i].Kind)
			if err := step.Apply(c); err != nil {
				return err
			}
			if x.isGuard(tx.Operations[i].Kind) {
				ofGuards += x.run.Growth() - beforeStep
			}
		}
		if err := x.settle(tx, x.run.Growth()-before, x.run.Events()[charges:]); err != nil {
			return err
		}
		x.countGuards(ofGuards)
		return nil
	})
	x.watched.report(failure)
	return failure
}
