package catchup

import (
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/engine/job"
	"harbor/internal/engine/outbox"
	"harbor/internal/engine/pace"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/blockstore"
)

// A Server answers the peers that are behind, with the time that consensus leaves. It makes one answer
// at a time, beside the engine, and then rests for as long as keeps it within its share of the machine.
type Server struct {
	Blocks    *blockstore.Store
	Snapshots *Snapshots
	Network   Network
	Out       *outbox.Outbox
	Chore     job.Runner
	Uptime    func() time.Duration
	// Share is the part of one core that serving may take.
	Share func() float64

	queue []order
	// waiting holds each peer's further requests for blocks. They join the queue one by one, so a long run delays nobody else.
	waiting   map[peer.ID][]order
	busy      bool
	restUntil time.Duration
}

// An order is a request that waits.
type order struct {
	from    peer.ID
	member  bool
	request *wire.Message
}

const (
	// MaxBacklog is how many bytes may wait for a peer before its further requests are ignored.
	MaxBacklog = 4 << 20
	// mostOrders is more than an honest peer has open, and mostWaiting is the same on a quick ledger.
	mostOrders  = 2 * perSource
	mostWaiting = mostOrders * chain.MostGapsPerTurn
	// The server rests once it owes leastRest, so a few answers go at once.
	leastRest = 300 * time.Millisecond
)

// Take queues a request for a block, a candidate or a chunk, and reports whether there was room.
func (s *Server) Take(from peer.ID, member bool, request *wire.Message) bool {
	s.Snapshots.noteRequest(request, member)
	open := 0
	for _, o := range s.queue {
		if o.from == from {
			open++
		}
	}
	switch next := (order{from, member, request}); {
	case s.Network.Queued(from) > MaxBacklog:
		return false
	case open < mostOrders:
		s.queue = append(s.queue, next)
	case request.WantBlock == nil || len(s.waiting[from]) >= mostWaiting:
		return false
	case s.waiting == nil:
		s.waiting = map[peer.ID][]order{from: {next}}
	default:
		s.waiting[from] = append(s.waiting[from], next)
	}
	return true
}

// admitNext gives a place that a peer has left in the queue to its next request. One that reads no answers loses them all.
func (s *Server) admitNext(from peer.ID) {
	if waiting := s.waiting[from]; len(waiting) == 0 || s.Network.Queued(from) > MaxBacklog {
		delete(s.waiting, from)
	} else {
		s.queue, s.waiting[from] = append(s.queue, waiting[0]), waiting[1:]
	}
}

// Unlinked forgets a peer's requests.
func (s *Server) Unlinked(id peer.ID) {
	delete(s.waiting, id)
	s.queue = slices.DeleteFunc(s.queue, func(o order) bool { return o.from == id })
}

// Advance starts the next answer, if it is time. Validators come first, since a ledger may wait for them.
func (s *Server) Advance(alarm *pace.Alarm) {
	if s.busy || len(s.queue) == 0 || !alarm.Reached(s.restUntil-leastRest) {
		return
	}
	at := max(slices.IndexFunc(s.queue, func(o order) bool { return o.member }), 0)
	// Each that is passed over moves up, so that busy validators cannot shut followers out.
	s.queue[0].member = true
	next, started := s.queue[at], alarm.Now
	s.queue, s.busy = slices.Delete(s.queue, at, at+1), true
	s.admitNext(next.from)
	answer := s.answerer(next.request)
	var took time.Duration
	s.Chore(func() {
		began := s.Uptime()
		if m := answer(); m != nil {
			s.Out.Send(outbox.Repair, peerset.Audience{next.from}, m)
		}
		took = min(s.Uptime()-began, longestWork(next.request))
	}, func() {
		s.busy, s.restUntil = false, max(s.restUntil, started)+time.Duration(float64(took)/s.Share())
	})
}

// longestWork keeps a stall of the machine from stopping the server for long afterwards. Whatever a chunk takes beyond
// its time is a wait for the disk, which costs consensus no core.
func longestWork(request *wire.Message) time.Duration {
	if request.WantChunk != nil && request.WantChunk.Piece > 0 {
		return 2 * time.Millisecond
	}
	return 20 * time.Millisecond
}

func (s *Server) answerer(request *wire.Message) func() *wire.Message {
	switch {
	case request.WantBlock != nil:
		return func() *wire.Message { return &wire.Message{Block: serveBlock(s.Blocks, *request.WantBlock)} }
	case request.WantCandidate != nil:
		return func() *wire.Message { return serveCandidate(s.Blocks, request.WantCandidate) }
	default:
		read := s.Snapshots.reader(*request.WantChunk)
		return func() *wire.Message { return &wire.Message{Chunk: read()} }
	}
}
