package sim

import (
	"slices"
	"time"

	"harbor/internal/lab/figures"
)

// promptWait is the wait within which users count as served.
const promptWait = 2 * time.Second

// An ExamReport is what the users and the machines of an exam went through.
type ExamReport struct {
	Exam   Exam          `json:"exam"`
	Phases []PhaseReport `json:"phases"`
	// Unanswered counts the simulated transactions that never got a receipt.
	Unanswered int `json:"unanswered"`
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
	// These are of the honest validators.
	MedianCores float64 `json:"median_cores"`
	MostCores   float64 `json:"most_cores"`
	MostMbit    float64 `json:"most_mbit"`
	// These are what an honest validator did, on average, for each transaction that was saved.
	SignaturesPerTx float64 `json:"signatures_per_tx"`
	RunsPerTx       float64 `json:"runs_per_tx"`
}

// A RegionReport is what one region's users saw in a phase. A wait without end is figures.Endless.
type RegionReport struct {
	Region string `json:"region"`
	// These two are over all ledgers.
	P50Ms       uint64 `json:"p50_ms"`
	P99Ms       uint64 `json:"p99_ms"`
	WorstP99Ms  uint64 `json:"worst_p99_ms"`
	WorstLedger string `json:"worst_ledger"`
	// LongestGapMs is the longest without a new block, of the gaps that reach into the phase.
	LongestGapMs int64 `json:"longest_gap_ms"`
	// FinalMs is the median time from a block's stamp until a node showed it.
	FinalMs uint64 `json:"stamp_to_final_ms"`
	// SlowUntilMs is how far into the phase the last transaction was sent that waited over 2 s.
	SlowUntilMs int64 `json:"slow_until_ms"`
}

// A period is a phase as it was played.
type period struct {
	phase
	start, end stock
	// beforeFault means that the next phase starts a fault, whose victims this one is not blamed for.
	beforeFault bool
}

func (p *period) holds(at time.Duration) bool { return at >= p.start.at && at < p.end.at }

// covers reports whether a transaction was sent in the period, or was still young and waiting when
// the period's fault struck.
func (p *period) covers(o *errand) bool {
	isCaughtAt := func(at time.Duration) bool {
		return o.sentAt < at && o.sentAt >= at-promptWait && (o.receiptAt == 0 || o.receiptAt > at)
	}
	return p.holds(o.sentAt) && (!p.beforeFault || !isCaughtAt(p.end.at)) || p.isFault() && isCaughtAt(p.start.at)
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
			if p := n.process; p != nil {
				s.signatures, s.runs = s.signatures+p.meter.work.TxSignatures.Load(), s.runs+p.meter.work.TxsRun.Load()
			}
		}
	}
	return s
}

func (l *load) report(x Exam, periods []period) *ExamReport {
	report := &ExamReport{Exam: x, Unanswered: l.open, Fingerprint: l.world.fingerprint}
	for i := range periods {
		periods[i].beforeFault = i+1 < len(periods) && periods[i+1].isFault()
		report.Phases = append(report.Phases, l.reportPhase(&periods[i]))
	}
	return report
}

func (l *load) reportPhase(p *period) PhaseReport {
	r, costs, saved := PhaseReport{Name: p.name}, l.world.plan.costs, 0
	for region := range regions {
		r.Regions = append(r.Regions, l.reportRegion(p, region))
	}
	for _, c := range l.ledgers {
		id := c.genesis.Ledger
		for _, b := range c.blocks[p.start.heights[id]+1 : p.end.heights[id]+1] {
			saved += len(b.txs)
			r.BlocksASecond += 1 / p.span.Seconds() / float64(len(l.ledgers))
			r.LaterRounds += int(min(b.Certificate.Round, 1))
			r.LargestBlock = max(r.LargestBlock, len(b.txs)*costs.scale)
		}
	}
	cores, uplinks := p.shares(p.start.computed, p.end.computed), p.shares(p.start.sent, p.end.sent)
	r.MedianCores, r.MostCores, r.MostMbit = cores[len(cores)/2], slices.Max(cores), slices.Max(uplinks)*float64(costs.uplinkMbit)
	each := float64(max(saved, 1) * len(cores))
	r.SignaturesPerTx, r.RunsPerTx = float64(p.end.signatures-p.start.signatures)/each, float64(p.end.runs-p.start.runs)/each
	return r
}

// shares returns how many units of a resource each validator used on average, in rising order.
func (p *period) shares(before, after []time.Duration) (shares []float64) {
	for i := range before {
		shares = append(shares, (after[i]-before[i]).Seconds()/p.span.Seconds())
	}
	slices.Sort(shares)
	return shares
}

func (l *load) reportRegion(p *period, region region) RegionReport {
	r := RegionReport{Region: region.String()}
	var all, finality figures.Histogram
	for _, ledger := range l.ledgers {
		c := ledger.crowds[region]
		var waits figures.Histogram
		for _, o := range c.errands {
			if !p.covers(o) {
				continue
			}
			wait := figures.Endless
			if o.receiptAt > 0 {
				wait = uint64((o.receiptAt - o.sentAt).Milliseconds())
			}
			if waits.Add(wait); wait > uint64(promptWait.Milliseconds()) {
				r.SlowUntilMs = max(r.SlowUntilMs, (o.sentAt - p.start.at).Milliseconds())
			}
		}
		if all.Merge(&waits); waits.Quantile(0.99) > r.WorstP99Ms {
			r.WorstP99Ms, r.WorstLedger = waits.Quantile(0.99), ledger.String()
		}
		for _, s := range c.finality {
			if p.holds(s.at) {
				finality.Add(uint64(max(s.took.Milliseconds(), 0)))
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
