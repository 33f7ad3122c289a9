package sim

import (
	"slices"
	"time"

	"harbor/internal/lab/figures"
	"harbor/internal/lab/schedule"
)

// promptWait is the wait within which users count as served.
const promptWait = 2 * time.Second

// An ExamReport is what the users and the machines of an exam went through.
type ExamReport struct {
	Exam   Exam          `json:"exam"`
	Phases []PhaseReport `json:"phases"`
	// Verdict is nil unless the exam was judged.
	Verdict *Verdict `json:"verdict,omitempty"`
	// Unanswered counts the simulated transactions that never got a receipt.
	Unanswered int `json:"unanswered"`
	// AdversaryShare is the part of all final blocks that adversaries led. It is nil if there are none.
	AdversaryShare *float64 `json:"adversary_share,omitempty"`
	// Fingerprint sums up every message and its time. Equal exams give equal ones.
	Fingerprint uint64 `json:"fingerprint,string"`
}

// A PhaseReport covers the transactions that were sent in a phase, and the work done in it.
type PhaseReport struct {
	Name    string         `json:"name"`
	Regions []RegionReport `json:"regions"`
	// BlocksASecond is the mean of the loaded ledgers, and LaterRounds their blocks that missed round 0.
	BlocksASecond float64 `json:"blocks_a_second"`
	LaterRounds   int     `json:"later_rounds"`
	// LargestBlock is in real transactions.
	LargestBlock int `json:"largest_block"`
	// These are real transactions a second on all loaded ledgers: those sent in the phase, those in its blocks,
	// and those sent in it that a node refused. RefusedP99Ms is from the signing until the first refusal.
	Offered      int    `json:"offered"`
	Saved        int    `json:"saved"`
	Refused      int    `json:"refused"`
	RefusedP99Ms uint64 `json:"refused_p99_ms"`
	// These are of the honest validators.
	MedianCores float64 `json:"median_cores"`
	MostCores   float64 `json:"most_cores"`
	MostMbit    float64 `json:"most_mbit"`
	// These are what an honest validator did, on average, for each transaction that was saved.
	SignaturesPerTx float64 `json:"signatures_per_tx"`
	RunsPerTx       float64 `json:"runs_per_tx"`
}

// A RegionReport is what one region's users saw in a phase. A wait without end is figures.Endless.
// What impatient users gave up on is left out.
type RegionReport struct {
	Region string `json:"region"`
	// These two are over all ledgers.
	P50Ms       uint64 `json:"p50_ms"`
	P99Ms       uint64 `json:"p99_ms"`
	WorstP99Ms  uint64 `json:"worst_p99_ms"`
	WorstLedger string `json:"worst_ledger"`
	// WorstSecondMs is the p99 of what was sent in one second on one ledger, where that is highest.
	WorstSecondMs uint64 `json:"worst_second_p99_ms"`
	// OthersP99Ms is that of the worst ledger without a burst, in a phase that has one.
	OthersP99Ms uint64 `json:"others_p99_ms"`
	// LongestGapMs is the longest without a new block, of the gaps that reach into the phase.
	LongestGapMs int64 `json:"longest_gap_ms"`
	// FinalMs is the median time from a block's stamp until a node showed it.
	FinalMs uint64 `json:"stamp_to_final_ms"`
	// SlowUntilMs is how far into the phase the last transaction was sent that waited over 2 s.
	SlowUntilMs int64 `json:"slow_until_ms"`
}

// A period is a phase as it was played.
type period struct {
	schedule.Phase
	start, end stock
	// beforeFault means that the next phase opens with a fault, whose victims this one is not blamed for.
	opensWithFault, beforeFault bool
}

func (p *period) holds(at time.Duration) bool { return at >= p.start.at && at < p.end.at }

// covers reports whether a transaction was sent in the period, or was still young and waiting when
// the period's fault struck.
func (p *period) covers(o *errand) bool {
	isCaughtAt := func(at time.Duration) bool {
		return o.sentAt < at && o.sentAt >= at-promptWait && (o.receiptAt == 0 || o.receiptAt > at)
	}
	return p.holds(o.sentAt) && (!p.beforeFault || !isCaughtAt(p.end.at)) || p.opensWithFault && isCaughtAt(p.start.at)
}

// A stock is what had been done by some time.
type stock struct {
	at time.Duration
	// heights is by ledger id, and the next two by honest validator.
	heights          []uint64
	computed, sent   []time.Duration
	signatures, runs uint64
}

func (w *world) takeStock() stock {
	s := stock{at: w.now}
	for _, c := range w.ledgers {
		s.heights = append(s.heights, c.height())
	}
	for _, v := range w.validators {
		if v.cheat != nil {
			continue
		}
		s.computed, s.sent = append(s.computed, v.machine.cores.used), append(s.sent, v.machine.uplink.used)
		for _, n := range v.nodes {
			s.signatures, s.runs = s.signatures+n.pastSignatures, s.runs+n.pastRuns
			if p := n.process; p != nil {
				s.signatures, s.runs = s.signatures+p.meter.work.TxSignatures.Load(), s.runs+p.meter.work.TxsRun.Load()
			}
		}
	}
	return s
}

func (s *sitting) report(x Exam) *ExamReport {
	report := &ExamReport{Exam: x, Fingerprint: s.world.fingerprint}
	if x.Adversary != "" {
		report.AdversaryShare = new(s.world.adversaryShare())
	}
	for o := range s.allErrands {
		if o.receiptAt == 0 {
			report.Unanswered++
		}
	}
	for i := range s.periods {
		report.Phases = append(report.Phases, s.reportPhase(&s.periods[i]))
	}
	return report
}

func (s *sitting) reportPhase(p *period) PhaseReport {
	r, costs, saved := PhaseReport{Name: p.Name}, s.world.plan.costs, 0
	for region := range regions {
		r.Regions = append(r.Regions, s.reportRegion(p, region))
	}
	for _, c := range s.ledgers {
		id := c.genesis.Ledger
		for _, b := range c.blocks[p.start.heights[id]+1 : p.end.heights[id]+1] {
			saved += len(b.txs)
			r.BlocksASecond += 1 / p.For.Seconds() / float64(len(s.ledgers))
			r.LaterRounds += int(min(b.Certificate.Round, 1))
			r.LargestBlock = max(r.LargestBlock, len(b.txs)*costs.scale)
		}
	}
	s.countFlow(p, saved, &r)
	cores, uplinks := p.shares(p.start.computed, p.end.computed), p.shares(p.start.sent, p.end.sent)
	r.MedianCores, r.MostCores, r.MostMbit = cores[len(cores)/2], slices.Max(cores), slices.Max(uplinks)*float64(costs.uplinkMbit)
	each := float64(max(saved, 1) * len(cores))
	r.SignaturesPerTx, r.RunsPerTx = float64(p.end.signatures-p.start.signatures)/each, float64(p.end.runs-p.start.runs)/each
	return r
}

func (s *sitting) countFlow(p *period, saved int, r *PhaseReport) {
	var offered, refused int
	var waits figures.Histogram
	for o := range s.allErrands {
		if !p.holds(o.sentAt) {
			continue
		}
		if offered++; o.refusedAt > 0 {
			refused++
			waits.Add(uint64((o.refusedAt - o.sentAt).Milliseconds()))
		}
	}
	perSecond := func(count int) int { return int(float64(count*s.world.plan.costs.scale) / p.For.Seconds()) }
	r.Offered, r.Saved, r.Refused, r.RefusedP99Ms = perSecond(offered), perSecond(saved), perSecond(refused), waits.Quantile(0.99)
}

func (l *load) allErrands(yield func(*errand) bool) {
	for _, ledger := range l.ledgers {
		for _, c := range ledger.crowds {
			for _, o := range c.errands {
				if !yield(o) {
					return
				}
			}
		}
	}
}

// waited is longer than any run for a transaction without a receipt.
func (o *errand) waited() time.Duration {
	if o.receiptAt == 0 {
		return 24 * time.Hour
	}
	return o.receiptAt - o.sentAt
}

func (o *errand) waitMs() uint64 {
	if o.receiptAt == 0 {
		return figures.Endless
	}
	return uint64(o.waited().Milliseconds())
}

// shares returns how many units of a resource each validator used on average, in rising order.
func (p *period) shares(before, after []time.Duration) (shares []float64) {
	for i := range before {
		shares = append(shares, (after[i]-before[i]).Seconds()/p.For.Seconds())
	}
	slices.Sort(shares)
	return shares
}

func (s *sitting) reportRegion(p *period, region region) RegionReport {
	r := RegionReport{Region: region.String()}
	var all, finality figures.Histogram
	bursts := slices.DeleteFunc(s.during(p.start.at, p.end.at-1), func(b *schedule.Blow) bool { return b.Kind != schedule.Burst })
	for _, ledger := range s.ledgers {
		c, bySecond := ledger.crowds[region], make([]figures.Histogram, p.For/time.Second+1)
		var waits figures.Histogram
		for _, o := range c.errands {
			if !p.covers(o) || s.impatient && o.refusedAt > 0 && o.receiptAt == 0 {
				continue
			}
			wait := o.waitMs()
			bySecond[max(o.sentAt-p.start.at, 0)/time.Second].Add(wait)
			if waits.Add(wait); wait > uint64(promptWait.Milliseconds()) {
				r.SlowUntilMs = max(r.SlowUntilMs, (o.sentAt - p.start.at).Milliseconds())
			}
		}
		if all.Merge(&waits); waits.Quantile(0.99) > r.WorstP99Ms {
			r.WorstP99Ms, r.WorstLedger = waits.Quantile(0.99), ledger.String()
		}
		for i := range bySecond {
			r.WorstSecondMs = max(r.WorstSecondMs, bySecond[i].Quantile(0.99))
		}
		if len(bursts) > 0 && rate(ledger.String(), 0, bursts) == 0 {
			r.OthersP99Ms = max(r.OthersP99Ms, waits.Quantile(0.99))
		}
		for _, block := range c.finality {
			if p.holds(block.at) {
				finality.Add(uint64(max(block.took.Milliseconds(), 0)))
			}
		}
		r.LongestGapMs = max(r.LongestGapMs, c.longestGap(p).Milliseconds())
	}
	r.P50Ms, r.P99Ms, r.FinalMs = all.Quantile(0.5), all.Quantile(0.99), finality.Quantile(0.5)
	return r
}

// longestGap counts a gap from the block before it, or from the phase's start if that is later.
func (c *crowd) longestGap(p *period) (longest time.Duration) {
	last := p.start.at
	for _, at := range append(slices.Clip(c.shownAt), c.world.now) {
		if p.beforeFault {
			at = min(at, p.end.at)
		}
		if at > last && last < p.end.at {
			longest, last = max(longest, at-last), at
		}
	}
	return longest
}
