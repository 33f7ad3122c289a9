package server

import (
	"context"
	"slices"

	"golang.org/x/sync/semaphore"

	"harbor/internal/engine"
	"harbor/internal/memlimit"
)

// Seats are memory for the calls of Submit that have put a transaction in the pool. Each of those pays its fee, and the
// pool has been fair among them, so a seat is outside the budget in which callers push each other out. Phones make
// one call for each payment, and that budget would hold fewer than 2,000 of them.
const (
	// seatBytes covers a small call and its receipt.
	seatBytes = callBytes + 32<<10
	// The seats take an eighth of the memory that is spare at the node's start, by their price. They really take under half of that.
	fewestSeats, mostSeats = 2048, 1 << 16

	// A call that has pooled a transaction earns its connection tickets, with which later calls are seated as they begin, and stand in no queue.
	// Thousands of them may be on their way in while a block's receipts leave.
	ticketsEarned, mostTickets = 2, 2 * maxConnectionCalls
	// modestCalls is what a connection may hold of the budget, once a quarter of that is left, if it hands in transactions by Submit.
	modestCalls = 4 * callBytes
)

func newSeats() *semaphore.Weighted {
	return semaphore.NewWeighted(int64(min(max(memlimit.Spare()/8/seatBytes, fewestSeats), mostSeats)))
}

// sit takes a seat if one is free. No other goroutine may be using the call.
func (c *call) sit() {
	if c.covered == 0 && c.seats.TryAcquire(1) {
		c.covered = seatBytes
		c.memory.Give(c.caller, min(int(c.held.Load()), seatBytes))
	}
}

func (c *call) sitByTicket(ctx context.Context) {
	if on := connectionOf(ctx); on != nil && on.tickets.Load() > 0 {
		on.tickets.Add(-1)
		c.sit()
		c.hasTicket = true
	}
}

func (c *call) sitIfPooled(ctx context.Context, admissions []engine.Admission) {
	if !slices.ContainsFunc(admissions, func(a engine.Admission) bool { return a.Pooled }) {
		return
	}
	c.sit()
	if on := connectionOf(ctx); on != nil && on.tickets.Load() < mostTickets {
		on.tickets.Add(ticketsEarned)
	}
}

func (c *call) fitsItsSeat() bool { return c.covered > 0 && int(c.held.Load()) <= c.covered }

// wouldCrowd reports whether a new call should be refused before the budget is full. By then its connection might
// have to give way, and the calls that wait on it would be answered without their receipts.
func (c *call) wouldCrowd() bool {
	return c.covered == 0 && (c.isSubmit || c.caller.IsOwed()) && c.memory.Free() < memoryBudget/4 && c.memory.HeldBy(c.caller) > modestCalls
}
