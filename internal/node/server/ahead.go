package server

import (
	"sync"
	"time"

	"harbor/api/harborv1"
)

// keepAhead is how long a page that was read ahead waits for its caller.
const keepAhead = 2 * time.Second

// A pageRequest is all that decides a page of blocks, but for the ledger's height.
type pageRequest struct {
	from                  uint64
	count                 int
	withBody, withResults bool
	knownSigners          string
}

// A readAhead prepares the page after a full one, while the caller verifies that. Unpacking a block
// takes about as long as verifying it, so a reader of history would otherwise wait for both in turn.
// It holds one page at a time, which bounds both its memory and the work that is wasted.
type readAhead struct {
	mutex sync.Mutex
	page  *pageAhead
}

type pageAhead struct {
	request pageRequest
	// blocks gets the page, or nil if it could not be read.
	blocks chan []*harborv1.EncodedBlock
}

// start does nothing unless a worker is idle and no other page is held.
func (a *readAhead) start(idle workers, request pageRequest, read func(pageRequest) ([]*harborv1.EncodedBlock, error)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.page != nil {
		return
	}
	blocks := make(chan []*harborv1.EncodedBlock, 1)
	started := idle.TryGo(func() {
		// A caller that gets nothing reads the page itself, and so learns the error.
		page, _ := read(request)
		blocks <- page
		time.AfterFunc(keepAhead, func() { a.remove(request) })
	})
	if started {
		a.page = &pageAhead{request, blocks}
	}
}

// take returns the page for a request, or nil if it was not read ahead.
func (a *readAhead) take(request pageRequest) []*harborv1.EncodedBlock {
	if page := a.remove(request); page != nil {
		return <-page.blocks
	}
	return nil
}

func (a *readAhead) remove(request pageRequest) (page *pageAhead) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.page != nil && a.page.request == request {
		page, a.page = a.page, nil
	}
	return page
}
