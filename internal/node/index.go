package node

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"harbor/internal/engine/upkeep"
	"harbor/internal/node/server"
	"harbor/internal/storage/accountindex"
	"harbor/internal/storage/blockstore"
)

// startIndex returns what the API needs to give accounts' histories, and keeps that up to date until the node stops.
func (n *Node) startIndex() (*server.History, error) {
	first, err := upkeep.CheckedFirstState(n.config.Genesis, n.loadFirstState)
	if err != nil {
		return nil, fmt.Errorf("an index needs the ledger's first state, for opening balances: %w", err)
	}
	index, err := accountindex.Open(filepath.Join(n.config.Dir, "index"))
	if err != nil {
		return nil, fmt.Errorf("the index cannot be opened: %w", err)
	}
	n.indexing.Go(func() error {
		n.keepIndexed(index)
		return index.Close()
	})
	return &server.History{Index: index, FirstState: first}, nil
}

func (n *Node) keepIndexed(index *accountindex.Index) {
	const retryAfter, absentFor = time.Minute, 200 * time.Millisecond
	for n.isRunning() {
		if cause := index.DropDamaged(); cause != nil {
			n.config.Log.Warn("part of the index is made again from the blocks", "from", index.Through()+1, "cause", cause)
		}
		head, next := service{n}.Head()
		var retry <-chan time.Time
		if height := index.Through() + 1; height <= head.Height {
			results, err := n.engine.Blocks().Results(height)
			if err == nil {
				err = index.Add(results)
			}
			if err == nil {
				continue
			}
			// A block that is absent is still being fetched, and no new head need follow it.
			if retry = time.After(absentFor); !errors.Is(err, blockstore.ErrAbsent) {
				n.config.Log.Error("the index has stopped, and is tried again in a minute", "height", height, "cause", err)
				next, retry = nil, time.After(retryAfter)
			}
		}
		select {
		case <-next:
		case <-retry:
		case <-index.Damaged():
		case <-n.done:
		}
	}
}

func (n *Node) isRunning() bool {
	select {
	case <-n.done:
		return false
	default:
		return true
	}
}
