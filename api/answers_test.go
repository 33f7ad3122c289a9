package api

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/internal/knownbug"
)

// A cannedNode gives every call one answer.
type cannedNode struct {
	status int
	body   []byte
}

func (n cannedNode) RoundTrip(request *http.Request) (*http.Response, error) {
	kind := request.Header.Get("Content-Type")
	if n.status != http.StatusOK {
		kind = "application/json"
	}
	_, err := io.Copy(io.Discard, request.Body)
	return &http.Response{StatusCode: n.status, Header: http.Header{"Content-Type": {kind}}, Body: io.NopCloser(bytes.NewReader(n.body))}, err
}

func (n cannedNode) dial() harborv1.LedgerServiceClient {
	return Dial(&http.Client{Transport: n}, "http://127.0.0.1")
}

func TestNoAnswerDecodesToManyTimesItsSize(t *testing.T) {
	const size = 8 << 20
	failure := `{"code":"unavailable","details":[{}` + strings.Repeat(",{}", size/3) + `]}`
	end := `{"error":` + failure + `}`
	getBlocks := func(node cannedNode) error {
		_, err := node.dial().GetBlocks(t.Context(), new(harborv1.GetBlocksRequest))
		return err
	}
	streamHeaders := func(node cannedNode) error {
		stream, err := node.dial().StreamHeaders(t.Context(), new(harborv1.StreamHeadersRequest))
		require.NoError(t, err)
		require.False(t, stream.Receive())
		return stream.Err()
	}
	for name, c := range map[string]struct {
		node cannedNode
		call func(cannedNode) error
	}{
		"an error":       {cannedNode{http.StatusServiceUnavailable, []byte(failure)}, getBlocks},
		"a stream's end": {cannedNode{http.StatusOK, append(binary.BigEndian.AppendUint32([]byte{2}, uint32(len(end))), end...)}, streamHeaders},
		"empty blocks":   {cannedNode{http.StatusOK, bytes.Repeat(encodePage(t, new(harborv1.EncodedBlock)), size/2)}, getBlocks},
	} {
		t.Run(name, func(t *testing.T) {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			err := c.call(c.node)
			runtime.ReadMemStats(&after)
			require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(10*size))
			require.Error(t, err)
		})
	}
}

func encodePage(t *testing.T, blocks ...*harborv1.EncodedBlock) []byte {
	encoded, err := proto.Marshal(&harborv1.GetBlocksResponse{Blocks: blocks})
	require.NoError(t, err)
	return encoded
}

func TestAPageThatEndsWithAFullBlockIsRead(t *testing.T) {
	full := &harborv1.EncodedBlock{Results: make([][]byte, chain.MaxBlockTxs+1)}
	page, err := cannedNode{http.StatusOK, encodePage(t, full, full)}.dial().GetBlocks(t.Context(), new(harborv1.GetBlocksRequest))
	require.NoError(t, err)
	require.Len(t, page.Blocks[1].Results, chain.MaxBlockTxs+1)
}

func TestOtherSmallAnswersAreNotGivenTheRoomOfAPage(t *testing.T) {
	for size, isRead := range map[int]bool{256 << 10: true, 1 << 20: false} {
		node := cannedNode{http.StatusOK, protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, size))}.dial()
		_, genesis := node.GetGenesis(t.Context(), new(harborv1.GetGenesisRequest))
		_, standing := node.GetStanding(t.Context(), new(harborv1.GetStandingRequest))
		_, attendance := node.GetAttendance(t.Context(), new(harborv1.GetAttendanceRequest))
		_, inbox := node.GetInbox(t.Context(), new(harborv1.GetInboxRequest))
		_, delivery := node.Deliver(t.Context(), new(harborv1.DeliverRequest))
		for i, err := range []error{genesis, standing, attendance, inbox, delivery} {
			require.Equal(t, isRead, err == nil, "call %d: %v", i, err)
		}
	}
}

func TestNoAnswerButAPageIsGivenTheRoomOfAPage(t *testing.T) {
	node := cannedNode{http.StatusOK, protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, 32<<20))}.dial()
	_, submission := node.Submit(t.Context(), new(harborv1.SubmitRequest))
	_, preview := node.Simulate(t.Context(), new(harborv1.SimulateRequest))
	_, milestone := node.GetMilestone(t.Context(), new(harborv1.GetMilestoneRequest))
	knownbug.Expect(t, "short-answer-gets-room-of-a-page", func(t require.TestingT) {
		for i, err := range []error{submission, preview, milestone} {
			require.Error(t, err, "call %d", i)
		}
	})
}

func TestAStatusIsNotGivenTheRoomOfAPage(t *testing.T) {
	for seats, isRead := range map[int]bool{chain.MaxValidators: true, 50_000: false} {
		absent := slices.Repeat([]string{strings.Repeat("v", 32)}, seats)
		status, err := proto.Marshal(&harborv1.GetStatusResponse{Node: &harborv1.NodeStatus{Absent: absent}})
		require.NoError(t, err)
		_, err = cannedNode{http.StatusOK, status}.dial().GetStatus(t.Context(), new(harborv1.GetStatusRequest))
		require.Equal(t, isRead, err == nil, err)
	}
}
