package node

import (
	"fmt"

	"harbor/chain"
	"harbor/internal/p2p/peer"
)

// IncompatiblePeers begins the one problem that other validators can end, by upgrading too.
const IncompatiblePeers = "INCOMPATIBLE PEERS"

// mismatchProblem says why a node is out of touch, if the cause is peers that it cannot link with: either
// the other validators are no quorum, or there is no other peer. A few laggards are their own operators' problem.
func mismatchProblem(set *chain.Set, mismatches map[peer.Target]error, links int) string {
	var power uint64
	var first peer.Target
	for target := range mismatches {
		if seat, seated := set.ByKey(target.Key); seated {
			power += set.Members()[seat].Power
		}
		if first.Address == "" || target.Address < first.Address {
			first = target
		}
	}
	if len(mismatches) == 0 || links > 0 && set.IsQuorum(set.Power()-min(power, set.Power())) {
		return ""
	}
	return fmt.Sprintf(IncompatiblePeers+": %d, with %.0f%% of the power, cannot link with this node. At %s, %v",
		len(mismatches), 100*float64(power)/float64(set.Power()), first.Address, mismatches[first])
}
