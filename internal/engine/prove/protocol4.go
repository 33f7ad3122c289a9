package prove

import (
	"harbor/chain"
	"harbor/internal/consensus"
	"harbor/internal/engine/peerset"
	"harbor/internal/p2p/wire"
)

// This file, and ErrOlderPeers, go when release 0.3 no longer has to be a peer. Such a peer is sent a Call in place
// of WantWhereabouts. Its Answer can prove Running, but says nothing of a lock, and so cannot prove Stopped.

// OnOlderAnswer takes an Answer that may be to a roll call of this package.
func (pr *Prover) OnOlderAnswer(p *peerset.Peer, m *wire.Answer) {
	if !m.Lost {
		pr.takeWhereabouts(p, m.Nonce, answer{Whereabouts: chain.Whereabouts{Key: m.Key, Position: m.Position, Signature: m.Signature}, isOlder: true})
	}
}

// lacksOnlyOlderPeers reports whether the tally, as just judged, needs the word of older peers that they hold no lock.
func (t *tally) lacksOnlyOlderPeers(next *chain.Set) bool {
	open := t.judged.height + 1
	isMute := func(each *answer) bool { return each.isOlder && each.Height == open }
	return next.IsQuorum(t.power(next, func(each *answer) bool { return isMute(each) || !each.isForged && each.Precedes(open) })) &&
		(t.judged.isOver || consensus.MeetsEveryQuorum(next, t.power(next, isMute)))
}

func isOlder(p *peerset.Peer) bool { return p.Rules == chain.StrictRules }
