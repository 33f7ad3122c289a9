package stages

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
	"harbor/internal/engine/trace"
)

const (
	fileName     = "harbor-lab traces 2"
	maxFileBytes = 1 << 30
)

// A packed node has its records as columns of small numbers, which compress to about 15 bytes a block.
type packed struct {
	Node
	Leaders []string `json:"leaders"`
	Bounds  []string `json:"bounds"`
	// Heights and Stamps are each less the one before.
	Heights []int64 `json:"heights"`
	Stamps  []int64 `json:"stamps"`
	// Counts are the round, transactions, parts, late transactions and pulls.
	Counts [5][]int `json:"counts"`
	// Stages are in milliseconds from the stamp, and null where the node did not go through one.
	Stages map[string][]*int64 `json:"stages"`
}

func pack(node Node) packed {
	p := packed{Node: node, Stages: map[string][]*int64{}}
	var last trace.Block
	for _, b := range node.Blocks {
		p.Leaders, p.Bounds = append(p.Leaders, b.Leader), append(p.Bounds, b.Bound)
		p.Heights, p.Stamps = append(p.Heights, int64(b.Height-last.Height)), append(p.Stamps, int64(b.Stamp-last.Stamp))
		for i, count := range [...]int{int(b.Round), b.Txs, b.Parts, b.LateTxs, b.Pulls} {
			p.Counts[i] = append(p.Counts[i], count)
		}
		for _, s := range everyStage {
			var since *int64
			if at := *s.of(&b); at != 0 {
				since = new(int64(at - b.Stamp))
			}
			p.Stages[s.name] = append(p.Stages[s.name], since)
		}
		last = b
	}
	return p
}

func (p *packed) unpack() (Node, error) {
	node, count := p.Node, len(p.Heights)
	even := len(p.Leaders) == count && len(p.Bounds) == count && len(p.Stamps) == count
	for _, column := range p.Counts {
		even = even && len(column) == count
	}
	for _, s := range everyStage {
		even = even && len(p.Stages[s.name]) == count
	}
	if !even {
		return node, errors.New("its columns differ in length")
	}
	var last trace.Block
	for i := range count {
		b := trace.Block{
			Height: last.Height + uint64(p.Heights[i]), Stamp: last.Stamp + chain.Time(p.Stamps[i]), Leader: p.Leaders[i], Bound: p.Bounds[i],
			Round: uint32(p.Counts[0][i]), Txs: p.Counts[1][i], Parts: p.Counts[2][i], LateTxs: p.Counts[3][i], Pulls: p.Counts[4][i],
		}
		for _, s := range everyStage {
			if since := p.Stages[s.name][i]; since != nil {
				*s.of(&b) = b.Stamp + chain.Time(*since)
			}
		}
		node.Blocks, last = append(node.Blocks, b), b
	}
	return node, nil
}

// Save writes traces to a file, which is whole at any time.
func Save(path string, nodes []Node) error {
	all := make([]packed, len(nodes))
	for i, node := range nodes {
		all[i] = pack(node)
	}
	var file bytes.Buffer
	zipped := gzip.NewWriter(&file)
	zipped.Name = fileName
	if err := errors.Join(json.NewEncoder(zipped).Encode(all), zipped.Close(), renameio.WriteFile(path, file.Bytes(), 0o644)); err != nil {
		return fmt.Errorf("cannot write the traces: %w", err)
	}
	return nil
}

// ErrNotTraces means that a file is of another kind, or cannot be opened.
var ErrNotTraces = errors.New("holds no traces")

// Load reads a file that Save wrote.
func Load(path string) ([]Node, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%s %w: %w", path, ErrNotTraces, err)
	}
	zipped, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil || zipped.Name != fileName {
		return nil, fmt.Errorf("%s %w", path, ErrNotTraces)
	}
	var all []packed
	err = json.NewDecoder(io.LimitReader(zipped, maxFileBytes)).Decode(&all)
	nodes := make([]Node, len(all))
	for i := 0; i < len(all) && err == nil; i++ {
		nodes[i], err = all[i].unpack()
	}
	if err != nil {
		return nil, fmt.Errorf("the traces in %s are damaged (%w); collect them again", path, err)
	}
	return nodes, nil
}
