package nodes

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"harbor/api"
	"harbor/api/harborv1"
)

// AskPage is Ask for a page of blocks, which may take long to arrive. A page with fewer blocks than its node was asked
// for, of which leavesOut says that more were there and would have fitted, wins over none that is still on its way.
func AskPage[T any](ctx context.Context, p *Pool, request *harborv1.GetBlocksRequest,
	check func(context.Context, []*harborv1.EncodedBlock) (T, error), leavesOut func(T) bool,
) (T, error) {
	wait := time.Duration(request.WaitMs) * time.Millisecond
	return askFlowing(ctx, p, wait, func(ctx context.Context, n *Node, flow *inflow) (none T, _ error) {
		page, asked, err := p.fetchPage(ctx, n, flow, request)
		if err != nil {
			return none, err
		}
		checked, err := check(ctx, page)
		if err == nil && len(page) < asked && leavesOut(checked) {
			err = errPartial
		}
		return checked, err
	})
}

// fetchPage asks a node for blocks. A node breaks off an answer that takes it too long to send, and would do so
// again. So after a break, and at a rival of a slow node, pages start from one block. They double while they come quickly.
func (p *Pool) fetchPage(ctx context.Context, n *Node, flow *inflow, wanted *harborv1.GetBlocksRequest) (_ []*harborv1.EncodedBlock, asked int, _ error) {
	if flow.wasShared() {
		p.pageBlocks.Store(1)
	}
	request, most, began := proto.CloneOf(wanted), p.pageBlocks.Load(), time.Now()
	if most > 0 {
		request.Count = min(cmp.Or(request.Count, most), most)
	}
	response, err := n.Service().GetBlocks(flow.counting(ctx), request)
	if err != nil && !errors.Is(ctx.Err(), context.Canceled) && request.Count != 1 && flow.hasBegun() {
		p.pageBlocks.Store(1)
		request.Count = 1
		response, err = n.Service().GetBlocks(flow.counting(ctx), request)
	} else if err == nil && most > 0 && len(response.Blocks) == int(most) && time.Since(began) < p.Patience/4 {
		p.pageBlocks.Store(min(2*most, api.MaxPageBlocks))
	}
	return response.GetBlocks(), cmp.Or(int(request.Count), api.MaxPageBlocks), err
}
