package usage

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/google/renameio/v2"

	"harbor/chain"
)

// A Machine is the record of one validator and the cores that it may use. Validators of one host that share their cores get equal parts of them.
type Machine struct {
	Validator string  `json:"validator"`
	Processor string  `json:"processor"`
	Cores     float64 `json:"cores"`
	Prices
	// RoundTripsMs is the distance to each validator that answered.
	RoundTripsMs map[string]float64 `json:"round_trips_ms"`
	Seconds      []Second           `json:"seconds"`
	Starts       []Start            `json:"starts"`
}

// A Start is that of a node, while the record was kept. At is the last time at which it had not begun.
type Start struct {
	Ledger string     `json:"ledger"`
	At     chain.Time `json:"at"`
}

// A Second is what happened between two samples.
type Second struct {
	End    chain.Time `json:"end"`
	Counts Counts     `json:"counts"`
	// MemoryMiB is that of all its processes, and NodeMiB that of the largest.
	MemoryMiB int64 `json:"mib"`
	NodeMiB   int64 `json:"node_mib"`
}

// A Counter is something that adds up over time.
type Counter int

// The counters. Those up to Idle are milliseconds of a core, and add up to all that the cores had.
const (
	// Computing is the validator's own code, and Kernel what the kernel did for it: mostly sending and receiving.
	Computing Counter = iota
	Kernel
	// Interrupts are mostly for packets too.
	Interrupts
	// OtherPrograms take in any tunnel.
	OtherPrograms
	// DiskWait is idle time in which something waited for the disk, and Stolen what a virtual machine's host withheld.
	DiskWait
	Stolen
	Idle
	// Elapsed is in milliseconds, and so is Down, in which a node was dead or frozen.
	Elapsed
	Down
	// SentKB and ReceivedKB are the host's, without loopback. WrittenKB is the validator's own.
	SentKB
	ReceivedKB
	WrittenKB
	counters
)

// Counts has a value for each Counter.
type Counts [counters]int64

// Over adds up the seconds whose middle lies in a span, and has the most memory of any.
func (m *Machine) Over(from, to chain.Time) (sum Second) {
	for _, s := range m.Seconds {
		if middle := s.End - chain.Time(s.Counts[Elapsed]/2); middle < from || middle >= to {
			continue
		}
		for c, count := range s.Counts {
			sum.Counts[c] += count
		}
		sum.MemoryMiB, sum.NodeMiB = max(sum.MemoryMiB, s.MemoryMiB), max(sum.NodeMiB, s.NodeMiB)
	}
	return sum
}

// PerMs returns a counter's rate, which for processor time is in cores.
func (c *Counts) PerMs(counter Counter) float64 {
	return float64(c[counter]) / float64(max(c[Elapsed], 1))
}

const (
	fileName     = "harbor-lab machines 1"
	maxFileBytes = 1 << 30
)

// Save writes records to a file, which is whole at any time.
func Save(path string, machines []Machine) error {
	var file bytes.Buffer
	zipped := gzip.NewWriter(&file)
	zipped.Name = fileName
	if err := errors.Join(json.NewEncoder(zipped).Encode(machines), zipped.Close(), renameio.WriteFile(path, file.Bytes(), 0o644)); err != nil {
		return fmt.Errorf("cannot write the record of the machine: %w", err)
	}
	return nil
}

// ErrNotMachines means that a file is of another kind, or cannot be opened.
var ErrNotMachines = errors.New("holds no record of a machine")

// Load reads a file that Save wrote.
func Load(path string) (machines []Machine, _ error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%s %w: %w", path, ErrNotMachines, err)
	}
	zipped, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil || zipped.Name != fileName {
		return nil, fmt.Errorf("%s %w", path, ErrNotMachines)
	}
	if err := json.NewDecoder(io.LimitReader(zipped, maxFileBytes)).Decode(&machines); err != nil {
		return nil, fmt.Errorf("the record in %s is damaged: %w", path, err)
	}
	return machines, nil
}
