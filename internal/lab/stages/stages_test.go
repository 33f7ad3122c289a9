package stages

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/engine/trace"
	"harbor/internal/lab/figures"
)

const epoch = chain.Time(1_800_000_000_000)

var always = Query{Window: figures.Window{To: chain.EndOfTime}, Slowest: 2}

// steady returns four nodes of equal power on which every stage of 20 blocks takes 10 ms.
func steady() (nodes []Node) {
	for i, region := range []string{"A", "A", "B", "C"} {
		node := Node{Validator: fmt.Sprint("v", i), Ledger: "quill", Region: region, Power: 1}
		for height := range uint64(20) {
			stamp := epoch + chain.Time(1000*height)
			b := trace.Block{Height: height + 1, Leader: "v0", Txs: 100, Stamp: stamp, Due: stamp - 2}
			for j, s := range path {
				*s.of(&b) = stamp + chain.Time(10*(j+1))
			}
			node.Blocks = append(node.Blocks, b)
		}
		nodes = append(nodes, node)
	}
	return nodes
}

func delay(b *trace.Block, stages []stage, by chain.Time) {
	for _, s := range stages {
		if at := s.of(b); *at != 0 {
			*at += by
		}
	}
}

func TestASlowBlockIsBlamedOnTheStageThatHeldUpItsQuorum(t *testing.T) {
	nodes := steady()
	// One slow node of four holds up nothing. Two do.
	delay(&nodes[3].Blocks[2], path[1:], 5000)
	delay(&nodes[2].Blocks[4], path[2:], 300)
	delay(&nodes[3].Blocks[4], path[2:], 400)
	for _, node := range nodes {
		node.Blocks[9].Round, node.Blocks[9].Leader = 1, "v2"
		node.Blocks[9].Due -= 700
	}
	report := Merge(nodes, always)
	require.Equal(t, []Block{
		{Ledger: "quill", Height: 10, Round: 1, Leader: "v2", Txs: 100, Stamp: epoch + 9000, TookMs: 772,
			StepsMs: []int64{702, 10, 10, 10, 10, 10, 10, 10}, LostIn: "stamped", LostMs: 700},
		{Ledger: "quill", Height: 5, Leader: "v0", Txs: 100, Stamp: epoch + 4000, TookMs: 372,
			StepsMs: []int64{2, 10, 10, 310, 10, 10, 10, 10}, LostIn: "executed", LostMs: 300},
	}, report.Slowest)
	require.Equal(t, Spread{40, 70, 70}, report.Final("A"))
	require.Equal(t, Spread{20, 70, 5070}, report.Final("C"))

	// A quorum is of power, not of nodes.
	nodes[3].Power = 2
	require.Equal(t, "whole", Merge(nodes, always).Slowest[0].LostIn)
}

func TestClocksThatDifferAreCorrected(t *testing.T) {
	nodes := steady()
	for i, ahead := range []int64{40, -25, 0, 300} {
		nodes[i].AheadMs = ahead
		for j := range nodes[i].Blocks {
			delay(&nodes[i].Blocks[j], everyStage, chain.Time(ahead))
			nodes[i].Blocks[j].Stamp += 40
		}
	}
	got, want := Merge(nodes, always), Merge(steady(), always)
	require.Equal(t, want.Stages, got.Stages)
	require.Equal(t, want.Steps, got.Steps)
}

func TestAQueryChoosesBlocksAndValidators(t *testing.T) {
	report := Merge(steady(), Query{Window: figures.Window{From: epoch + 1000, To: epoch + 4000}, Absent: []string{"v3"}})
	require.Equal(t, 3, report.Blocks)
	require.Equal(t, 9, report.Final(Everywhere).Count)
	require.Zero(t, report.Final("C").Count)
}

func TestAFileKeepsEveryFieldOfARecordInFewBytes(t *testing.T) {
	nodes, rng := steady()[:1], rand.New(rand.NewPCG(1, 2))
	nodes[0].Blocks = make([]trace.Block, 1000)
	for i := range nodes[0].Blocks {
		// Reflection makes this fail for a field that is added to a record and not to the file.
		for _, field := range reflect.ValueOf(&nodes[0].Blocks[i]).Elem().Fields() {
			switch value := rng.Uint64N(200); {
			case field.Type() == reflect.TypeFor[chain.Time]():
				field.SetUint(uint64(epoch) + uint64(1000*i) + value)
			case field.CanUint():
				field.SetUint(value)
			case field.CanInt():
				field.SetInt(int64(value))
			default:
				field.SetString(fmt.Sprint("v", value))
			}
		}
	}
	nodes[0].Blocks[7].Whole = 0
	file := filepath.Join(t.TempDir(), "traces")
	require.NoError(t, Save(file, nodes))
	loaded, err := Load(file)
	require.NoError(t, err)
	require.Equal(t, nodes, loaded)

	data, err := os.ReadFile(file)
	require.NoError(t, err)
	require.Less(t, len(data), 32*1000)
	require.NoError(t, os.WriteFile(file, data[:len(data)/2], 0o600))
	_, err = Load(file)
	require.ErrorContains(t, err, "damaged")
}
