// Package confine runs a program so that it cannot reach the rest of its user's files and processes.
//
// It uses only what Linux grants without privilege: Landlock, a filter of system calls, and a limit on memory. So it needs
// no namespace or control group, which deploy/harbor.service forbids. See journal/confining-a-node.md.
package confine

import (
	"encoding/json"
	"slices"
)

// A Policy is all that a program may do, besides reading the system's own files and connecting to others.
// A path stands for everything beneath it, and is passed over if it does not exist.
type Policy struct {
	Read, Write []string
	// System names further paths to read. Like the system's own, they open no secret that lies beneath them.
	System []string
	// Secret folders stay closed even if they lie among the system's files, and so does whatever their links lead to.
	// Read and Write may open parts of them, and so may System, by naming a folder inside one.
	Secret []string
	// Sealed are the parts of those that stay closed even if System names them.
	Sealed []string
	// Listen has TCP ports.
	Listen []uint16
	// MemoryBytes bounds the heap and the stacks of each process.
	MemoryBytes uint64
}

// argument comes before a policy on the command line of the process that applies it.
const argument = "--confined"

// Command returns how to start a program under the policy. That is this very program, which confines itself and then
// becomes the other. So no code of the other runs first, and it keeps the process's id, files and parent.
// The program cannot leave its group of processes. Give it one of its own, and no descriptor of a terminal or a log.
func (p Policy) Command(program string, arguments ...string) (string, []string) {
	text, _ := json.Marshal(p) // Text and numbers always encode.
	return "/proc/self/exe", slices.Concat([]string{argument, string(text), program}, arguments)
}
