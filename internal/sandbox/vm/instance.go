package vm

import (
	"context"
	"fmt"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"

	"harbor/internal/sandbox/abi"
	"harbor/internal/sandbox/rewrite"
)

// A Host answers a guest's calls.
type Host interface {
	// Serve takes from fuel what the call costs. The arguments are the guest's own memory, and valid only until
	// it returns. A reply of nil is none. An error ends the guest's run, and a panic is a fault of the node.
	Serve(call abi.Call, a, b, c []byte, fuel *int64) (reply []byte, _ error)
}

// A Request is one call of a guest.
type Request struct {
	Entry  abi.Entry
	Index  uint32
	Header abi.Header
	// Input has at most MaxInputBytes.
	Input []byte
	Fuel  int64
	Host  Host
	// Footprint is set by Run, which uses its memory again.
	Footprint []byte
	// Instance is set by Run too. A goroutine that passes it on keeps its caches warm.
	Instance uint64
}

// MaxInputBytes is what fits in a guest's inbox.
const MaxInputBytes = abi.InboxBytes - abi.HeaderBytes

// Run makes a call, and returns the fuel that is left. Its error is a *Trap or the host's own, and is the same on
// every node. Whatever else goes wrong, such as a lack of memory, makes it panic with an app.Fault.
func (p *Program) Run(r *Request) (fuel int64, err error) {
	i := p.take(r.Instance)
	r.Instance = i.number
	defer p.release(i)
	i.prepare(r.Fuel)
	inbox := i.writable(uint64(p.image.inbox), uint64(abi.HeaderBytes+len(r.Input)))
	copy(inbox[copy(inbox, abi.Bytes(&r.Header)):], r.Input)
	i.host, i.arguments = r.Host, [...]uint64{uint64(r.Entry), uint64(r.Index), uint64(len(r.Input))}
	err = i.entry.CallWithStack(i, i.arguments[:])
	r.Footprint = i.payForFootprint(p.marks, r.Footprint)
	if err != nil {
		err = i.explain(err)
	}
	if i.host = nil; i.fault != nil {
		if i.hasEngineFailed && p.interpreter != nil {
			return p.runAgain(r, i.transcript)
		}
		panic(i.fault)
	}
	i.reset()
	if fuel = i.fuelLeft(); fuel < 0 && err == nil {
		err = &Trap{IsOutOfFuel: true, Reason: outOfFuel}
	}
	if err != nil {
		r.Footprint = rewrite.Stopped(r.Footprint)
	}
	return max(fuel, 0), err
}

// An instance is one copy of a guest, which serves one call at a time. It is also that call's context, which is
// how an import finds it without a look-up.
type instance struct {
	context.Context
	number               uint64
	image                *image
	guest                api.Module
	entry                api.Function
	marks, cards, memory []byte
	variables            []api.MutableGlobal
	fuel, reserve, stack api.MutableGlobal
	floats               api.MutableGlobal
	isStarting           bool

	// The rest belongs to one call.
	host       Host
	arguments  [3]uint64
	hostFuel   int64
	clock      uint64
	transcript transcript
	// printed is the start of what the guest has printed, and unfetched the reply that did not fit.
	printed, unfetched []byte
	// stop is why an import has ended the call, if the guest is to blame, and fault if it is not.
	stop, fault error
	// hasEngineFailed means that the fault is an error of wazero which WebAssembly does not define.
	hasEngineFailed bool
}

func (p *Program) instantiate() (*instance, error) {
	i := &instance{Context: context.Background(), image: &p.image, number: p.made.Add(1)}
	all, err := mapMemory()
	if err != nil {
		return nil, fmt.Errorf("there is no memory for a module: %w", err)
	}
	config := wazero.NewModuleConfig().WithName("").WithStartFunctions()
	if i.guest, err = p.runtime.InstantiateModule(all.offer(i.Context), p.compiled, config); err != nil {
		all.Free()
		return nil, err
	}
	i.entry = i.guest.ExportedFunction(callExport)
	i.marks, i.cards, i.memory = all.bytes[:p.marks.MarkBytes()], all.bytes[:rewrite.MemoryBytes>>rewrite.CardShift], all.bytes[rewrite.Base:]
	global := func(name string) api.MutableGlobal { return i.guest.ExportedGlobal(name).(api.MutableGlobal) }
	for _, name := range p.variables {
		i.variables = append(i.variables, global(name))
	}
	i.fuel, i.reserve, i.stack, i.floats = global(rewrite.Fuel), global(rewrite.Reserve), global(rewrite.Stack), global(rewrite.Floats)
	return i, nil
}

func (i *instance) prepare(fuel int64) {
	// Most calls need no more, and so never yield.
	first := rewrite.FirstSlice(fuel)
	i.fuel.Set(uint64(first))
	i.reserve.Set(uint64(fuel - first))
	i.stack.Set(rewrite.StackRoom)
	i.floats.Set(0)
	i.transcript.clear()
	if i.clock, i.printed, i.unfetched, i.stop = clockOfCalls, i.printed[:0], nil, nil; i.isStarting {
		i.clock = 0
	}
}

func (i *instance) fuelLeft() int64 { return int64(i.fuel.Get() + i.reserve.Get()) }

// payForFootprint follows each call. The guest only looks whether it could pay.
func (i *instance) payForFootprint(layout rewrite.Marks, footprint []byte) []byte {
	fuel, footprint := layout.TakeFootprint(i.marks, i.floats.Get(), footprint)
	i.fuel.Set(i.fuel.Get() - uint64(fuel))
	return footprint
}

// charge is for an import, and ends the call if its fuel has run out.
func (i *instance) charge(fuel int64) {
	if i.fuel.Set(i.fuel.Get() - uint64(fuel)); i.fuelLeft() < 0 {
		i.end(misuse(outOfFuel))
	}
}
