package ledger

import (
	"sync"

	"harbor/chain"
	"harbor/internal/storage/aside"
)

// contents encodes a block's body and hashes its results. No later transaction depends on either, so that goes on beside them.
type contents struct {
	lane aside.Lane
	body *chain.GrowingBody
	tree *chain.GrowingTree
	// taken counts the transactions that have gone to the lane.
	taken int
}

// take is given all of the block's transactions so far, with their results.
func (c *contents) take(txs, results [][]byte) {
	newTxs, newResults := txs[c.taken:], results[c.taken:]
	c.taken = len(txs)
	c.lane.Start(len(newTxs), func() {
		for i, tx := range newTxs {
			c.body.Add(tx)
			c.tree.Add(newResults[i])
		}
	})
}

// hashAsideBytes is the size from which a body takes longer to hash than another goroutine takes to start.
const hashAsideBytes = 128 << 10

// endBody returns the body, and a function that gives its hash. The number of transactions comes before them,
// so none of that can be done sooner.
func (c *contents) endBody() (body []byte, hash func() chain.Hash) {
	c.lane.Wait()
	body = c.body.Bytes()
	hash = sync.OnceValue(func() chain.Hash { return chain.HashBody(body) })
	if len(body) >= hashAsideBytes {
		go hash()
	}
	return body, hash
}

// endResults takes the block's own result, after endBody.
func (c *contents) endResults(own []byte) chain.ResultTree {
	c.tree.Add(own)
	return c.tree.Finish()
}
