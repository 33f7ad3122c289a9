package vm

import (
	"bytes"
	"iter"
	"slices"

	"harbor/app"
	"harbor/internal/sandbox/abi"
)

// A call's result depends only on its request and on the host's answers. So a call can be made early, against a host
// that guesses, and recorded. Later the real host is asked the recorded questions in order. While it gives the recorded
// answers, the guest would do just what it did, and need not run. At the first other answer the guest starts again, and
// is brought to that point from a transcript. However wrong a guess is, it costs only time.

// mostTapeBytes bounds a guess, in which each call and each question counts as entryBytes more than it carries.
const mostTapeBytes, entryBytes = 32 << 10, 128

var errTapeFull = app.ErrTooMuchWork.Because("the guess is too long to record")

// A Tape implements app.Tape. A nil one only makes the calls.
type Tape struct {
	isRecording bool
	// calls are in the order in which they began. Those past its length are kept for their memory.
	calls []*recording
	size  int
	// next is the recording for the next call, and used counts those that have held to their end.
	next, used int
	// footprints has those of this run end to end, and ends where each does.
	footprints []byte
	ends       []int
}

// A recording is one call of a guess. While that is being made, it stands between the guest and the host.
type recording struct {
	tape    *Tape
	program *Program
	request Request
	// arguments has the three of each question end to end.
	arguments []byte
	sizes     [][3]int
	transcript
	// isWhole means that the call has ended with fuelLeft, and was not stopped.
	isWhole  bool
	fuelLeft int64
	// fuelNow is lent to the real host, which saves an allocation.
	fuelNow int64
}

// Record implements app.Tape.
func (t *Tape) Record() {
	// Each recording may have grown in another transaction, so only as many are kept as most need.
	const kept = 2
	calls := t.calls[:cap(t.calls)]
	clear(calls[min(kept, len(calls)):])
	t.Play()
	t.isRecording, t.calls, t.size = true, calls[:0], 0
}

// Play implements app.Tape.
func (t *Tape) Play() {
	t.isRecording, t.next, t.used, t.footprints, t.ends = false, 0, 0, t.footprints[:0], t.ends[:0]
}

// Missed implements app.Tape.
func (t *Tape) Missed() bool { return t.used < len(t.calls) || t.size > mostTapeBytes }

// Footprints implements app.Tape.
func (t *Tape) Footprints() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		from := 0
		for _, to := range t.ends {
			if !yield(t.footprints[from:to]) {
				return
			}
			from = to
		}
	}
}

// Run is p.Run, in all but its time.
func (t *Tape) Run(p *Program, r *Request) (fuel int64, err error) {
	switch {
	case t == nil:
		return p.Run(r)
	case t.isRecording:
		fuel, err = t.record(p, r)
	case t.next < len(t.calls) && t.calls[t.next].isOf(p, r):
		t.next++
		fuel, err = t.calls[t.next-1].play(r)
	default:
		fuel, err = p.Run(r)
	}
	t.footprints = append(t.footprints, r.Footprint...)
	t.ends = append(t.ends, len(t.footprints))
	return fuel, err
}

// makeRoom reports whether so many more bytes may be recorded.
func (t *Tape) makeRoom(size int) bool {
	t.size += entryBytes + size
	return t.size <= mostTapeBytes
}

func (t *Tape) record(p *Program, r *Request) (fuel int64, err error) {
	if !t.makeRoom(len(r.Input)) {
		return 0, errTapeFull
	}
	last := len(t.calls)
	t.calls = slices.Grow(t.calls, 1)[:last+1]
	if t.calls[last] == nil {
		t.calls[last] = new(recording)
	}
	rec := t.calls[last]
	rec.clear()
	input, footprint := rec.request.Input[:0], rec.request.Footprint[:0]
	*rec = recording{tape: t, program: p, request: *r, arguments: rec.arguments[:0], sizes: rec.sizes[:0], transcript: rec.transcript}
	rec.request.Input, rec.request.Footprint = input, footprint
	rec.request.Input = append(rec.request.Input, r.Input...)

	r.Host = rec
	fuel, err = p.Run(r)
	r.Host, rec.request.Host = rec.request.Host, nil
	if err == nil && t.makeRoom(len(r.Footprint)) {
		rec.isWhole, rec.fuelLeft = true, fuel
		rec.request.Footprint = append(rec.request.Footprint, r.Footprint...)
	}
	return fuel, err
}

// Serve implements Host.
func (rec *recording) Serve(call abi.Call, a, b, c []byte, fuel *int64) (reply []byte, err error) {
	before := *fuel
	if reply, err = rec.request.Host.Serve(call, a, b, c, fuel); err != nil {
		return nil, err
	}
	if !rec.tape.makeRoom(len(a) + len(b) + len(c) + len(reply)) {
		return nil, errTapeFull
	}
	rec.arguments, rec.sizes = append(append(append(rec.arguments, a...), b...), c...), append(rec.sizes, [3]int{len(a), len(b), len(c)})
	rec.note(call, before, *fuel, reply, nil)
	return reply, nil
}

func (rec *recording) isOf(p *Program, r *Request) bool {
	was := &rec.request
	return rec.isWhole && rec.program == p && was.Entry == r.Entry && was.Index == r.Index && was.Fuel == r.Fuel &&
		was.Header == r.Header && bytes.Equal(was.Input, r.Input)
}

// play puts the recorded questions to the real host.
func (rec *recording) play(r *Request) (int64, error) {
	defer func() {
		if cause := recover(); cause != nil {
			panic(asFault(cause))
		}
	}()
	arguments, replied := rec.arguments, 0
	for i, want := range rec.answers {
		var asked [3][]byte
		for n, size := range rec.sizes[i] {
			asked[n], arguments = arguments[:size:size], arguments[size:]
		}
		rec.fuelNow = want.fuelBefore
		reply, err := r.Host.Serve(want.call, asked[0], asked[1], asked[2], &rec.fuelNow)
		isSame := err == nil && rec.fuelNow == want.fuelAfter && (reply != nil) == want.hasReply &&
			bytes.Equal(reply, rec.replies[replied:replied+want.replyBytes])
		if !isSame {
			done := transcript{slices.Clone(rec.answers[:i]), slices.Clone(rec.replies[:replied])}
			done.note(want.call, want.fuelBefore, rec.fuelNow, reply, err)
			return rec.program.resume(r, done)
		}
		replied += want.replyBytes
	}
	rec.tape.used++
	r.Footprint = append(r.Footprint[:0], rec.request.Footprint...)
	return rec.fuelLeft, nil
}
