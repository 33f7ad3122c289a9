// Package vm runs a rewritten module on wazero.
//
// It runs the module's main function once, and keeps the memory and globals that this leaves as an image. Every
// call starts from that image. So a call's result and its fuel depend only on the module, the input and the host's
// replies, and never on which calls a node happened to make before.
package vm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"

	"harbor/internal/sandbox/rewrite"
	"harbor/internal/sandbox/wasm"
)

const (
	startExport, callExport = "_start", "harbor_call"
	// startFuel is for the module's main function.
	startFuel = 4_000_000_000
	// maxIdle bounds the instances that are kept between calls, of up to 16 MiB each.
	maxIdle = 12
)

// Options change how a program is run, and never its results.
type Options struct {
	// Interpret leaves out wazero's compiler. Calls are then about 25 times slower, but the program is ready
	// in a third of the time. So turn it on only for a few calls, as in a command or a test. It is also what
	// happens where wazero cannot compile. See journal/sandbox.md.
	Interpret bool
	// Cache, if set, is a folder that keeps compiled code between runs. Whoever can write there can run any code.
	Cache string
	// Interpreter, if set, gives the same module without the compiler, for a call that its machine code cannot finish.
	Interpreter func() (*Program, error)
}

// A Program is a module that is ready for calls, from any number of goroutines.
type Program struct {
	engine
	compiled    wazero.CompiledModule
	variables   []string
	marks       rewrite.Marks
	image       image
	interpreter func() (*Program, error)

	made  atomic.Uint64
	mutex sync.Mutex
	idle  []*instance
}

// An engine holds the machine code, the image and the instances' memory, which are outside Go's heap.
type engine struct {
	runtime    wazero.Runtime
	cache      wazero.CompilationCache
	imageSpace *imageMemory
}

// Start rewrites and compiles a module, and runs its main function. If the module is at fault, the error is a wasm.Refusal.
func Start(original []byte, options Options) (_ *Program, err error) {
	module, err := rewrite.Rewrite(original)
	if err != nil {
		return nil, err
	}
	if err := wasm.Catch(func() { checkInterface(module) }); err != nil {
		return nil, err
	}
	p := &Program{variables: module.Variables, marks: module.Marks, interpreter: options.Interpreter}
	if err = p.compile(module, options); err == nil {
		err = p.takeImage(module.Data)
	}
	if err != nil {
		return nil, errors.Join(err, p.Close())
	}
	// A node cannot tell when the last reader of an old block has done with the module before an upgrade.
	runtime.AddCleanup(p, func(e engine) { _ = e.close() }, p.engine)
	return p, nil
}

func checkInterface(module *rewrite.Module) {
	start, starts := module.Exports[startExport]
	wasm.Need(starts && start == wasm.Takes() && module.Exports[callExport] == wasm.Takes(wasm.I32, wasm.I32, wasm.I32),
		"it is no Harbor application; build it with `harbor app build`")
	checkImports(module.Imports)
}

func (p *Program) compile(module *rewrite.Module, options Options) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("wazero failed to compile the module: %v", cause)
		}
	}()
	ctx, config := context.Background(), wazero.NewRuntimeConfig()
	if options.Interpret {
		config = wazero.NewRuntimeConfigInterpreter()
	} else if options.Cache != "" {
		if p.cache, err = wazero.NewCompilationCacheWithDir(options.Cache); err != nil {
			return err
		}
		config = config.WithCompilationCache(p.cache)
	}
	p.runtime = wazero.NewRuntimeWithConfig(ctx, config.WithCoreFeatures(api.CoreFeaturesV2&^api.CoreFeatureSIMD).WithDebugInfoEnabled(false))
	if p.compiled, err = p.runtime.CompileModule(ctx, module.Code); err != nil {
		return fmt.Errorf("wazero failed to compile the module: %w", err)
	}
	useHugePages()
	return link(ctx, p.runtime, module.Imports)
}

func (p *Program) takeImage(data []byte) error {
	first, err := p.instantiate()
	if err != nil {
		return err
	}
	copy(first.memory, data)
	first.isStarting = true
	first.prepare(startFuel)
	if _, err = first.guest.ExportedFunction(startExport).Call(first); first.isStarting {
		if err == nil {
			return wasm.Refusal("its main function does not call cli.Main")
		}
		first.payForFootprint(p.marks, nil)
		if err = first.explain(err); first.fault != nil {
			return first.fault
		}
		return wasm.Refusal("its main function does not reach cli.Main: " + err.Error())
	}
	written := (bytes.LastIndexByte(first.cards, 1)+1)<<rewrite.CardShift + rewrite.Overhang
	p.imageSpace = new(imageMemory)
	p.image.memory = p.imageSpace
	if err := p.imageSpace.take(first.memory, max(written, len(data))); err != nil {
		return err
	}
	for _, variable := range first.variables {
		p.image.variables = append(p.image.variables, variable.Get())
	}
	return first.guest.Close(first)
}

// take prefers the instance with a number, whose memory is likely in this core's cache.
func (p *Program) take(number uint64) *instance {
	p.mutex.Lock()
	if at := len(p.idle) - 1; at >= 0 {
		if own := slices.IndexFunc(p.idle, func(i *instance) bool { return i.number == number }); own >= 0 {
			at = own
		}
		i := p.idle[at]
		p.idle = slices.Delete(p.idle, at, at+1)
		p.mutex.Unlock()
		return i
	}
	p.mutex.Unlock()
	i, err := p.instantiate()
	if err == nil {
		err = p.imageSpace.cover(i.memory)
	}
	if err != nil {
		panic(fault{err})
	}
	i.reset()
	return i
}

func (p *Program) release(i *instance) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) < maxIdle && i.fault == nil {
		p.idle = append(p.idle, i)
	} else {
		// Closing only frees memory.
		_ = i.guest.Close(i)
	}
}

// Close frees the program, once no call is under way. A later call is a fault of the node.
// A program that becomes unreachable is freed too.
func (p *Program) Close() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = nil
	return p.close()
}

func (e engine) close() (err error) {
	if e.runtime != nil {
		err = e.runtime.Close(context.Background())
	}
	if e.imageSpace != nil {
		e.imageSpace.close()
	}
	if e.cache != nil {
		err = errors.Join(err, e.cache.Close(context.Background()))
	}
	return err
}
