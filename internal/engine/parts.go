package engine

import (
	"cmp"

	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/engine/ahead"
	"harbor/internal/engine/attendance"
	"harbor/internal/engine/carry"
	"harbor/internal/engine/catchup"
	"harbor/internal/engine/closing"
	"harbor/internal/engine/deliveries"
	"harbor/internal/engine/execute"
	"harbor/internal/engine/flow"
	"harbor/internal/engine/follow"
	"harbor/internal/engine/intake"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/part"
	"harbor/internal/engine/peerset"
	"harbor/internal/engine/propose"
	"harbor/internal/engine/prove"
	"harbor/internal/engine/recovery"
	"harbor/internal/engine/resolve"
	"harbor/internal/engine/roundblock"
	"harbor/internal/engine/rounds"
	"harbor/internal/engine/route"
	"harbor/internal/engine/seat"
	"harbor/internal/engine/spread"
	"harbor/internal/engine/standing"
	"harbor/internal/engine/thinlink"
	"harbor/internal/engine/voter"
	"harbor/internal/engine/voting"
)

// parts are what an engine is made of. Each holds only some of those above it.
type parts struct {
	env      *part.Env
	window   *flow.Window
	tallies  *voting.Tallies
	dialer   *peerset.Dialer
	pipeline *execute.Pipeline
	sync     *catchup.Sync

	seat       *seat.Seat
	recovery   *recovery.Recovery
	closing    *closing.Closer
	standing   *standing.Watcher
	prover     *prove.Prover
	deliveries *deliveries.Desk
	intake     *intake.Pools
	attendance *attendance.Register
	ahead      *ahead.Blocks
	rounds     *rounds.Planner
	link       *thinlink.Link
	resolver   *resolve.Resolver
	router     *route.Router
	proposer   *propose.Proposer
	voter      *voter.Voter
	follower   *follow.Follower
}

// assemble gives each part what it works with.
func (e *Engine) assemble() {
	c := &e.config
	env := &part.Env{
		Clock: c.Clock, Domain: c.Genesis.Domain, Peers: peerset.New(c.Network, c.Salt), Out: outbox.New(c.Network, c.Background),
		Pace: pace.New(), Background: c.Background, Work: c.Work, Log: c.Log, Fail: e.fail,
	}
	env.Peers.OwnRules = min(cmp.Or(c.HostRules, chain.NewestRules), chain.NewestRules)
	rider := &carry.Rider{Peers: env.Peers, Pace: env.Pace, Work: env.Work}
	e.env, e.tallies, e.Door = env, new(voting.Tallies), &Door{genesis: c.Genesis, clock: c.Clock}
	e.window = &flow.Window{Gauge: flow.Gauge{Uptime: env.Uptime}, Peers: env.Peers, Pace: env.Pace, Machine: c.Machine, ProcessorTime: c.ProcessorTime, FreeBytes: c.Large.Free}
	e.window.Start()
	e.dialer = &peerset.Dialer{Peers: env.Peers, Slot: c.Genesis.Slot, Seeds: c.Seeds, WholeSet: c.Signer != nil}
	e.pipeline = execute.New(execute.Config{
		Blocks: e.blocks, Stepping: e.window.Running(c.Background), Background: c.Background, Uptime: env.Uptime, Work: c.Work, Fail: e.fail,
	})
	e.sync = catchup.NewSync(catchup.Config{
		Domain: env.Domain, Checkpoint: c.Checkpoint, Liable: c.Liable, Tip: c.Tip, SnapshotGap: 4 * e.keeper.Step(),
		Disk: c.Disk, Blocks: e.blocks, Snapshots: e.snapshots, Network: c.Network, Out: env.Out, Log: c.Log,
	})

	e.seat = &seat.Seat{Env: env, Pen: e.pen, Keys: e.pen.Keys(), Blocks: e.blocks, TakesShifts: c.TakesShifts, Retired: c.Retired, EndedBy: c.EndedBy}
	if e.seat.Restart = consensus.NewRecovery(e.seat.Keys, e.seat.OnDisk()); e.pen.Memory().Lost {
		e.seat.Restart.LoseData()
	}
	e.recovery = &recovery.Recovery{Env: env, Seat: e.seat, Ahead: e.sync.Ahead, Nonce: c.Nonce}
	e.standing = standing.NewWatcher(standing.Config{
		Env: env, Seat: e.seat, Recovery: e.recovery, Sync: e.sync, Blocks: e.blocks, Snapshots: e.snapshots, Dialer: e.dialer,
		OnCaughtUp: c.OnCaughtUp,
	})
	e.closing = &closing.Closer{Seat: e.seat, Blocks: e.blocks, Ask: e.standing.Ask}
	if c.Checkpoint != nil {
		e.LearnHeirs(c.Checkpoint)
	}
	e.prover = &prove.Prover{Env: env, Seat: e.seat, Blocks: e.blocks, Salt: c.Nonce, Pin: e.PinHead, Watcher: e.standing}

	e.deliveries = &deliveries.Desk{Env: env, Seat: e.seat, Tallies: e.tallies, Pipeline: e.pipeline, Blocks: e.blocks, OnTurn: c.OnTurn}
	e.intake = intake.New(intake.Config{
		Env: env, Seat: e.seat, Rider: rider, Window: e.window, Deliveries: &e.deliveries.Held,
		OpenSieve: e.openSieve, InTouch: e.standing.InTouch, TakesClients: e.isOpen, OnStranded: c.OnCaughtUp,
	})
	e.verifier, e.clients, e.currency, e.hasEnded = e.intake.Verifier, e.intake.Clients, e.standing, c.EndedBy
	e.tallies.Verify = e.verifier.Votes

	e.attendance = &attendance.Register{Env: env, Seat: e.seat, Tallies: e.tallies}
	e.rounds = &rounds.Planner{
		Env: env, Slot: c.Genesis.Slot, Seat: e.seat, Tallies: e.tallies, Attendance: e.attendance, Rider: rider, Window: e.window,
		Verifier: e.verifier, Past: roundblock.NewPast(e.blocks), Blocks: e.blocks, Review: new(spread.Review),
	}
	e.ahead = &ahead.Blocks{Env: env, New: e.rounds.NewBlock, Offers: e.intake.Offers}
	e.rounds.Ahead = e.ahead
	e.link = &thinlink.Link{IsArriving: e.config.Network.IsArriving, Env: env, Rider: rider, IsFollower: e.seat.IsFollower()}
	e.resolver = &resolve.Resolver{
		Env: env, Seat: e.seat, Blocks: e.blocks, Sync: e.sync, Rider: rider, Window: e.window, Link: e.link, Dialer: e.dialer,
		Server: &catchup.Server{
			Blocks: e.blocks, Snapshots: e.snapshots, Network: c.Network, Out: env.Out, Chore: c.Chore, Uptime: env.Uptime, Share: e.window.Spare,
		},
	}
	e.router = &route.Router{
		Env: env, Seat: e.seat, Tallies: e.tallies, Window: e.window, Rider: rider, Carrier: &carry.Carrier{Peers: env.Peers, Pace: env.Pace},
		Attendance: e.attendance,
	}
	e.proposer = &propose.Proposer{
		Env: env, Seat: e.seat, Router: e.router, Rider: rider, Window: e.window,
		Offers: e.intake.Offers, Checker: e.intake.Checker, Deliveries: &e.deliveries.Held, Prover: e.prover, Ahead: e.ahead, Review: e.rounds.Review,
	}
	e.voter = &voter.Voter{
		Env: env, Seat: e.seat, Tallies: e.tallies, Verifier: e.verifier, Router: e.router, Rider: rider,
		Builder: e.proposer, Standing: e.standing, OpenRound: e.openRound, OnStuck: e.deliveries.SharePackets,
	}
	e.follower = &follow.Follower{Env: env, Seat: e.seat, Voter: e.voter, Router: e.router, Rider: rider, Window: e.window, Link: e.link, Ahead: e.ahead}
}
