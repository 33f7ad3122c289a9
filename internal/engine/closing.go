package engine

import "harbor/chain"

// Closing returns the validator's signature that a retired ledger ends at the head. It is nil unless the node is
// sure to know all that it has signed. The caller must first have made the retirement outlast a restart.
func (e *Engine) Closing() *chain.Signature {
	isSure := !e.stopped() && !e.recovery.HasLostData() && e.health.twin == ""
	if !e.config.Retired() || !isSure || e.height.rules.Final() != nil || e.blocks.Last() != e.head.Height {
		return nil
	}
	return e.pen.Signer.SignClosing(e.height.set, e.head.Height, e.head.Hash)
}
