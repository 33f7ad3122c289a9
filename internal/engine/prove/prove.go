// Package prove gets a node's callers the proof of its ledger's standing, which package light checks.
package prove

import "errors"

// ErrOlderPeers means that the proof needs validators whose programs cannot give it.
var ErrOlderPeers = errors.New("too many of this node's peers run release 0.3.0, which cannot prove this ledger's standing")
