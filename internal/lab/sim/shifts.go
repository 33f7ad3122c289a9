package sim

import (
	"errors"
	"time"

	"harbor/chain"
	"harbor/internal/engine"
	"harbor/internal/engine/job"
	"harbor/internal/signer"
	"harbor/internal/signer/shift"
	"harbor/internal/storage/disk/memdisk"
)

// These are the waits of a real connection to a remote signer: the host's for an answer, and the signer's for a call.
const answerWithin, forgetAfter = 3 * time.Second, 10 * time.Second

// A remoteSigner serves one validator's two nodes of a ledger, from a machine of its own.
type remoteSigner struct {
	primary, standby *node
	disk             *memdisk.Disk
	// desk is nil while it is down.
	desk *shift.Desk
	// cuts counts, for each node, the faults that keep it from being answered.
	cuts map[*node]int
	// served is the node that it last gave a vote.
	served *node
}

// lastToSign returns the node, or its standby.
func (n *node) lastToSign() *node {
	if n.remote != nil {
		return n.remote.served
	}
	return n
}

func (r *remoteSigner) String() string { return "the signer of " + r.primary.name }

// addStandby gives a validator a second host, under the same name, and a remote signer.
func (w *world) addStandby(v *validator) {
	for _, primary := range v.nodes {
		r := &remoteSigner{primary: primary, standby: w.addNode(v.name, v, primary.ledger), disk: memdisk.New(), cuts: map[*node]int{}}
		r.standby.name += " (standby)"
		for _, n := range []*node{primary, r.standby} {
			n.remote, n.apart, n.disk = r, nil, memdisk.New()
		}
		succeed(signer.Create(r.disk, v.keys[0].Public()))
		r.start()
		v.standbys, w.remoteSigners = append(v.standbys, r.standby), append(w.remoteSigners, r)
	}
}

func (r *remoteSigner) start() {
	w := r.primary.world
	if r.desk != nil {
		return
	}
	opened, err := r.primary.openSigner(r.disk)
	if err != nil {
		r.fail(err)
		return
	}
	r.primary.signer, r.standby.signer = opened, opened
	r.desk = &shift.Desk{Signer: opened, Roster: shift.NewRoster(w.rng.Uint32()), OnShift: func(host, reason string) {
		w.reach("change of shift")
		w.note("%s goes on shift: %s", host, reason)
	}}
}

func (r *remoteSigner) fail(cause error) {
	w := r.primary.world
	w.note("%v stops: %v", r, cause)
	if r.desk = nil; errors.Is(cause, memdisk.ErrFailed) {
		r.disk.Crash(w.rng)
	}
	w.after(time.Second, r.start)
}

// A signerLine is the connection of a node's real process, which the simulator sees as a new process at each change of shift.
type signerLine struct {
	*node
	desk  *shift.Desk
	place *shift.Place
	// givesUpAt is when the host ends a connection on which a call has gone unanswered. Until then it learns nothing.
	givesUpAt  time.Duration
	unanswered int
	// These are for the next process.
	legacy *engine.Legacy
	next   shift.Number
}

// Call implements shift.Line.
func (l *signerLine) Call(call *shift.Call) (*shift.Answer, error) {
	w, r := l.world, l.remote
	switch {
	case r.cuts[l.node] > 0 || w.now < l.givesUpAt:
		// The call may have got through, and only its answer be lost.
		if l.unanswered++; l.place != nil && l.desk == r.desk && w.chance(0.5) {
			l.forward(call)
		}
		if l.place != nil {
			l.givesUpAt = w.now + answerWithin
			l.hangUp(forgetAfter)
		}
	case l.place != nil && l.desk == r.desk:
		return l.forward(call), nil
	case r.desk != nil && call.Beat != nil:
		l.desk, l.place = r.desk, r.desk.Join(l.name, l.node == r.standby)
		return l.forward(call), nil
	}
	return new(shift.Answer), nil
}

func (l *signerLine) forward(call *shift.Call) *shift.Answer {
	answer, err := l.place.Call(call)
	if err != nil {
		l.remote.fail(err)
		return new(shift.Answer)
	}
	if answer.Reply != nil && call.Request.Vote != nil {
		l.remote.served = l.node
	}
	return answer
}

func (l *signerLine) hangUp(noticedAfter time.Duration) {
	if l.place != nil {
		l.world.after(noticedAfter, l.place.Leave)
		l.place = nil
	}
}

// beat goes on until the real process ends.
func (l *signerLine) beat() {
	w, p := l.world, l.process
	if p == nil || p.line != l {
		l.hangUp(pick(w.rng, 0, forgetAfter))
		return
	}
	if w.after(shift.BeatEvery+w.upTo(time.Millisecond), l.beat); p.isAwake() {
		p.call(func() {
			before := l.unanswered
			beat, reach, confirm := p.engine.Beat(p.publicKeys())
			if answer := must(l.Call(&shift.Call{Shift: p.shift, Beat: &beat, Reach: reach})); l.unanswered == before && answer.Shift != p.shift {
				p.engine.EndShift()
			} else if p.shift != 0 && l.place == nil && w.now >= l.givesUpAt {
				p.engine.EndShift()
			} else if p.shift != 0 && answer.Shift == p.shift {
				confirm()
			}
		})
	}
}

// useRemoteSigner completes the configuration of a process, which is a follower's unless the last one has handed over.
func (p *process) useRemoteSigner(config *engine.Config) {
	if p.line = p.heir; p.line == nil {
		p.line = &signerLine{node: p.node}
		p.world.after(0, p.line.beat)
	}
	config.Legacy, p.shift, p.heir = p.line.legacy, p.line.next, nil
	if config.TakesShifts = true; p.shift != 0 {
		config.Signer = shift.Session{Line: p.line, Number: p.shift}
	}
	config.Background, config.Chore = p.counting(config.Background), p.counting(config.Chore)
}

// counting keeps count of the jobs under way, and holds up one that the signer has left unanswered.
func (p *process) counting(run job.Runner) job.Runner {
	return func(work, done func()) {
		var endsAt time.Duration
		p.jobs++
		run(func() {
			before := p.line.unanswered
			if work(); p.line.unanswered > before {
				endsAt = p.line.givesUpAt
			}
		}, func() {
			end := func() { p.jobs--; done() }
			if w := p.world; endsAt > w.now {
				w.after(endsAt-w.now, func() { p.call(end) })
			} else {
				end()
			}
		})
	}
}

// handOver follows each event of an engine whose shift has changed, and starts the next once its jobs have ended.
func (p *process) handOver() {
	if p.engine.EndShift(); p.jobs > 0 {
		return
	}
	legacy, err := p.engine.Bequeath()
	if err != nil {
		p.onStop(err)
		return
	}
	p.kill()
	p.line.legacy, p.line.next, p.heir = legacy, must(p.line.Call(new(shift.Call))).Shift, p.line
	p.start()
}

// standsBy reports whether the process only follows, and so neither listens nor proves a key.
func (p *process) standsBy() bool { return p.remote != nil && p.shift == 0 }

// onLinked applies rule H3, as a real node does.
func (p *process) onLinked(far *process) {
	var keys []chain.PublicKey
	if !far.standsBy() {
		keys = far.publicKeys()
	}
	if p.shift == 0 || (shift.Session{Line: p.line, Number: p.shift}).Confirm() == nil {
		p.engine.Linked(far.id, keys)
	} else {
		p.world.reach("link left silent by a host that may have been replaced")
	}
}
