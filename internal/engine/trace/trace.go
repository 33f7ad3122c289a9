// Package trace records where a node's time and work go: each block's stages, and counts of what
// every fast path did.
package trace

import "harbor/chain"

// A Block is one node's record of the round that decided a height. Times are by that node's wall
// clock, and zero for a stage that it did not go through, as when it fetched the block.
type Block struct {
	Height uint64 `json:"height"`
	Round  uint32 `json:"round"`
	Leader string `json:"leader"`
	Txs    int    `json:"txs"`
	Parts  int    `json:"parts"`
	// LateTxs were still to be run when the proposal arrived.
	LateTxs int `json:"late_txs"`
	// Pulls counts the requests for missing shards.
	Pulls int `json:"pulls"`
	// Bound is a word or two for what kept the block from being larger, such as "no more waited". Only its leader knows.
	Bound string `json:"bound,omitempty"`

	// Stamp is the time in the block's header.
	Stamp chain.Time `json:"stamp"`
	// Entered is when the node began the height, and Due when it expected the proposal of round 0. For a block
	// with an outline, that is the stamp.
	Entered chain.Time `json:"entered"`
	Due     chain.Time `json:"due"`
	// FirstPart is when the leader first showed a sign of the block.
	FirstPart chain.Time `json:"first_part"`

	// The stages, in order: the header is here, and then the whole body; the block has been checked
	// and run; the prepare has left; there is a prepare certificate, and then a commit certificate;
	// the block is flushed.
	Proposed  chain.Time `json:"proposed"`
	Whole     chain.Time `json:"whole"`
	Executed  chain.Time `json:"executed"`
	Prepared  chain.Time `json:"prepared"`
	Locked    chain.Time `json:"locked"`
	Certified chain.Time `json:"certified"`
	Final     chain.Time `json:"final"`
}
