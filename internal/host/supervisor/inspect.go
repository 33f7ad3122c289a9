package supervisor

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"runtime/pprof"
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/engine/trace"
	"harbor/internal/node"
	"harbor/light"
)

const (
	// CPUProfile is the one profile that takes time. The others are those of package runtime/pprof.
	CPUProfile      = "cpu"
	traceTopic      = "trace"
	checkpointTopic = "checkpoint"
	historyTopic    = "history"

	longestProfile = 10 * time.Minute
	// answerWithin is how long a node has to answer, beyond the time that a profile takes.
	answerWithin = 20 * time.Second
	// maxQuestions bounds those that one node has yet to answer.
	maxQuestions = 4
)

// A question asks a node about its own workings. Each one's ID is above the last one's.
type question struct {
	ID    uint64        `json:"id,omitempty"`
	Topic string        `json:"topic"`
	For   time.Duration `json:"for,omitempty"`
	// Height and Set are a checkpoint's, for historyTopic. The answer is the node's objection, if it has one.
	Height uint64     `json:"height,omitempty"`
	Set    chain.Hash `json:"set,omitzero"`

	answered chan answer
}

type answer struct {
	ID    uint64 `json:"id"`
	Data  []byte `json:"data,omitempty"`
	Error string `json:"error,omitempty"`
}

// Trace returns a node's records of its newest blocks, oldest first.
func (c Control) Trace(ctx context.Context, ledger string) (blocks []trace.Block, _ error) {
	data, err := c.inspect(ctx, ledger, question{Topic: traceTopic})
	if err == nil {
		err = json.Unmarshal(data, &blocks)
	}
	return blocks, err
}

// Profile returns a node's profile of some kind, for `go tool pprof`. Only CPUProfile has a duration.
func (c Control) Profile(ctx context.Context, ledger, kind string, duration time.Duration) ([]byte, error) {
	switch {
	case kind != CPUProfile && pprof.Lookup(kind) == nil:
		return nil, fmt.Errorf("there is no profile %.40q; choose cpu, heap, allocs or goroutine", kind)
	case kind != CPUProfile:
		duration = 0
	case duration <= 0 || duration > longestProfile:
		return nil, fmt.Errorf("a profile of the processor takes above zero and at most %v, not %v", longestProfile, duration)
	}
	return c.inspect(ctx, ledger, question{Topic: kind, For: duration})
}

func (c Control) inspect(ctx context.Context, ledger string, q question) ([]byte, error) {
	reply, err := c.exchange(ctx, "inspect", controlRequest{Ledgers: []string{ledger}, Question: &q})
	return reply.Data, err
}

func (s *supervisor) inspect(ctx context.Context, request controlRequest) ([]byte, error) {
	chosen, err := s.fleet.choose(request.Ledgers)
	if err != nil {
		return nil, err
	}
	if len(chosen) == 0 || request.Question == nil {
		return nil, errors.New("the order names no node or no question")
	}
	newest := chosen[len(chosen)-1]
	data, err := newest.state().process.inspect(ctx, *request.Question)
	if err != nil {
		return nil, fmt.Errorf("the node of %s gave no answer: %w", newest.genesis.Name, err)
	}
	return data, nil
}

var errDown = errors.New("it is down")

func (p *process) inspect(ctx context.Context, q question) ([]byte, error) {
	if p == nil {
		return nil, errDown
	}
	if !p.put(&q) {
		return nil, fmt.Errorf("%d questions to it are open already", maxQuestions)
	}
	defer p.withdraw(q.ID)
	select {
	case a := <-q.answered:
		if a.Error != "" {
			return nil, errors.New(a.Error)
		}
		return a.Data, nil
	case <-p.Done():
		return nil, errDown
	case <-time.After(q.For + answerWithin):
		return nil, errors.New("it is paused, or still starting")
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// put numbers a question and adds it to the standing order, if there is room.
func (p *process) put(q *question) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.want.Questions) == maxQuestions {
		return false
	}
	p.asked++
	q.ID, q.answered = p.asked, make(chan answer, 1)
	// The sender may be reading the old list.
	p.want.Questions = append(slices.Clone(p.want.Questions), *q)
	p.unsent.Ring()
	return true
}

func (p *process) withdraw(id uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.want.Questions = slices.DeleteFunc(slices.Clone(p.want.Questions), func(q question) bool { return q.ID == id })
}

// deliver hands an answer to whoever still waits for it. The caller holds mu.
func (p *process) deliver(a *answer) {
	for _, q := range p.want.Questions {
		if q.ID == a.ID && len(q.answered) == 0 {
			q.answered <- *a
		}
	}
}

// answerOf runs in the node's process.
func answerOf(running *node.Node, q question) *answer {
	var data bytes.Buffer
	var err error
	switch profile := pprof.Lookup(q.Topic); {
	case q.Topic == traceTopic:
		err = json.NewEncoder(&data).Encode(running.Trace())
	case q.Topic == checkpointTopic:
		var checkpoint light.Checkpoint
		if checkpoint, err = CheckpointOf(running); err == nil {
			err = json.NewEncoder(&data).Encode(checkpoint)
		}
	case q.Topic == historyTopic:
		if dispute := running.CheckHistory(q.Height, q.Set); dispute != nil {
			data.WriteString(dispute.Error())
		}
	case q.Topic == CPUProfile:
		if err = pprof.StartCPUProfile(&data); err == nil {
			time.Sleep(min(q.For, longestProfile))
			pprof.StopCPUProfile()
		}
	case profile != nil:
		err = profile.WriteTo(&data, 0)
	default:
		err = fmt.Errorf("its program has no profile %.40q", q.Topic)
	}
	if err != nil {
		return &answer{ID: q.ID, Error: err.Error()}
	}
	return &answer{ID: q.ID, Data: data.Bytes()}
}
