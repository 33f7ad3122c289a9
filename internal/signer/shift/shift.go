// Package shift lets several hosts of one validator share a signer. For each ledger one host at a time is on shift, and
// acts as the validator. The others follow the ledger without a key.
//
// Each host's node sends the signer a Beat five times a second. From those a Roster decides whose shift it is. That is
// only a matter of keeping the validator at work. However wrong the choice is, four rules keep it safe, with no clock:
//
//	H1  All hosts share the signer's one record, so no two of them can sign conflicting votes.
//	H2  A shift begins as a restart does, with new links and a new Recall, after the last shift's requests have ended.
//	    So rules R1 and R2 keep the new host from every position at which the old one could still be voting.
//	H3  A node speaks on a new link only once the signer has confirmed, after that link began, that its shift goes on.
//	    So a host that has been replaced never tells a restarting peer an old position as the validator's.
//	H4  A node vouches that the ledger has not gone on, to itself or by an echo, only as of a beat that the signer has confirmed.
package shift

import (
	"errors"
	"math"
	"time"

	"harbor/chain"
	"harbor/internal/signer"
)

// BeatEvery is the pause between the answer to one beat and the next beat.
const BeatEvery = 200 * time.Millisecond

// A Number names one host's spell as the validator on one ledger. Zero is none.
type Number uint64

// A Beat is a node's sign of life.
type Beat struct {
	Height uint64 `json:"height"`
	// ProviderHeight is the provider block whose stake signs the ledger's next block.
	ProviderHeight uint64 `json:"provider_height"`
	// InTouch means that the node has caught up, and hears enough validators to know it.
	InTouch bool `json:"in_touch"`
	Signing bool `json:"signing"`
	// Lonely means that its votes would reach nobody: its disk hangs, its clock breaks voting, or no other validator has
	// spoken to it for a second, though it has asked. A new block may still come, from another of the validator's hosts.
	Lonely bool `json:"-"`
	// AtWork means that the node has taken up a shift.
	AtWork bool `json:"-"`
}

// A Reach is whom a host could vote with, on a ledger whose block is overdue. While blocks come it is zero.
type Reach struct {
	// Power is that of its own validator and of those who answer it, or Quorum if that is enough.
	Power uint64
	// Age is how many beats ago the quietest of them spoke.
	Age uint32
}

// Quorum is the most that a host can need to reach.
const Quorum = math.MaxUint64

// A Call goes from a node to a shared signer. One with neither a Beat nor a Request only asks for Answer.Shift.
type Call struct {
	// Shift is the one that the node is working.
	Shift   Number
	Beat    *Beat
	Request *signer.Request
	// Reach goes with a Beat.
	Reach Reach `codec:"added"`
}

// An Answer comes back.
type Answer struct {
	// Shift is the one that the node is to work. Reply is set only if that is the call's.
	Shift Number
	Reply *signer.Reply
	// The rest follows a Beat. Other is the name of the host on shift, if that is another.
	Other string            `max:"256"`
	Keys  []chain.PublicKey `max:"2"`
	// Trouble is why the signer cannot be reached.
	Trouble string `max:"2048"`
}

// A Line leads to a shared signer. Calls may overlap.
type Line interface {
	Call(*Call) (*Answer, error)
}

// ErrOver ends a node's spell as the validator, or as its standby.
var ErrOver = errors.New("the node's shift has changed")

// A Session is the signer.Session of one shift.
type Session struct {
	Line   Line
	Number Number
}

// Do fails with ErrOver once the shift has ended.
func (s Session) Do(request *signer.Request) (*signer.Reply, error) {
	answer, err := s.Line.Call(&Call{Shift: s.Number, Request: request})
	if err != nil {
		return nil, err
	}
	if answer.Shift != s.Number || request != nil && answer.Reply == nil {
		return nil, ErrOver
	}
	return answer.Reply, nil
}

// Confirm is the question of rule H3.
func (s Session) Confirm() error {
	_, err := s.Do(nil)
	return err
}
