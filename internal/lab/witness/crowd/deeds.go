package crowd

import (
	"context"
	"fmt"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/lab/witness/record"
)

func (c *client) fund(ctx context.Context) error {
	// One transaction for all would add over a KiB of state, which has a price.
	var payments []*sent
	for _, key := range c.keys {
		payments = append(payments, c.sign(c.funder, patience, nil, payment(key, allowance)))
	}
	for i := range payments {
		if !persist(ctx, func(int) bool { return c.send(ctx, payments[i:]...) }) {
			return fmt.Errorf("%s did not fund the clients on %s; start before the faults do", c.config.Funder, c.ledger.genesis.Name)
		}
	}
	return nil
}

func (c *client) pay(ctx context.Context) {
	from, to := c.anyKey(), c.anyKey()
	small := payment(to, 1+c.rng.Uint64N(500))
	switch c.rng.IntN(8) {
	case 0, 1: // It expires about when its block is made.
		c.send(ctx, c.sign(from, time.Duration(100+c.rng.IntN(2000))*time.Millisecond, nil, small))
	case 2: // A chain, handed in all at once, whose first link may be an overdraft.
		first := c.sign(from, lifetime, nil, payment(to, 1+c.rng.Uint64N(2*allowance)))
		second := c.sign(to, lifetime, &first.ID, payment(from, 1+c.rng.Uint64N(allowance/2)))
		c.send(ctx, c.sign(from, lifetime, &second.ID, small), second, first)
	case 3: // Two race for the same funds.
		c.send(ctx, c.sign(from, lifetime, nil, payment(to, allowance*2/3)),
			c.sign(from, lifetime, nil, payment(c.anyKey(), allowance*2/3)))
	case 4: // The overdraft must undo the payment before it.
		c.send(ctx, c.sign(from, lifetime, nil, small, payment(to, chain.MaxAmount)))
	case 5: // A copy with a bad signature has the same id, and must not stand in for the real one.
		tx := c.sign(from, lifetime, nil, small)
		forged := slices.Clone(tx.Raw)
		forged[len(forged)-10] ^= 1
		c.anyNode().call(ctx, "Submit", record.Request{Transactions: [][]byte{forged}})
		c.send(ctx, tx)
	default:
		c.send(ctx, c.sign(from, lifetime, nil, small))
	}
}

// raceForItem has three mint one id, all three offer it, and then others buy while one gives it away.
func (c *client) raceForItem(ctx context.Context) {
	item, price := 1<<40+c.rng.Uint64N(1<<50), 1+c.rng.Uint64N(1000)
	c.ledger.mutex.Lock()
	c.ledger.items = append(c.ledger.items, item)
	c.ledger.mutex.Unlock()
	var mints, offers, grabs []*sent
	minters := []chain.PrivateKey{c.anyKey(), c.anyKey(), c.anyKey()}
	for _, key := range minters {
		mints = append(mints, c.sign(key, lifetime, nil, operation("mint", record.Minting{Item: item})))
	}
	c.send(ctx, mints...)
	for _, key := range minters {
		offers = append(offers, c.sign(key, lifetime, nil, operation("sell", record.Offer{Item: item, Price: price})))
	}
	c.send(ctx, offers...)
	for range 3 {
		grabs = append(grabs, c.sign(c.anyKey(), lifetime, nil, operation("buy", record.Offer{Item: item, Price: price})))
	}
	gift := operation("give", record.Gift{Item: item, To: c.anyKey().Address()})
	c.send(ctx, append(grabs, c.sign(minters[0], lifetime, nil, gift))...)
}

func (c *client) moveStake(ctx context.Context) {
	// Few validators, so that what is taken out has often been put in.
	favourites := c.validators[:min(len(c.validators), 8)]
	key := c.anyKey()
	change := record.StakeChange{Validator: pick(c.rng, favourites), Amount: 2 + c.rng.Uint64N(5000)}
	if c.rng.IntN(3) > 0 {
		c.send(ctx, c.sign(key, lifetime, nil, operation("delegate", change)))
	}
	change.Amount = 1 + c.rng.Uint64N(change.Amount)
	leave := operation("undelegate", change)
	if to := pick(c.rng, favourites); to != change.Validator && c.rng.IntN(2) == 0 {
		leave = operation("redelegate", record.Redelegation{Validator: change.Validator, To: to, Amount: change.Amount})
	}
	c.send(ctx, c.sign(key, lifetime, nil, leave))
}

// seatStandby lends a standby enough stake to take a seat on a devnet, for a while.
func (c *client) seatStandby(ctx context.Context) {
	change := record.StakeChange{Validator: pick(c.rng, c.standbys), Amount: 600_000}
	delegation := c.sign(c.funder, lifetime, nil, operation("delegate", change))
	c.send(ctx, delegation)
	rest(ctx, 8*time.Second)
	for ctx.Err() == nil {
		switch status, _ := c.ledger.known(delegation); status {
		case "":
			c.ledger.ask(ctx, c.anyNode(), delegation)
		case record.Succeeded:
			// A slash may have taken a part, so leave a tenth.
			change.Amount -= change.Amount / 10
			c.send(ctx, c.sign(c.funder, patience, nil, operation("undelegate", change)))
			return
		default:
			return
		}
		rest(ctx, time.Second)
	}
}

func (c *client) read(ctx context.Context) {
	n, newest := c.anyNode(), c.ledger.newest()
	// The last asks for a block that may not exist yet.
	minHeight := pick(c.rng, []uint64{0, newest, newest, newest + 1})
	height := pick(c.rng, []uint64{0, c.rng.Uint64N(newest + 1)})
	switch c.rng.IntN(12) {
	case 0, 1, 2:
		n.query(ctx, "balance", record.Question{Account: c.anyKey().Address()}, minHeight)
	case 3:
		n.call(ctx, "GetStatus", record.Request{})
	case 4:
		n.call(ctx, "GetHeader", record.Request{Height: height})
	case 5:
		n.call(ctx, "GetValidators", record.Request{Height: height})
	case 6:
		cursor := c.cursor
		for _, page := range n.events(ctx, record.Request{After: &cursor, Account: c.keys[0].Address().String()}) {
			c.cursor = page.Cursor
		}
	case 7:
		c.readApplication(ctx, n, minHeight)
	default:
		c.revisit(ctx, n)
	}
}

func (c *client) readApplication(ctx context.Context, n *node, minHeight uint64) {
	c.ledger.mutex.Lock()
	items := c.ledger.items
	c.ledger.mutex.Unlock()
	switch {
	case len(items) > 0:
		n.query(ctx, "item", record.Question{Item: pickRecent(c, items, 6)}, minHeight)
	case n.Ledger != chain.ProviderName:
	case c.rng.IntN(3) == 0:
		n.query(ctx, "validators", record.Question{}, minHeight)
	default:
		n.query(ctx, "stake", record.Question{Account: c.anyKey().Address()}, minHeight)
	}
}

// pickRecent mostly picks among the last few, which a fault is likeliest to have touched.
func pickRecent[T any](c *client, from []T, few int) T {
	if c.rng.IntN(4) > 0 {
		from = from[max(0, len(from)-few):]
	}
	return pick(c.rng, from)
}

// revisit asks about an earlier transaction, often the node that has answered for it, or sends it again.
func (c *client) revisit(ctx context.Context, n *node) {
	c.ledger.mutex.Lock()
	all := c.ledger.sent
	c.ledger.mutex.Unlock()
	tx := pickRecent(c, all, 10*c.config.Clients)
	if _, teller := c.ledger.known(tx); teller != nil && c.rng.IntN(2) == 0 {
		n = teller
	}
	if c.rng.IntN(4) == 0 {
		c.ledger.submit(ctx, n, tx)
	} else {
		c.ledger.ask(ctx, n, tx)
	}
}

// doorstep puts a newly settled transaction to the node that settled it, again and again, so as to be
// among the first that it hears if it restarts meanwhile.
func (c *client) doorstep(ctx context.Context) {
	c.ledger.mutex.Lock()
	all := c.ledger.sent
	c.ledger.mutex.Unlock()
	tx := pickRecent(c, all, 40*c.config.Clients)
	status, teller := c.ledger.known(tx)
	// Receipts are large and common, so most of the asking goes to the expired.
	if teller == nil || status != record.Expired && c.rng.IntN(50) > 0 {
		return
	}
	for answers := 0; answers < 20 && rest(ctx, 100*time.Millisecond); {
		if teller.call(ctx, "GetTransaction", record.Request{ID: tx.ID}) != nil {
			answers++
		}
	}
}
