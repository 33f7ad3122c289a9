// Package modules brings a home the modules of its network.
//
// A node asks for the module that its ledger's state names, when it comes to need it. A validator's Keeper works ahead
// of that: it holds a copy of every module, and compiles those that are about to run.
package modules

import (
	"context"
	"fmt"

	"harbor/chain"
	"harbor/internal/host/home"
	"harbor/internal/sandbox/shelf"
	"harbor/internal/sandbox/wasm"
)

// ShelfOf returns where a home keeps its modules.
func ShelfOf(h home.Home) shelf.Shelf { return shelf.Shelf(h.Path("modules")) }

// A Source is a shelf, and a way to get what that lacks.
type Source struct {
	Shelf shelf.Shelf
	// Fetch returns only a file that has the hash.
	Fetch func(context.Context, chain.Hash) ([]byte, error)
}

// Get returns a module. If the shelf's copy is absent or damaged, it fetches another.
func (s Source) Get(ctx context.Context, hash chain.Hash) ([]byte, error) {
	code, err := s.Shelf.Read(hash)
	if err == nil {
		return code, nil
	}
	if code, err = s.Fetch(ctx, hash); err != nil {
		return nil, fmt.Errorf("no node has served the module: %w", err)
	}
	_, err = s.Shelf.Put(code)
	return code, err
}

// Keep is Get for a module that a ledger has run, which then stays on the shelf for good.
func (s Source) Keep(ctx context.Context, hash chain.Hash) ([]byte, error) {
	code, err := s.Get(ctx, hash)
	if err != nil {
		return nil, err
	}
	return code, s.Shelf.Keep(hash)
}

// Try is what a validator does before it approves a module: it compiles that within limits, and compares it with what
// the provider has recorded. If sandbox.IsRefusal is true of the error, another try would give the same.
func (s Source) Try(ctx context.Context, application string, module chain.Module) error {
	code, err := s.Get(ctx, module.Hash)
	if err != nil {
		return err
	}
	if uint64(len(code)) != module.Bytes {
		return wasm.Refusal(fmt.Sprintf("it has %d bytes, and was announced with %d", len(code), module.Bytes))
	}
	label, err := s.Shelf.Compile(ctx, module.Hash, shelf.ForApproval)
	if err == nil && label != (shelf.Label{Application: application, Version: module.Version}) {
		return wasm.Refusal(fmt.Sprintf("it is version %d of %s, and was announced as version %d of %s", label.Version, label.Application, module.Version, application))
	}
	return err
}
