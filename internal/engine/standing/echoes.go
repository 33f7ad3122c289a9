package standing

import (
	"cmp"
	"slices"
	"time"

	"harbor/internal/engine/peerset"
)

// nextToEcho returns a few of the largest third, those who were asked longest ago. Blocks are late for everyone at
// once, and if each node then asked a whole third, the echoes would keep a busy network from ever recovering.
//
// One who owes an answer, or has been silent since heardFrom, may never return it. It is asked only if the rest are too few.
func nextToEcho(peers *peerset.Set, heardFrom time.Duration, counts func(*peerset.Peer) bool) []*peerset.Peer {
	var ask, doubtful []*peerset.Peer
	var power uint64
	set := peers.Members()
	for _, seat := range peers.ByPower() {
		if set.IsOverThird(power) {
			doubtful = nil
			break
		}
		before := len(ask)
		for _, p := range peers.At(seat) {
			switch {
			case !counts(p) || p.IgnoresEcho():
			case p.OwesEcho() || p.OwesSince != 0 || p.HeardAt < heardFrom:
				doubtful = append(doubtful, p)
			default:
				ask = append(ask, p)
			}
		}
		if len(ask) > before {
			power += set.Members()[seat].Power
		}
	}
	ask = append(ask, doubtful...)
	slices.SortStableFunc(ask, func(a, b *peerset.Peer) int { return cmp.Compare(a.EchoAskedAt, b.EchoAskedAt) })
	return ask[:min(len(ask), AskedAtOnce)]
}

// timeToEchoAThird is how long after the first echo the last goes out, if only the largest of some seats are asked.
func timeToEchoAThird(peers *peerset.Set, answers func(seat int) bool) time.Duration {
	var power uint64
	set, before := peers.Members(), 0
	for _, seat := range peers.ByPower() {
		if !answers(seat) {
			continue
		}
		if power += set.Members()[seat].Power; set.IsOverThird(power) {
			return time.Duration(before/AskedAtOnce) * askEvery
		}
		before++
	}
	return 0
}
