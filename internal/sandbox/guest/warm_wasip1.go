package guest

import (
	"runtime"
	"runtime/debug"
)

func init() {
	runtime.MemProfileRate = 0
	// The node's reset frees everything, where one collection would take most of a transaction's fuel.
	debug.SetGCPercent(-1)
}

var kept []any

// warmRuntime does what Go would do once, and so what every call would otherwise pay for: it grows the stack, and
// starts a span for each small size.
func warmRuntime() {
	growStack(len(kept))
	for size := 8; size <= 1024; size += 8 {
		kept = append(kept, make([]byte, size), make([]*byte, size/8))
	}
}

//go:noinline
func growStack(at int) byte {
	var space [48 << 10]byte
	space[at]++
	return space[at/2]
}
