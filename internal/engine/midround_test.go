package engine_test

import (
	"slices"
	"testing"

	"harbor/internal/p2p/wire"
)

func TestACutThatBeginsAfterTheGreetingCostsNoBlock(t *testing.T) {
	c := newCluster(t, 7)
	leader := c.leaderAt(5)
	rider := c.anyBut(leader, c.comingLeader())
	// reach ends once all letters have arrived, and so after the greeting.
	c.reach(4)
	kill(c, leader, rider)
	txs := c.payments(3)
	rider.take(txs...)
	c.requireBlock(5, 0, txs)
}

func TestShardsComeFromAfarWhenTheLeaderAndTheNeighboursFail(t *testing.T) {
	c := newCluster(t, 7)
	leader, txs := c.comingLeader(), c.payments(400)
	others := c.allBut(leader)
	// The round needs its vote.
	unlucky, neighbour, mute := c.members[others[0]], others[1], others[2:4]
	unlucky.far = slices.DeleteFunc(c.allBut(unlucky), func(index int) bool { return index == neighbour })
	c.loses = func(l letter, m *wire.Message) bool {
		return l.to == unlucky.index && m.Shard != nil && (unlucky.work.Pulls.Load() == 0 || l.from == leader.index || l.from == neighbour) ||
			m.Vote != nil && slices.Contains(mute, l.from)
	}
	leader.take(txs...)
	c.requireBlock(4, 0, txs)
}
