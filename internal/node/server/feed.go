package server

import (
	"sync"
	"time"

	"harbor/api/harborv1"
)

// leastHeartbeat bounds the messages that a client can ask for by doing nothing.
const leastHeartbeat = 100 * time.Millisecond

// A feed is the sending side of a stream of Progress. It remembers what its client was last told
// and when, so that a heartbeat goes out only when nothing else has.
type feed struct {
	write func(*harborv1.Progress) error
	// alarm wakes the stream's watcher when the feed may owe a message.
	alarm *time.Timer

	mu        sync.Mutex
	heartbeat time.Duration
	sentAt    time.Time
	// said is what the last message said of the node.
	said condition
}

func newFeed(w *watcher, write func(*harborv1.Progress) error) *feed {
	f := &feed{write: write, alarm: time.AfterFunc(time.Hour, w.wake.Ring)}
	f.stop()
	return f
}

func (f *feed) stop() { f.alarm.Stop() }

// answer sends the answer to a request, and takes up the heartbeat that it asks for.
func (f *feed) answer(request *harborv1.WatchRequest, progress *harborv1.Progress) error {
	if request.HeartbeatMs > 0 {
		f.mu.Lock()
		f.heartbeat = max(time.Duration(request.HeartbeatMs)*time.Millisecond, leastHeartbeat)
		f.mu.Unlock()
	}
	return f.send(progress)
}

func (f *feed) send(progress *harborv1.Progress) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	says := condition{progress.CatchingUp, progress.Stranded}
	switch f.sentAt = time.Now(); {
	case progress.AnswersRequest && says != f.said:
		// The node may have changed back since the answer was made.
		f.alarm.Reset(0)
	case f.heartbeat > 0:
		f.alarm.Reset(f.heartbeat)
	}
	f.said = says
	return f.write(progress)
}

// owesWord reports whether a message is due though there are no outcomes. None precedes the first answer.
func (f *feed) owesWord(now condition, awaiting bool) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.sentAt.IsZero() {
		return false
	}
	quiet := time.Since(f.sentAt)
	if f.heartbeat > quiet {
		f.alarm.Reset(f.heartbeat - quiet)
	}
	return now != f.said || awaiting && f.heartbeat > 0 && quiet >= f.heartbeat
}
