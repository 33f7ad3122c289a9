package breakdown

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/engine/trace"
	"harbor/internal/lab/figures"
	"harbor/internal/lab/stages"
	"harbor/internal/lab/usage"
)

const (
	epoch  = chain.Time(1_800_000_000_000)
	blocks = 20
)

// calm has ten equal validators that are 100 ms apart, there and back. Validator i is i ms late with each block of v0's.
func calm() Run {
	run := Run{Window: figures.Window{From: epoch + 2500, To: epoch + 12_500}}
	for i := range chain.Time(10) {
		name := fmt.Sprint("v", int(i))
		node := stages.Node{Validator: name, Ledger: "quill", Power: 1}
		machine := usage.Machine{Validator: name, Cores: 4, Prices: usage.Prices{SignatureMicros: 3.2, HashMicros: 0.05}, RoundTripsMs: map[string]float64{}}
		for other := range chain.Time(10) {
			if other != i {
				machine.RoundTripsMs[fmt.Sprint("v", int(other))] = 100
			}
		}
		for height := range chain.Time(blocks) {
			stamp := epoch + 1000*height
			at := stamp + 60 + i
			b := trace.Block{
				Height: uint64(height + 1), Leader: "v0", Txs: 1000, Stamp: stamp,
				Proposed: at, Whole: at + 1, Executed: at + 11, Prepared: at + 15, Locked: at + 70, Certified: at + 130, Final: at + 135,
			}
			if i == 0 {
				b.Bound = "no more waited"
			}
			node.Blocks = append(node.Blocks, b)
			machine.Seconds = append(machine.Seconds, usage.Second{End: stamp + 1000, MemoryMiB: 100, Counts: usage.Counts{
				usage.Computing: 800, usage.Kernel: 200, usage.Idle: 3000, usage.Elapsed: 1000,
			}})
		}
		run.Nodes, run.Machines = append(run.Nodes, node), append(run.Machines, machine)
	}
	return run
}

func TestTheTableHasEachPhaseBesideItsLimit(t *testing.T) {
	table := Of(calm())
	require.Equal(t, 10, table.Blocks)
	require.InDelta(t, 1000, table.Rate, 0.01)
	require.Equal(t, Phase{"executed", Tail{75, 79, 80}, Tail{75, 79, 80}, &Tail{50, 50, 50}, 10, "computing"}, table.Phases[stages.Executed])
	require.Equal(t, &Tail{150, 150, 150}, table.Phases[stages.Final].Distance)
	require.Equal(t, map[string]int{"no more waited": 10}, table.Bounds)
	require.Empty(t, table.Missing)

	// Nine entry nodes in ten are 50 ms from the leader.
	require.InDelta(t, 1_000_000, table.Limit.Rate, 1)
	require.EqualValues(t, 500+150+45, table.Limit.P50Ms)
	require.InDelta(t, 990+150+49, table.Limit.P99Ms, 1)
	require.Contains(t, table.Machines.Gauges, Gauge{"µs a transaction", 1000, 1000, 1000, "v9"})
}

func TestTheLastMachineGetsTheCauseThatItsRecordShows(t *testing.T) {
	for why, spoil := range map[string]func(*usage.Machine, *usage.Counts){
		"a fault":            func(_ *usage.Machine, c *usage.Counts) { c[usage.Down] = 1000 },
		"its host stole 1.5": func(_ *usage.Machine, c *usage.Counts) { c[usage.Stolen] = 1500 },
		"its arithmetic":     func(m *usage.Machine, _ *usage.Counts) { m.SignatureMicros = 7 },
		"more work":          func(_ *usage.Machine, c *usage.Counts) { c[usage.Computing] = 2000 },
		"its own computing":  func(*usage.Machine, *usage.Counts) {},
	} {
		run := calm()
		for i := range blocks {
			b := &run.Nodes[4].Blocks[i]
			b.Executed, b.Prepared, b.Locked, b.Certified, b.Final = b.Executed+300, b.Prepared+300, b.Locked+300, b.Certified+300, b.Final+300
			spoil(&run.Machines[4], &run.Machines[4].Seconds[i].Counts)
		}
		last := Of(run).Last
		require.Len(t, last, 1)
		require.Equal(t, "v4 10 299 computing", fmt.Sprint(last[0].Validator, " ", last[0].Blocks, last[0].BehindMs, " ", last[0].LostIn))
		require.Contains(t, last[0].Why, why)
	}
}

func TestARestartShowsItsMissingBlocksAndWhenItVotedAgain(t *testing.T) {
	run := calm()
	before, after := run.Nodes[3], run.Nodes[3]
	before.Blocks, after.Blocks = before.Blocks[:5], after.Blocks[7:]
	after.Blocks[0].Prepared = 0
	run.Nodes[3] = stages.Join(stages.Join(stages.Join(nil, []stages.Node{before}), []stages.Node{after}), []stages.Node{after})[0]
	run.Machines[3].Starts = []usage.Start{{Ledger: "quill", At: epoch + 6000}}
	table := Of(run)
	require.Equal(t, map[string]int{"v3": 2}, table.Missing)
	require.Equal(t, []Return{{"v3", epoch + 6000, new(int64(2078))}}, table.Returns)

	var text strings.Builder
	table.Describe(&text, epoch)
	require.Contains(t, text.String(), "v3 started again at 6 s, and voted on every ledger within 2.1 s.")
	require.Contains(t, text.String(), "Blocks missing from traces, as after a restart or a sync: v3 (2).")
}
