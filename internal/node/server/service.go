package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"

	"harbor/api"
	"harbor/chain"
	"harbor/internal/budget"
	"harbor/internal/engine"
	"harbor/internal/ledger"
	"harbor/internal/node/queryprocess"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/state"
)

const (
	// maxWorkers is how many calls may read blocks or state at once. The rest wait their turn, so
	// that readers cannot take the machine from consensus.
	maxWorkers = 2
	// maxEntering is how many transactions the node is given at once. A request counts as leastEntering at least.
	maxEntering, leastEntering = 16 * api.MaxBatch, 16
	answeringAtOnce            = 8
	maxHeaderReads             = 16
	// behindWait is how long a node that is behind a caller's min_height waits to reach it.
	behindWait = 2 * time.Second
)

// service implements harborv1.LedgerServiceHandler.
type service struct {
	node       Node
	options    Options
	watchers   *hub
	proofs     *prover
	attendance *lru.Cache[uint64, *attendanceRecord]
	// Relays have workers of their own, so that no crowd of readers holds up a packet.
	workers, relayWorkers workers
	ahead                 readAhead
	// applicationWorkers run a consumer's own queries, which may take seconds, so that no other read waits for one.
	// No query gets all of them: shares has its part, by its name.
	applicationWorkers workers
	shares             sync.Map
	// marshalerWorkers are the same for reads that call a builder's marshalers.
	marshalerWorkers workers
	// loader lets one whole state be checked or written at a time.
	loader workers
	// entry hands batches to the node.
	entry *budget.Queue
	// answering is held by the calls of Submit that are next to be answered.
	answering chan struct{}
	// portioning sizes one message of receipts at a time.
	portioning workers
	// headerReads bounds the files that are open for reads too short to queue for.
	headerReads         chan struct{}
	description         atomic.Pointer[description]
	runaways            runaways
	queries, marshalers *queryprocess.Pool
}

func newService(node Node, options Options) *service {
	options.Log = cmp.Or(options.Log, slog.Default())
	// Only a size below one is an error.
	attendance, _ := lru.New[uint64, *attendanceRecord](2 * api.MaxAttendanceBlocks)
	return &service{
		node: node, options: options, watchers: newHub(node), proofs: newProver(node), attendance: attendance,
		workers: newWorkers(maxWorkers), relayWorkers: newWorkers(maxWorkers), loader: newWorkers(1),
		entry: budget.NewQueue(maxEntering), answering: make(chan struct{}, answeringAtOnce), portioning: newWorkers(1), headerReads: make(chan struct{}, maxHeaderReads),
		applicationWorkers: newSharedWorkers(maxWorkers + 1), queries: queryprocess.NewPool(options.Log),
		marshalerWorkers: newWorkers(maxWorkers), marshalers: queryprocess.NewPool(options.Log),
	}
}

func refuse(code connect.Code, format string, arguments ...any) error {
	return connect.NewError(code, fmt.Errorf(format, arguments...))
}

func invalid(field string, err error) error {
	return refuse(connect.CodeInvalidArgument, "%s: %w", field, err)
}

// checkCount reads a page's size, where 0 means the limit.
func checkCount(count uint32, limit int) (int, error) {
	if int(count) > limit {
		return 0, refuse(connect.CodeInvalidArgument, "count is %d, over the limit of %d", count, limit)
	}
	if count == 0 {
		return limit, nil
	}
	return int(count), nil
}

func checkWait(milliseconds uint32) (time.Duration, error) {
	wait := time.Duration(milliseconds) * time.Millisecond
	if wait > api.MaxWait {
		return 0, refuse(connect.CodeInvalidArgument, "wait_ms is %d, over the limit of %d", milliseconds, api.MaxWait.Milliseconds())
	}
	return wait, nil
}

// awaitHeight returns the head once it is at a height, or as it is when ctx ends.
func (s *service) awaitHeight(ctx context.Context, height uint64) *ledger.Head {
	for {
		head, next := s.node.Head()
		if head.Height >= height {
			return head
		}
		select {
		case <-next:
		case <-ctx.Done():
			return head
		}
	}
}

func (s *service) awaitHeightFor(ctx context.Context, height uint64, wait time.Duration) *ledger.Head {
	if head, _ := s.node.Head(); head.Height >= height || wait == 0 {
		return head
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	return s.awaitHeight(ctx, height)
}

// withState runs read on the newest state, which is not below minHeight.
func (s *service) withState(ctx context.Context, minHeight uint64, slots workers, read func(*ledger.Head, *state.Version) error) error {
	return s.withStateEvenIfUndone(ctx, false, minHeight, slots, read)
}

func (s *service) withStateEvenIfUndone(ctx context.Context, takesUndone bool, minHeight uint64, slots workers, read func(*ledger.Head, *state.Version) error) error {
	s.awaitHeightFor(ctx, minHeight, behindWait)
	wasCurrent := s.node.AwaitCurrent()
	return slots.read(ctx, func() error {
		head, version, err := s.node.Pin()
		// Over a slow link, the proof may have run out again by the time that it is whole.
		if wasCurrent && errors.Is(err, engine.ErrCatchingUp) || takesUndone && errors.Is(err, ErrUndone) {
			head, version = s.node.PinLast()
		} else if err != nil {
			return connect.NewError(connect.CodeUnavailable, err)
		}
		defer version.Release()
		if err := checkHeight(head, minHeight); err != nil {
			return err
		}
		return readState(version, func() error { return read(head, version) })
	})
}

// readState sends the caller elsewhere if the disk has failed any of the reads, whatever read made of that.
func readState(version *state.Version, read func() error) error {
	err := version.Catch(read)
	if version.Err() != nil {
		return refuse(connect.CodeUnavailable, "this node cannot read its state from its disk; ask another")
	}
	return err
}

func checkHeight(head *ledger.Head, minHeight uint64) error {
	if head.Height < minHeight {
		return refuse(connect.CodeUnavailable, "this node is at height %d, and the answer must be from %d or later", head.Height, minHeight)
	}
	return nil
}

// storeError explains why the block store did not give a final block.
func (s *service) storeError(height uint64, err error) error {
	if !errors.Is(err, blockstore.ErrAbsent) {
		return refuse(connect.CodeUnavailable, "block %d cannot be read now; ask another node", height)
	}
	blocks := s.node.Blocks()
	if !blocks.IsPruned(height) {
		return refuse(connect.CodeUnavailable, "this node has not fetched block %d yet, and holds those from %d; try again, or ask another",
			height, blocks.First())
	}
	return refuse(connect.CodeOutOfRange, "this node has pruned block %d, and holds those from %d; ask one that keeps every block", height, blocks.First())
}

// briefly waits for room to open a file, until done.
func (s *service) briefly() (done func()) {
	s.headerReads <- struct{}{}
	return func() { <-s.headerReads }
}

// notYet says that something has not happened, which a node that is behind cannot know.
func (s *service) notYet(format string, arguments ...any) error {
	if !s.node.CaughtUp() {
		return connect.NewError(connect.CodeUnavailable, engine.ErrCatchingUp)
	}
	return refuse(connect.CodeNotFound, format, arguments...)
}

func (s *service) header(height uint64) (*chain.CertifiedHeader, error) {
	defer s.briefly()()
	header, err := s.node.Blocks().Header(height)
	if err != nil {
		return nil, s.storeError(height, err)
	}
	return header, nil
}

// finalHeight waits for a height to be final, and reads 0 as the newest.
func (s *service) finalHeight(ctx context.Context, height uint64, wait time.Duration) (uint64, error) {
	head := s.awaitHeightFor(ctx, max(height, 1), wait)
	switch {
	case head.Height < height:
		return 0, s.notYet("there is no block %d yet; this node's newest is %d", height, head.Height)
	case head.Height == 0:
		return 0, refuse(connect.CodeUnavailable, "this node has no block yet")
	case height == 0:
		return head.Height, nil
	}
	return height, nil
}
