package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"harbor/chain"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/largestate"
	"harbor/internal/storage/snapshot"
	"harbor/internal/storage/state"
)

// chunkWait lets a link of 100 kbit/s carry a chunk.
const chunkWait = 30 * time.Second

// FetchFirstState gets a ledger's first state over peer links, for a node that cannot start without it. It dials a few of
// the validators as a follower would, so none of them need publish an API. The caller closes the tree.
func FetchFirstState(ctx context.Context, genesis *chain.Genesis, validators []chain.Validator) (*state.Tree, error) {
	f := &stateFetcher{linked: make(chan peer.ID, 2*peerset.FollowerLinks)}
	var err error
	if f.mesh, err = peer.Start(peer.Config{Domain: genesis.Domain, MaxMessage: wire.MaxMessageBytes, Handler: f}); err != nil {
		return nil, err
	}
	defer f.mesh.Close()
	f.dial(validators, genesis.Slot)
	failure := errors.New("no validator answers")
	for range cap(f.linked) {
		select {
		case id := <-f.linked:
			tree, err := largestate.Scratch(func(add func(key, value []byte)) error {
				return snapshot.Gather(genesis.FirstState, func(piece uint32) ([]byte, error) { return f.fetch(ctx, id, piece) }, add)
			})
			if err == nil || errors.Is(err, largestate.ErrNotStored) {
				return tree, err
			}
			failure = err
		case <-time.After(pace.AbsentAfter):
			return nil, failure
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, failure
}

// A stateFetcher asks one peer for one piece at a time.
type stateFetcher struct {
	mesh   *peer.Mesh
	linked chan peer.ID

	mutex sync.Mutex
	asked peer.ID
	piece uint32
	// answer takes that piece, or nil if it will not come.
	answer chan []byte
}

func (f *stateFetcher) dial(validators []chain.Validator, slot uint8) {
	var targets []peer.Target
	var keys []chain.PublicKey
	for _, i := range rand.Perm(len(validators)) {
		if address, ok := chain.SlotAddress(validators[i].Address, slot); ok && len(targets) < peerset.FollowerLinks {
			targets, keys = append(targets, peer.Target{Address: address}), append(keys, validators[i].Key)
		}
	}
	f.mesh.Know(keys)
	f.mesh.Want(targets)
}

func (f *stateFetcher) fetch(ctx context.Context, id peer.ID, piece uint32) ([]byte, error) {
	answer := make(chan []byte, 1)
	f.mutex.Lock()
	f.asked, f.piece, f.answer = id, piece, answer
	f.mutex.Unlock()
	f.mesh.Send(id, wire.Encode(&wire.Message{WantChunk: &wire.WantChunk{Piece: piece}}))
	select {
	case data := <-answer:
		if len(data) == 0 {
			return nil, errors.New("a validator's node does not have it")
		}
		return data, nil
	case <-time.After(chunkWait):
		return nil, fmt.Errorf("a validator's node has sent nothing for %v", chunkWait)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (f *stateFetcher) Linked(id peer.ID, _ []chain.PublicKey) {
	select {
	case f.linked <- id:
	default:
	}
}

func (f *stateFetcher) Unlinked(id peer.ID) { f.settle(id, nil) }

func (f *stateFetcher) Receive(id peer.ID, raw []byte) error {
	m, err := wire.Decode(raw)
	if err == nil && m.Chunk != nil {
		f.settle(id, m.Chunk)
	}
	return err
}

// settle takes a peer's chunk, or nil at the end of its link.
func (f *stateFetcher) settle(id peer.ID, chunk *wire.Chunk) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.answer == nil || id != f.asked || chunk != nil && chunk.WantChunk != (wire.WantChunk{Piece: f.piece}) {
		return
	}
	if chunk != nil {
		f.answer <- chunk.Data
	}
	close(f.answer)
	f.answer = nil
}
