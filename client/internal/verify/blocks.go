package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client/internal/nodes"
	"harbor/codec"
)

// staleAfter is the age at which a block makes the client wonder whether its node is cut off.
const staleAfter = 5 * time.Second

// SeemsRecent goes by this machine's clock, so it only says whether a further question is worth its time.
func (w *Network) SeemsRecent(t chain.Time) bool { return w.Now().Sub(t.Std()).Abs() < staleAfter }

// Header returns the header at a height, or with 0 the newest.
func (l *Ledger) Header(ctx context.Context, height uint64) (*Header, error) {
	floor := l.Seen()
	return nodes.AskFresh(ctx, l.Pool, 0, func(ctx context.Context, n *nodes.Node) (*Header, error) {
		header, err := l.askHeader(ctx, n, &harborv1.GetHeaderRequest{Height: height})
		if err == nil && height == 0 && header.Header.Height < floor {
			return l.askHeader(ctx, n, &harborv1.GetHeaderRequest{Height: floor, WaitMs: uint32(nodes.HedgeAfter.Milliseconds())})
		}
		return header, err
	}, func(header *Header) (uint64, bool) {
		return header.Header.Height, height != 0 || l.network.SeemsRecent(header.Header.Time)
	})
}

func (l *Ledger) askHeader(ctx context.Context, n *nodes.Node, request *harborv1.GetHeaderRequest) (*Header, error) {
	certified, err := l.fetchHeader(ctx, n, request)
	if err != nil {
		return nil, err
	}
	return l.believeParsed(ctx, n, certified)
}

// NextSigners returns the set that signs the block after a header.
func (l *Ledger) NextSigners(ctx context.Context, header *Header) (*chain.Set, error) {
	return nodes.Ask(ctx, l.Pool, 0, func(ctx context.Context, n *nodes.Node) (*chain.Set, error) {
		return l.network.fetchSet(ctx, n, header.Header.NextSigners, header.Header.Height+1)
	})
}

// A Block is a verified header with the parts that were asked for.
type Block struct {
	chain.CertifiedHeader
	Signers *chain.Set
	Body    *chain.Body
	// Results holds an encoded chain.Result for each transaction, and last the block's own.
	Results [][]byte
}

// Result decodes the result at an index, from 0 to the header's TxCount.
func (b *Block) Result(index int) (chain.Result, error) {
	return codec.Decode[chain.Result](b.Results[index])
}

// size counts the bytes of the transactions and results, which no node can pad.
func (b *Block) size() (bytes int) {
	for _, result := range b.Results {
		bytes += len(result)
	}
	if b.Body != nil {
		for _, tx := range b.Body.Txs {
			bytes += len(tx)
		}
	}
	return bytes
}

// A BlockRange asks for a page of blocks.
type BlockRange struct {
	// From is the first height. Count is the most to return, or 0 for a full page.
	From  uint64
	Count int
	// Body and Results choose the parts. With neither, the page is only headers.
	Body, Results bool
	// Wait is how long to wait for From, up to api.MaxWait.
	Wait time.Duration
}

// Blocks returns consecutive blocks. The page may be short, and is empty if the node that answered
// does not have From yet. Unless it seems to be all that there is, the next call then asks another.
func (l *Ledger) Blocks(ctx context.Context, span BlockRange) ([]*Block, error) {
	return l.askBlocks(ctx, span, false)
}

// askBlocks is Blocks. With mustHave an empty page is that node's failure, so the others' answers are still awaited.
func (l *Ledger) askBlocks(ctx context.Context, span BlockRange, mustHave bool) ([]*Block, error) {
	checkpoint, _ := l.network.Memory.Checkpoint()
	request := &harborv1.GetBlocksRequest{
		FromHeight: max(span.From, 1), Count: uint32(min(max(span.Count, 0), api.MaxPageBlocks)),
		WithBody: span.Body, WithResults: span.Results,
		WaitMs: uint32(min(span.Wait, api.MaxWait).Milliseconds()), KnownSigners: checkpoint.Set.Hash().String(),
	}
	final := l.Seen()
	blocks, err := nodes.AskPage(ctx, l.Pool, request, func(ctx context.Context, page []*harborv1.EncodedBlock) ([]*Block, error) {
		if mustHave && len(page) == 0 {
			return nil, fmt.Errorf("it lacks block %d", request.FromHeight)
		}
		return l.verifyPage(ctx, request, page, checkpoint.Set)
	}, func(page []*Block) bool {
		return len(page) > 0 && page[len(page)-1].Header.Height < final && hasRoom(page)
	})
	if err == nil && l.stopsShort(blocks, cmp.Or(int(request.Count), api.MaxPageBlocks)) {
		l.Pool.MoveOn()
	}
	return blocks, err
}

// stopsShort reports whether another node might have given more. One that hands out true blocks one by one never
// fails, and so would keep its turn.
func (l *Ledger) stopsShort(page []*Block, wanted int) bool {
	if len(page) == 0 {
		return true
	}
	last := &page[len(page)-1].Header
	return len(page) < wanted && hasRoom(page) && (last.Height < l.Seen() || !l.network.SeemsRecent(last.Time))
}

// hasRoom reports whether a page is well under the limit in bytes.
func hasRoom(page []*Block) bool {
	size := 0
	for _, block := range page {
		size += block.size()
	}
	// Certificates, which are not counted here, may be most of a full page.
	return size < api.MaxPageBytes/4
}

// verifyPage trusts the last header, and through the chain of hashes all before it, however much
// their sets differ.
func (l *Ledger) verifyPage(ctx context.Context, request *harborv1.GetBlocksRequest, page []*harborv1.EncodedBlock, signers *chain.Set) ([]*Block, error) {
	if len(page) > api.MaxPageBlocks || request.Count != 0 && len(page) > int(request.Count) {
		return nil, errors.New("it sent more blocks than were asked for")
	}
	blocks := make([]*Block, len(page))
	for i, message := range page {
		block, err := l.parseBlock(request, message, signers)
		if err != nil {
			return nil, err
		}
		if block.Header.Height != request.FromHeight+uint64(i) || i > 0 && block.Header.Parent != blocks[i-1].Header.Hash() {
			return nil, errors.New("it sent blocks that do not follow one another")
		}
		blocks[i], signers = block, block.Signers
	}
	for i, block := range slices.Backward(blocks) {
		if i == len(blocks)-1 {
			header, err := l.Verify(ctx, &block.CertifiedHeader, block.Signers)
			if err != nil {
				return nil, err
			}
			block.CertifiedHeader, block.Signers = header.CertifiedHeader, header.Signers
		} else if err := block.Verify(l.Pool.Domain, block.Signers); err != nil {
			return nil, fmt.Errorf("it sent a false certificate for block %d: %w", block.Header.Height, err)
		}
	}
	return blocks, nil
}

// parseBlock checks a block's parts against its own header.
func (l *Ledger) parseBlock(request *harborv1.GetBlocksRequest, message *harborv1.EncodedBlock, signers *chain.Set) (*Block, error) {
	certified, err := l.parseHeader(message.Block)
	if err != nil {
		return nil, err
	}
	block, header := &Block{CertifiedHeader: *certified, Signers: signers}, &certified.Header
	if len(message.Signers) > 0 {
		if block.Signers, err = api.ParseSet(message.Signers); err != nil {
			return nil, fmt.Errorf("it sent a malformed validator set: %w", err)
		}
	}
	if request.WithBody {
		if block.Body, err = chain.DecodeBody(message.Body); err != nil || chain.HashBody(message.Body) != header.Body {
			return nil, fmt.Errorf("it sent a false body for block %d", header.Height)
		}
	}
	if request.WithResults {
		block.Results = message.Results
		if !header.CommitsTo(block.Results) {
			return nil, fmt.Errorf("it sent false results for block %d", header.Height)
		}
	}
	return block, nil
}

// FirstSince returns the height of the first block that is not before a time. Its parent proves that.
func (l *Ledger) FirstSince(ctx context.Context, since chain.Time) (uint64, error) {
	return nodes.Ask(ctx, l.Pool, 0, func(ctx context.Context, n *nodes.Node) (uint64, error) {
		first, err := l.askHeader(ctx, n, &harborv1.GetHeaderRequest{SinceMs: uint64(max(since, 1))})
		if err != nil {
			return 0, err
		}
		height, isFirst := first.Header.Height, first.Header.Time >= since
		if height > 1 {
			parent, err := l.askHeader(ctx, n, &harborv1.GetHeaderRequest{Height: height - 1})
			if err != nil {
				return 0, err
			}
			isFirst = isFirst && parent.Header.Time < since
		}
		if !isFirst {
			return 0, fmt.Errorf("it falsely named block %d as the first since %v", height, since)
		}
		return height, nil
	})
}

// FinalBlocks is Blocks for a height that is known to be final, so an empty page is the node's fault.
func (l *Ledger) FinalBlocks(ctx context.Context, span BlockRange) ([]*Block, error) {
	span.Wait = nodes.HedgeAfter
	for range max(len(l.Pool.All()), nodes.Opinions) {
		if blocks, err := l.Blocks(ctx, span); err != nil || len(blocks) > 0 {
			return blocks, err
		}
	}
	// Each of those tries ended at the first answer, so a quick node without the block may have outrun a slow one with it.
	blocks, err := l.askBlocks(ctx, span, true)
	if err != nil {
		return nil, fmt.Errorf("no node of %s has block %d, though it is final; try again shortly: %w", l.Pool.Ledger, span.From, err)
	}
	return blocks, nil
}
