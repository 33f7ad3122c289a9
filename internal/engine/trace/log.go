package trace

import (
	"slices"
	"sync"
)

// kept is over an hour of one-second blocks, in 600 KB.
const kept = 4096

// A Log keeps a node's newest records. Any goroutine may use it.
type Log struct {
	mutex  sync.Mutex
	blocks []Block
	oldest int
}

// Add keeps a record, in place of the oldest once the log is full.
func (l *Log) Add(block Block) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.blocks) < kept {
		l.blocks = append(l.blocks, block)
		return
	}
	l.blocks[l.oldest], l.oldest = block, (l.oldest+1)%kept
}

// Blocks returns a copy of the records, oldest first.
func (l *Log) Blocks() []Block {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Concat(l.blocks[l.oldest:], l.blocks[:l.oldest])
}
