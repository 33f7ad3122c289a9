package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/sleep"
)

// ErrNotConfined stops the node if Config.LoadModule returns it.
var ErrNotConfined = errors.New("the ledger is moving to a module, so its node starts again in confinement")

// A moduleLoader gets the node each module that its ledger comes to.
type moduleLoader struct {
	// problem is why the module that a block waits for has not come.
	problem atomic.Pointer[error]

	mutex sync.Mutex
	// newest is kept because the block that brings an upgrade may run in several rounds.
	newest *app.Application
	hash   chain.Hash
}

// loadModule is the node's ledger.Rules.LoadModule. A node that is at work waits for a module as it would for a block, and
// serves its readers meanwhile. One that is starting fails, which tells its operator more.
func (l *lineage) loadModule(hash chain.Hash) (*app.Application, error) {
	return l.modules.load(l.newest.Load(), hash)
}

func (l *moduleLoader) load(n *Node, hash chain.Hash) (*app.Application, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	defer l.problem.Store(nil)
	ctx, cancel := n.untilStopped()
	defer cancel()
	for l.hash != hash {
		loaded, err := n.config.LoadModule(ctx, hash)
		if err == nil {
			l.newest, l.hash = loaded, hash
			n.config.Log.Info("loaded the ledger's module", "version", loaded.Version, "module", hash)
			break
		}
		if errors.Is(err, ErrNotConfined) {
			n.stop(err)
			return nil, err
		}
		err = fmt.Errorf("the ledger's module %v cannot be had: %w", hash, err)
		if isStarting := n.newest.Load() == nil; isStarting {
			return nil, err
		}
		if l.problem.Swap(&err) == nil {
			n.config.Log.Warn("the next block waits for a module", "cause", err)
		}
		if !sleep.For(ctx, time.Second) {
			return nil, err
		}
	}
	return l.newest, nil
}

func (n *Node) untilStopped() (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		select {
		case <-n.done:
			cancel()
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}
