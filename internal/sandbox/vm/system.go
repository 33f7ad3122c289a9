package vm

import (
	"bytes"
	"encoding/binary"

	"harbor/internal/sandbox/rewrite"
	"harbor/internal/sandbox/wasm"
)

// This file stands in for the operating system that Go's runtime expects. It has no files and no network, and its
// clock and randomness are the same in every call.

const (
	systemModule = "wasi_snapshot_preview1"
	// The clock moves by clockStep nanoseconds each time that it is read. Each call starts it at clockOfCalls,
	// which is later than the main function's fuel can take it.
	clockStep, clockOfCalls = 1000, 1 << 40
	maxPrintedBytes         = 512

	success, badFile, notSupported = 0, 8, 52
)

// resolveSystem lets a module import anything of the system, since Go's libraries link in much that they never call.
func resolveSystem(wanted rewrite.Import) imported {
	if function, exists := systemImports[wanted.Name]; exists {
		return function
	}
	return answering(notSupported, wasm.Takes([]byte(wanted.Signature.Params)...), doNothing)
}

var systemImports = map[string]imported{
	"args_sizes_get":    answering(success, takesWords(2), (*instance).countNothing),
	"environ_sizes_get": answering(success, takesWords(2), (*instance).countNothing),
	"args_get":          answering(success, takesWords(2), doNothing),
	"environ_get":       answering(success, takesWords(2), doNothing),
	"sched_yield":       answering(success, takesWords(0), doNothing),
	"fd_prestat_get":    answering(badFile, takesWords(2), doNothing),
	"clock_time_get":    answering(success, wasm.Takes(wasm.I32, wasm.I64, wasm.I32), (*instance).readClock),
	"random_get":        answering(success, takesWords(2), (*instance).readRandom),
	"fd_write":          answering(success, takesWords(4), (*instance).print),
	"poll_oneoff":       answering(success, takesWords(4), func(i *instance, stack []uint64) { clear(i.writable(stack[3], 4)) }),
	"proc_exit":         {takesWords(1), func(i *instance, _ []uint64) { i.end(misuse("it exited")) }},
}

func answering(code uint64, takes wasm.Signature, do func(*instance, []uint64)) imported {
	return imported{takes.Gives(wasm.I32), func(i *instance, stack []uint64) {
		do(i, stack)
		stack[0] = code
	}}
}

func doNothing(*instance, []uint64) {}

func (i *instance) countNothing(stack []uint64) {
	clear(i.writable(stack[0], 4))
	clear(i.writable(stack[1], 4))
}

func (i *instance) readClock(stack []uint64) {
	i.clock += clockStep
	binary.LittleEndian.PutUint64(i.writable(stack[2], 8), i.clock)
}

func (i *instance) readRandom(stack []uint64) {
	i.charge(2 * int64(uint32(stack[1])))
	space := i.writable(stack[0], stack[1])
	for at := range space {
		space[at] = byte(at*167 + 13)
	}
}

// print takes only the first piece of a write, as a system may.
func (i *instance) print(stack []uint64) {
	piece := binary.LittleEndian.Uint64(i.readable(stack[1], 8))
	text := i.readable(piece, piece>>32)
	i.printed = append(i.printed, text[:min(len(text), maxPrintedBytes-len(i.printed))]...)
	binary.LittleEndian.PutUint32(i.writable(stack[3], 4), uint32(len(text)))
	// Go would now print every stack, which takes over four fifths of a transaction's fuel, and so could pass for a loop.
	if bytes.HasSuffix(i.printed, []byte("fatal error: out of memory\n")) {
		i.end(misuse("it ran out of memory"))
	}
}
