package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"harbor/api"
	"harbor/api/harborv1"
)

// fetchPage asks a node for blocks. A node breaks off an answer that takes it too long to send, and would do so
// again. So after a break, and at a rival of a slow node, pages start from one block. They double while they come quickly.
func (l *Ledger) fetchPage(ctx context.Context, n *node, flow *inflow, wanted *harborv1.GetBlocksRequest) ([]*harborv1.EncodedBlock, error) {
	if flow.wasShared() {
		l.seen.pageBlocks.Store(1)
	}
	request, most, began := proto.CloneOf(wanted), l.seen.pageBlocks.Load(), time.Now()
	if most > 0 {
		request.Count = min(cmp.Or(request.Count, most), most)
	}
	response, err := n.service().GetBlocks(flow.counting(ctx), request)
	if err != nil && !errors.Is(ctx.Err(), context.Canceled) && request.Count != 1 && flow.hasBegun() {
		l.seen.pageBlocks.Store(1)
		request.Count = 1
		response, err = n.service().GetBlocks(flow.counting(ctx), request)
	} else if err == nil && most > 0 && len(response.Blocks) == int(most) && time.Since(began) < l.client.options.Patience/4 {
		l.seen.pageBlocks.Store(min(2*most, api.MaxPageBlocks))
	}
	return response.GetBlocks(), err
}
