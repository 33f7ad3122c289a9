// Package job names the one way in which a node's logic waits: it hands out work, and later takes an event.
package job

// A Runner runs work on another goroutine, and afterwards calls done as the engine's caller. So work
// may touch only what never changes, what it was handed, and what has a lock of its own.
type Runner func(work, done func())
