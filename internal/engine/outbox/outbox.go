// Package outbox is the one way by which a node's logic sends to its peers.
//
// Each message is sent with a Class, which says what it is for. The class alone decides how the message travels,
// so no other part knows of lanes. A message leaves at once and in order: a vote must not wait for the rest of
// the engine's turn. Nothing is resent here, and no rule of safety needs a message to arrive.
package outbox

import (
	"harbor/internal/engine/job"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/peer"
	"harbor/internal/p2p/wire"
)

// A Class says what a message is for. The classes are in the order of their importance to the next block.
type Class uint8

// Vote and Control take a link's urgent lane, and so overtake the others.
const (
	// Vote is for proposals, votes and certificates.
	Vote Class = iota
	// Control is for other small messages, such as statuses and requests.
	Control
	// Block is for the parts of a new block.
	Block
	// Repair is for the shards, blocks and snapshots that a peer has asked for.
	Repair
	// Forward is for transactions, packets and evidence on their way to a leader.
	Forward
)

// A Letter is a message that is yet to be sent. Code that has no outbox returns letters to its caller.
type Letter struct {
	Class   Class
	To      peerset.Audience
	Message *wire.Message
	// InJob is for a letter that takes long to send, and that the engine's next step does not wait for.
	InJob bool
	// Sent, if set, is called once the job has handed the letter to the links.
	Sent func()
}

// Letter addresses a message of this class.
func (c Class) Letter(to peerset.Audience, m *wire.Message) Letter {
	return Letter{Class: c, To: to, Message: m}
}

// Beside returns the letter marked to be sent by a job.
func (l Letter) Beside() Letter {
	l.InJob = true
	return l
}

// Links are the two lanes to each peer.
type Links interface {
	Send(id peer.ID, message []byte)
	SendBulk(id peer.ID, message []byte)
}

// An Outbox sends one node's messages.
type Outbox struct {
	links      Links
	background job.Runner
}

// New returns an outbox whose jobs are run by background.
func New(links Links, background job.Runner) *Outbox {
	return &Outbox{links: links, background: background}
}

// Send sends a message now. Jobs may call it too.
func (o *Outbox) Send(class Class, to peerset.Audience, m *wire.Message) {
	if len(to) == 0 {
		return
	}
	raw, send := wire.Encode(m), o.links.Send
	if class >= Block {
		send = o.links.SendBulk
	}
	for _, id := range to {
		send(id, raw)
	}
}

// Post sends letters in order. Those for a job share one.
func (o *Outbox) Post(letters ...Letter) {
	var beside []Letter
	for _, l := range letters {
		if l.InJob && len(l.To) > 0 {
			beside = append(beside, l)
		} else {
			o.Send(l.Class, l.To, l.Message)
		}
	}
	if len(beside) > 0 {
		o.background(func() {
			for _, l := range beside {
				o.Send(l.Class, l.To, l.Message)
			}
		}, func() {
			for _, l := range beside {
				if l.Sent != nil {
					l.Sent()
				}
			}
		})
	}
}
