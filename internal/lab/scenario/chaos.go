package scenario

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/devnet"
	"harbor/internal/host/supervisor"
	"harbor/internal/lab/fault"
	"harbor/internal/lab/netview"
)

var chaos = &Scenario{
	Name:            "chaos",
	Summary:         "seeded kills, pauses, partitions, wipes, rollbacks, relay cuts and double-signs, overlapping",
	sizes:           Sizes{Validators: 7, Consumers: 3, Duration: 5 * time.Minute},
	leastValidators: 4,
	prepare: func(o *devnet.Options, _ Sizes) {
		// Short periods make leases run out and withdrawals fall due in the midst of the faults. The
		// standbys take the seats of those who double-sign.
		o.Settings.TrustPeriod, o.Settings.MaturityPeriod, o.Settings.UnbondingPeriod = 15*chain.Second, 10*chain.Second, 40*chain.Second
		o.Standby, o.Delegations = 2, 1000
	},
	play: playChaos,
	Life: chaosWithLife,
}

// rejoinWithin is how long even a wiped node may take to vote again.
const rejoinWithin = 30 * time.Second

// A havoc is the state of a chaos run.
type havoc struct {
	*stage
	cures []cure
	// A validator that lost data counts toward the faulty third until it has a block from after the
	// loss. One at a time stays under a third, and no key is misused meanwhile.
	amnesiac      fault.Selection
	lostAt        time.Time
	offenders     []string
	mostOffenders int
}

// A cure is due at a time since the start.
type cure struct {
	at        time.Duration
	action    fault.Action
	selection fault.Selection
}

// A blow is one drawn fault. The draws depend on the seed alone, never on how the network behaves.
type blow struct {
	at, lasts time.Duration
	strike    func(*havoc, *blow) error
	// validators are in random order, and ledgers are one or, if empty, all.
	validators []string
	ledgers    []netview.Ledger
	// some is from 1 to all but one of the validators, and scene is any one ledger.
	some  int
	scene netview.Ledger
}

var strikes = []func(*havoc, *blow) error{
	(*havoc).killOne, (*havoc).killOne, (*havoc).killSome, (*havoc).killAll, (*havoc).pauseOne, (*havoc).pauseSome,
	(*havoc).partition, (*havoc).partition, (*havoc).cutRelay, (*havoc).wipe, (*havoc).wipe, (*havoc).rollBack, (*havoc).rollBack,
	(*havoc).doubleSign,
}

// drawBlows deals from a shuffled deck, so that even a short run meets most kinds.
func drawBlows(rng *rand.Rand, duration time.Duration, validators []string, ledgers []netview.Ledger) (blows []*blow) {
	between := func(least, most time.Duration) time.Duration {
		return least + time.Duration(rng.Int64N(int64(most-least)))
	}
	var deck []int
	for at := time.Second; at < duration; at += between(time.Second, 7*time.Second) {
		if len(deck) == 0 {
			deck = rng.Perm(len(strikes))
		}
		b := &blow{
			at: at, lasts: between(500*time.Millisecond, 7*time.Second), strike: strikes[deck[0]], validators: slices.Clone(validators),
			some: 1 + rng.IntN(len(validators)-1), scene: ledgers[rng.IntN(len(ledgers))],
		}
		rng.Shuffle(len(validators), func(i, j int) { b.validators[i], b.validators[j] = b.validators[j], b.validators[i] })
		if rng.IntN(2) == 0 {
			b.ledgers = []netview.Ledger{b.scene}
		}
		blows, deck = append(blows, b), deck[1:]
	}
	return blows
}

func (b *blow) first(count int) fault.Selection {
	return fault.Selection{Validators: b.validators[:count], Ledgers: namesOf(b.ledgers...)}
}

func playChaos(s *stage) error {
	// A short lifetime makes transactions expire in the longer outages.
	s.traffic.Lifetime, s.traffic.Transfers = 15*time.Second, 10*chain.Percent
	if err := s.startLoad(); err != nil {
		return err
	}
	h := &havoc{stage: s, mostOffenders: s.plan.Standby}
	if err := h.deal(drawBlows(s.rng, s.Duration, s.plan.Names(), s.ledgers)); err != nil {
		return err
	}
	took, err := s.awaitWork(fault.Selection{})
	if err != nil {
		return err
	}
	s.expectPace(took <= rejoinWithin, "every node was back at work %v after the last fault was mended (bound: %v)", took, rejoinWithin)
	if err := s.expectCalm(); err != nil {
		return err
	}
	penalties, err := s.net.Penalties(s.ctx)
	strangers := slices.DeleteFunc(slices.Clone(penalties), func(p provider.Penalty) bool { return slices.Contains(h.offenders, p.Validator) })
	s.expect(len(strangers) == 0, "%d validators were made to double-sign; there are %d penalties, %d of them for others", len(h.offenders), len(penalties), len(strangers))
	return err
}

// deal strikes each blow at its time, and mends everything once the duration is over.
func (h *havoc) deal(blows []*blow) error {
	start := time.Now()
	for _, b := range blows {
		if err := h.runUntil(start, b.at); err != nil {
			return err
		}
		if err := b.strike(h, b); err != nil {
			return err
		}
	}
	if err := h.runUntil(start, h.Duration); err != nil {
		return err
	}
	h.say("mending everything")
	for _, c := range h.cures {
		if err := h.mend(c.action, c.selection); err != nil {
			return err
		}
	}
	return nil
}

// runUntil applies the cures that fall due before a time, and waits for it.
func (h *havoc) runUntil(start time.Time, at time.Duration) error {
	slices.SortStableFunc(h.cures, func(a, b cure) int { return cmp.Compare(a.at, b.at) })
	for ; len(h.cures) > 0 && h.cures[0].at < at; h.cures = h.cures[1:] {
		if err := cmp.Or(h.sleep(time.Until(start.Add(h.cures[0].at))), h.mend(h.cures[0].action, h.cures[0].selection)); err != nil {
			return err
		}
	}
	return h.sleep(time.Until(start.Add(at)))
}

func (h *havoc) hit(b *blow, name string, selection fault.Selection, action, remedy fault.Action) error {
	h.say("%s: validators %v, ledgers %v, for %v", name, selection.Validators, selection.Ledgers, b.lasts.Round(100*time.Millisecond))
	h.cures = append(h.cures, cure{b.at + b.lasts, remedy, selection})
	return h.inject(action, selection)
}

func (h *havoc) killOne(b *blow) error {
	return h.hit(b, "kill", b.first(1), (*fault.Devnet).Kill, (*fault.Devnet).Revive)
}

func (h *havoc) killSome(b *blow) error {
	return h.hit(b, "kill", b.first(b.some), (*fault.Devnet).Kill, (*fault.Devnet).Revive)
}

func (h *havoc) killAll(b *blow) error {
	b.lasts /= 4
	return h.hit(b, "kill all", fault.Selection{}, (*fault.Devnet).Kill, (*fault.Devnet).Revive)
}

func (h *havoc) pauseOne(b *blow) error {
	return h.hit(b, "pause", b.first(1), (*fault.Devnet).Pause, (*fault.Devnet).Resume)
}

func (h *havoc) pauseSome(b *blow) error {
	return h.hit(b, "pause", b.first(b.some), (*fault.Devnet).Pause, (*fault.Devnet).Resume)
}

func (h *havoc) partition(b *blow) error {
	sides := [][]string{b.validators[:b.some], b.validators[b.some:]}
	split := func(d *fault.Devnet, ctx context.Context, s fault.Selection) ([]supervisor.Node, error) {
		return d.Partition(ctx, sides, s.Ledgers)
	}
	return h.hit(b, fmt.Sprint("partition ", sides), on(b.ledgers...), split, (*fault.Devnet).Heal)
}

// cutRelay lasts up to about twice the trust period.
func (h *havoc) cutRelay(b *blow) error {
	b.lasts *= 4
	return h.hit(b, "cut relays", on(b.ledgers...), (*fault.Devnet).StopRelays, (*fault.Devnet).StartRelays)
}

func (h *havoc) wipe(b *blow) error { return h.loseData(b, "wipe", (*fault.Devnet).Wipe) }

func (h *havoc) rollBack(b *blow) error {
	return h.loseData(b, "roll back", func(d *fault.Devnet, ctx context.Context, s fault.Selection) ([]supervisor.Node, error) {
		return d.Rollback(ctx, s, b.lasts/3)
	})
}

// loseData does no more than kill while the fault budget is in use.
func (h *havoc) loseData(b *blow, name string, action fault.Action) error {
	if !h.withinBudget() {
		return h.killOne(b)
	}
	err := h.hit(b, name, b.first(1), action, (*fault.Devnet).Revive)
	// A block two later than the loss is past any height that the node can have signed in.
	h.amnesiac, h.lostAt = b.first(1), time.Now().Add(2*time.Second)
	return err
}

func (h *havoc) withinBudget() bool {
	if h.lostAt.IsZero() {
		return true
	}
	if recovered, _ := h.atWork(h.amnesiac, h.lostAt); recovered {
		h.lostAt = time.Time{}
	}
	return h.lostAt.IsZero()
}

// doubleSign is passed over when the ledger or the validator is in no state for it.
func (h *havoc) doubleSign(b *blow) error {
	offender := b.validators[0]
	if len(h.offenders) == h.mostOffenders || slices.Contains(h.offenders, offender) || !h.withinBudget() {
		return nil
	}
	ctx, cancel := context.WithTimeout(h.ctx, 3*time.Second)
	defer cancel()
	// Even an attempt that was cut short may have reached a peer.
	offence, err := h.faults.DoubleSign(ctx, offender, b.scene)
	if offence != nil {
		h.offenders = append(h.offenders, offender)
	}
	if err == nil {
		h.result.Faults++
		h.say("double-sign: %s on %s at height %d", offender, offence.Ledger, offence.Height)
	}
	return h.ctx.Err()
}
