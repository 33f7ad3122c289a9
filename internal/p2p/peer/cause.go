package peer

import (
	"errors"
	"log/slog"
	"sync"
	"time"
)

// Why a connection is refused or a link ends.
var (
	errVersion   = errors.New("the peer runs a release of Harbor with another peer protocol; upgrade the older node")
	errNetwork   = errors.New("the peer is on another network; check the seeds and published addresses")
	errLedger    = errors.New("the peer runs another ledger; check its port")
	errGarbage   = errors.New("the peer sent garbage")
	errOversized = errors.New("this node tried to send a message over the limit")
	errOverflow  = errors.New("the peer takes messages more slowly than they are sent")
	errHoards    = errors.New("too many bytes of unfinished messages are here, and this peer's is the oldest")
	errCrowded   = errors.New("there is no room for another stranger")

	errBlocked   = errors.New("the peer's key is blocked")
	errDropped   = errors.New("the peer was dropped for misbehaving")
	errDuplicate = errors.New("the two processes have another connection")
	errSelf      = errors.New("the address is this process's own")
	errReplaced  = errors.New("newer processes hold the same key")
	errUnwanted  = errors.New("the peer is no longer wanted")
	errSilent    = errors.New("the peer does not answer")
	errMute      = errors.New("the handshake stands still")
	errClosed    = errors.New("this node is stopping")
)

// notable are the causes that an operator should hear of. The rest, and every failure of the
// network, are the daily life of a mesh.
var notable = []error{errVersion, errNetwork, errLedger, errGarbage, errOversized, errOverflow, errHoards, errCrowded, errAccept}

const warningGap = time.Minute

// quietLog warns of each notable cause at most once in warningGap, and logs all else for debugging.
type quietLog struct {
	log    *slog.Logger
	mu     sync.Mutex
	warned map[error]time.Time
}

func newQuietLog(log *slog.Logger) *quietLog {
	if log == nil {
		log = slog.New(slog.DiscardHandler)
	}
	return &quietLog{log: log, warned: map[error]time.Time{}}
}

func (q *quietLog) report(event string, cause error, details ...any) {
	details = append(details, "cause", cause)
	if q.isNews(cause) {
		q.log.Warn(event, details...)
	} else {
		q.log.Debug(event, details...)
	}
}

func (q *quietLog) isNews(cause error) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, kind := range notable {
		if errors.Is(cause, kind) && time.Since(q.warned[kind]) >= warningGap {
			q.warned[kind] = time.Now()
			return true
		}
	}
	return false
}
