// Package intake holds the transactions that wait for a block, and sees them to one.
//
// It keeps two pools. Clients has what this node answers for: its own clients' transactions, and those that a peer
// has asked it to adopt. They are sent to the coming leaders (Forward), until a block saves them or none can any more.
// Offers has what this node has been sent as a coming leader.
//
// Nothing enters a pool before its signature has been checked, and each pool has a bound in bytes. A peer pays from its
// budget for checks that come to nothing. A transaction that is sent twice is harmless, since the ledger saves it once.
package intake

import (
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/engine/carry"
	"harbor/internal/engine/flow"
	"harbor/internal/engine/forward"
	"harbor/internal/engine/height"
	"harbor/internal/engine/mempool"
	"harbor/internal/engine/part"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/seat"
	"harbor/internal/engine/verify"
	"harbor/internal/ledger"
	"harbor/internal/p2p/wire"
)

const (
	// A pool counts a payment at nearly twice its size, so one entry node can fill the largest block. Far less is
	// allowed while blocks take less.
	clientsBytes = 2 * chain.MaxBlockTxBytes
	offersBytes  = 3 * chain.MaxBlockTxBytes
	// Every member has this much of the offers, however full they are.
	offersFloor = 32 << 20 / chain.MaxValidators
	// offerHeights is how long an offer is kept. Whoever made it sends it elsewhere once its block has passed.
	offerHeights = 4
	// salvagedAtOnce transactions take about 5 ms.
	salvagedAtOnce = 4096
)

// Config is what the Pools work with.
type Config struct {
	*part.Env
	Seat       *seat.Seat
	Rider      *carry.Rider
	Window     *flow.Window
	Deliveries *mempool.Deliveries
	// OpenSieve returns a sieve for what is at this node now.
	OpenSieve func() verify.Sieve
	// InTouch reports whether the node follows its ledger, and TakesClients whether it admits transactions after a block.
	InTouch      func() bool
	TakesClients func(*ledger.Head) bool
	// OnStranded is called when Stranded has changed.
	OnStranded func()
}

// Pools are one node's waiting transactions.
type Pools struct {
	Config
	Clients, Offers *mempool.Pool
	// Verifier checks no transaction again that a pool holds, and Checker has it check what peers forward.
	Verifier *verify.Verifier
	Checker  *verify.Intake

	forwarder *forward.Forwarder
	machine   *ledger.Machine
	head      *ledger.Head
	// passedOver counts the blocks in a row that had room for this node's transactions, and held none.
	passedOver int
	// turn adds up the quick blocks since the last full one. They count as part of the next.
	turn flow.Outcome
	// allowedAt is the uptime of the newest block.
	allowedAt time.Duration
	// Until strainedUntil, the door goes by a ledger that has more to save than its blocks hold.
	strainedUntil time.Duration
	// recallsFrom is the next turn at which recalled transactions are tried.
	recallsFrom uint64
}

// New returns empty pools, which need a call of Use.
func New(config Config) *Pools {
	in := &Pools{Config: config, Clients: mempool.New(clientsBytes, 0), Offers: mempool.New(offersBytes, offersFloor)}
	in.Verifier = &verify.Verifier{Domain: in.Domain, Pools: []*mempool.Pool{in.Clients, in.Offers}, Work: in.Work}
	in.Checker = &verify.Intake{
		Verifier: in.Verifier, Background: in.Background, OpenSieve: in.OpenSieve, Uptime: in.Uptime, OnChecked: in.onChecked, HasCores: in.Window.HasSecondCore,
	}
	in.forwarder = forward.New(forward.Config{Peers: in.Peers, Rider: in.Rider, Pace: in.Pace, Pool: in.Clients, Deliveries: in.Deliveries, Work: in.Work})
	return in
}

// Use takes the ledger each time that it has a new head.
func (in *Pools) Use(machine *ledger.Machine) { in.machine, in.head = machine, machine.Head() }

// SenderOf says against whom a client's transaction counts.
func SenderOf(tx *chain.Tx) mempool.Owner {
	if tx.Seals != nil {
		return chain.AccountSigner(tx.Purse()).Key
	}
	return tx.Signer.Key
}

// ownedBy says that offers count against the member in a seat.
func ownedBy(h *height.Height, seat int) func(*chain.Tx) mempool.Owner {
	member := h.Member(seat).Key
	return func(*chain.Tx) mempool.Owner { return member }
}

func (in *Pools) final() mempool.Ledger {
	return mempool.Ledger{Time: in.head.Time, Saved: in.machine.Saved, FindSaved: in.machine.FindSaved, FeeOf: in.head.FeeOf}
}

// Admit pools those of a client's checked transactions that still stand, and notes on the others why not. settle,
// if set, is told whether each was saved, as it leaves the pool.
func (in *Pools) Admit(candidates []verify.Candidate, origin mempool.Origin, settle func(saved bool)) {
	in.add(in.Clients, candidates, SenderOf, mempool.Entry{Origin: origin, Settle: settle})
}

// add pools the candidates that stand, each as an entry like a model, and returns how many were worth their check.
// Another signature on a pooled transaction is not. Nor is a client's that is parked, for which nobody is charged later.
func (in *Pools) add(pool *mempool.Pool, candidates []verify.Candidate, owner func(*chain.Tx) mempool.Owner, model mempool.Entry) (useful int) {
	model.Arrived, model.Height = in.Uptime(), in.head.NextTurn()
	entries, standing := make([]*mempool.Entry, 0, len(candidates)), make([]*verify.Candidate, 0, len(candidates))
	for i := range candidates {
		if c := &candidates[i]; c.Stands() {
			entry := c.Entry
			if entry == nil {
				entry = new(mempool.Entry)
			}
			*entry = model
			entry.Tx, entry.Owner, entry.Unfunded, entry.Backlog, entry.Pledge = c.Tx, owner(c.Tx), c.Unfunded, c.Backlog, c.Pledge
			entries, standing = append(entries, entry), append(standing, c)
		}
	}
	pool.AddAll(entries, in.final(), func(i int, refusal error) { standing[i].Err = refusal })
	for i, entry := range entries {
		standing[i].Pooled = entry.IsReady()
		if entry.IsReady() || entry.IsParked() && pool == in.Offers {
			useful++
		}
	}
	return useful
}

// OnForward queues the transactions in a peer's message to be checked.
func (in *Pools) OnForward(h *height.Height, p *peerset.Peer, m *wire.Forward) {
	arrival := verify.Arrival{From: p, Pool: in.Clients, Owner: SenderOf, Raw: m.Txs, Adopted: m.Adopt, Backlog: m.Backlog}
	switch {
	case len(m.Txs) == 0 || m.Adopt && !in.TakesClients(h.Parent):
		return
	case m.Adopt && p.Seat >= 0:
		arrival.Origin = mempool.AdoptedFromMember
	case m.Adopt:
		arrival.Origin = mempool.AdoptedFromOutside
	case p.Seat < 0 || h.Self < 0 || !in.InTouch():
		return
	default:
		arrival.Pool, arrival.Owner = in.Offers, ownedBy(h, p.Seat)
	}
	if in.Affords(p, peerset.CostOfCopy*time.Duration(len(m.Txs))) {
		in.Checker.Add(arrival, in.Uptime())
	}
}

func (in *Pools) onChecked(a *verify.Arrival) {
	switch {
	case a.From == nil:
		in.add(a.Pool, a.Candidates, a.Owner, mempool.Entry{Salvaged: true})
	case a.Forged:
		in.Peers.Drop(a.From, in.Uptime())
	default:
		useful := in.add(a.Pool, a.Candidates, a.Owner, mempool.Entry{Origin: a.Origin})
		in.Peers.Refund(a.From, peerset.CostOfCopy*time.Duration(useful))
	}
}

// Salvage keeps those checked transactions of the round's block, which is being skipped, that the next could hold.
// They are ready for its leader, and are not checked again in it.
func (in *Pools) Salvage(h *height.Height) {
	txs, owner := h.Round.Block.Run().CheckedTxs(), ownedBy(h, h.Schedule.Leader(h.Round.Round))
	// A usual block is ready for the next leader at once. The rest of a large one would hold up the votes of the new round.
	first := min(len(txs), salvagedAtOnce)
	candidates, sieve := verify.CandidatesOf(txs[:first]), in.OpenSieve()
	defer sieve.Gate.Close()
	sieve.Sift(candidates, in.Offers, owner)
	in.add(in.Offers, candidates, owner, mempool.Entry{Salvaged: true})
	for some := range slices.Chunk(txs[first:], 2*salvagedAtOnce) {
		in.Checker.Salvage(some, in.Offers, owner)
	}
}

// SweepClients drops what no block will hold any more. It returns the bytes that were saved, and the longest wait among them.
func (in *Pools) SweepClients() (savedBytes int, longest time.Duration) {
	now, gate := in.Uptime(), in.machine.OpenGate(in.Now())
	defer gate.Close()
	in.Clients.Sweep(in.final(), func(entry *mempool.Entry) bool {
		if !entry.Unfunded {
			return gate.Renew(entry.Tx, &entry.Pledge)
		}
		var err error
		if gate.Saved(*entry.After) {
			entry.Unfunded = false
			entry.Pledge, err = gate.Admit(entry.Tx)
		}
		return err == nil
	}, func(entry *mempool.Entry, saved bool) {
		if saved {
			savedBytes, longest = savedBytes+len(entry.Raw), max(longest, now-entry.Arrived)
		}
	})
	return savedBytes, longest
}

// SweepOffers charges members for the offers that come to nothing. A leader whose block was skipped is not
// charged: it may have been too large only for validators that the leader could not hear.
func (in *Pools) SweepOffers() {
	now, gate := in.Uptime(), in.machine.OpenGate(in.Now())
	defer gate.Close()
	in.Offers.Sweep(in.final(), func(entry *mempool.Entry) bool {
		return entry.Height+offerHeights > in.head.LastFull().Turn && !entry.Unfunded && gate.Renew(entry.Tx, &entry.Pledge)
	}, func(entry *mempool.Entry, saved bool) {
		if !saved && !entry.Salvaged {
			in.Peers.ChargeWaste(entry.Owner, peerset.CostOfCheck, now)
		}
	})
}
