package exam

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"harbor/chain"
	"harbor/internal/lab/figures"
	"harbor/internal/sleep"
)

const (
	// clockReadings is how many of the newest replies the clock is judged by.
	clockReadings = 12
	// A silence longer than noticeable is a fault, and not a few lost packets.
	noticeable  = 1500 * time.Millisecond
	maxSilences = 64
)

// A reading compares this host's clock with the proctor's, to within half its round trip.
type reading struct{ ahead, roundTrip time.Duration }

// A line is a host's end of its calls to the proctor.
type line struct {
	conn   net.Conn
	opened time.Time

	mutex    sync.Mutex
	says     call
	heard    reply
	heardAt  time.Time
	readings []reading
	// silences are by the proctor's clock. They show when a fault really began and ended.
	silences []figures.Window
}

// openLine calls the proctor until ctx ends.
func openLine(ctx context.Context, e *Exam, host string) (*line, error) {
	conn, err := net.Dial("udp", e.proctorAddress())
	if err != nil {
		return nil, fmt.Errorf("the proctor cannot be called: %w", err)
	}
	l := &line{conn: conn, opened: time.Now(), says: call{Exam: e.fingerprint(), Host: host, Step: joined}}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	go l.listen()
	go func() {
		for l.call(); sleep.For(ctx, callEvery); {
			l.call()
		}
	}()
	return l, nil
}

func (l *line) call() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.says.Sent = time.Since(l.opened)
	if text, err := json.Marshal(l.says); err == nil {
		_, _ = l.conn.Write(text) // A lost call is like any other silence.
	}
}

func (l *line) listen() {
	buffer := make([]byte, maxDatagram)
	for {
		size, err := l.conn.Read(buffer)
		now := time.Now()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		var r reply
		if err == nil && json.Unmarshal(buffer[:size], &r) == nil {
			l.hear(r, now)
		}
	}
}

func (l *line) hear(r reply, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if r.Now < l.heard.Now {
		return
	}
	if r.Start != 0 && time.Duration(r.Now-l.heard.Now) > noticeable && len(l.silences) < maxSilences {
		l.silences = append(l.silences, figures.Window{From: chain.Time(l.heard.Now / 1e6), To: chain.Time(r.Now / 1e6)})
	}
	roundTrip := now.Sub(l.opened) - r.Sent
	l.readings = append(l.readings, reading{time.Duration(now.UnixNano()-r.Now) - roundTrip/2, roundTrip})
	l.readings = l.readings[max(len(l.readings)-clockReadings, 0):]
	l.heard, l.heardAt = r, now
}

// reach tells the proctor how far this host has come, or why it can go no further.
func (l *line) reach(reached step, failure error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.says.Step = reached; failure != nil {
		l.says.Failure = fmt.Sprintf("%.150s", failure)
	}
}

// await returns the first reply of which something holds, once there are enough to read the clock by.
func (l *line) await(ctx context.Context, what string, holds func(reply) bool) (reply, error) {
	for {
		l.mutex.Lock()
		heard, heardAt, enough := l.heard, l.heardAt, len(l.readings) == clockReadings
		l.mutex.Unlock()
		switch {
		case heard.Failure != "":
			return heard, fmt.Errorf("the exam was called off by %s", heard.Failure)
		case enough && holds(heard):
			return heard, nil
		case !heardAt.IsZero() && time.Since(heardAt) > goneAfter:
			return heard, fmt.Errorf("the proctor fell silent while this host waited for %s", what)
		case !sleep.For(ctx, callEvery/5):
			return heard, fmt.Errorf("this host waited in vain for %s: %w", what, ctx.Err())
		}
	}
}

// awaitAll tells the proctor that this host has reached a step, and returns once all have.
func (l *line) awaitAll(ctx context.Context, reached step) (reply, error) {
	l.reach(reached, nil)
	return l.await(ctx, "all to be "+stepNames[reached], func(r reply) bool { return r.All >= reached })
}

// ahead returns how far this host's clock is ahead of the proctor's. The shortest round trip has
// waited in the fewest queues, so its two halves are the most alike.
func (l *line) ahead() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.readings) == 0 {
		return 0
	}
	return slices.MinFunc(l.readings, func(a, b reading) int { return cmp.Compare(a.roundTrip, b.roundTrip) }).ahead
}

// forgetClock drops the readings from before the clock was set.
func (l *line) forgetClock() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.readings = nil
}

func (l *line) silent() []figures.Window {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.silences)
}
