package servertest

import (
	"encoding/binary"
	"io"
	"net/http"
	"slices"
	"sync"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbor/api/harborv1"
	"harbor/chain"
)

// A Tap keeps what a port has read from each pipeline. The node itself cannot tell them apart.
type Tap struct {
	node    *Node
	mu      sync.Mutex
	streams []*tapped
}

type tapped struct {
	io.ReadCloser
	tap  *Tap
	read []byte
}

// Tap records the pipelines that start from now on.
func (p *Port) Tap() *Tap {
	tap := &Tap{node: p.Node}
	p.tap.Store(tap)
	return tap
}

func (t *Tap) attach(r *http.Request) {
	if r.URL.Path != harborv1.LedgerServicePipelineProcedure {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	stream := &tapped{ReadCloser: r.Body, tap: t}
	r.Body, t.streams = stream, append(t.streams, stream)
}

func (s *tapped) Read(into []byte) (int, error) {
	size, err := s.ReadCloser.Read(into)
	s.tap.mu.Lock()
	defer s.tap.mu.Unlock()
	s.read = append(s.read, into[:size]...)
	return size, err
}

// Streams returns the transactions of each pipeline's whole requests, in order.
func (t *Tap) Streams() [][]chain.TxID {
	t.mu.Lock()
	defer t.mu.Unlock()
	all := make([][]chain.TxID, len(t.streams))
	for i, stream := range t.streams {
		for rest := stream.read; len(rest) >= envelopeBytes; {
			end := envelopeBytes + int(binary.BigEndian.Uint32(rest[1:]))
			if end > len(rest) {
				break
			}
			all[i], rest = append(all[i], t.idsIn(rest[envelopeBytes:end])...), rest[end:]
		}
	}
	return all
}

func (t *Tap) idsIn(encoded []byte) (ids []chain.TxID) {
	var request harborv1.WatchRequest
	require.NoError(t.node.network.t, proto.Unmarshal(encoded, &request))
	for _, raw := range request.Transactions {
		tx, err := chain.ParseTx(t.node.Genesis().Network, slices.Clone(raw))
		require.NoError(t.node.network.t, err)
		ids = append(ids, tx.ID)
	}
	return ids
}
