package sim

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/state"
)

// ownStake is what every validator bonds itself, and never takes back.
const ownStake = 1000

// A plan is the shape of a run. What happens within that shape is drawn as the run goes.
type plan struct {
	// variedLeaders has the seed draw the order of leaders.
	variedLeaders bool
	// signersApart gives each record a disk of its own, which outlives the node's.
	signersApart bool
	seed         uint64
	settings     chain.Settings
	validators   []validatorPlan
	consumers    int
	// standbys gives each honest validator a remote signer and a second host.
	standbys bool
	// follower adds a node without a key to the last ledger.
	follower bool
	// senders are funded beside the usual users.
	senders []string
	// paging, if set, keeps every state in pages within those limits.
	paging *state.Limits
	// beforePageChange, if set, hears of each thing that is about to be done to a file of pages.
	beforePageChange func(n *node, change string)
	// ballast is how many idle accounts each consumer has, to make its snapshots large.
	ballast int
	// latency is the longest that a message takes between two validators in fair weather.
	latency                     time.Duration
	snapshotStep, segmentBlocks uint64
	// stageFrom is the size from which a block enters the log before it is final, and in pieces. It is 0 for the real one.
	stageFrom int
	// skew is the most that a clock is off in fair weather.
	skew time.Duration
	// linkTimeout bounds how long a link survives in silence.
	linkTimeout struct{ least, most time.Duration }
	// distances are zero outside an exam.
	distances distances
	// costs is nil in a run in which computing takes no time.
	costs *costs

	storm, faultGap time.Duration
	// faults are the kinds that this run uses. A few kinds, often, dig deeper than all of them seldom.
	faults []fault
	// churn is how many stake changes are sent each second.
	churn int
	// heavy adds enough padded payments for blocks of 100 to 300 KiB on one ledger.
	heavy bool
	// gaps are the block gaps that each consumer has, the first from its start. Votes choose among them in the storm.
	gaps []chain.Duration
}

type validatorPlan struct {
	// delegated is its stake at the founding beyond its own. Traffic never takes the sum past ceiling.
	delegated, ceiling uint64
	region             region
	// adversary names how it cheats, or is empty.
	adversary string
	// keepBlocks, unless 0, makes its nodes prune.
	keepBlocks uint64
	// rotates gives it a second signing key, to which it changes during the storm.
	rotates bool
	// program, if set, runs its consumers in place of the usual application.
	program *app.Application
}

// calmPlan is a network of equal, honest validators that all have a seat, and no storm.
func calmPlan(validators, consumers int) plan {
	settings := chain.DevnetSettings()
	settings.TrustPeriod, settings.MaturityPeriod, settings.UnbondingPeriod = 8*chain.Second, 4*chain.Second, 8*chain.Second
	settings.RetireAfter, settings.MaxValidators = chain.Never, uint64(validators)
	p := plan{
		settings: settings, validators: make([]validatorPlan, validators), consumers: consumers,
		latency: 20 * time.Millisecond, snapshotStep: 4, segmentBlocks: 8, stageFrom: 1, skew: 200 * time.Millisecond,
	}
	p.linkTimeout.most = linkPatience
	for i := range p.validators {
		p.validators[i].ceiling = ownStake
	}
	return p
}

func drawPlan(seed uint64) plan {
	rng := rand.New(rand.NewPCG(seed, 1))
	seats := pick(rng, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 5, 5, 5, 5, 6, 7, 7, 7, 7, 10)
	p := calmPlan(seats+pick(rng, 0, 0, 1, 1, 2, 4), pick(rng, 1, 1, 1, 2))
	p.seed, p.settings.MaxValidators, p.follower = seed, uint64(seats), rng.IntN(3) == 0
	p.settings.TrustPeriod = pick(rng, 4*chain.Second, 6*chain.Second, 8*chain.Second)
	p.settings.MaturityPeriod = pick(rng, 2*chain.Second, 4*chain.Second, 7*chain.Second)
	p.settings.ClockAllowance = pick(rng, chain.Second, 2*chain.Second)
	p.latency = pick(rng, time.Millisecond, 30*time.Millisecond, 120*time.Millisecond)
	p.snapshotStep, p.segmentBlocks = pick[uint64](rng, 2, 3, 5), pick[uint64](rng, 4, 8, 64)
	p.storm = pick(rng, 15*time.Second, 20*time.Second, 35*time.Second)
	p.faultGap = pick(rng, 500*time.Millisecond, time.Second, 2*time.Second)
	p.churn = pick(rng, 1, 3, 8)

	for _, i := range rng.Perm(len(allFaults))[:2+rng.IntN(len(allFaults)-1)] {
		p.faults = append(p.faults, allFaults[i])
	}
	p.drawValidators(rng)
	p.heavy = seats >= 5 && rng.IntN(3) == 0
	p.stageFrom = pick(rng, 1, 1, 700, 0)
	p.signersApart = rng.IntN(2) == 0
	p.drawGaps(rng)
	return p
}

// drawValidators keeps most stakes so close together that any small change reshuffles the seats, and
// that any one of four, or two of seven, hold under a third. A whale can hold a quorum alone.
func (p *plan) drawValidators(rng *rand.Rand) {
	whales, pruning := rng.IntN(3) == 0, rng.IntN(3) == 0
	for i := range p.validators {
		v := &p.validators[i]
		if v.ceiling = ownStake + 240; whales && rng.IntN(3) == 0 {
			v.ceiling = pick[uint64](rng, 3, 10) * ownStake
		}
		v.delegated, v.rotates = rng.Uint64N(v.ceiling-ownStake), rng.IntN(8) == 0
		if pruning && i%2 == 0 {
			v.keepBlocks = 3
		}
	}
	var cheats []int
	for _, i := range rng.Perm(len(p.validators))[:pick(rng, 0, 1, 1, 2, 3)] {
		if p.tolerates(append(cheats, i)) {
			v := &p.validators[i]
			v.adversary, v.delegated, v.rotates = pick(rng, drawnAdversaries...).name, v.ceiling-ownStake, false
			cheats = append(cheats, i)
		}
	}
}

// tolerates reports whether some validators hold under a third of every set that the run can have.
func (p *plan) tolerates(faulty []int) bool {
	var most uint64
	for _, i := range faulty {
		most += p.validators[i].ceiling
	}
	others := int(p.settings.MaxValidators) - len(faulty)
	return others > 0 && 2*most < uint64(others)*ownStake
}

func (p *plan) segments() blockstore.Options {
	return blockstore.Options{SegmentBlocks: p.segmentBlocks, PieceBytes: p.stageFrom, StageFrom: p.stageFrom}
}

func (p *plan) prunes() bool { return p.validators[0].keepBlocks > 0 }

func (p *plan) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "seed %d: %d validators for %d seats, %d consumers, trust %v, maturity %v, latency %v, storm %v",
		p.seed, len(p.validators), p.settings.MaxValidators, p.consumers, p.settings.TrustPeriod, p.settings.MaturityPeriod, p.latency, p.storm)
	if len(p.gaps) > 0 {
		fmt.Fprintf(&text, ", block gaps %v", p.gaps)
	}
	for i, v := range p.validators {
		if v.adversary != "" {
			fmt.Fprintf(&text, "; %s is the %s", validatorName(i), v.adversary)
		}
	}
	return text.String()
}
