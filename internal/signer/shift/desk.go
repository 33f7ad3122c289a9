package shift

import (
	"sync"

	"harbor/chain"
	"harbor/internal/signer"
)

// A Desk answers the calls of all hosts of one ledger, from one opened signer. It is safe for concurrent use.
type Desk struct {
	Signer signer.Session
	Keys   []chain.PublicKey
	// OnShift, if set, hears of each shift that begins.
	OnShift func(host, reason string)

	// mu guards Roster.
	mu     sync.Mutex
	Roster *Roster
	// requests is held for reading by each request under way.
	requests sync.RWMutex
}

// A Place is one host's Line to a Desk.
type Place struct {
	desk *Desk
	host *Host
}

// Join gives a host's node its place.
func (d *Desk) Join(name string, standby bool) *Place {
	d.mu.Lock()
	defer d.mu.Unlock()
	return &Place{d, d.Roster.Join(name, standby)}
}

// Hosts returns those that have a place.
func (d *Desk) Hosts() []Host {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.Roster.Hosts()
}

// Leave gives the place up. No call may follow.
func (p *Place) Leave() {
	p.desk.mu.Lock()
	defer p.desk.mu.Unlock()
	p.desk.Roster.Leave(p.host)
}

// Call fails only if the signer has.
func (p *Place) Call(call *Call) (_ *Answer, err error) {
	d := p.desk
	if call.Beat != nil {
		return p.beat(*call.Beat, call.Reach), nil
	}
	d.requests.RLock()
	defer d.requests.RUnlock()
	d.mu.Lock()
	answer := &Answer{Shift: p.host.Shift}
	d.mu.Unlock()
	if call.Request != nil && call.Shift != 0 && call.Shift == answer.Shift {
		answer.Reply, err = d.Signer.Do(call.Request)
	}
	return answer, err
}

func (p *Place) beat(beat Beat, reach Reach) *Answer {
	d := p.desk
	d.mu.Lock()
	p.host.reach = reach
	reason := d.Roster.Beat(p.host, beat)
	answer := &Answer{Shift: p.host.Shift, Keys: d.Keys}
	if holder := d.Roster.holder; holder != nil && holder != p.host {
		answer.Other = holder.Name
	}
	d.mu.Unlock()
	if reason != "" {
		// H2: a vote of the last shift may still be on its way to the disk, and the new one's Recall must find it.
		d.requests.Lock()
		defer d.requests.Unlock()
		if d.OnShift != nil {
			d.OnShift(p.host.Name, reason)
		}
	}
	return answer
}
