package guest

import (
	"unsafe"

	"harbor/internal/sandbox/abi"
)

// IsInside is whether the program is a module.
const IsInside = true

//go:wasmimport harbor ready
func importReady(inbox unsafe.Pointer)

//go:wasmimport harbor call
//go:noescape
func importCall(call abi.Call, a, b, c, out string) int32

//go:wasmimport harbor fetch
//go:noescape
func importFetch(out *byte)

// shared is one variable so that a call writes to few cards.
var shared struct {
	serve  func(entry abi.Entry, index uint32, header *abi.Header, input []byte)
	reply  [512]byte
	header abi.Header
	input  [abi.InboxBytes - abi.HeaderBytes]byte
}

// text is free, and Go passes a string to an import as an address and a length.
func text(b []byte) string { return *(*string)(unsafe.Pointer(&b)) }

// Call asks something of the node. The reply is valid until the next call.
func Call(call abi.Call, a, b, c []byte) (reply []byte, replied bool) {
	size := int(importCall(call, text(a), text(b), text(c), text(shared.reply[:])))
	if size < 0 {
		return nil, false
	}
	if size <= len(shared.reply) {
		return shared.reply[:size], true
	}
	reply = make([]byte, size)
	importFetch(&reply[0])
	return reply, true
}

//go:wasmexport harbor_call
func exportCall(entry abi.Entry, index, size uint32) {
	shared.serve(entry, index, &shared.header, shared.input[:size:size])
}

// Serve ends the module's start, and has serve answer each call from then on. It does not return.
func Serve(serve func(entry abi.Entry, index uint32, header *abi.Header, input []byte)) {
	shared.serve = serve
	warmRuntime()
	importReady(unsafe.Pointer(&shared.header))
}
