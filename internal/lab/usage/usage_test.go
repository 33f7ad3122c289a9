package usage

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/supervisor"
)

func TestCostsAddUpByValidatorAndAverageByLedger(t *testing.T) {
	var before, after []sample
	start := time.Now()
	measure := func(validator, ledger string, cpuSeconds float64, err error) {
		node := supervisor.Node{Validator: validator, Ledger: ledger}
		before = append(before, sample{Node: node, at: start, cpuSeconds: 100, peerOut: 1e9})
		after = append(after, sample{Node: node, at: start.Add(8 * time.Second), cpuSeconds: 100 + cpuSeconds, peerOut: 1e9 + 2e6, memory: 10, err: err})
	}
	measure("v0", "quill", 2, nil)
	measure("v0", Supervisor, 1, nil)
	measure("v1", "quill", 4, nil)
	measure("v1", "tessel", 50, errors.New("restarted"))

	require.Equal(t, &Report{
		Validators: []Line{{"v0", Cost{0.375, 20, 4}}, {"v1", Cost{0.5, 10, 2}}},
		Validator:  Cost{0.4375, 15, 3},
		Ledgers:    []Line{{"quill", Cost{0.375, 10, 2}}, {Supervisor, Cost{0.125, 10, 2}}},
		Unmeasured: 1,
	}, summarize(before, after))
}
