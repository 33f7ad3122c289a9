package node

import (
	"fmt"
	"io"
	"sync"
	"time"

	"harbor/chain"
	"harbor/internal/node/server"
	"harbor/internal/p2p/peer"
	"harbor/internal/signer"
)

// A Signer signs for a validator's node, which holds no key itself.
type Signer interface {
	signer.Session
	io.Closer
}

// A timedSigner keeps, for each request that is still unanswered, the time at which it was made.
type timedSigner struct {
	Signer
	calls sync.Map
}

func (s *timedSigner) Do(request *signer.Request) (*signer.Reply, error) {
	s.calls.Store(request, time.Now())
	defer s.calls.Delete(request)
	return s.Signer.Do(request)
}

// silenceOfSigner names the problem of a node whose signer has left a request unanswered for long.
func (n *Node) silenceOfSigner() string {
	const longerThanAnyFlush = 10 * time.Second
	if timed, isValidator := n.signer.(*timedSigner); isValidator {
		for _, since := range timed.calls.Range {
			if time.Since(since.(time.Time)) > longerThanAnyFlush {
				return "THE SIGNER DOES NOT ANSWER, so this node cannot vote; check that the supervisor is not frozen, and that the home's disk works"
			}
		}
	}
	return ""
}

func (n *Node) openSigner() error {
	if n.config.OpenSigner == nil {
		return nil
	}
	opened, err := n.config.OpenSigner(n.isRetired)
	if err != nil {
		return err
	}
	n.signer = &timedSigner{Signer: opened}
	reply, err := signer.Ask(opened, &signer.Request{Recall: &signer.Recall{}})
	if err != nil {
		return err
	}
	n.config.keys, n.signedAfter = reply.Keys, max(reply.Memory.Position.Height, 1)-1
	if closed := reply.Memory.Closed; closed != nil {
		n.signedAfter = max(n.signedAfter, closed.Height)
		n.retirement.Store(new(Retirement))
	}
	return nil
}

func (n *Node) closeSigner() error {
	if n.signer == nil {
		return nil
	}
	return n.signer.Close()
}

func (n *Node) vouch(id peer.ID) ([]chain.Endorsement, error) {
	return n.askEachKey(&signer.Request{Link: &signer.Link{ID: id}})
}

func (n *Node) endorse(description string) ([]chain.Endorsement, error) {
	return n.askEachKey(&signer.Request{Describe: &signer.Describe{Text: description}})
}

func (n *Node) askEachKey(request *signer.Request) (endorsements []chain.Endorsement, _ error) {
	if n.signer == nil {
		return nil, nil
	}
	reply, err := signer.Ask(n.signer, request)
	if err != nil {
		return nil, err
	}
	for i := range min(len(reply.Keys), len(reply.Signatures)) {
		endorsements = append(endorsements, chain.Endorsement{Key: reply.Keys[i], Signature: reply.Signatures[i]})
	}
	return endorsements, nil
}

// lackOfSignedBlocks names the problem of a node that is behind its own signer, and has nobody to catch up from.
func (n *Node) lackOfSignedBlocks(status *server.Status) string {
	const timeToFindPeers = 15 * time.Second
	if max(status.NetworkHeight, n.engine.Blocks().Last()) >= n.signedAfter || n.isRetired() || time.Since(n.started) < timeToFindPeers {
		return ""
	}
	return fmt.Sprintf("this node has lost its data: its signer has seen block %d, and too few peers that have it answer; check that it has the right data folder, "+
		"and that the other validators are up; if that block is gone for good, see `harbor validator moved --help`", n.signedAfter)
}
