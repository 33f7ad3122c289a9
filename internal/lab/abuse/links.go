package abuse

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"harbor/chain"
	"harbor/internal/p2p/peer"
	"harbor/internal/sleep"
)

// A LinkFlood is what keyless links write to a node's peer port, as fast as it reads.
type LinkFlood struct {
	Name string
	// Each write is a record of TLS. Without any, a link ends as soon as it is made.
	write []byte
}

// The floods that bring no message. A piece is one byte of a message that never ends.
var (
	Pings      = LinkFlood{"pings", bytes.Repeat([]byte{4, 0, 1}, 5000)}
	Pieces     = LinkFlood{"one-byte pieces", bytes.Repeat([]byte{3, 0, 1, 0}, 4000)}
	Records    = LinkFlood{"one-byte pieces, each in a record of its own", []byte{3, 0, 1, 0}}
	Handshakes = LinkFlood{"handshakes", nil}
)

// floodLinks is just under the number of strangers that a node takes.
const floodLinks = 60

// Run floods a ledger's node until ctx ends, and returns how many links it offered.
func (f LinkFlood) Run(ctx context.Context, domain chain.Domain, address string) int64 {
	var made atomic.Int64
	var running sync.WaitGroup
	for range floodLinks {
		running.Go(func() {
			for ctx.Err() == nil {
				if f.link(ctx, domain, address) {
					made.Add(1)
				} else {
					sleep.For(ctx, retryAfter)
				}
			}
		})
	}
	running.Wait()
	return made.Load()
}

func (f LinkFlood) link(ctx context.Context, domain chain.Domain, address string) (made bool) {
	conn, err := peer.DialRaw(ctx, domain, address)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })
	go func() { _, _ = io.Copy(io.Discard, conn) }()
	// What the kernel holds costs the flood's own machine, which may be the node's too.
	_ = conn.NetConn().(*net.TCPConn).SetWriteBuffer(16 << 10)
	for f.write != nil && err == nil {
		_, err = conn.Write(f.write)
	}
	return true
}
