package queryprocess

import (
	"iter"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/ledger"
)

// Nearly all of a rehearsal's time goes into the pipes, which each read of the state crosses twice. So transactions are
// first tried together, and their reads cross together. That can only pass them. If anything goes wrong, each is tried alone.
const (
	// A child takes transactions together while they last under quickRehearsal each.
	quickRehearsal = 2 * time.Millisecond
	// apartFor follows a failure, which has cost the child its set-ups. The next child has so long to repeat them, in overtime.
	apartFor = 30 * time.Second
)

// RehearseTogether implements ledger.Stage.
func (p *Pool) RehearseTogether(application *app.Application, state app.Reader, setting ledger.Setting, txs []*chain.Tx) (allPass bool) {
	if from := p.togetherFrom.Load(); from != nil && time.Now().Before(*from) ||
		slices.ContainsFunc(txs, func(tx *chain.Tx) bool { return p.overtime.verdictOn(tx.ID) != nil }) {
		return false
	}
	var child *process
	select {
	case child = <-p.stage:
	default:
		return false
	}
	// The state may panic, which leaves the child in the middle of a call.
	isSound := !child.isQuick
	defer func() { release(p.stage, child, isSound) }()
	if !child.isQuick {
		return false
	}
	c := call{Task: rehearseTogether, Application: application.Name, Name: PreviewName, Setting: setting}
	for _, tx := range txs {
		c.Requests = append(c.Requests, tx.Raw)
	}
	result, err := child.run(c, state, func(string) {})
	isSound = err == nil && result.failure() == nil
	if !isSound {
		p.togetherFrom.Store(new(time.Now().Add(apartFor)))
	}
	return isSound
}

// A question is a read that can be a key of a map.
type question struct {
	isSeek      bool
	prefix, key string
}

// A troupe is the child's end of rehearsals that run together. Each is a coroutine, which yields when it lacks an entry.
type troupe struct {
	known map[question]*entry
	// asked are the reads that have no answer yet, and awaited their places in known.
	asked   []read
	awaited []*entry
}

// An actor is the state as one of them reads it.
type actor struct {
	*troupe
	yield func(struct{}) bool
}

func (a actor) read(r read) entry {
	q := question{r.IsSeek, string(r.Prefix), string(r.Key)}
	e := a.known[q]
	if e == nil {
		e = new(entry)
		a.known[q], a.asked, a.awaited = e, append(a.asked, r), append(a.awaited, e)
	}
	if !e.isAnswered {
		a.yield(struct{}{})
	}
	// A handler may write to what it has read, and must not change what another sees.
	return entry{Key: slices.Clone(e.Key), Value: slices.Clone(e.Value), Found: e.Found}
}

func (a actor) Get(key []byte) ([]byte, bool) {
	e := a.read(read{Key: key})
	return e.Value, e.Found
}

func (a actor) Seek(prefix, from []byte) (key, value []byte, found bool) {
	e := a.read(read{true, prefix, from})
	return e.Key, e.Value, e.Found
}

// makeRoomForGarbage spares a child with a small heap a collection for every few rehearsals.
var makeRoomForGarbage = sync.OnceFunc(func() { debug.SetGCPercent(300) })

// rehearseTogether runs in the child.
func (c *call) rehearseTogether(application *app.Application, n *node) error {
	txs, err := chain.ParseTxs(c.Setting.Moment.Network, c.Requests)
	if err != nil {
		return err
	}
	makeRoomForGarbage()
	t := &troupe{known: map[question]*entry{}}
	var playing []func() (struct{}, bool)
	for _, tx := range txs {
		// Each is resumed until it ends, so none has to be stopped.
		resume, _ := iter.Pull(func(yield func(struct{}) bool) { ledger.Rehearse(application, actor{t, yield}, c.Setting, tx) })
		playing = append(playing, resume)
	}
	for {
		playing = slices.DeleteFunc(playing, func(resume func() (struct{}, bool)) bool {
			_, waits := resume()
			return !waits
		})
		if len(playing) == 0 {
			return nil
		}
		t.ask(n)
	}
}

func (t *troupe) ask(n *node) {
	var answers []entry
	n.send(step{Reads: t.asked})
	n.receive(&answers)
	for i, answer := range answers {
		answer.isAnswered = true
		*t.awaited[i] = answer
	}
	t.asked, t.awaited = t.asked[:0], t.awaited[:0]
}

func readAll(reads []read, state app.Reader) []entry {
	answers := make([]entry, len(reads))
	for i := range reads {
		answers[i] = reads[i].from(state)
	}
	return answers
}
