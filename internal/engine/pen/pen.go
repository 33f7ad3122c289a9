// Package pen is a node's side of its session with the signer. It sends each request from a job, with the proof that
// the signer needs, and flushes a vote's block while the signer flushes its record. A vote is handed back only once both are done.
package pen

import (
	"fmt"
	"slices"

	"harbor/chain"
	"harbor/internal/engine/job"
	"harbor/internal/engine/voting/voted"
	"harbor/internal/signer"
	"harbor/internal/storage/blockstore"
	"harbor/light"
)

// Config is what a pen works with.
type Config struct {
	// Session is nil for a follower, whose pen has no keys.
	Session signer.Session
	// IsRemote means that each call takes a round trip.
	IsRemote bool
	Shelf    *voted.Shelf
	// Blocks and Checkpoint serve to lead a signer through changes of the set that it has not seen.
	Blocks     *blockstore.Store
	Checkpoint *light.Checkpoint
	Background job.Runner
	// Fail takes the error after which nothing more is signed.
	Fail func(error)
}

// A Pen asks for one node's signatures.
type Pen struct {
	config Config
	keys   []chain.PublicKey
	// promised is what the signer remembered at the start, and all that this node has asked of it since.
	promised signer.Memory
	// stored is the signer's memory as of its last reply.
	stored *signer.Memory
	// isUnsure means that the signer is under R10, and has not been told of its end.
	isUnsure bool
	// doubt is the signer's last refusal for want of proof, until it next meets a request.
	doubt string
	// shown is a set that the signer has come to trust, and followedAt the newest height that Follow has looked at.
	shown      *chain.Set
	followedAt uint64

	// orders wait their turn, and running is the one under way.
	orders  []*order
	running *order
	// A leader's parts must not wait behind answers to its peers.
	seals, answers line
}

// Open asks the signer what it remembers.
func Open(config Config) (*Pen, error) {
	p := &Pen{config: config, stored: new(signer.Memory)}
	p.seals.config, p.answers.config = &p.config, &p.config
	if config.Session != nil {
		reply, err := signer.Ask(config.Session, &signer.Request{Recall: &signer.Recall{}})
		if err != nil {
			return nil, fmt.Errorf("asking the signer for its record: %w", err)
		}
		p.keys, p.promised, p.stored = reply.Keys, *reply.Memory, reply.Memory
		p.isUnsure = reply.Standing != nil && reply.Standing.Lost && !reply.Memory.Lost
	}
	return p, nil
}

// Keys are none for a follower, and two around a rotation, the newest first.
func (p *Pen) Keys() []chain.PublicKey { return p.keys }

// Memory returns what has been signed, or is about to be.
func (p *Pen) Memory() *signer.Memory { return &p.promised }

// IsUnsure reports whether the signer is under R10.
func (p *Pen) IsUnsure() bool { return p.isUnsure }

// Kept returns the blocks that this node has voted for at a height, and must keep until it ends.
func (p *Pen) Kept(height uint64) []*chain.Block { return p.config.Shelf.Blocks(height) }

// Keeps reports whether a vote's block is among those.
func (p *Pen) Keeps(vote chain.Statement) bool {
	return slices.ContainsFunc(p.Kept(vote.Height), func(block *chain.Block) bool { return block.Header.Hash() == vote.Block })
}

// Doubt says why the signer does not believe this node, or is empty.
func (p *Pen) Doubt() string { return p.doubt }

// Seat returns this validator's index in a set, or −1.
func (p *Pen) Seat(set *chain.Set) int {
	for _, key := range p.keys {
		if index, isMember := set.ByKey(key); isMember {
			return index
		}
	}
	return -1
}

// Seal hands then the signature of a word that is no vote, by this validator's key in a set. Seals come back in order.
func (p *Pen) Seal(set *chain.Set, word []byte, then func(chain.Signature)) {
	request := &signer.Request{Seal: &signer.Seal{Key: set.Members()[p.Seat(set)].Key, Word: word}}
	p.seals.ask(request, func(reply *signer.Reply) { then(reply.Signatures[0]) })
}

// Answer hands then the reply to a request for the validator's position, unless the signer refuses.
func (p *Pen) Answer(request *signer.Request, then func(*signer.Reply)) { p.answers.ask(request, then) }

// A line sends requests that store nothing, in order.
type line struct {
	config   *Config
	waiting  []question
	underWay []*batch
}

type batch struct {
	questions []question
	isBack    bool
}

type question struct {
	request *signer.Request
	reply   *signer.Reply
	then    func(*signer.Reply)
}

// mostQuestions bounds what waits for a signer that has stalled. To drop one more is like losing a message.
const mostQuestions = 512

func (l *line) ask(request *signer.Request, then func(*signer.Reply)) {
	if len(l.waiting) < mostQuestions && l.config.Session != nil {
		l.waiting = append(l.waiting, question{request: request, then: then})
	}
}

// mostOverlapping leaves a vote room on the connection.
const mostOverlapping = 3

// advance lets calls to a remote signer overlap, so that a proposal's seal does not wait for that of its last part.
func (l *line) advance() {
	for l.config.IsRemote && len(l.waiting) > 0 && len(l.underWay) < mostOverlapping-1 {
		l.send(1)
	}
	if len(l.waiting) > 0 && (len(l.underWay) == 0 || l.config.IsRemote && len(l.underWay) < mostOverlapping) {
		l.send(len(l.waiting))
	}
}

func (l *line) send(count int) {
	var err error
	b := &batch{questions: l.waiting[:count]}
	l.waiting, l.underWay = slices.Clone(l.waiting[count:]), append(l.underWay, b)
	l.config.Background(func() {
		for i := 0; i < count && err == nil; i++ {
			b.questions[i].reply, err = l.config.Session.Do(b.questions[i].request)
		}
	}, func() {
		if b.isBack = err == nil; err != nil {
			l.config.Fail(err)
			return
		}
		for len(l.underWay) > 0 && l.underWay[0].isBack {
			oldest := l.underWay[0]
			l.underWay = l.underWay[1:]
			for _, each := range slices.DeleteFunc(oldest.questions, func(q question) bool { return q.reply.Refusal != nil }) {
				each.then(each.reply)
			}
		}
	})
}
