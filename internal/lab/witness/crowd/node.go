package crowd

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"harbor/internal/lab/witness/record"
)

const (
	callTimeout = 4 * time.Second
	// pageTimeout is for a page of whole blocks.
	pageTimeout    = 30 * time.Second
	maxAnswerBytes = 64 << 20
	// A message of a Connect stream follows a byte of flags and its length in four.
	envelopeBytes = 5
)

var web = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 8, IdleConnTimeout: time.Minute}}

type node struct {
	record.Node
	url string
	out *record.Writer
}

func (n *node) post(ctx context.Context, call, contentType string, body []byte) ([]byte, error) {
	timeout := callTimeout
	if call == "GetBlocks" {
		timeout = pageTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, n.url+"/harbor.v1.LedgerService/"+call, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", contentType)
	response, err := web.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	text, err := io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes))
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %.300s", response.Status, text)
	}
	return text, err
}

// exchange records one call, whose transport is send. It returns the answer, if there was one.
func (n *node) exchange(call string, request record.Request, send func(body []byte) ([]byte, error)) []byte {
	exchange := &record.Exchange{Node: n.Node, Call: call}
	exchange.Request, _ = json.Marshal(request) // A Request holds nothing that can fail to encode.
	start := n.out.Now()
	answer, err := send(exchange.Request)
	if json.Valid(answer) {
		exchange.Answer = answer
	}
	if err != nil {
		exchange.Error = err.Error()
	}
	n.out.Add(record.Entry{Start: start, Exchange: exchange})
	return exchange.Answer
}

// call returns nil if the node gives no answer.
func (n *node) call(ctx context.Context, call string, request record.Request) *record.Answer {
	text := n.exchange(call, request, func(body []byte) ([]byte, error) { return n.post(ctx, call, "application/json", body) })
	var answer record.Answer
	if json.Unmarshal(text, &answer) != nil {
		return nil
	}
	return &answer
}

func (n *node) query(ctx context.Context, name string, question record.Question, minHeight uint64) *record.Answer {
	text, _ := json.Marshal(question) // Nor does a Question.
	return n.call(ctx, "Query", record.Request{Name: name, RequestJSON: string(text), MinHeight: minHeight})
}

// events returns the messages that came, even if the stream then broke.
func (n *node) events(ctx context.Context, request record.Request) (pages []record.EventPage) {
	text := n.exchange("StreamEvents", request, func(body []byte) ([]byte, error) {
		framed := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...)
		stream, err := n.post(ctx, "StreamEvents", "application/connect+json", framed)
		var messages [][]byte
		for len(stream) >= envelopeBytes {
			end := envelopeBytes + int(binary.BigEndian.Uint32(stream[1:]))
			if end > len(stream) {
				break
			}
			if message := stream[envelopeBytes:end]; stream[0] == 0 {
				messages = append(messages, message)
			} else if bytes.Contains(message, []byte(`"error"`)) {
				err = fmt.Errorf("%.300s", message)
			}
			stream = stream[end:]
		}
		return fmt.Appendf(nil, "[%s]", bytes.Join(messages, []byte(","))), err
	})
	if json.Unmarshal(text, &pages) != nil {
		return nil
	}
	return pages
}
