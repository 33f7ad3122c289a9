// Package stages collects the traces that nodes keep of their blocks, and merges those of many hosts
// into where the time went: by stage and region, and for each slow block the stage that held up its quorum.
package stages

import (
	"context"
	"errors"
	"fmt"

	"harbor/chain"
	"harbor/internal/engine/trace"
	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
)

// A Node is one node's trace.
type Node struct {
	Validator string `json:"validator"`
	Ledger    string `json:"ledger"`
	Region    string `json:"region"`
	// Power is the validator's stake at the genesis, or 1 if that is not known.
	Power uint64 `json:"power"`
	// AheadMs is how far its host's clock is ahead of the one that all hosts are compared by.
	AheadMs int64         `json:"ahead_ms"`
	Blocks  []trace.Block `json:"-"`
}

// A stage is one of the times in a record.
type stage struct {
	name string
	of   func(*trace.Block) *chain.Time
}

// The stages that lead to a final block, in order.
var path = []stage{
	{"proposed", func(b *trace.Block) *chain.Time { return &b.Proposed }},
	{"whole", func(b *trace.Block) *chain.Time { return &b.Whole }},
	{"executed", func(b *trace.Block) *chain.Time { return &b.Executed }},
	{"prepared", func(b *trace.Block) *chain.Time { return &b.Prepared }},
	{"locked", func(b *trace.Block) *chain.Time { return &b.Locked }},
	{"certified", func(b *trace.Block) *chain.Time { return &b.Certified }},
	{"final", func(b *trace.Block) *chain.Time { return &b.Final }},
}

// everyStage also has those that may come before the stamp.
var everyStage = append([]stage{
	{"entered", func(b *trace.Block) *chain.Time { return &b.Entered }},
	{"first part", func(b *trace.Block) *chain.Time { return &b.FirstPart }},
	{"due", func(b *trace.Block) *chain.Time { return &b.Due }},
}, path...)

// Collect asks every node on this host for its trace. It returns those that answered, and why others did not.
func Collect(ctx context.Context, h home.Home, region string, aheadMs int64) (nodes []Node, failures error) {
	controls, err := devnet.Controls(h, nil)
	if err != nil {
		return nil, err
	}
	power := map[string]uint64{}
	if plan, err := devnet.Load(h); err == nil {
		for i, name := range plan.Names() {
			power[name] = plan.Stake(i)
		}
	}
	for _, control := range controls {
		running, err := control.Nodes(ctx)
		failures = errors.Join(failures, err)
		for _, node := range running {
			blocks, err := control.Trace(ctx, node.Ledger)
			if err != nil {
				failures = errors.Join(failures, fmt.Errorf("%s: %w", node.Validator, err))
				continue
			}
			nodes = append(nodes, Node{node.Validator, node.Ledger, region, max(power[node.Validator], 1), aheadMs, blocks})
		}
	}
	return nodes, failures
}
