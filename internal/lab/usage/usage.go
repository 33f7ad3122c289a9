// Package usage measures what validators cost over a window: processor time, memory and bytes sent.
// It reads /proc, so it measures only on Linux.
package usage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/host/supervisor"
	"harbor/internal/sleep"
)

// Supervisor stands in the place of a ledger's name for a validator's supervisor.
const Supervisor = "(supervisor)"

// A Cost is a rate of use over the window, and the memory at its end.
type Cost struct {
	Cores       float64 `json:"cores"`
	MemoryBytes uint64  `json:"memory_bytes"`
	// PeerMbitS is what nodes handed to TCP for their peers.
	PeerMbitS float64 `json:"peer_mbit_s"`
}

// A Line is the average cost of a group.
type Line struct {
	Name string `json:"name"`
	Cost
}

// A Report is the cost of this host's validators.
type Report struct {
	Seconds float64 `json:"seconds"`
	// Validators has each one's supervisor and nodes together, and Validator their average.
	Validators []Line `json:"validators"`
	Validator  Cost   `json:"average_validator"`
	// Ledgers has the average node of each ledger, and the average supervisor.
	Ledgers []Line `json:"ledgers"`
	// HostMbitS is all that the host sent on other interfaces than loopback: API answers, packet
	// headers and any load generator too.
	HostMbitS float64 `json:"host_mbit_s"`
	// HostSegmentsS is the TCP packets that the host sent a second, on any interface. Unlike an
	// interface's own count, it is the same whether the kernel or the card cuts them to size.
	HostSegmentsS float64 `json:"host_segments_s"`
	// HostCores takes in every process, and the kernel's work on packets.
	HostCores float64 `json:"host_cores"`
	// Unmeasured counts the processes that were down, frozen or restarted during the window.
	Unmeasured int `json:"unmeasured"`
}

// A sample is one process's counters at one time.
type sample struct {
	supervisor.Node
	at                  time.Time
	cpuSeconds, peerOut float64
	memory              uint64
	err                 error
}

// Measure watches some validators of this host for a window, or with none all of them.
func Measure(ctx context.Context, h home.Home, validators []string, window time.Duration) (*Report, error) {
	processes, err := list(ctx, h, validators)
	if err != nil {
		return nil, err
	}
	hostBefore, err := sampleHost()
	if err != nil {
		return nil, fmt.Errorf("usage reads /proc, which only Linux has: %w", err)
	}
	start, before := time.Now(), sampleAll(ctx, processes)
	if !sleep.For(ctx, time.Until(start.Add(window))) {
		return nil, ctx.Err()
	}
	hostAfter, err := sampleHost()
	seconds := time.Since(start).Seconds()
	report := summarize(before, sampleAll(ctx, processes))
	report.Seconds, report.HostMbitS = seconds, megabits(hostAfter.bytesSent-hostBefore.bytesSent)/seconds
	report.HostCores = (hostAfter.busySeconds - hostBefore.busySeconds) / seconds
	report.HostSegmentsS = (hostAfter.segmentsSent - hostBefore.segmentsSent) / seconds
	return report, err
}

// list finds the processes under a devnet's home, or under a real validator's.
func list(ctx context.Context, h home.Home, validators []string) (processes []supervisor.Node, _ error) {
	controls, err := devnet.Controls(h, validators)
	if err != nil {
		return nil, err
	}
	for _, control := range controls {
		status, err := control.Status(ctx)
		if err != nil {
			return nil, err
		}
		processes = append(append(processes, status.Nodes...), supervisor.Node{Validator: status.Validator, Ledger: Supervisor, PID: status.PID})
	}
	return processes, nil
}

func sampleAll(ctx context.Context, processes []supervisor.Node) []sample {
	samples := make([]sample, len(processes))
	var group errgroup.Group
	group.SetLimit(16)
	for i, process := range processes {
		group.Go(func() error {
			s := &samples[i]
			s.Node, s.at = process, time.Now()
			if s.cpuSeconds, s.memory, s.err = Of(process.PID); s.err == nil && process.API != "" {
				s.peerOut, s.err = Metric(ctx, process.API, "harbor_peer_sent_bytes_total")
			}
			return nil
		})
	}
	_ = group.Wait() // Each sample holds its own error.
	return samples
}

// Of returns a process's processor time so far, and its resident memory.
func Of(pid int) (cpuSeconds float64, memoryBytes uint64, _ error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, 0, err
	}
	stat, err := process.Stat()
	return stat.CPUTime(), uint64(stat.ResidentMemory()), err
}

var metricsClient = &http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// Metrics reads all of a node's metrics, as Prometheus does.
func Metrics(ctx context.Context, api string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, api+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := metricsClient.Do(request)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(io.LimitReader(response.Body, 4<<20))
	return text, errors.Join(err, response.Body.Close())
}

// Metric reads one of a node's metrics.
func Metric(ctx context.Context, api, name string) (float64, error) {
	text, err := Metrics(ctx, api)
	match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(name) + `(?:{\S*})? (\S+)$`).FindSubmatch(text)
	if err != nil || match == nil {
		return 0, errors.Join(err, fmt.Errorf("the node's metrics have no %s", name))
	}
	return strconv.ParseFloat(string(match[1]), 64)
}

// A hostSample is the whole host's counters at one time.
type hostSample struct{ bytesSent, segmentsSent, busySeconds float64 }

func sampleHost() (hostSample, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return hostSample{}, err
	}
	self, err := fs.Self()
	if err != nil {
		return hostSample{}, err
	}
	devices, devicesErr := fs.NetDev()
	stat, statErr := fs.Stat()
	protocols, protocolsErr := self.Snmp()
	delete(devices, "lo")
	cpu := stat.CPUTotal
	sample := hostSample{bytesSent: float64(devices.Total().TxBytes), busySeconds: cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ}
	if sent := protocols.OutSegs; sent != nil {
		sample.segmentsSent = *sent
	}
	return sample, errors.Join(devicesErr, statErr, protocolsErr)
}

func megabits(bytes float64) float64 { return bytes * 8 / 1e6 }

func summarize(before, after []sample) *Report {
	report := &Report{Validators: []Line{}, Ledgers: []Line{}}
	nodes := map[string]int{}
	for i, end := range after {
		start := before[i]
		if start.err != nil || end.err != nil {
			report.Unmeasured++
			continue
		}
		seconds := end.at.Sub(start.at).Seconds()
		cost := Cost{(end.cpuSeconds - start.cpuSeconds) / seconds, end.memory, megabits(end.peerOut-start.peerOut) / seconds}
		lineOf(&report.Validators, end.Validator).add(cost)
		lineOf(&report.Ledgers, end.Ledger).add(cost)
		report.Validator.add(cost)
		nodes[end.Ledger]++
	}
	report.Validator.divide(len(report.Validators))
	for i := range report.Ledgers {
		report.Ledgers[i].divide(nodes[report.Ledgers[i].Name])
	}
	return report
}

func lineOf(lines *[]Line, name string) *Line {
	i := slices.IndexFunc(*lines, func(l Line) bool { return l.Name == name })
	if i < 0 {
		i, *lines = len(*lines), append(*lines, Line{Name: name})
	}
	return &(*lines)[i]
}

func (c *Cost) add(other Cost) {
	*c = Cost{c.Cores + other.Cores, c.MemoryBytes + other.MemoryBytes, c.PeerMbitS + other.PeerMbitS}
}

func (c *Cost) divide(count int) {
	count = max(count, 1)
	*c = Cost{c.Cores / float64(count), c.MemoryBytes / uint64(count), c.PeerMbitS / float64(count)}
}
