package shelf

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/metrics"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"harbor/chain"
	"harbor/internal/sandbox"
	"harbor/internal/sandbox/rewrite"
	"harbor/internal/sandbox/vm"
	"harbor/internal/sandbox/wasm"
)

// This file runs in the child that Compile starts.

// compilerArgument comes before an order on the child's command line.
const compilerArgument = "--compile-module"

type order struct {
	Shelf  Shelf
	Module chain.Hash
	Limits Limits
}

// An outcome is all that the child prints, unless it fails for a reason of its own.
type outcome struct {
	Label   Label
	Refusal wasm.Refusal
}

// ServeCompiler belongs at the start of main. In a process that Compile has started, it does not return.
func ServeCompiler() {
	if len(os.Args) != 3 || os.Args[1] != compilerArgument {
		return
	}
	var o order
	if err := json.Unmarshal([]byte(os.Args[2]), &o); err != nil {
		exit(Label{}, err)
	}
	go func() {
		// Standard input carries nothing, and ends when the parent does.
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(1)
	}()
	if o.Limits != (Limits{}) {
		go func() { exit(Label{}, o.Limits.await()) }()
	}
	exit(o.Shelf.compileHere(o.Module, o.Limits != Limits{}))
}

// exiting lets only one outcome be printed.
var exiting sync.Mutex

func exit(label Label, err error) {
	exiting.Lock()
	if refusal, isRefusal := errors.AsType[wasm.Refusal](err); err == nil || isRefusal {
		err = json.NewEncoder(os.Stdout).Encode(outcome{label, refusal})
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// await returns once this process is over a limit. The process watches itself, since the system's limits count Go's
// reserved addresses as memory, differ on macOS, and end a process without a reason.
func (l Limits) await() error {
	memory := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	for ; ; time.Sleep(20 * time.Millisecond) {
		var usage unix.Rusage
		if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
			return err
		}
		if time.Duration(usage.Utime.Nano()+usage.Stime.Nano()) > l.Processor {
			return wasm.Refusal(fmt.Sprintf("compiling it takes over %v of processor time", l.Processor))
		}
		if metrics.Read(memory); memory[0].Value.Uint64()-memory[1].Value.Uint64() > l.MemoryBytes {
			return wasm.Refusal(fmt.Sprintf("compiling it takes over %d MiB of memory", l.MemoryBytes>>20))
		}
	}
}

func (s Shelf) compileHere(hash chain.Hash, isForApproval bool) (Label, error) {
	defer s.takeTurn(context.Background(), hash)()
	if label, err := s.unseal(hash); err == nil {
		return label, nil
	}
	code, err := s.Read(hash)
	if err == nil && isForApproval {
		err = rewrite.CheckFrames(code)
	}
	if err := errors.Join(err, os.RemoveAll(s.compiledPath(hash))); err != nil {
		return Label{}, err
	}
	module, err := sandbox.Load(code, sandbox.Options{Options: vm.Options{Cache: s.compiledPath(hash)}})
	if err != nil {
		return Label{}, errors.Join(err, os.RemoveAll(s.compiledPath(hash)))
	}
	label := Label{module.Application.Name, module.Application.Version}
	return label, s.seal(hash, label)
}
