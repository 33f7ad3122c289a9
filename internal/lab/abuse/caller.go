package abuse

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"time"

	"google.golang.org/protobuf/proto"

	"harbor/api"
	"harbor/internal/sleep"
)

// The content types of Connect's protocol.
const (
	plain, plainJSON = "application/proto", "application/json"
	streamed         = "application/connect+proto"
)

// unreadFor is how long an answer is left unread before the call is made again. It is within a node's patience.
const unreadFor = 15 * time.Second

// A caller speaks to one port. What a node answers does not matter to it, so it drops every error.
type caller struct {
	address string
	client  *http.Client
}

func newCaller(address string) *caller {
	client := api.NewHTTPClient()
	// What the caller has not read must stay at the node.
	client.Transport.(*http.Transport).HTTP2.MaxReceiveBufferPerStream = 4 << 10
	client.Transport.(*http.Transport).MaxConnsPerHost = 1
	return &caller{address, client}
}

func (c *caller) close() { c.client.CloseIdleConnections() }

// post makes a call, and hands its answer to take unless it is a refusal.
func (c *caller) post(ctx context.Context, procedure, contentType string, body io.Reader, take func(context.Context, io.Reader)) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.address+procedure, body)
	if err != nil {
		return
	}
	request.Header.Set("Content-Type", contentType)
	response, err := c.client.Do(request)
	if err != nil {
		return
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode == http.StatusOK {
		take(ctx, response.Body)
	}
}

func readAll(_ context.Context, answer io.Reader) { _, _ = io.Copy(io.Discard, answer) }

func readNothing(ctx context.Context, _ io.Reader) { sleep.For(ctx, unreadFor) }

// connect opens a bare connection, and closes it when use returns or ctx ends.
func (c *caller) connect(ctx context.Context, use func(net.Conn)) {
	if connection, err := new(net.Dialer).DialContext(ctx, "tcp", c.address); err == nil {
		context.AfterFunc(ctx, func() { _ = connection.Close() })
		use(connection)
	}
}

// thenSilence returns a body that stays open after its start, until the call ends.
func thenSilence(ctx context.Context, start io.Reader) io.Reader {
	ctx, cancel := context.WithCancel(ctx)
	return &openBody{start, ctx.Done(), cancel}
}

type openBody struct {
	start  io.Reader
	closed <-chan struct{}
	close  func()
}

func (b *openBody) Read(data []byte) (int, error) {
	if count, _ := b.start.Read(data); count > 0 {
		return count, nil
	}
	<-b.closed
	return 0, net.ErrClosed
}

func (b *openBody) Close() error {
	b.close()
	return nil
}

func encode(message proto.Message) []byte {
	// Only text that is not UTF-8 fails.
	encoded, _ := proto.Marshal(message)
	return encoded
}

// frame makes a message part of a stream.
func frame(encoded []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(encoded))), encoded...)
}
