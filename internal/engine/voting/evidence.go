// Package voting sends votes to their collectors, counts them, and keeps the evidence of those that conflict.
package voting

import (
	"slices"

	"harbor/chain"
)

// maxDetected bounds the double-signs that are kept for relays.
const maxDetected = 64

// Detected holds the latest double-signs that a node saw for itself, oldest first.
type Detected []*chain.Evidence

// Add keeps a double-sign, unless one of that signer and height is kept, and reports whether it did.
func (d *Detected) Add(evidence *chain.Evidence) bool {
	if slices.ContainsFunc(*d, func(known *chain.Evidence) bool {
		return known.First.Height == evidence.First.Height && known.First.Signer == evidence.First.Signer
	}) {
		return false
	}
	*d = append((*d)[max(len(*d)+1-maxDetected, 0):], evidence)
	return true
}
