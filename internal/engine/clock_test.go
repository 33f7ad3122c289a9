package engine_test

import "harbor/internal/p2p/peer"

func (m *member) ClockGap(id peer.ID) (peer.ClockGap, bool) {
	return peer.ClockGap{Ahead: m.cluster.members[id[0]].Now().Std().Sub(m.Now().Std())}, true
}
