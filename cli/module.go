package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/modules"
	"harbor/internal/sandbox"
	"harbor/internal/sandbox/shelf"
	"harbor/internal/sandbox/vm"
)

// A moduleFile is a module that a command has started.
type moduleFile struct {
	code        []byte
	application *app.Application
}

// startModule uses the interpreter. It is ready sooner than the compiler, and a stranger's module then puts no machine
// code into a process that holds the user's keys.
func startModule(code []byte) (*moduleFile, error) {
	module, err := sandbox.Load(code, sandbox.Options{Options: vm.Options{Interpret: true}})
	if err != nil {
		return nil, err
	}
	return &moduleFile{code, module.Application}, nil
}

// record returns what the provider is told of the module.
func (m *moduleFile) record() chain.Module {
	return chain.Module{Version: m.application.Version, Hash: m.application.Module, Bytes: uint64(len(m.code))}
}

// readModule starts the file that --module names, once it has passed the trial that validators will give it.
func (p *program) readModule(ctx context.Context, path string) (*moduleFile, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("--module: %w; `harbor app build` makes the file", err)
	}
	code, err := io.ReadAll(io.LimitReader(file, chain.MaxModuleBytes+1))
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("--module: %w", err)
	}
	if len(code) > chain.MaxModuleBytes {
		return nil, fmt.Errorf("--module: %s is over the limit of %d MiB", path, chain.MaxModuleBytes>>20)
	}
	p.Progress("Compiling %s, as validators will.", path)
	err = withScratchFile(func(folder string) error {
		hash, err := shelf.Shelf(folder).Put(code)
		if err == nil {
			_, err = shelf.Shelf(folder).Compile(ctx, hash, shelf.ForApproval)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return startModule(code)
}

// moduleSource is the home's modules, and then those of a ledger's nodes.
func (p *program) moduleSource(from *client.Ledger) modules.Source {
	return modules.Source{Shelf: modules.ShelfOf(p.Home), Fetch: from.GetModule}
}

// fetchModule starts a module that a ledger has run. The home keeps the file for the next command.
func (p *program) fetchModule(ctx context.Context, from *client.Ledger, hash chain.Hash) (*moduleFile, error) {
	code, err := p.moduleSource(from).Keep(ctx, hash)
	if err != nil {
		return nil, err
	}
	return startModule(code)
}

// moduleOf returns the application of the module that a ledger runs, or nil if it runs a native one.
func (p *program) moduleOf(ctx context.Context, ledger *client.Ledger) (*app.Application, error) {
	hash, err := ledger.Module(ctx)
	if err != nil || hash == (chain.Hash{}) {
		return nil, err
	}
	module, err := p.fetchModule(ctx, ledger, hash)
	if err != nil {
		return nil, err
	}
	return module.application, nil
}

// tryModule is an operator's check of a module that awaits approval. It then hands the module over again, so that no
// approval is for a file that the validators have meanwhile dropped.
func (p *program) tryModule(ctx context.Context, application string, module chain.Module) error {
	if h, err := p.host(""); err == nil {
		if err := h.CheckMayRunModules(h.Home); err != nil {
			return err
		}
	}
	ledger, err := p.ledger(ctx, chain.ProviderName)
	if err != nil {
		return err
	}
	p.Progress("Fetching and compiling the module %v.", module.Hash)
	source := p.moduleSource(ledger)
	if err := source.Try(ctx, application, module); err != nil {
		return err
	}
	code, err := source.Get(ctx, module.Hash)
	if err != nil {
		return err
	}
	return ledger.PutModule(ctx, code)
}
