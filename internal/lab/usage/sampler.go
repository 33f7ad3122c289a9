package usage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"harbor/chain"
	"harbor/internal/host/supervisor"
)

const (
	// msPerTick converts the kernel's unit of processor time, which is the same on every Linux.
	msPerTick = 10
	// listWithin keeps a supervisor that is frozen from holding up a sample.
	listWithin = 400 * time.Millisecond
	// maxSeconds is a day. Older ones are dropped.
	maxSeconds = 24 * 60 * 60
)

// A Sampler keeps the records of a host's validators, through their restarts.
type Sampler struct {
	Machines []Machine
	watched  []watched
	fs       procfs.FS
	last     hostCounts
}

// watched is what a Sampler knows of one validator.
type watched struct {
	control       supervisor.Control
	nodes         []supervisor.Node
	supervisorPID int
	cores         []uint64
	// used has the counts of each process at the last sample.
	used map[int]Counts
}

type hostCounts struct {
	at      time.Time
	cores   map[int64]procfs.CPUStat
	traffic procfs.NetDevLine
}

// NewSampler begins the records of some validators, which need not run yet.
func NewSampler(ctx context.Context, names []string, controls []supervisor.Control) (*Sampler, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, fmt.Errorf("a record is read from /proc, which only Linux has: %w", err)
	}
	prices, err := MeasurePrices()
	if err != nil {
		return nil, err
	}
	processor := processorName(fs)
	s := &Sampler{fs: fs}
	for i, control := range controls {
		s.Machines = append(s.Machines, Machine{Validator: names[i], Processor: processor, Prices: prices})
		s.watched = append(s.watched, watched{control: control})
	}
	return s, s.Sample(ctx)
}

// Sample adds what has happened since the last call to each record.
func (s *Sampler) Sample(ctx context.Context) error {
	for i := range s.watched {
		for _, ledger := range s.watched[i].relist(ctx) {
			if !s.last.at.IsZero() {
				s.Machines[i].Starts = append(s.Machines[i].Starts, Start{ledger, chain.TimeOf(s.last.at)})
			}
		}
	}
	stat, statErr := s.fs.Stat()
	devices, devicesErr := s.fs.NetDev()
	if err := errors.Join(statErr, devicesErr); err != nil {
		return err
	}
	delete(devices, "lo")
	before, now := s.last, hostCounts{time.Now(), stat.CPU, devices.Total()}
	s.last = now
	seconds := make([]Second, len(s.watched))
	for i := range s.watched {
		seconds[i] = s.watched[i].sample(s.fs, now.at.Sub(before.at))
	}
	for i := 0; i < len(seconds) && !before.at.IsZero(); i++ {
		s.addHost(i, seconds, before, now)
		m := &s.Machines[i]
		m.Seconds = append(m.Seconds[max(len(m.Seconds)+1-maxSeconds, 0):], seconds[i])
	}
	return nil
}

// relist returns the ledgers whose nodes are new. If the supervisor does not answer, they are taken to be the same.
func (w *watched) relist(ctx context.Context) (started []string) {
	ctx, cancel := context.WithTimeout(ctx, listWithin)
	defer cancel()
	nodes, err := w.control.Nodes(ctx)
	if err != nil {
		return nil
	}
	for _, node := range nodes {
		if node.PID != 0 && !slices.ContainsFunc(w.nodes, func(old supervisor.Node) bool { return old.PID == node.PID }) {
			started = append(started, node.Ledger)
		}
	}
	w.nodes = nodes
	return started
}

func (w *watched) sample(fs procfs.FS, elapsed time.Duration) (second Second) {
	used, isDown := map[int]Counts{}, len(w.nodes) == 0
	add := func(pid int) (stat procfs.ProcStat, isRunning bool) {
		process, err := fs.Proc(pid)
		if err == nil {
			stat, err = process.Stat()
		}
		if err != nil {
			return stat, false
		}
		io, _ := process.IO() // Some kernels keep no such count.
		used[pid] = Counts{Computing: int64(stat.UTime) * msPerTick, Kernel: int64(stat.STime) * msPerTick, WrittenKB: int64(io.WriteBytes >> 10)}
		for c, count := range used[pid] {
			second.Counts[c] += max(count-w.used[pid][c], 0)
		}
		memory := int64(stat.ResidentMemory() >> 20)
		second.MemoryMiB, second.NodeMiB = second.MemoryMiB+memory, max(second.NodeMiB, memory)
		return stat, stat.State != "T" && stat.State != "Z"
	}
	for _, node := range w.nodes {
		stat, isRunning := add(node.PID)
		if isRunning && stat.PPID != w.supervisorPID {
			w.supervisorPID, w.cores = stat.PPID, coresOf(fs, stat.PPID)
		}
		isDown = isDown || !isRunning && !node.Retired && !node.Elsewhere
	}
	add(w.supervisorPID)
	w.used, second.Counts[Elapsed] = used, elapsed.Milliseconds()
	if isDown {
		second.Counts[Down] = second.Counts[Elapsed]
	}
	return second
}

func coresOf(fs procfs.FS, pid int) []uint64 {
	process, err := fs.Proc(pid)
	if err != nil {
		return nil
	}
	status, _ := process.NewStatus() // A process that has just ended has no cores.
	return status.CpusAllowedList
}

// addHost gives a validator's second its part of what the host counted.
func (s *Sampler) addHost(i int, seconds []Second, before, now hostCounts) {
	cores, counts := s.watched[i].cores, &seconds[i].Counts
	var sharers, theirMs float64
	for j, other := range s.watched {
		if slices.Equal(other.cores, cores) {
			sharers, theirMs = sharers+1, theirMs+float64(seconds[j].Counts[Computing]+seconds[j].Counts[Kernel])
		}
	}
	partOf := func(of func(procfs.CPUStat) float64) int64 {
		var total float64
		for _, core := range cores {
			total += of(now.cores[int64(core)]) - of(before.cores[int64(core)])
		}
		return int64(1000*total/sharers + 0.5)
	}
	counts[Interrupts] = partOf(func(c procfs.CPUStat) float64 { return c.IRQ + c.SoftIRQ })
	counts[OtherPrograms] = partOf(func(c procfs.CPUStat) float64 { return c.User + c.Nice + c.System }) - int64(theirMs/sharers)
	counts[DiskWait] = partOf(func(c procfs.CPUStat) float64 { return c.Iowait })
	counts[Stolen] = partOf(func(c procfs.CPUStat) float64 { return c.Steal })
	counts[Idle] = partOf(func(c procfs.CPUStat) float64 { return c.Idle })
	counts[SentKB] = max(int64(now.traffic.TxBytes>>10)-int64(before.traffic.TxBytes>>10), 0)
	counts[ReceivedKB] = max(int64(now.traffic.RxBytes>>10)-int64(before.traffic.RxBytes>>10), 0)
	seconds[i].End, s.Machines[i].Cores = chain.TimeOf(now.at), float64(len(cores))/sharers
}
