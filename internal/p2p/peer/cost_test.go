package peer

import (
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"runtime"
	"runtime/pprof"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

// These benchmarks measure one node of 150. Its peers run in a second process, so that the CPU time
// and threads of this one are the node's alone.
const (
	crowdSize     = 149
	smallShard    = 3000
	crowdVariable = "HARBOR_BENCHMARK_CROWD"
)

// A tally is a handler that only counts, and passes each message to echo if that is set.
type tally struct {
	links, messages atomic.Int64
	echo            func(ID, []byte)
}

func (t *tally) Linked(ID, []chain.PublicKey) { t.links.Add(1) }

func (t *tally) Unlinked(ID) { t.links.Add(-1) }

func (t *tally) Receive(id ID, message []byte) error {
	t.messages.Add(1)
	if t.echo != nil {
		t.echo(id, message)
	}
	return nil
}

func startTally(t testing.TB, handler *tally) (*Mesh, Target) {
	key := chain.NewPrivateKey()
	m, err := Start(Config{Domain: testDomain, Vouch: VouchWith(testDomain, key), Listen: anyPort, MaxMessage: testMaxMessage, Handler: handler})
	require.NoError(t, err)
	return m, Target{key.Public(), m.Address()}
}

// runCrowd is the second process. Each of its nodes returns what it is sent, at its own moment
// within spread. It ends when its standard input does.
func runCrowd(b *testing.B, spread time.Duration) {
	var targets []Target
	for index := range crowdSize {
		var mesh atomic.Pointer[Mesh]
		m, target := startTally(b, &tally{echo: func(id ID, message []byte) {
			time.AfterFunc(20*time.Millisecond+spread*time.Duration(index)/crowdSize, func() { mesh.Load().Send(id, message) })
		}})
		mesh.Store(m)
		targets = append(targets, target)
	}
	require.NoError(b, json.NewEncoder(os.NewFile(3, "targets")).Encode(targets))
	_, err := io.Copy(io.Discard, os.Stdin)
	require.NoError(b, err)
	os.Exit(0)
}

// startCrowd runs the calling benchmark again in a second process, where this call never returns.
func startCrowd(b *testing.B, spread time.Duration) (targets []Target) {
	if os.Getenv(crowdVariable) != "" {
		runCrowd(b, spread)
	}
	reader, writer, err := os.Pipe()
	require.NoError(b, err)
	crowd := exec.Command(os.Args[0], "-test.run=^$", "-test.bench="+b.Name())
	crowd.Env, crowd.ExtraFiles = append(os.Environ(), crowdVariable+"=1", "GOMAXPROCS=4"), []*os.File{writer}
	input, err := crowd.StdinPipe()
	require.NoError(b, err)
	require.NoError(b, crowd.Start())
	b.Cleanup(func() {
		require.NoError(b, input.Close())
		require.NoError(b, crowd.Wait())
	})
	require.NoError(b, writer.Close())
	require.NoError(b, json.NewDecoder(reader).Decode(&targets))
	return targets
}

func joinCrowd(b *testing.B, targets []Target) (*Mesh, *tally) {
	handler := new(tally)
	m, _ := startTally(b, handler)
	m.Want(targets)
	await(b, "all are linked", func() bool { return handler.links.Load() == crowdSize })
	return m, handler
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func memoryInUse() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapInuse + stats.StackInuse
}

// measureNode sends rounds shards to every peer in each period, and gets as many back.
func measureNode(b *testing.B, rounds, shardBytes int, period, spread time.Duration) {
	targets := startCrowd(b, spread)
	memoryBefore := memoryInUse()
	m, handler := joinCrowd(b, targets)
	defer m.Close()
	var ids []ID
	m.mu.Lock()
	for id := range m.roster.links {
		ids = append(ids, id)
	}
	m.mu.Unlock()
	time.Sleep(defaultTiming.sweep + time.Second) // past the first pings
	shard := make([]byte, shardBytes)

	cpuBefore := cpuTime(b)
	for b.Loop() {
		for range rounds {
			for _, id := range ids {
				m.Send(id, shard)
			}
		}
		time.Sleep(period)
	}
	b.ReportMetric((cpuTime(b)-cpuBefore).Seconds()*1000/b.Elapsed().Seconds(), "cpu-ms/s")
	b.ReportMetric(float64(pprof.Lookup("threadcreate").Count()), "threads")
	b.ReportMetric(float64(memoryInUse()-memoryBefore)/crowdSize/1024, "KiB/link")
	await(b, "all came back", func() bool { return handler.messages.Load() == int64(b.N*rounds*crowdSize) })
}

func BenchmarkIdleNode(b *testing.B) { measureNode(b, 0, 0, time.Minute, 0) }

func BenchmarkShardsArrivingTogether(b *testing.B) { measureNode(b, 1, smallShard, time.Second, 0) }

func BenchmarkShardsArrivingOver200ms(b *testing.B) {
	measureNode(b, 1, smallShard, time.Second, 200*time.Millisecond)
}

// A helper at 150,000 payments a second sends and receives about 18 MB a second.
func BenchmarkBulkIn12KiBShards(b *testing.B) {
	measureNode(b, 1, 12<<10, 100*time.Millisecond, 100*time.Millisecond)
}

func BenchmarkBulkIn48KiBShards(b *testing.B) {
	measureNode(b, 1, 48<<10, 400*time.Millisecond, 400*time.Millisecond)
}

// BenchmarkRestart times a node from its start until it has all its links.
func BenchmarkRestart(b *testing.B) {
	targets := startCrowd(b, 0)
	var used time.Duration
	for b.Loop() {
		before := cpuTime(b)
		m, _ := joinCrowd(b, targets)
		used += cpuTime(b) - before
		b.StopTimer()
		m.Close()
		b.StartTimer()
	}
	b.ReportMetric(float64(used.Microseconds())/float64(b.N*crowdSize), "cpu-µs/link")
}

// BenchmarkStartTogether counts the handshakes that 60 nodes in one process need for each link.
func BenchmarkStartTogether(b *testing.B) {
	const size = 60
	var handshakes uint64
	for b.Loop() {
		nodes := fullMesh(b, size)
		for _, n := range nodes {
			n.Want(nil)
		}
		for _, n := range nodes {
			handshakes += n.Stats().Handshakes - 2 // less the one with itself
			n.Close()
		}
	}
	b.ReportMetric(float64(handshakes)/float64(b.N*size*(size-1)), "handshakes/link")
}
