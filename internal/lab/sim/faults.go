package sim

import (
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

// A fault is one kind of trouble. inject starts it and returns whom it hit, or nil if it could not.
type fault struct {
	name   string
	inject func(*world) any
}

var allFaults = []fault{
	{"lost messages", (*world).loseMessages},
	{"lost votes and certificates", (*world).loseStatements},
	{"contested height", (*world).contest},
	{"late, repeated and reordered messages", (*world).scramble},
	{"broken links", (*world).breakLinks},
	{"partition", func(w *world) any { return w.partition(true) }},
	{"one-way partition", func(w *world) any { return w.partition(false) }},
	{"pause", (*world).pause},
	{"slow background jobs", (*world).slowJobs},
	{"clock step", (*world).stepClock},
	{"relay cut", (*world).cutRelay},
	{"rogue relay", (*world).relayRoguishly},
	{"crash", (*world).crash},
	{"crash of everything", (*world).blackOut},
	{"crash between disk operations", (*world).failDisk},
	{"failed flush", (*world).failFlush},
	{"full disk", (*world).fillDisk},
	{"damaged disk", (*world).damageDisk},
	{"wiped disk", (*world).wipeDisk},
	{"rolled-back disk", (*world).rollDiskBack},
	{"disk rolled back after a vote", (*world).ambushVoter},
	{"home restored from a copy", (*world).restoreHome},
	{"lost signer", (*world).loseSigner},
	{"hostile node", (*world).hijackSigner},
}

// storm runs traffic and faults until they have all ended.
func (w *world) storm() {
	w.startTraffic()
	w.inStorm(w.plan.faultGap, func() {
		f := pick(w.rng, w.plan.faults...)
		if hit := f.inject(w); hit != nil {
			w.countFault(f.name, hit)
		}
	})
	for w.violation == nil && w.now < w.calmAt {
		w.runFor(w.calmAt - w.now)
	}
	w.note("the storm ends")
}

// aWhile is how long a fault lasts: mostly less than a round, and at times longer than a lease.
func (w *world) aWhile() time.Duration {
	most := pick(w.rng, 50*time.Millisecond, time.Second, 2*time.Second, 4*time.Second, 4*time.Second, 16*time.Second)
	return min(w.upTo(most), w.calmAt-w.now)
}

func (w *world) later(undo func()) { w.after(w.aWhile(), undo) }

// victims returns one node, or one validator's, or a random share of a ledger's or of all.
func (w *world) victims() []*node {
	switch w.rng.IntN(5) {
	case 0, 1:
		return []*node{pick(w.rng, w.nodes...)}
	case 2:
		return pick(w.rng, w.validators...).nodes
	case 3:
		return w.someOf(pick(w.rng, w.ledgers...).nodes)
	default:
		return w.someOf(w.nodes)
	}
}

func (w *world) someOf(nodes []*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(*node) bool { return w.chance(0.55) })
}

func (w *world) loseMessages() any {
	hit, share := w.victims(), pick(w.rng, 0.05, 0.3, 0.7)
	w.later(w.mesh.sieves.add(func(from, to *node, _ *wire.Message) bool {
		return (slices.Contains(hit, from) || slices.Contains(hit, to)) && w.chance(share)
	}))
	return hit
}

// loseStatements hides one step of the protocol from most nodes, which leaves rounds half done:
// some locked and others not, or a block final at one node alone.
func (w *world) loseStatements() any {
	kind, spared := pick(w.rng, chain.KindPrepare, chain.KindCommit, chain.KindCommit, chain.KindSkip), w.victims()
	sparesVotes := w.chance(0.5)
	w.later(w.mesh.sieves.add(func(_, to *node, m *wire.Message) bool {
		return !slices.Contains(spared, to) && (certifies(m, kind) || !sparesVotes && castsVote(m, kind) || m.Block != nil)
	}))
	return kind
}

// contest keeps one ledger's height open for many rounds, by showing each step of each round to another
// few nodes. Locks on different blocks then meet.
func (w *world) contest() any {
	type step struct {
		chain.Position
		kind chain.Kind
		to   *node
	}
	c, hidden := pick(w.rng, w.ledgers...), map[step]bool{}
	shares := map[chain.Kind]float64{chain.KindProposal: 0.1, chain.KindPrepare: pick(w.rng, 0.3, 0.7), chain.KindCommit: 0.9}
	w.after(min(w.upTo(20*time.Second), w.calmAt-w.now), w.mesh.sieves.add(func(_, to *node, m *wire.Message) bool {
		var s chain.Statement
		if votes := votesIn(m); len(votes) > 0 {
			s = votes[0].Statement
		} else if m.Certificate != nil {
			s = m.Certificate.Statement
		}
		key := step{s.Position, s.Kind, to}
		if _, drawn := hidden[key]; !drawn {
			hidden[key] = to.ledger == c && w.chance(shares[s.Kind])
		}
		return hidden[key]
	}))
	return c
}

func (w *world) scramble() any {
	hit, most := w.victims(), pick(w.rng, 100*time.Millisecond, time.Second, 4*time.Second)
	w.later(w.mesh.detours.add(func(from, to *node) []time.Duration {
		if !slices.Contains(hit, from) && !slices.Contains(hit, to) {
			return nil
		}
		return []time.Duration{w.upTo(most), w.upTo(most)}[:1+w.rng.IntN(2)]
	}))
	return hit
}

func (w *world) breakLinks() any {
	hit := w.victims()
	for _, n := range hit {
		if n.process != nil {
			for _, e := range n.process.ends {
				e.close()
			}
		}
	}
	return hit
}

func (w *world) partition(twoWay bool) any {
	side, inward := w.victims(), w.chance(0.5)
	w.later(w.mesh.cuts.add(func(from, to *node) bool {
		enters := slices.Contains(side, to)
		return slices.Contains(side, from) != enters && (twoWay || enters == inward)
	}))
	return side
}

func (w *world) pause() any {
	hit := w.victims()
	for _, n := range hit {
		if p := n.process; p != nil {
			p.pause()
			w.later(p.resume)
		}
	}
	return hit
}

// slowJobs lets the loop run on while its jobs end late and in any order.
func (w *world) slowJobs() any {
	hit := w.victims()
	for _, n := range hit {
		n.slowJobs++
		w.after(min(w.upTo(20*time.Second), w.calmAt-w.now), func() { n.slowJobs-- })
	}
	return hit
}

func (w *world) stepClock() any {
	hit, most := w.victims(), pick(w.rng, time.Second, 3*time.Second, 10*time.Second)
	step := w.upTo(2*most) - most
	for _, n := range hit {
		n.step += step
		w.later(func() { n.step -= step })
	}
	return []any{hit, step}
}

func (w *world) cutRelay() any {
	c := pick(w.rng, w.ledgers[1:]...)
	c.relayCuts++
	w.after(min(w.upTo(2*w.plan.settings.TrustPeriod.Std()), w.calmAt-w.now), func() { c.relayCuts-- })
	return c
}

func (w *world) crash() any {
	hit := w.victims()
	for _, n := range hit {
		pick(w.rng, n.kill, n.cutPower)()
		w.later(n.start)
	}
	return hit
}

// blackOut cuts all power. Where nodes prune it can last so long that the blocks before it, and every
// transaction, grow old; the storm then lasts that much longer.
func (w *world) blackOut() any {
	var outage time.Duration
	if w.plan.prunes() && w.calmAt == w.plan.storm {
		outage = 2*chain.MaxTxLifetime.Std() + time.Second
		w.calmAt += outage
	}
	outage += w.upTo(time.Second)
	for _, n := range w.nodes {
		n.cutPower()
		n.heldUntil = min(w.now+outage+w.upTo(time.Second), w.calmAt)
		w.after(n.heldUntil-w.now, n.start)
	}
	return outage
}
