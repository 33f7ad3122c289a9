package api

import (
	"encoding/binary"
	"io"
	"net/http"
	"strings"

	"harbor/api/harborv1"
)

// PrefixBytes precede each message of a stream: one of flags, and four of length.
const PrefixBytes = 5

// joiningClient sends each message of a pipeline in one packet. Connect writes the prefix apart, and
// HTTP/2 flushes after every write.
type joiningClient struct{ *http.Client }

func (c joiningClient) Do(request *http.Request) (*http.Response, error) {
	if strings.HasSuffix(request.URL.Path, harborv1.LedgerServicePipelineProcedure) {
		request = request.WithContext(request.Context())
		request.Body = &joinedBody{ReadCloser: request.Body}
	}
	return c.Client.Do(request)
}

type joinedBody struct {
	io.ReadCloser
	// left is how much of the current message is unread.
	left int
}

func (b *joinedBody) Read(data []byte) (count int, err error) {
	if b.left == 0 {
		if len(data) < PrefixBytes {
			return 0, io.ErrShortBuffer
		}
		if count, err = io.ReadFull(b.ReadCloser, data[:PrefixBytes]); err != nil {
			return count, err
		}
		b.left = int(binary.BigEndian.Uint32(data[1:]))
	}
	more, err := io.ReadFull(b.ReadCloser, data[count:min(len(data), count+b.left)])
	b.left -= more
	return count + more, err
}
