package client

import (
	"errors"

	"harbor/client/internal/nodes"
)

// A NodeError is why no node served a call. Its Err is the most telling of their errors, and came from the node
// at its URL, of Asked in all.
type NodeError = nodes.Error

// IsOutage reports whether a call failed only because no node served it, so that it may succeed later.
func IsOutage(err error) bool {
	return (nodes.IsUnserved(err) || errors.Is(err, ErrUnknownStanding)) && !errors.Is(err, ErrCheckpointTooOld)
}
