package node

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"harbor/internal/engine/pace"
)

// A loadMeter tells how busy the whole machine is. Off Linux it knows nothing.
type loadMeter struct {
	readAt time.Time
	last   coreTime
	load   pace.Load
}

// A coreTime is the seconds that all cores together have spent since the machine started.
type coreTime struct{ idle, busy float64 }

// shortestReading is many times the kernel's tick.
const shortestReading = 400 * time.Millisecond

func (m *loadMeter) read() pace.Load {
	seconds := time.Since(m.readAt).Seconds()
	if seconds < shortestReading.Seconds() {
		return m.load
	}
	file, err := os.Open("/proc/stat")
	if err != nil {
		return m.load
	}
	now, err := readCoreTime(file)
	if errors.Join(err, file.Close()) != nil {
		return m.load
	}
	if !m.readAt.IsZero() {
		m.load = pace.Load{Idle: (now.idle - m.last.idle) / seconds, Busy: (now.busy - m.last.busy) / seconds}
	}
	m.readAt, m.last = time.Now(), now
	return m.load
}

// readCoreTime reads only the first line. The rest, for each core and interrupt, costs more to parse than to make.
func readCoreTime(stat io.Reader) (coreTime, error) {
	const ticksPerSecond, longestLine = 100, 256
	var user, nice, system, idle, waiting, interrupts, softInterrupts, stolen float64
	_, err := fmt.Fscanf(bufio.NewReaderSize(stat, longestLine), "cpu %f %f %f %f %f %f %f %f",
		&user, &nice, &system, &idle, &waiting, &interrupts, &softInterrupts, &stolen)
	// Work that was made nice gives way to a node, so it counts as idle time.
	return coreTime{
		idle: (idle + waiting + nice) / ticksPerSecond,
		busy: (user + system + interrupts + softInterrupts + stolen) / ticksPerSecond,
	}, err
}
