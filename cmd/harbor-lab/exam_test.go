package main

import (
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/lab/exam"
	"harbor/internal/lab/stages"
)

// A hall is the seven hosts of an exam, each with its own loopback address and home.
type hall struct {
	folder   string
	flags    []string
	sitting  sync.WaitGroup
	failures [7]string
}

const proctor = 4

func newHall(t *testing.T) *hall {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has many loopback addresses")
	}
	h := &hall{folder: t.TempDir()}
	var ports devnet.Reservation
	blocks, err := ports.Choose(home.Home(t.TempDir()), 1)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	t.Cleanup(h.sitting.Wait)
	hosts := filepath.Join(h.folder, "hosts")
	require.NoError(t, os.WriteFile(hosts, []byte(
		"A 127.0.1.0\nB 127.0.1.1\nC 127.0.1.2\nA 127.0.1.3\nA 127.0.1.4 load\nB 127.0.1.5 load\nC 127.0.1.6 load\n"), 0o600))
	h.flags = []string{"exam", "sit", "--hosts", hosts, "--program", buildHarbor(t), "--base-port", strconv.Itoa(int(blocks[0].Peer.Port)), "--accounts", "200"}
	return h
}

func (h *hall) home(i int) home.Home {
	return home.Home(filepath.Join(h.folder, "homes", strconv.Itoa(i)))
}

func (h *hall) out(i int) string { return filepath.Join(h.folder, "out", strconv.Itoa(i)) }

func (h *hall) sit(t *testing.T, i int, flags string, more ...string) {
	own := append(strings.Fields(fmt.Sprintf("%s --as 127.0.1.%d", flags, i)), "--out", h.out(i))
	h.sitting.Go(func() { _, h.failures[i] = run(t.Context(), h.home(i), slices.Concat(h.flags, own, more)...) })
}

func requireProfile(t *testing.T, path, sampleType string) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	unzipped, err := gzip.NewReader(file)
	require.NoError(t, err)
	profile, err := io.ReadAll(unzipped)
	require.NoError(t, err)
	require.Contains(t, string(profile), sampleType)
}

func TestAnExamRunsFromLayoutToReport(t *testing.T) {
	h := newHall(t)
	dealt, script := filepath.Join(h.folder, "dealt"), filepath.Join(h.folder, "fault.sh")
	require.NoError(t, os.WriteFile(script, []byte(`echo "$(basename $HARBOR_HOME) $*" >>`+dealt), 0o600))
	for i := range h.failures {
		h.sit(t, i, "--rate 30 --calm 5s --outage 3s --faults region --profile v1", "--fault-command", "sh "+script)
	}
	must[any](t, h.home(proctor), "exam", "await", "ready", "--within", "5m")

	// The same nodes serve the commands that are for any network.
	traces, profiles := filepath.Join(h.folder, "traces"), filepath.Join(h.folder, "profiles")
	must[any](t, h.home(0), "trace", "--out", traces, "--region", "here")
	merged := must[struct{ Traces stages.Report }](t, h.home(0), "report", traces).Traces
	require.Equal(t, 2, merged.Nodes)
	require.Equal(t, merged.Blocks, merged.Final("here").Count)
	must[any](t, h.home(0), "profile", "heap", "--out", profiles)
	requireProfile(t, filepath.Join(profiles, "v0.quill.heap.pprof"), "inuse_space")
	refused(t, h.home(0), "profile wall", `no profile "wall"`)
	refused(t, h.home(0), "profile cpu --duration 1h", "at most 10m")
	refused(t, h.home(0), "profile heap --ledger tessel", "no node of tessel")

	must[any](t, h.home(proctor), "exam", "start", "--after", "10s")
	refused(t, h.home(proctor), "exam start", "begun already")
	must[any](t, h.home(proctor), "exam", "await", "finished")
	h.sitting.Wait()
	require.Zero(t, h.failures)

	report := must[exam.Report](t, h.home(proctor), "exam", "report", filepath.Join(h.folder, "out"))
	require.EqualValues(t, 2*30*19, report.Saved)
	require.Equal(t, 3, report.Audits)
	require.Len(t, report.Phases, 3)
	calm := report.Phases[0]
	require.Len(t, calm.Regions, 3)
	require.Positive(t, calm.Users.MedianMs)
	require.Positive(t, calm.Costs["MiB"].Median)
	require.Equal(t, 8, calm.Blocks.Nodes)
	require.Len(t, report.Phases[2].Back, 2)
	requireProfile(t, filepath.Join(h.out(1), "quill.pprof"), "nanoseconds")
	faults, err := os.ReadFile(dealt)
	require.NoError(t, err)
	const cut = " cut 127.0.1.0 127.0.1.1 127.0.1.3 127.0.1.4 127.0.1.5"
	require.ElementsMatch(t, []string{"2" + cut, "6" + cut, "2 mend", "6 mend"}, strings.Split(strings.TrimSpace(string(faults)), "\n"))

	require.NoError(t, os.RemoveAll(h.out(3)))
	out, failure := run(t.Context(), h.home(proctor), "exam", "report", filepath.Join(h.folder, "out"))
	require.Contains(t, string(out), "127.0.1.3 left no result")
	require.Contains(t, failure, "incomplete")
}

func TestAnExamSendsABurstAndKeepsTheOtherLedgersApart(t *testing.T) {
	h := newHall(t)
	for i := range h.failures {
		h.sit(t, i, "--rate 30 --burst 90 --phases burst:2s,rest:1s")
	}
	must[any](t, h.home(proctor), "exam", "await", "ready", "--within", "5m")
	must[any](t, h.home(proctor), "exam", "start", "--after", "10s")
	h.sitting.Wait()
	require.Zero(t, h.failures)
	report := must[exam.Report](t, h.home(proctor), "exam", "report", filepath.Join(h.folder, "out"))
	require.Equal(t, 3, report.Audits)
	burst, rest := report.Phases[0], report.Phases[1]
	require.EqualValues(t, 2*30*4+60*2, burst.Saved)
	require.Equal(t, "provider", burst.Others.Worst)
	require.Nil(t, rest.Others)
}

func TestAHostWithOtherFlagsCallsTheExamOff(t *testing.T) {
	h := newHall(t)
	refused(t, h.home(proctor), "exam start", "no exam is ready")
	h.sit(t, proctor, "--rate 30")
	h.sit(t, 1, "--rate 40")
	refused(t, h.home(proctor), "exam await ready", "127.0.1.1: it was given other hosts or flags")
	h.sitting.Wait()
	require.Contains(t, h.failures[1], "called off")
}
