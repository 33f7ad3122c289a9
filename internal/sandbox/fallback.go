package sandbox

import (
	"cmp"
	"log/slog"
	"sync"

	"harbor/internal/sandbox/vm"
)

// A fallback loads a compiled module again for the interpreter, when that is first needed.
type fallback struct {
	options     Options
	mutex       sync.Mutex
	interpreted *Module
	warning     sync.Once
}

func (f *fallback) log() *slog.Logger { return cmp.Or(f.options.Log, slog.Default()) }

func (f *fallback) load() (*Module, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.interpreted != nil {
		return f.interpreted, nil
	}
	options := f.options
	options.Interpret = true
	code, err := options.Reread()
	if err == nil {
		f.interpreted, err = Load(code, options)
	}
	return f.interpreted, err
}

func (f *fallback) program() (*vm.Program, error) {
	interpreted, err := f.load()
	if err != nil {
		return nil, err
	}
	f.warning.Do(func() {
		f.log().Warn("running some calls again in the interpreter, since the compiled module cannot finish them", "module", interpreted.Hash)
	})
	return interpreted.program, nil
}
