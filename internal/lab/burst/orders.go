// Package burst sends the provider the floods that the scenarios are made of: many stake changes in
// one block, many withdrawals, and many copies of evidence. It needs only the public API, so it also
// works on a network that spans many hosts.
package burst

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/devnet"
)

// An Order is one operation on the provider, and who signs it.
type Order struct {
	Key       chain.PrivateKey
	Operation chain.Operation
}

// Delegations has each of a devnet's first accounts delegate a little to one of validators.
func Delegations(plan *devnet.Plan, validators []string, count int, rng *rand.Rand) ([]Order, error) {
	if funded := plan.AccountsOn(chain.ProviderID); count < 1 || count > funded {
		return nil, fmt.Errorf("--size must be from 1 to the network's %d accounts", funded)
	}
	if len(validators) == 0 {
		return nil, errors.New("no validator takes delegations; see `harbor validator list`")
	}
	orders := make([]Order, count)
	for i := range orders {
		change := provider.StakeChange{Validator: validators[rng.IntN(len(validators))], Amount: 1 + rng.Uint64N(1000)}
		orders[i] = Order{plan.AccountKey(i), provider.Delegate.With(change)}
	}
	return orders, nil
}

// Withdrawals undelegates count of a devnet's founding delegations, taken evenly from those numbered
// first and up.
func Withdrawals(plan *devnet.Plan, first, count int) ([]Order, error) {
	if count < 1 || count > plan.Delegations-first {
		return nil, fmt.Errorf("--size must be from 1 to the network's %d founding delegations", plan.Delegations-first)
	}
	orders, backed := make([]Order, count), plan.Backed()
	for i := range orders {
		number := first + i*(plan.Delegations-first)/count
		change := provider.StakeChange{Validator: devnet.Name(backed[number]), Amount: devnet.DelegationAmount}
		orders[i] = Order{plan.AccountKey(number), provider.Undelegate.With(change)}
	}
	return orders, nil
}

// A Landing is where a list of orders was saved.
type Landing struct {
	Saved int `json:"saved"`
	// First and Last are heights. Largest is the most orders in one block.
	First   uint64 `json:"first_height"`
	Last    uint64 `json:"last_height"`
	Largest int    `json:"largest_block"`
}

// inFlight bounds the orders that await a receipt, well within what a pool holds.
const inFlight = 8192

// Send carries out orders on the provider, and fails unless all succeed. With aligned they go out
// just after a block, so that the next one can take them all.
func Send(ctx context.Context, ledger *client.Ledger, orders []Order, aligned bool) (Landing, error) {
	status, err := ledger.Status(ctx)
	if err != nil {
		return Landing{}, err
	}
	txs := make([]*chain.Tx, len(orders))
	for i, order := range orders {
		draft := client.Draft{Operations: []chain.Operation{order.Operation}, MaxFee: status.Terms.Fee, Lifetime: 110 * time.Second}
		if txs[i], err = client.Sign(ledger.Domain(), order.Key, draft); err != nil {
			return Landing{}, err
		}
	}
	if aligned {
		if err := awaitBlock(ctx, ledger); err != nil {
			return Landing{}, err
		}
	}
	perBlock, err := submit(ctx, ledger, txs)
	var landing Landing
	for _, height := range slices.Sorted(maps.Keys(perBlock)) {
		landing = Landing{landing.Saved + perBlock[height], cmp.Or(landing.First, height), height, max(landing.Largest, perBlock[height])}
	}
	return landing, err
}

// awaitBlock returns when the next block is final, or has been long in coming.
func awaitBlock(ctx context.Context, ledger *client.Ledger) error {
	newest, err := ledger.Header(ctx, 0)
	if err == nil {
		_, err = ledger.Blocks(ctx, client.BlockRange{From: newest.Header.Height + 1, Wait: 15 * time.Second})
	}
	return err
}

func submit(ctx context.Context, ledger *client.Ledger, txs []*chain.Tx) (perBlock map[uint64]int, failure error) {
	sender := ledger.NewSender(client.SenderOptions{Persist: true, Unchecked: true})
	defer sender.Close()
	var mutex sync.Mutex
	perBlock, slots, nodes := map[uint64]int{}, make(chan struct{}, inFlight), len(ledger.Nodes())
	done := func(receipt *client.Receipt, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil && !receipt.Succeeded() {
			err = fmt.Errorf("transaction %v failed with %s; `harbor tx show` tells more", receipt.ID, receipt.Failure)
		} else if err == nil {
			perBlock[receipt.Height]++
		}
		failure = cmp.Or(failure, err)
		<-slots
	}
	// Taking every slot after the last transaction waits for all outcomes.
	for i := range len(txs) + inFlight {
		select {
		case slots <- struct{}{}:
		case <-ctx.Done():
			sender.Close()
			return nil, ctx.Err()
		}
		if i < len(txs) {
			if err := sender.Send(txs[i], i%nodes, done); err != nil {
				done(nil, err)
			}
		}
	}
	return perBlock, failure
}
