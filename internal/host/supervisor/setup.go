package supervisor

import (
	"cmp"
	"reflect"
	"sync"
	"sync/atomic"
)

// A setup is the configuration and the programs that a node starts from.
type setup struct {
	config    *Config
	installed *installation
}

// setups knows which setup each node starts from.
type setups struct {
	Options
	// config and program are as they were at the start, or at the last roll.
	config  atomic.Pointer[Config]
	program atomic.Pointer[installation]
	// survivors holds setups by ledger, from the supervisor's start until that ledger's.
	survivors sync.Map
}

func (s *setups) newest() *setup { return &setup{s.config.Load(), s.program.Load()} }

func (s *setups) of(l *ledger) *setup {
	from := cmp.Or(l.spared.Load(), s.newest())
	if at := l.lodging.Load(); at != nil {
		return at.apply(from)
	}
	return from
}

// keepsOldProgram reports whether a restart would give a node another program.
func (s *setups) keepsOldProgram(l *ledger) bool {
	programOf := func(from *setup) program {
		// One that is not installed has no path.
		p, _ := s.programFor(from.installed, from.config, l.genesis)
		return p
	}
	return l.spared.Load() != nil && !reflect.DeepEqual(programOf(s.of(l)), programOf(s.newest()))
}

// nodeOf says where a ledger's node is found. One that a failed restart has spared is not where the configuration says.
func (s *setups) nodeOf(l *ledger) Node { return s.of(l).config.Node(s.Home, l.genesis) }
