package figures

import (
	"bytes"
	"encoding/json"
	"math"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/chain"
)

const start = chain.Time(1_800_000_000_000)

func TestQuantilesAreNeverLowAndWithinOnePercent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		waits := rapid.SliceOfN(rapid.Uint64Range(0, 200_000), 1, 500).Draw(t, "waits")
		var h Histogram
		for _, wait := range waits {
			h.Add(wait)
		}
		slices.Sort(waits)
		for _, q := range []float64{0.5, 0.99, 1} {
			exact := waits[int(math.Ceil(q*float64(len(waits))))-1]
			require.GreaterOrEqual(t, h.Quantile(q), exact)
			require.LessOrEqual(t, h.Quantile(q), exact+exact/100)
		}
	})
}

// steady is ten seconds of 100 transactions that wait 200 ms each, with a block every second.
func steady() *Summary {
	s := &Summary{Seed: 1, Merged: 1, Shares: 3, Start: start, End: start + 10_000}
	quill := s.Ledger("quill")
	for second := range chain.Time(10) {
		for range 100 {
			quill.AddWait(start+second*1000, 200, "")
		}
		quill.AddBlock(Block{Height: uint64(second) + 1, Seen: start + second*1000 + 500, ProviderHeight: uint64(second)})
	}
	return s
}

func TestAnUnsavedTransactionIsAnEndlessWaitInValidJSON(t *testing.T) {
	s := steady()
	for range 11 {
		s.Ledger("quill").AddWait(start+4000, Endless, "")
	}
	text, err := json.Marshal(s.Report(s.Whole(), false).Ledger("quill"))
	require.NoError(t, err)
	require.Contains(t, string(text), `"sent":1011,"saved":1000,"failed":0,"p50_ms":200,"p99_ms":9007199254740991`)

	before := s.Report(Window{start, start + 4000}, false).Ledger("quill")
	require.Equal(t, Span{Sent: 400, Saved: 400, Waits: Waits{200, 200, 200}, Blocks: 4, LongestGapMs: 1000, ProviderHeight: 3}, before.Span)
}

func TestALedgerThatStopsShowsAGapUpToTheEnd(t *testing.T) {
	s := steady()
	s.Ledger("quill").Blocks = s.Ledger("quill").Blocks[:3]
	report := s.Report(s.Whole(), true).Ledger("quill")
	require.EqualValues(t, 7500, report.LongestGapMs)
	require.Len(t, report.Timeline, 10)
	require.EqualValues(t, 2500, report.Timeline[4].LongestGapMs)
	require.EqualValues(t, 100, report.Timeline[9].Sent)
}

func TestSharesMergeThroughFiles(t *testing.T) {
	slow := steady()
	slow.Ledger("quill").AddWait(start, 5000, "insufficient_funds")
	slow.Ledger("quill").AddRefusal("pool_full")
	slow.Ledger("quill").Blocks[5].Seen += 3000
	paths := []string{filepath.Join(t.TempDir(), "a"), filepath.Join(t.TempDir(), "b")}
	require.NoError(t, slow.Save(paths[0]))
	require.NoError(t, steady().Save(paths[1]))

	merged, err := Load(paths...)
	require.NoError(t, err)
	require.Equal(t, []uint64{2, 3}, []uint64{merged.Merged, merged.Shares})
	require.Equal(t, LedgerReport{
		Name:            "quill",
		Span:            Span{Sent: 2001, Saved: 2001, Failed: 1, Waits: Waits{200, 200, 5000}, Blocks: 10, LongestGapMs: 1000, ProviderHeight: 9},
		BlocksPerSecond: 1,
		Refusals:        map[string]uint64{"pool_full": 1},
		Failures:        map[string]uint64{"insufficient_funds": 1},
	}, merged.Report(merged.Whole(), false).Ledger("quill"))
}

func TestStakeLagWaitsForTheSlowestConsumer(t *testing.T) {
	s := steady()
	provider := s.Ledger(chain.ProviderName)
	provider.AddBlock(Block{Height: 2, Seen: start + 1000})
	provider.AddStakeChanges(StakeChanges{Height: 2, Count: 3})
	require.Equal(t, &StakeLag{3, Waits{1500, 1500, 1500}}, s.Report(s.Whole(), false).StakeLag)

	s.Ledger("tessel").AddBlock(Block{Height: 1, Seen: start + 9000, ProviderHeight: 1})
	require.Equal(t, Endless, s.Report(s.Whole(), false).StakeLag.P50Ms)
}

func FuzzSummary(f *testing.F) {
	var seed bytes.Buffer
	require.NoError(f, steady().encode(&seed))
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if share, err := decode(bytes.NewReader(data)); err == nil {
			merged := new(Summary)
			merged.Merge(&share)
			require.Len(t, merged.Report(merged.Whole(), false).Ledgers, len(merged.Ledgers))
		}
	})
}

func TestAClimbsHighestRateIsTheLastBeforeAnyLedgerIsLateOrShort(t *testing.T) {
	for name, third := range map[string]func(l *Ledger, at chain.Time){
		"late":   func(l *Ledger, at chain.Time) { l.second(uint64(at)/1000).Waits.AddMany(1600, 1000) },
		"unsent": func(l *Ledger, at chain.Time) { l.second(uint64(at)/1000).Waits.AddMany(900, 500) },
		"unsaved": func(l *Ledger, at chain.Time) {
			l.second(uint64(at)/1000).Waits.AddMany(900, 999)
			l.AddWait(at, Endless, "")
		},
	} {
		summary := Summary{Merged: 1, Shares: 1, Start: start, End: start + 4000, BoundMs: 1500}
		for i := range chain.Time(5) {
			at := start + 1000*i
			summary.Steps = append(summary.Steps, PlannedStep{2000, Window{at, at + 1000}})
			summary.Ledger("quill").second(uint64(at)/1000).Waits.AddMany(1400, 1000)
			if i == 2 {
				third(summary.Ledger("tessel"), at)
			} else if i < 4 {
				summary.Ledger("tessel").second(uint64(at)/1000).Waits.AddMany(900, 1000)
			}
		}
		climb := summary.Report(summary.Whole(), false).Climb
		require.Len(t, climb.Steps, 4, name)
		require.Equal(t, start+1000, climb.Highest.From, name)
	}
}
