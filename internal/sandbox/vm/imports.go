package vm

import (
	"bytes"
	"context"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"

	"harbor/internal/sandbox/abi"
	"harbor/internal/sandbox/rewrite"
	"harbor/internal/sandbox/wasm"
)

// Calling an import costs importFuel, and one more for each bytesPerFuel that go either way.
const importFuel, bytesPerFuel = 600, 4

// An imported function finds its arguments in stack, and leaves its result at the start of it.
type imported struct {
	signature wasm.Signature
	do        func(i *instance, stack []uint64)
}

func takesWords(count int) wasm.Signature {
	return wasm.Takes(bytes.Repeat([]byte{wasm.I32}, count)...)
}

var harborImports = map[string]imported{
	"ready": {takesWords(1), (*instance).ready},
	"call":  {takesWords(9).Gives(wasm.I32), (*instance).call},
	"fetch": {takesWords(1), (*instance).fetch},
}

func (i *instance) ready(stack []uint64) {
	if !i.isStarting {
		i.end(misuse("it called cli.Main again"))
	}
	i.readable(stack[0], abi.InboxBytes)
	i.image.inbox, i.isStarting = uint32(stack[0]), false
	panic(errUnwind)
}

func (i *instance) call(stack []uint64) {
	if i.isStarting {
		i.end(misuse("it used the ledger too soon"))
	}
	a, b, c := i.readable(stack[1], stack[2]), i.readable(stack[3], stack[4]), i.readable(stack[5], stack[6])
	i.charge(int64(len(a)+len(b)+len(c)) / bytesPerFuel)
	before := i.fuelLeft()
	i.hostFuel = before
	reply, err := i.host.Serve(abi.Call(stack[0]), a, b, c, &i.hostFuel)
	if i.fuel.Set(i.fuel.Get() - uint64(before-i.hostFuel)); err != nil {
		i.end(err)
	}
	i.transcript.note(abi.Call(stack[0]), before, i.hostFuel, reply, nil)
	i.charge(int64(len(reply)) / bytesPerFuel)
	switch stack[0], i.unfetched = uint64(len(reply)), nil; {
	case reply == nil:
		stack[0] = api.EncodeI32(-1)
	case len(reply) <= int(uint32(stack[8])):
		copy(i.writable(stack[7], stack[0]), reply)
	default:
		i.unfetched = reply
	}
}

func (i *instance) fetch(stack []uint64) {
	copy(i.writable(stack[0], uint64(len(i.unfetched))), i.unfetched)
	i.unfetched = nil
}

func resolve(wanted rewrite.Import) (function imported, exists bool) {
	if wanted.From == systemModule {
		return resolveSystem(wanted), true
	}
	function, exists = harborImports[wanted.Name]
	return function, exists && wanted.From == "harbor"
}

func checkImports(imports []rewrite.Import) {
	seen := map[[2]string]wasm.Signature{}
	for _, wanted := range imports {
		function, exists := resolve(wanted)
		if !exists {
			wasm.Refuse("it imports %.40q from %.40q, which Harbor lacks", wanted.Name, wanted.From)
		}
		name := [2]string{wanted.From, wanted.Name}
		if _, isSeen := seen[name]; !isSeen {
			seen[name] = function.signature
		}
		if wanted.Signature != seen[name] {
			wasm.Refuse("it imports %.40q as %v, not %v", wanted.Name, wanted.Signature, seen[name])
		}
	}
}

func link(ctx context.Context, runtime wazero.Runtime, imports []rewrite.Import) error {
	builders := map[string]wazero.HostModuleBuilder{}
	for _, wanted := range imports {
		if builders[wanted.From] == nil {
			builders[wanted.From] = runtime.NewHostModuleBuilder(wanted.From)
		}
		function, _ := resolve(wanted)
		guarded := api.GoFunc(func(ctx context.Context, stack []uint64) {
			i := ctx.(*instance)
			defer i.catchFault()
			i.charge(importFuel)
			function.do(i, stack)
		})
		builders[wanted.From].NewFunctionBuilder().
			WithGoFunction(guarded, []byte(wanted.Signature.Params), []byte(wanted.Signature.Results)).Export(wanted.Name)
	}
	for _, builder := range builders {
		if _, err := builder.Instantiate(ctx); err != nil {
			return err
		}
	}
	return nil
}
