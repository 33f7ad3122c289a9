package node

import (
	"bytes"
	"fmt"
	"os"
	"sync"
	"time"
)

// A crowdMeter tells how long a message may lie unread because far more threads want to run than the
// machine has cores, as when it holds a whole network. Off Linux it knows nothing.
type crowdMeter struct {
	readAt time.Time
	delay  time.Duration
}

const (
	// One validator's 13 nodes on four cores have about roomyUpTo threads a core when all are busy.
	roomyUpTo      = 7
	delayPerThread = 200 * time.Millisecond
	longestDelay   = 10 * time.Second
)

// machineCores counts the whole machine's, as the kernel's count of threads does, also in a container.
var machineCores = sync.OnceValue(func() int {
	stat, _ := os.ReadFile("/proc/stat")
	return bytes.Count(stat, []byte("\ncpu"))
})

func (m *crowdMeter) read() time.Duration {
	if time.Since(m.readAt) < time.Second || machineCores() == 0 {
		return m.delay
	}
	m.readAt = time.Now()
	var average float64
	var running int
	text, _ := os.ReadFile("/proc/loadavg")
	if _, err := fmt.Sscanf(string(text), "%f %f %f %d/", &average, &average, &average, &running); err == nil {
		m.note(running / machineCores())
	}
	return m.delay
}

// note forgets slowly, since the crowd thins as soon as everyone waits.
func (m *crowdMeter) note(threadsPerCore int) {
	m.delay = min(max(time.Duration(threadsPerCore-roomyUpTo)*delayPerThread, m.delay*15/16), longestDelay)
}
