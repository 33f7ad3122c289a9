package snapshot

import (
	"sync"

	"harbor/chain"
	"harbor/internal/storage/state"
)

// A Sink makes a state of a snapshot's chunks, which come in order.
type Sink interface {
	// AddSpan fails only if the chunk is at fault.
	AddSpan(span state.Span, chunk []byte) error
	// Root comes after the last chunk, and Tree only if the root was right.
	Root() chain.Hash
	Tree() (*state.Tree, error)
}

// inMemory is the usual Sink.
type inMemory struct {
	*state.Builder
	built func() *state.Tree
}

func newInMemory() Sink {
	builder := state.NewBuilder()
	return inMemory{builder, sync.OnceValue(builder.Tree)}
}

func (m inMemory) Root() chain.Hash           { return m.built().Root() }
func (m inMemory) Tree() (*state.Tree, error) { return m.built(), nil }

// confirm ends a sink, whose state must have the root that the snapshot claims.
func confirm(sink Sink, root chain.Hash) (*state.Tree, error) {
	if err := checkRoot(sink.Root(), root); err != nil {
		return nil, err
	}
	return sink.Tree()
}
