//go:build !goexperiment.simd || !amd64

package edwards

import "harbor/internal/lanes"

// Start returns the reason why this build has no vector code.
func Start() error { return lanes.Unusable(0) }

// A Prepared is never made in this build.
type Prepared struct{}

// Prepare must not be called, since Start fails.
func Prepare([32]byte) *Prepared { panic(Start()) }

// Holds must not be called, since Start fails.
func Holds(int, func(int) Signed) bool { panic(Start()) }
