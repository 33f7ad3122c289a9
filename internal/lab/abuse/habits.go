package abuse

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"

	"harbor/api"
	v1 "harbor/api/harborv1"
	"harbor/chain"
)

// Each body is made once, and shared by all calls.
var (
	emptyTxs = sync.OnceValue(func() []byte {
		return encode(&v1.SubmitRequest{Transactions: make([][]byte, api.MaxRequestBytes/2)})
	})
	emptyTxsJSON = sync.OnceValue(func() string {
		return `{"transactions":[` + strings.Repeat(`"",`, api.MaxRequestBytes/3-10) + `""]}`
	})
	largeMessage = sync.OnceValue(func() []byte {
		return frame(encode(&v1.WatchRequest{Transactions: [][]byte{make([]byte, api.MaxRequestBytes-16)}}))
	})
	// Each of these transactions takes 2 bytes, and its refusal a hundred.
	refusedBatches = sync.OnceValue(func() []byte {
		return bytes.Repeat(frame(encode(&v1.WatchRequest{Transactions: make([][]byte, api.MaxBatch)})), 2048)
	})
	madeUpIDs = sync.OnceValue(func() (stream []byte) {
		for range 64 {
			request := new(v1.WatchRequest)
			for range api.MaxBatch {
				// An id starts with its expiry.
				id := chain.TxID{0xee}
				rand.Read(id[8:])
				request.Ids = append(request.Ids, id.String())
			}
			stream = append(stream, frame(encode(request))...)
		}
		return stream
	})
	manyHeaders = sync.OnceValue(func() []byte {
		text := []byte("GET /healthz HTTP/1.1\r\n")
		for i := 0; len(text) < 16_000; i++ {
			text = fmt.Appendf(text, "%x:\n", i)
		}
		return text
	})
	halfRequest = sync.OnceValue(func() []byte {
		const start = "POST %s HTTP/1.1\r\nHost: node\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s"
		return fmt.Appendf(nil, start, v1.LedgerServiceSubmitProcedure, plainJSON, api.MaxRequestBytes, emptyTxsJSON()[:200<<10])
	})
	pings = sync.OnceValue(func() []byte { return bytes.Repeat([]byte("\x00\x00\x08\x06\x00\x00\x00\x00\x00anything"), 1000) })
)

func submitEmpty(ctx context.Context, c *caller) {
	c.post(ctx, v1.LedgerServiceSubmitProcedure, plain, bytes.NewReader(emptyTxs()), readAll)
}

func submitEmptyJSON(ctx context.Context, c *caller) {
	c.post(ctx, v1.LedgerServiceSubmitProcedure, plainJSON, strings.NewReader(emptyTxsJSON()), readAll)
}

func leaveBodyUnfinished(ctx context.Context, c *caller) {
	c.post(ctx, v1.LedgerServiceSubmitProcedure, plain, thenSilence(ctx, bytes.NewReader(emptyTxs()[1:])), readAll)
}

func leaveMessageUnfinished(ctx context.Context, c *caller) {
	start := largeMessage()[:len(largeMessage())-1]
	c.post(ctx, v1.LedgerServicePipelineProcedure, streamed, thenSilence(ctx, bytes.NewReader(start)), readAll)
}

func neverReadBlocks(ctx context.Context, c *caller) {
	request := encode(&v1.GetBlocksRequest{FromHeight: 1, WithBody: true, WithResults: true})
	c.post(ctx, v1.LedgerServiceGetBlocksProcedure, plain, bytes.NewReader(request), readNothing)
}

func neverReadEvents(ctx context.Context, c *caller) {
	request := frame(encode(&v1.StreamEventsRequest{Follow: true}))
	c.post(ctx, v1.LedgerServiceStreamEventsProcedure, streamed, bytes.NewReader(request), readNothing)
}

func neverReadPipeline(ctx context.Context, c *caller) {
	c.post(ctx, v1.LedgerServicePipelineProcedure, streamed, thenSilence(ctx, bytes.NewReader(refusedBatches())), readNothing)
}

// idleAfterLargeRequest tries to make a stream keep the buffer that its one request needed.
func idleAfterLargeRequest(ctx context.Context, c *caller) {
	c.post(ctx, v1.LedgerServicePipelineProcedure, streamed, thenSilence(ctx, bytes.NewReader(largeMessage())), readAll)
}

func awaitMadeUpIDs(ctx context.Context, c *caller) {
	c.post(ctx, v1.LedgerServicePipelineProcedure, streamed, thenSilence(ctx, bytes.NewReader(madeUpIDs())), readAll)
}

func awaitFarHeader(ctx context.Context, c *caller) {
	request := frame(encode(&v1.StreamHeadersRequest{FromHeight: 1 << 60}))
	c.post(ctx, v1.LedgerServiceStreamHeadersProcedure, streamed, bytes.NewReader(request), readAll)
}

func leaveHeadersUnfinished(ctx context.Context, c *caller) {
	c.connect(ctx, func(connection net.Conn) {
		_, _ = connection.Write(manyHeaders())
		readAll(ctx, connection)
	})
}

// leaveRequestHalfSent takes a connection for each request, so that connections alone fill the memory.
func leaveRequestHalfSent(ctx context.Context, c *caller) {
	c.connect(ctx, func(connection net.Conn) {
		_, _ = connection.Write(halfRequest())
		readAll(ctx, connection)
	})
}

// neverReadPings has HTTP/2 itself queue answers, with no call at all.
func neverReadPings(ctx context.Context, c *caller) {
	const prefaceAndSettings = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	c.connect(ctx, func(connection net.Conn) {
		for _, err := io.WriteString(connection, prefaceAndSettings); err == nil; {
			_, err = connection.Write(pings())
		}
	})
}

func holdConnection(ctx context.Context, c *caller) {
	c.connect(ctx, func(connection net.Conn) { readAll(ctx, connection) })
}
