package figures

import (
	"slices"
	"sort"

	"harbor/chain"
)

// A Window is a span of planned send times. A second belongs to the window in which it ends.
type Window struct {
	From chain.Time `json:"from"`
	To   chain.Time `json:"to"`
}

func (w Window) holds(second *Second) bool {
	end := chain.Time(second.Unix*1000 + 999)
	return end >= w.From && end < w.To
}

// Waits are percentiles in milliseconds, any of which may be Endless.
type Waits struct {
	P50Ms uint64 `json:"p50_ms"`
	P99Ms uint64 `json:"p99_ms"`
	MaxMs uint64 `json:"max_ms"`
}

func waitsOf(h *Histogram) Waits { return Waits{h.Quantile(0.5), h.Quantile(0.99), h.MaxMs} }

func (w Waits) orWorse(other Waits) Waits {
	return Waits{max(w.P50Ms, other.P50Ms), max(w.P99Ms, other.P99Ms), max(w.MaxMs, other.MaxMs)}
}

// A Span is one ledger's figures over a window.
type Span struct {
	Sent uint64 `json:"sent"`
	// Saved includes the transactions that were saved as Failed.
	Saved  uint64 `json:"saved"`
	Failed uint64 `json:"failed"`
	Waits
	Blocks uint64 `json:"blocks"`
	// LongestGapMs is the longest time, reaching into the window, in which the load saw no new block.
	LongestGapMs uint64 `json:"longest_gap_ms"`
	// ProviderHeight is that of the signers of the newest block seen by the window's end.
	ProviderHeight uint64 `json:"provider_height"`
}

// A Moment is one second of a timeline.
type Moment struct {
	Time chain.Time `json:"time"`
	Span
}

// A LedgerReport is one ledger's figures.
type LedgerReport struct {
	Name string `json:"name"`
	Span
	BlocksPerSecond float64 `json:"blocks_per_second"`
	// These three are of the whole load, whatever the window. A large LatestSendMs means that the
	// generator, and not the ledger, caused long waits.
	LatestSendMs uint64            `json:"latest_send_ms"`
	Refusals     map[string]uint64 `json:"refusals"`
	Failures     map[string]uint64 `json:"failures"`
	Timeline     []Moment          `json:"timeline,omitempty"`
}

// StakeLag is the time from a stake change's block being seen until every loaded consumer was seen
// to have a block signed with that stake.
type StakeLag struct {
	Changes uint64 `json:"changes"`
	Waits
}

// Transfers is the time from a sample of transfers being due until their destination proved that it had them.
type Transfers struct {
	Timed uint64 `json:"timed"`
	Waits
}

// A Report is a summary read over a window. Ledgers are never pooled.
type Report struct {
	Seed uint64 `json:"seed"`
	// Merged of the load's Shares were counted. The transactions of a missing one are in no figure.
	Merged uint64 `json:"shares_merged"`
	Shares uint64 `json:"shares"`
	Window
	Ledgers   []LedgerReport `json:"ledgers"`
	StakeLag  *StakeLag      `json:"stake_lag,omitempty"`
	Transfers *Transfers     `json:"transfers,omitempty"`
	// These two are of the whole load, whatever the window. GeneratorMicros is the processor time that it used for a transaction.
	Climb           *Climb  `json:"climb,omitempty"`
	GeneratorMicros float64 `json:"generator_us_per_tx,omitempty"`
}

// Whole returns the window of the whole load.
func (s *Summary) Whole() Window { return Window{s.Start, s.End} }

// Report reads the summary over a window, and if timeline is set over each of its seconds too.
func (s *Summary) Report(window Window, timeline bool) *Report {
	window = Window{max(window.From, s.Start), min(window.To, s.End)}
	report := &Report{Seed: s.Seed, Merged: s.Merged, Shares: s.Shares, Window: window, Ledgers: []LedgerReport{}, StakeLag: s.stakeLag(window)}
	if timed := s.span(&Ledger{Seconds: s.Transfers}, nil, window); timed.Sent > 0 {
		report.Transfers = &Transfers{timed.Sent, timed.Waits}
	}
	var sent uint64
	for _, ledger := range s.Ledgers {
		sent += s.span(ledger, nil, s.Whole()).Sent
		sightings := ledger.sightings()
		line := LedgerReport{
			Name: ledger.Name, Span: s.span(ledger, sightings, window),
			LatestSendMs: ledger.LatestSendMs, Refusals: byCode(ledger.Refusals), Failures: byCode(ledger.Failures),
		}
		line.BlocksPerSecond = float64(line.Blocks*1e6/max(uint64(window.To.Since(window.From)), 1)) / 1000
		for from := window.From; timeline && from < window.To; from += 1000 {
			line.Timeline = append(line.Timeline, Moment{from, s.span(ledger, sightings, Window{from, min(from+1000, window.To)})})
		}
		report.Ledgers = append(report.Ledgers, line)
	}
	report.Climb = s.climb()
	// In a small load, following the ledgers costs more than all transactions.
	if sent >= 100_000 {
		report.GeneratorMicros = float64(s.BusyMs*10_000/sent) / 10
	}
	return report
}

// Ledger returns the figures of one ledger, which are zero if it had no load.
func (r *Report) Ledger(name string) LedgerReport {
	if i := slices.IndexFunc(r.Ledgers, func(l LedgerReport) bool { return l.Name == name }); i >= 0 {
		return r.Ledgers[i]
	}
	return LedgerReport{Name: name}
}

// WorstWaits has each figure of the ledger that did worst by it.
func (r *Report) WorstWaits() (worst Waits) {
	for _, l := range r.Ledgers {
		worst = worst.orWorse(l.Waits)
	}
	return worst
}

func byCode(tallies []Tally) map[string]uint64 {
	counts := map[string]uint64{}
	for _, t := range tallies {
		counts[t.Code] = t.Count
	}
	return counts
}

// sightings returns the blocks with times that never fall: to see a block is to know of all before it.
func (l *Ledger) sightings() []Block {
	blocks := slices.Clone(l.Blocks)
	for i := len(blocks) - 2; i >= 0; i-- {
		blocks[i].Seen = min(blocks[i].Seen, blocks[i+1].Seen)
	}
	return blocks
}

func (s *Summary) span(ledger *Ledger, sightings []Block, window Window) (span Span) {
	// The last second of a load may be a part of one, which ends after the load does.
	seconds := window
	if window.To == s.End {
		seconds.To += 999
	}
	var waits Histogram
	for i := range ledger.Seconds {
		if second := &ledger.Seconds[i]; seconds.holds(second) {
			waits.Merge(&second.Waits)
			span.Failed += second.Failed
		}
	}
	span.Sent, span.Saved = waits.Count()
	span.Waits = waitsOf(&waits)

	next := sort.Search(len(sightings), func(i int) bool { return sightings[i].Seen >= window.From })
	last := s.Start
	if next > 0 {
		last = max(last, sightings[next-1].Seen)
	}
	for ; next < len(sightings) && sightings[next].Seen < window.To; next++ {
		span.LongestGapMs = max(span.LongestGapMs, uint64(sightings[next].Seen.Since(last)))
		last = sightings[next].Seen
		if span.Blocks++; next > 0 {
			span.Blocks += sightings[next].Height - sightings[next-1].Height - 1
		}
	}
	if next > 0 {
		span.ProviderHeight = sightings[next-1].ProviderHeight
	}
	span.LongestGapMs = max(span.LongestGapMs, uint64(window.To.Since(last)))
	return span
}

func (s *Summary) stakeLag(window Window) *StakeLag {
	var provider *Ledger
	var consumers [][]Block
	for _, ledger := range s.Ledgers {
		if ledger.Name == chain.ProviderName {
			provider = ledger
		} else {
			consumers = append(consumers, ledger.sightings())
		}
	}
	if provider == nil || len(consumers) == 0 {
		return nil
	}
	var lags Histogram
	blocks := provider.sightings()
	for _, changes := range provider.StakeChanges {
		i := sort.Search(len(blocks), func(i int) bool { return blocks[i].Height >= changes.Height })
		if i == len(blocks) || blocks[i].Seen < window.From || blocks[i].Seen >= window.To {
			continue
		}
		var lag uint64
		for _, consumer := range consumers {
			first := sort.Search(len(consumer), func(j int) bool { return consumer[j].ProviderHeight >= changes.Height })
			if first == len(consumer) {
				lag = Endless
				break
			}
			lag = max(lag, uint64(consumer[first].Seen.Since(blocks[i].Seen)))
		}
		lags.AddMany(lag, changes.Count)
	}
	all, _ := lags.Count()
	if all == 0 {
		return nil
	}
	return &StakeLag{Changes: all, Waits: waitsOf(&lags)}
}
