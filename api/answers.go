package api

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"path"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
)

// MaxResponseBytes bounds an answer on the wire. This file bounds what a faulty node's answer decodes to.

const (
	// maxAnswerValues is above the events that the results of a full block can hold.
	maxAnswerValues = 3 << 20
	// maxErrorBytes bounds an error, a stream's end and an answer's headers, each of which Connect decodes by itself.
	maxErrorBytes = 64 << 10
	// maxSmallBytes leaves 2 KiB for each validator of the largest set.
	maxSmallBytes = 512 << 10
)

// smallMethods have answers that grow only with the set of validators. The TypeScript client has the same list.
var smallMethods = []string{"GetStatus", "GetHeader", "GetValidators", "GetGenesis", "GetStanding", "GetAttendance", "GetInbox", "Deliver"}

type answerCodec struct{}

func (answerCodec) Name() string { return "proto" }

func (c answerCodec) Marshal(value any) ([]byte, error) { return c.MarshalAppend(nil, value) }

func (answerCodec) MarshalAppend(start []byte, value any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(start, value.(proto.Message))
}

func (answerCodec) Unmarshal(encoded []byte, value any) error {
	return Unmarshal(encoded, value.(proto.Message), maxAnswerValues)
}

// A waryClient cuts errors short. Connect gives them the limit of the largest answer.
type waryClient struct{ connect.HTTPClient }

func (c waryClient) Do(request *http.Request) (*http.Response, error) {
	response, err := c.HTTPClient.Do(request)
	switch {
	case err != nil:
	case isProxysRefusal(request, response):
		return nil, proxyErrorOf(response)
	case response.StatusCode != http.StatusOK:
		response.Body = http.MaxBytesReader(nil, response.Body, maxErrorBytes)
	case slices.Contains(smallMethods, path.Base(request.URL.Path)):
		response.Body = http.MaxBytesReader(nil, response.Body, maxSmallBytes)
	case isStream(request):
		response.Body = &waryStream{Closer: response.Body, reader: bufio.NewReaderSize(response.Body, PrefixBytes)}
	}
	return response, err
}

type waryStream struct {
	io.Closer
	reader *bufio.Reader
	// left is how much of the current message is unread.
	left int64
}

func (s *waryStream) Read(data []byte) (int, error) {
	if s.left == 0 {
		prefix, err := s.reader.Peek(PrefixBytes)
		if errors.Is(err, io.EOF) && len(prefix) > 0 {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return 0, err
		}
		size := int64(binary.BigEndian.Uint32(prefix[1:]))
		// Without compression, only the end has a flag.
		if prefix[0] != 0 && size > maxErrorBytes {
			return 0, errors.New("the stream ends with an oversized error")
		}
		s.left = PrefixBytes + size
	}
	count, err := s.reader.Read(data[:min(int64(len(data)), s.left)])
	s.left -= int64(count)
	return count, err
}
