package supervisor

import (
	"cmp"
	"context"
	"errors"
	"reflect"
	"slices"
)

// A setup is the configuration and the programs that a node starts from.
type setup struct {
	config    *Config
	installed *installation
}

func (s *supervisor) newestSetup() *setup { return &setup{s.config.Load(), s.program.Load()} }

func (s *supervisor) setupOf(l *ledger) *setup { return cmp.Or(l.spared.Load(), s.newestSetup()) }

// keepsOldProgram reports whether a restart would give a node another program.
func (s *supervisor) keepsOldProgram(l *ledger) bool {
	programOf := func(from *setup) program {
		// One that is not installed has no path.
		p, _ := s.programFor(from.installed, from.config, l.genesis)
		return p
	}
	return l.spared.Load() != nil && !reflect.DeepEqual(programOf(s.setupOf(l)), programOf(s.newestSetup()))
}

// nodeOf says where a ledger's node is found. One that a failed restart has spared is not where the configuration says.
func (s *supervisor) nodeOf(l *ledger) Node { return s.setupOf(l).config.Node(s.Home, l.genesis) }

// stopSparing has a node's next start use the newest setup, and the relay look for it there.
func (s *supervisor) stopSparing(l *ledger) {
	l.spared.Store(nil)
	s.reconnect()
}

// release starts nodes that were held. If all were, the data folder may have been moved meanwhile, and the old path would
// look like a lost disk. All else stays as it was for a node that is spared.
func (s *supervisor) release(ctx context.Context, chosen []*ledger, await bool) error {
	written, err := LoadConfig(s.Home)
	if err != nil {
		return err
	}
	differs := func(config *Config) bool { return written.dataFolder(s.Home) != config.dataFolder(s.Home) }
	switch {
	case !slices.ContainsFunc(s.all(), func(l *ledger) bool { return !l.state().held }):
		moved := func(config Config) *Config {
			config.Data = written.Data
			return &config
		}
		s.config.Store(moved(*s.config.Load()))
		for _, l := range s.all() {
			if spared := l.spared.Load(); spared != nil {
				l.spared.CompareAndSwap(spared, &setup{moved(*spared.config), spared.installed})
			}
		}
	case differs(s.config.Load()) && slices.ContainsFunc(chosen, func(l *ledger) bool { return differs(s.setupOf(l).config) }):
		return errors.New("the data folder has changed for all nodes; hold them all before you move it, or set it back")
	}
	return each(chosen, func(_ int, l *ledger) error {
		before := l.state().process
		err := l.release()
		if started := l.state().process; await && started != before {
			started.awaitAnswer(ctx)
		}
		return err
	})
}

// inOrderOfFreePorts keeps the order of a restart, except that a node waits for any whose port it is to take.
func (s *supervisor) inOrderOfFreePorts(ledgers []*ledger, next *Config) (ordered []*ledger) {
	ports := func(c *Config, l *ledger) []int {
		return []int{int(c.peerListen().Port) + int(l.genesis.Slot), int(c.apiListen().Port) + int(l.genesis.Slot)}
	}
	for waiting := slices.Clone(ledgers); len(waiting) > 0; {
		isFree := func(l *ledger) bool {
			return !slices.ContainsFunc(waiting, func(other *ledger) bool {
				taken := ports(s.setupOf(other).config, other)
				return other != l && slices.ContainsFunc(ports(next, l), func(port int) bool { return slices.Contains(taken, port) })
			})
		}
		first := max(slices.IndexFunc(waiting, isFree), 0)
		ordered = append(ordered, waiting[first])
		waiting = slices.Delete(waiting, first, first+1)
	}
	return ordered
}
