package audit

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/internal/lab/netview"
)

const (
	// headWithin is how long a node has to show its newest header before it counts as unreachable.
	headWithin = 4 * time.Second
	pageWithin = 20 * time.Second
	// headerBudget bounds the older headers that are compared for one ledger, over all its nodes. A small
	// network is compared at every height, and a large one at each node's newest and some before it.
	headerBudget = 4096
	askAtOnce    = 32
	// pagesAhead keeps the checkers busy, since a block takes longer to decode than to check.
	pagesAhead = 2
)

// A witness is a node that answered.
type witness struct {
	url     string
	service harborv1.LedgerServiceClient
	height  uint64
	// isBehind is its own word that it has not caught up.
	isBehind bool
}

// A survey is what a ledger's nodes say of its blocks. Nothing in it is verified, because the
// audit's own checkers are to judge it.
type survey struct {
	name string
	// witnesses are in order of falling height.
	witnesses   []witness
	unreachable int
	sightings   map[uint64][]sighting
}

func (s *survey) height() uint64 {
	if len(s.witnesses) == 0 {
		return 0
	}
	return s.witnesses[0].height
}

// surveyNodes asks every node for its newest header, and for as many before it as the budget allows.
func surveyNodes(ctx context.Context, client *http.Client, ledger netview.Ledger) *survey {
	urls := ledger.Nodes()
	s := &survey{name: ledger.Name(), sightings: map[uint64][]sighting{}}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(askAtOnce)
	for _, url := range urls {
		group.Go(func() error {
			w := witness{url: url, service: api.DialLedger(client, url, ledger.Domain().Ledger)}
			headers, err := w.headers(ctx, ledger.Domain(), uint64(headerBudget/len(urls)))
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				s.unreachable++
			} else {
				s.witnesses = append(s.witnesses, w)
			}
			for _, header := range headers {
				s.sightings[header.Height] = append(s.sightings[header.Height], sighting{header.Hash(), "the node at " + url})
			}
			return nil
		})
	}
	_ = group.Wait() // No task returns an error.
	slices.SortFunc(s.witnesses, func(a, b witness) int { return int(b.height) - int(a.height) })
	return s
}

// headers sets the node's height, and returns up to count of its headers that end there.
func (w *witness) headers(ctx context.Context, domain chain.Domain, count uint64) (headers []chain.Header, err error) {
	brief, cancel := context.WithTimeout(ctx, headWithin)
	defer cancel()
	status, err := w.service.GetStatus(brief, &harborv1.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	if status.Network != domain.Network.String() || chain.LedgerID(status.LedgerId) != domain.Ledger {
		return nil, errors.New("the node serves another ledger")
	}
	w.height, w.isBehind = status.Height, !status.Node.GetCaughtUp()
	for from := max(status.FirstHeight, w.height-min(w.height, count-1), 1); from <= w.height; {
		page, err := w.page(ctx, &harborv1.GetBlocksRequest{FromHeight: from, Count: uint32(min(w.height-from+1, api.MaxPageBlocks))})
		if err != nil {
			return headers, err
		}
		for _, message := range page {
			certified, err := api.ParseCertifiedHeader(message.Block)
			if err != nil {
				return headers, err
			}
			headers = append(headers, certified.Header)
		}
		from += uint64(len(page))
	}
	return headers, nil
}

func (w *witness) page(ctx context.Context, request *harborv1.GetBlocksRequest) ([]*harborv1.EncodedBlock, error) {
	ctx, cancel := context.WithTimeout(ctx, pageWithin)
	defer cancel()
	request.WaitMs = uint32(headWithin.Milliseconds())
	answer, err := w.service.GetBlocks(ctx, request)
	if err == nil && len(answer.Blocks) == 0 {
		return nil, errors.New("the node does not have it")
	}
	return answer.GetBlocks(), err
}

// A page is some blocks that one node served. They and err may be read once isDecoded is closed.
type page struct {
	blocks    []*block
	err       error
	isDecoded chan struct{}
}

// blocks streams the ledger from height 1 to last. While one page is checked, a few more are fetched and decoded.
func (s *survey) blocks(ctx context.Context, last uint64) iter.Seq2[*block, error] {
	return func(yield func(*block, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		pages := make(chan *page, pagesAhead)
		go s.fetchAll(ctx, last, pages)
		for next := range pages {
			if <-next.isDecoded; next.err != nil {
				yield(nil, next.err)
				return
			}
			for _, b := range next.blocks {
				if !yield(b, nil) {
					return
				}
			}
		}
		if ctx.Err() != nil {
			yield(nil, ctx.Err())
		}
	}
}

func (s *survey) fetchAll(ctx context.Context, last uint64, pages chan<- *page) {
	defer close(pages)
	for from, turn := uint64(1), 0; from <= last; turn++ {
		first, next := from, &page{isDecoded: make(chan struct{})}
		messages, url, err := s.fetch(ctx, first, last, turn)
		go func() {
			defer close(next.isDecoded)
			if next.err = err; err == nil {
				next.blocks, next.err = s.decode(messages, first, url)
			}
		}()
		select {
		case pages <- next:
		case <-ctx.Done():
			return
		}
		if err != nil {
			return
		}
		from += uint64(len(messages))
	}
}

// fetch gets a page of whole blocks. Nodes take turns, so that the stored bodies of many are read.
func (s *survey) fetch(ctx context.Context, from, last uint64, turn int) (messages []*harborv1.EncodedBlock, url string, err error) {
	for i := range s.witnesses {
		w := &s.witnesses[(turn+i)%len(s.witnesses)]
		if w.height < min(from, s.height()) {
			continue
		}
		request := &harborv1.GetBlocksRequest{FromHeight: from, Count: uint32(min(last-from+1, api.MaxPageBlocks)), WithBody: true, WithResults: true}
		if messages, err = w.page(ctx, request); err == nil {
			return messages, w.url, nil
		}
	}
	return nil, "", fmt.Errorf("no node served it (%w); the audit needs one that keeps every block", err)
}

func (s *survey) decode(messages []*harborv1.EncodedBlock, from uint64, url string) (blocks []*block, err error) {
	blocks = make([]*block, len(messages))
	for i, message := range messages {
		if blocks[i], err = decodeBlock(message); err != nil {
			return nil, &Violation{OneBlock, s.name, from + uint64(i), fmt.Sprintf("at the node at %s, %v", url, err)}
		}
	}
	return blocks, nil
}
