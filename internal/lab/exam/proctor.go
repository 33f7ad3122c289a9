package exam

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"harbor/chain"
	"harbor/internal/host/home"
)

// A step is how far a host has come. No host begins the next until all have finished the last.
type step int

const (
	unheard step = iota
	joined
	laidOut
	ready
	finished
)

var stepNames = []string{"unheard", "joined", "laid out", "ready", "finished"}

// A call is the datagram that each host sends the proctor every callEvery.
type call struct {
	Exam    string `json:"exam"`
	Host    string `json:"host"`
	Step    step   `json:"step"`
	Failure string `json:"failure,omitempty"`
	// Sent comes back in the reply.
	Sent time.Duration `json:"sent"`
}

// A reply holds times and steps alone. The proctor cannot make a host do anything but go on or give up.
type reply struct {
	Sent time.Duration `json:"sent"`
	// Now is in Unix nanoseconds. Start is zero until it has been given.
	Now     int64      `json:"now"`
	Genesis chain.Time `json:"genesis"`
	Start   chain.Time `json:"start"`
	// All is the step that every host has reached.
	All     step   `json:"all"`
	Failure string `json:"failure,omitempty"`
}

const (
	callEvery   = 250 * time.Millisecond
	maxDatagram = 1400
	// goneAfter is how long a host, or the proctor, may be silent before the others stop waiting for it.
	goneAfter = 30 * time.Second
	// stateFile says where the exam stands, and startFile gives the start. Both are in the proctor's home.
	stateFile = "exam-state.json"
	startFile = "exam-start.json"
)

// A State is where an exam stands.
type State struct {
	// Reached is the step that all hosts have reached, and Waiting names those that have come no further.
	Reached string   `json:"reached"`
	Waiting []string `json:"waiting"`
	Failure string   `json:"failure,omitempty"`
}

// Ready reports whether the start may be given.
func (s *State) Ready() bool { return s.Reached == stepNames[ready] }

// Finished reports whether every host that still answers has written its results.
func (s *State) Finished() bool { return s.Reached == stepNames[finished] }

// StateOf returns the state of the exam whose proctor has some home.
func StateOf(h home.Home) (*State, error) {
	state, err := home.ReadJSON[State](h.Path(stateFile))
	if errors.Is(err, os.ErrNotExist) {
		return &State{Reached: stepNames[unheard]}, nil
	}
	return state, err
}

// Begin gives the start to the proctor that has some home.
func Begin(h home.Home, start chain.Time) error {
	state, err := StateOf(h)
	if err != nil {
		return err
	}
	if _, err := os.Stat(h.Path(startFile)); err == nil {
		return errors.New("this exam has begun already")
	}
	if !state.Ready() || state.Failure != "" {
		return fmt.Errorf("no exam is ready in %s; run `harbor-lab exam await ready` there, on the proctor's host", h)
	}
	return home.WriteJSON(h.Path(startFile), start)
}

type proctor struct {
	exam  *Exam
	home  home.Home
	conn  net.PacketConn
	says  reply
	steps map[string]step
	heard map[string]time.Time
	saved string
}

func (e *Exam) proctorAddress() string {
	return net.JoinHostPort(e.Proctor(), strconv.Itoa(int(e.BasePort)))
}

// startProctor serves until the connection that it returns is closed.
func startProctor(e *Exam, h home.Home) (net.PacketConn, error) {
	address := fmt.Sprintf(":%d", e.BasePort)
	if net.ParseIP(e.Proctor()).IsLoopback() {
		address = e.proctorAddress()
	}
	conn, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, fmt.Errorf("the proctor cannot listen (%w); stop the exam that runs, or choose another --base-port", err)
	}
	p := &proctor{exam: e, home: h, conn: conn, says: reply{Genesis: chain.TimeOf(time.Now())}, steps: map[string]step{}, heard: map[string]time.Time{}}
	for _, host := range e.Hosts {
		p.steps[host.Name] = unheard
	}
	go p.serve()
	return conn, nil
}

func (p *proctor) serve() {
	buffer, fingerprint := make([]byte, maxDatagram), p.exam.fingerprint()
	var reviewed time.Time
	for {
		size, from, err := p.conn.ReadFrom(buffer)
		if err != nil {
			return
		}
		var c call
		if json.Unmarshal(buffer[:size], &c) != nil {
			continue
		}
		if _, listed := p.steps[c.Host]; !listed {
			continue
		}
		if c.Exam != fingerprint {
			c.Step, c.Failure = unheard, "it was given other hosts or flags than the proctor"
		}
		p.hear(c)
		answer := p.says
		answer.Sent, answer.Now = c.Sent, time.Now().UnixNano()
		if text, err := json.Marshal(answer); err == nil {
			_, _ = p.conn.WriteTo(text, from) // The host calls again.
		}
		if time.Since(reviewed) > callEvery {
			reviewed = time.Now()
			p.review()
		}
	}
}

func (p *proctor) hear(c call) {
	p.steps[c.Host], p.heard[c.Host] = max(p.steps[c.Host], min(c.Step, finished)), time.Now()
	// Once the exam runs, the others go on, and the report names the host.
	if c.Failure != "" && p.says.Start == 0 && p.says.Failure == "" {
		p.says.Failure = fmt.Sprintf("%s: %.150s", c.Host, c.Failure)
	}
}

// review works out how far all have come, looks for the start, and writes the state down.
func (p *proctor) review() {
	if start, err := home.ReadJSON[chain.Time](p.home.Path(startFile)); err == nil {
		p.says.Start = *start
	}
	over := p.says.Start != 0 && time.Now().After(second(p.says.Start, p.exam.length()).Std())
	least, state := finished, State{Failure: p.says.Failure}
	for _, name := range names(p.exam.Hosts) {
		reached := p.steps[name]
		if over && time.Since(p.heard[name]) > goneAfter || reached > least {
			continue
		}
		if reached < least {
			least, state.Waiting = reached, nil
		}
		state.Waiting = append(state.Waiting, name)
	}
	p.says.All, state.Reached = least, stepNames[least]
	if summary := strings.Join(slices.Concat([]string{state.Reached, state.Failure}, state.Waiting), " "); summary != p.saved {
		// After a failure to write, the next review tries again.
		if home.WriteJSON(p.home.Path(stateFile), state) == nil {
			p.saved = summary
		}
	}
}
