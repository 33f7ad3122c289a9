package server_test

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"runtime/metrics"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"harbor/api"
	v1 "harbor/api/harborv1"
	"harbor/chain"
	"harbor/internal/lab/abuse"
)

// A flood runs in a copy of this program, so that its memory and files are not taken for the server's.
const floodVariable, addressVariable = "HARBOR_TEST_FLOOD", "HARBOR_TEST_FLOOD_ADDRESS"

func TestMain(m *testing.M) {
	floods := append([]abuse.Flood{abuse.IdleConnections}, abuse.Floods...)
	chosen := slices.IndexFunc(floods, func(f abuse.Flood) bool { return f.Name == os.Getenv(floodVariable) })
	if chosen < 0 {
		m.Run()
		return
	}
	go floods[chosen].Run(context.Background(), os.Getenv(addressVariable))
	// The input ends with the test, however that ends.
	_, _ = io.Copy(io.Discard, os.Stdin)
}

func (s *served) flood(t *testing.T, flood abuse.Flood) {
	if testing.Short() {
		t.Skip("it floods a server for some seconds")
	}
	program, err := os.Executable()
	require.NoError(t, err)
	command := exec.Command(program)
	command.Env = append(os.Environ(), floodVariable+"="+flood.Name, addressVariable+"="+strings.TrimPrefix(s.url, "http://"))
	input, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, input.Close())
		require.NoError(t, command.Wait())
	})
}

// liveBytes is the memory that a collection leaves.
func liveBytes() int {
	runtime.GC()
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64() + samples[1].Value.Uint64())
}

// rerunWithExactCollector runs a test in a copy of this program whose collections stop the world, unless
// this is that copy. A concurrent collection counts as live all that is allocated while it runs, which on
// a busy machine can be twice what the server holds.
func rerunWithExactCollector(t *testing.T) (reran bool) {
	const exact = "gcstoptheworld=1"
	if testing.Short() || os.Getenv("GODEBUG") == exact {
		return false
	}
	program, err := os.Executable()
	require.NoError(t, err)
	command := exec.Command(program, "-test.v", "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), "GODEBUG="+exact)
	output, err := command.CombinedOutput()
	t.Logf("%s", output)
	require.NoError(t, err)
	return true
}

// requireServed has a new caller on the flood's own host send a payment and read a block, with no second try.
func (s *served) requireServed(t *testing.T) {
	connection := api.NewHTTPClient()
	defer connection.CloseIdleConnections()
	honest := api.Dial(connection, s.url)
	progress, err := honest.Submit(t.Context(), &v1.SubmitRequest{Transactions: [][]byte{s.payment(bob, 1, 0).Raw}, WaitMs: 1})
	require.NoError(t, err)
	require.Len(t, progress.Accepted, 1)
	require.NoError(t, errorOf(honest.GetBlock(t.Context(), &v1.GetBlockRequest{Count: 1})))
}

func TestNoFloodTakesMuchMoreThanTheBudgetOrShutsOutAnHonestCaller(t *testing.T) {
	// The collector adds half again, which leaves a node over 100 MiB of its own under 300.
	const bound = 128 << 20
	if rerunWithExactCollector(t) {
		return
	}
	full := serve(t, "quill")
	for range 4 {
		txs := make([]*chain.Tx, 2500)
		for i := range txs {
			txs[i] = full.payment(bob, 1, 0)
		}
		full.save(txs...)
	}
	for _, flood := range abuse.Floods {
		t.Run(flood.Name, func(t *testing.T) {
			s := serveNode(t, full.network, full.node)
			liveBytes()
			before, peak := liveBytes(), 0
			s.flood(t, flood)
			for end := time.Now().Add(2 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
				peak = max(peak, liveBytes()-before)
				require.Less(t, peak>>20, bound>>20, "MiB that the flood made the server hold")
			}
			s.requireServed(t)
			t.Logf("at most %d MiB", peak>>20)
		})
	}
}

func TestPauseBetweenTwoCallsDoesNotCostAConnectionUnderAFloodFromItsHost(t *testing.T) {
	s := serve(t, "quill")
	s.flood(t, abuse.Floods[slices.IndexFunc(abuse.Floods, func(f abuse.Flood) bool { return f.Name == "quiet streams" })])
	socket, err := net.Dial("tcp", strings.TrimPrefix(s.url, "http://"))
	require.NoError(t, err)
	defer func() { require.NoError(t, socket.Close()) }()
	answers := bufio.NewReader(socket)
	for range 3 {
		time.Sleep(1500 * time.Millisecond)
		_, err := io.WriteString(socket, "HEAD /healthz HTTP/1.1\r\nHost: node\r\n\r\n")
		require.NoError(t, err)
		answer, err := http.ReadResponse(answers, &http.Request{Method: http.MethodHead})
		require.NoError(t, err)
		require.NoError(t, answer.Body.Close())
		require.Equal(t, http.StatusOK, answer.StatusCode)
	}
}

func TestPingsAreAnsweredNoFasterThanTheCallersShareOfTheProcessorAllows(t *testing.T) {
	// Two cores pay for 67,000 pings a second.
	const connections, each, mostPerSecond = 8, 20_000, 80_000
	const start = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	pings := strings.Repeat("\x00\x00\x08\x06\x00\x00\x00\x00\x00 a ping ", 1000)
	s, began := serve(t, "quill"), time.Now()
	var pinging errgroup.Group
	for range connections {
		socket, err := net.Dial("tcp", strings.TrimPrefix(s.url, "http://"))
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, socket.Close()) })
		pinging.Go(func() error {
			_, err := io.WriteString(socket, start)
			for sent := 0; sent < each && err == nil; sent += 1000 {
				if _, err = io.WriteString(socket, pings); err == nil {
					_, err = io.CopyN(io.Discard, socket, int64(len(pings)))
				}
			}
			return err
		})
	}
	require.NoError(t, pinging.Wait())
	require.Less(t, connections*each/time.Since(began).Seconds(), float64(mostPerSecond))
}

func TestIdleConnectionsLeaveTheNodeItsFilesAndShutOutNoCaller(t *testing.T) {
	var usual syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 1024, Max: usual.Max}))
	t.Cleanup(func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)) })
	s := serve(t, "quill")
	s.flood(t, abuse.IdleConnections)
	time.Sleep(2 * time.Second)
	for range 512 {
		file, err := os.Open(os.DevNull)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, file.Close()) })
	}
	s.requireServed(t)
}
