package node

import (
	"fmt"
	"os"
	"strconv"
	"strings"
)

// A mark is an empty file in a node's folder. Its name says something that must be known while the node is down.

// rulesPrefix is followed by a version of Harbor's rules that the ledger has reached.
const rulesPrefix = "rules-"

// mark makes marks durable, in order.
func (n *Node) mark(names ...string) error {
	for _, name := range names {
		file, err := n.dir.Open(name)
		if err == nil {
			err = file.Close()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// HighestMark returns the highest number that follows a prefix among a folder's marks, or 0.
func HighestMark(dir, prefix string) (highest uint64) {
	entries, _ := os.ReadDir(dir) // A folder that cannot be read stops its node.
	for _, entry := range entries {
		if digits, found := strings.CutPrefix(entry.Name(), prefix); found {
			number, _ := strconv.ParseUint(digits, 10, 63)
			highest = max(highest, number)
		}
	}
	return highest
}

// markRules comes with each block. One that fails, as on a full disk, is tried again with the next.
func (n *Node) markRules(rules uint32) {
	if rules > n.markedRules && n.mark(fmt.Sprint(rulesPrefix, rules)) == nil {
		n.markedRules = rules
	}
}

// RulesReached returns the newest version of Harbor's rules under which the node of a folder has run a block, or 0.
func RulesReached(dir string) uint32 { return uint32(HighestMark(dir, rulesPrefix)) }
