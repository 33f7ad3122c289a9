package mempool

import (
	"harbor/chain"
	"harbor/internal/ledger"
)

// A Tab is what one batch will take of a pool, once its signatures have been checked. It tells beforehand
// which of them the pool would turn away. Any one goroutine may use it.
type Tab struct {
	// Origin is that of all its entries.
	Origin Origin
	// IsShared means that they come from several callers. Each is then judged as if it were the first, since a forgery
	// must take neither room nor funds from another caller's transaction.
	IsShared bool

	pool  *Pool
	bytes int
	// byOwner is only kept while the pool's leash is on.
	byOwner map[Owner]int
	pledges pledges
	// all stands for the shares of all owners together.
	all share
}

// OpenTab starts a batch.
func (p *Pool) OpenTab() *Tab { return &Tab{pool: p, byOwner: map[Owner]int{}, pledges: pledges{}} }

// IsFull reports whether Reserve would fail for every owner.
func (t *Tab) IsFull(backlog bool) bool {
	t.pool.mutex.RLock()
	defer t.pool.mutex.RUnlock()
	return t.pool.isOfClients() && t.pool.left(t.Origin, backlog, 0) <= t.bytes
}

// Reserve takes room in an owner's share for a transaction that is ready.
func (t *Tab) Reserve(owner Owner, tx *chain.Tx, backlog bool) error {
	p := t.pool
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	e := Entry{Tx: tx, Owner: owner, Backlog: backlog, Origin: t.Origin}
	// A pool that would take it from the owner of all its entries spares looking the true one up.
	t.all.weight, e.share = p.ready.used, &t.all
	if !p.leash.isOn() && p.refusal(&e, t.bytes) == nil {
		t.count(owner, tx)
		return nil
	}
	e.share = nil
	if err := p.refusal(&e, t.bytes); err != nil {
		return err
	}
	if !p.leash.lets(owner, p.heldBy(&e)+t.byOwner[owner]) {
		return ErrNoRoom
	}
	t.count(owner, tx)
	return nil
}

func (t *Tab) count(owner Owner, tx *chain.Tx) {
	if t.IsShared {
		return
	}
	t.bytes += len(tx.Raw)
	if t.pool.leash.isOn() {
		t.byOwner[owner] += weight(tx)
	}
}

// Pledge takes a part of a sender's balance.
func (t *Tab) Pledge(tx *chain.Tx, pledge ledger.Pledge, feeOf FeeOf) error {
	if pledge.Amount == 0 {
		return nil
	}
	t.pool.mutex.RLock()
	defer t.pool.mutex.RUnlock()
	e := Entry{Tx: tx, Pledge: pledge}
	amount, isCovered := t.pool.claim(t.pool.pledges.of(&e)+t.pledges.of(&e), &e, t.pool.isAccepted(t.Origin), feeOf)
	if !isCovered {
		return ErrPledged
	}
	if !t.IsShared {
		t.pledges.add(&e, amount)
	}
	return nil
}
