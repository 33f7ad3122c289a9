// Package sandbox runs an application that is a WebAssembly module, and that nobody has to trust.
//
// Load turns a module into an ordinary *app.Application, whose every part calls into the module. A call can reach
// only what app.Context offers. If it loops, recurses or allocates without end, it fails alike on every node. If
// the node itself fails, the call panics with an app.Fault, and has no result. That stops a node only in a block.
//
// Package rewrite makes the code safe, vm runs it, abi is the interface between the two sides, and guest is the
// module's side of that. Package toolchain builds a module.
package sandbox

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/sandbox/abi"
	"harbor/internal/sandbox/vm"
	"harbor/internal/sandbox/wasm"
)

// Options change how a module is run, and never what it does.
type Options struct {
	vm.Options
	// Log hears when a block or a call has to be run again interpreted. By default it is slog's own.
	Log *slog.Logger
	// Reread, if set, gives the module's file again for the interpreter, so that it need not stay in memory.
	Reread func() ([]byte, error)
}

// A Usage is what one call of a module has cost, its reads and writes included.
type Usage struct {
	// Part is such as `operation bid`.
	Part string
	// Fuel is at most Limit.
	Fuel, Limit int64
}

// A Module is an application that is ready to run.
type Module struct {
	Application *app.Application
	// Hash is the SHA-256 of the module's file.
	Hash chain.Hash

	program  *vm.Program
	manifest abi.Manifest
	*fallback
}

// Load checks and compiles a module, which takes some seconds. Limits of size do not bound that
// time, so try a stranger's module in another process first.
func Load(code []byte, options Options) (*Module, error) {
	if options.Reread == nil {
		options.Reread = func() ([]byte, error) { return code, nil }
	}
	m := &Module{Hash: sha256.Sum256(code), fallback: &fallback{options: options}}
	if !options.Interpret {
		options.Interpreter = m.fallback.program
	}
	var err error
	if m.program, err = vm.Start(code, options.Options); err != nil {
		return nil, err
	}
	if m.manifest, err = readManifest(m.program); err == nil {
		m.Application = m.Observed(nil)
		err = m.Application.Check()
	}
	if err != nil {
		return nil, errors.Join(wasm.Refusal(fmt.Sprintf("its description is not valid: %.300v", err)), m.Close())
	}
	if !options.Interpret {
		m.Application.Interpreted = m.interpret
	}
	return m, nil
}

// IsRefusal reports whether an error of Load is the module's fault, so that every node gives it.
func IsRefusal(err error) bool {
	_, is := errors.AsType[wasm.Refusal](err)
	return is
}

func (m *Module) interpret() (*app.Application, error) {
	m.log().Warn("running a block again in the interpreter, since the compiled module disagrees with its certificate",
		"application", m.Application.Name, "module", m.Hash)
	interpreted, err := m.load()
	if err != nil {
		return nil, err
	}
	return interpreted.Application, nil
}

// Close frees the module, once no call is under way.
func (m *Module) Close() (err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.interpreted != nil {
		err = m.interpreted.Close()
	}
	return errors.Join(err, m.program.Close())
}
