package modules

import (
	"context"
	"errors"
	"log/slog"
	"runtime/debug"
	"time"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/home"
	"harbor/internal/sandbox"
	"harbor/internal/sandbox/shelf"
)

// A Load gives a node the module that has a hash.
type Load = func(context.Context, chain.Hash) (*app.Application, error)

// Loader returns a node's way to its ledger's modules. It fetches from the provider's nodes in the home's profile, so it
// depends neither on a supervisor nor on this host's own node of the provider.
func Loader(h home.Home, log *slog.Logger) Load {
	source := Source{ShelfOf(h), func(ctx context.Context, hash chain.Hash) ([]byte, error) { return fetch(ctx, h, hash) }}
	return func(ctx context.Context, hash chain.Hash) (*app.Application, error) {
		if _, err := source.Keep(ctx, hash); err != nil {
			return nil, err
		}
		return load(ctx, source.Shelf, hash, log)
	}
}

// ConfinedLoader is Loader for a node that can only read its home. Whoever writes machine code there could run it in
// every other node. So what the supervisor has not prepared, the node fetches and compiles onto a shelf of its own.
func ConfinedLoader(h home.Home, own shelf.Shelf, log *slog.Logger) Load {
	shared := ShelfOf(h)
	source := Source{own, func(ctx context.Context, hash chain.Hash) ([]byte, error) {
		code, err := shared.Read(hash)
		if err == nil {
			return code, nil
		}
		if errors.Is(err, shelf.ErrDamaged) {
			log.Warn("fetching a copy of the module for this node", "cause", err)
		}
		return fetch(ctx, h, hash)
	}}
	return func(ctx context.Context, hash chain.Hash) (*app.Application, error) {
		// A replay may need a recent version again. What cannot be swept is only litter.
		old, isNeeded := time.Now().Add(-24*time.Hour), func(other chain.Hash) bool { return other == hash }
		_, _ = own.SweepWaiting(old, isNeeded), own.SweepCompiled(old, isNeeded)
		if shared.AwaitCompiled(ctx, hash) {
			if application, err := load(ctx, shared, hash, log); err == nil {
				return application, nil
			}
		}
		if _, err := source.Get(ctx, hash); err != nil {
			return nil, err
		}
		return load(ctx, own, hash, log)
	}
}

func fetch(ctx context.Context, h home.Home, hash chain.Hash) ([]byte, error) {
	profile, err := h.Profile()
	if err != nil {
		return nil, err
	}
	c, err := client.New(*profile, client.Options{})
	if err != nil {
		return nil, err
	}
	defer c.Close()
	return c.Provider().GetModule(ctx, hash)
}

func load(ctx context.Context, from shelf.Shelf, hash chain.Hash, log *slog.Logger) (*app.Application, error) {
	module, err := from.Load(ctx, hash, sandbox.Options{Log: log})
	if err != nil {
		return nil, err
	}
	// Loading leaves more garbage than a small ledger makes in hours.
	debug.FreeOSMemory()
	return module.Application, nil
}
