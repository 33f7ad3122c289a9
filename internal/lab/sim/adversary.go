package sim

import (
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

// A cheat stands between a faulty validator's engines and the network. It sees each message on its way
// out of a link, may post any others, and returns true to hold that one back. The engines are the
// product's own, unchanged.
type cheat func(*end, *wire.Message) (withhold bool)

// An adversary is a way of cheating.
type adversary struct {
	name string
	// forges means that it proposes blocks behind its engine's back, and gathers the votes for them.
	forges bool
	enlist func(*world, *validator) cheat
}

const (
	equivocator     = "equivocator"
	twins           = "twins"
	withholder      = "withholder"
	timeLiar        = "time liar"
	censor          = "attendance censor"
	thief           = "thief"
	falsifier       = "falsifier"
	badSyncPeer     = "bad sync peer"
	snapshotDangler = "snapshot dangler"
	garbler         = "garbage sender"
	badCarrier      = "bad carrier"
	mute            = "mute"
	confessor       = "confessor"
	lateLeader      = "late leader"
	repeater        = "repeater"
	usurper         = "usurper"
	manyNames       = "many names"
	stakeMover      = "stake mover"
	framer          = "framer"
	stuffer         = "stuffer"
	txCensor        = "censor"
	staller         = "staller"
)

// allAdversaries has also those that are too costly to simulate in every random run, or that matter only under a heavy load.
var allAdversaries = append(slices.Clip(drawnAdversaries), adversary{stuffer, false, stuff},
	adversary{txCensor, false, censorTxs}, adversary{staller, false, streamInVain})

var drawnAdversaries = []adversary{
	{equivocator, true, equivocate},
	{twins, false, runTwice},
	{withholder, false, withhold},
	{timeLiar, true, lieAboutTime},
	{censor, true, censorAttendance},
	{thief, true, steal},
	{falsifier, true, falsify},
	{badSyncPeer, false, serveLies},
	{snapshotDangler, false, dangleSnapshot},
	{garbler, false, garble},
	{badCarrier, false, carryBadly},
	{mute, false, keepSilent},
	{confessor, false, confess},
	{lateLeader, false, leadLate},
	{repeater, false, repeatSaved},
	{usurper, false, usurp},
	{manyNames, false, usurp},
	{stakeMover, false, moveStake},
	{framer, false, frame},
}

func (w *world) corrupt(v *validator) {
	a := allAdversaries[slices.IndexFunc(allAdversaries, func(a adversary) bool { return a.name == v.adversary })]
	v.cheat, v.forges = a.enlist(w, v), a.forges
	w.countFault(a.name, v)
	// Its engine stops signing when it sees what is done in its name, and a cheat just starts it again.
	w.every(time.Second, func() {
		for _, n := range w.nodes {
			if n.validator == v && n.isAwake() && n.process.engine.Status().Problem != "" {
				n.kill()
				n.start()
			}
		}
	})
}

// signAs signs anything in a validator's name. It must have a seat at that height.
func (c *chronicle) signAs(v *validator, statement chain.Statement) chain.Vote {
	for _, key := range v.keys {
		if index, seated := c.signersOf(statement.Height).ByKey(key.Public()); seated {
			return chain.SignVote(c.domainOf(statement), key, index, statement)
		}
	}
	panic(v.name + " has no seat")
}

// conspire makes a certificate as soon as the votes that honest validators have sent to anyone, and
// the forgers' own, are enough. It shows that to some nodes at once, and to the others seconds later.
func (w *world) conspire(c *chronicle, statement chain.Statement) {
	set, votes := c.signersOf(statement.Height), slices.Clone(c.ballots.byStatement[statement])
	var power uint64
	for _, vote := range votes {
		power += set.Members()[vote.Signer].Power
	}
	last := set.Members()[votes[len(votes)-1].Signer].Power
	var forgers []*validator
	for _, member := range set.Members() {
		if v := w.validatorNamed(member.Name); v.forges {
			forgers, power = append(forgers, v), power+member.Power
		}
	}
	// The product's own idea of a quorum is the one to exploit.
	if len(forgers) == 0 || statement.Kind == chain.KindProposal || !set.IsQuorum(power) || set.IsQuorum(power-last) {
		return
	}
	for _, v := range forgers {
		vote := c.signAs(v, statement)
		votes = append(votes, vote)
	}
	message := &wire.Message{Certificate: new(chain.NewCertificate(set, votes))}
	if p := forgers[0].nodes[c.genesis.Ledger].process; p != nil {
		for _, e := range p.ends {
			var delay time.Duration
			if forgers[0].adversary == equivocator && w.chance(0.4) {
				delay = w.upTo(6 * time.Second)
			}
			w.after(delay, func() { e.post(message) })
		}
	}
}

// runTwice gives the validator a second node of each ledger. The two keep apart, and every few
// seconds share out the other nodes afresh; some of those hear both.
func runTwice(w *world, v *validator) cheat {
	for _, first := range v.nodes {
		pair := [2]*node{first, w.addNode(v.name, v, first.ledger)}
		pair[1].name += " (twin)"
		hears := map[*node]int{}
		w.every(4*time.Second, func() {
			for _, n := range first.ledger.nodes {
				hears[n] = pick(w.rng, 0, 0, 0, 1, 1, 1, 2)
			}
		})
		deaf := func(twin, other *node) bool {
			i := slices.Index(pair[:], twin)
			return i >= 0 && (other.validator == v || hears[other] == 1-i)
		}
		w.mesh.cuts.add(func(from, to *node) bool { return deaf(from, to) || deaf(to, from) })
	}
	return func(*end, *wire.Message) bool { return false }
}

// withhold keeps shards, blocks and certificates from most nodes, and reveals some of them rounds later.
func withhold(w *world, _ *validator) cheat {
	share := pick(w.rng, 0.5, 0.8, 1)
	return func(e *end, m *wire.Message) bool {
		if m.Shard == nil && m.Part == nil && m.Certificate == nil && m.Candidate == nil && m.Block == nil || !w.chance(share) {
			return false
		}
		if w.chance(0.5) {
			w.after(w.upTo(6*time.Second), func() { e.post(m) })
		}
		return true
	}
}

// keepSilent keeps its links and says nothing, like a machine that has frozen for good.
func keepSilent(*world, *validator) cheat { return func(*end, *wire.Message) bool { return true } }
