package node

import (
	"time"

	"github.com/prometheus/procfs"

	"harbor/internal/engine/pace"
)

// A loadMeter tells how busy the whole machine is. Off Linux it knows nothing.
type loadMeter struct {
	readAt time.Time
	last   procfs.CPUStat
	load   pace.Load
}

// shortestReading is many times the kernel's tick.
const shortestReading = 400 * time.Millisecond

func (m *loadMeter) read() pace.Load {
	seconds := time.Since(m.readAt).Seconds()
	if seconds < shortestReading.Seconds() {
		return m.load
	}
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return m.load
	}
	stat, err := fs.Stat()
	if err != nil {
		return m.load
	}
	// Work that was made nice gives way to a node, so it counts as idle time.
	idle := func(c procfs.CPUStat) float64 { return c.Idle + c.Iowait + c.Nice }
	busy := func(c procfs.CPUStat) float64 { return c.User + c.System + c.IRQ + c.SoftIRQ + c.Steal }
	if now := stat.CPUTotal; !m.readAt.IsZero() {
		m.load = pace.Load{Idle: (idle(now) - idle(m.last)) / seconds, Busy: (busy(now) - busy(m.last)) / seconds}
	}
	m.readAt, m.last = time.Now(), stat.CPUTotal
	return m.load
}
