package node

import (
	"slices"
	"time"

	"harbor/chain"
)

// attends reports whether the newest block records the vote of a key, and the next block is not yet overdue.
func (n *Node) attends(key chain.PublicKey) bool {
	head := n.newest.Load()
	if head == nil || head.Signers == nil || chain.TimeOf(time.Now()).Since(head.Time) > 2*head.Settings.BlockInterval {
		return false
	}
	seat, isMember := head.Signers.ByKey(key)
	return isMember && !slices.Contains(head.Absent, head.Signers.Members()[seat].Name)
}
