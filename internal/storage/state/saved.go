package state

import "context"

// A Saved is the state of one checkpoint. It keeps that checkpoint's files, also once later ones have deleted them,
// and holds nothing of the tree in use. It belongs to one goroutine.
type Saved struct {
	// Note is what was given to Write.
	Note []byte
	base base
}

// Saved returns what Write has saved. The call comes before the next checkpoint's Write.
func (c *Checkpoint) Saved() *Saved {
	s := &Saved{c.note, *c.saved}
	s.base.edition = s.base.edition.Share()
	return s
}

// AwaitSaved asks for a checkpoint, and returns that state, which is this one or a later. It is for a read of minutes, during
// which a pin would keep all that blocks replace. It returns nil for a state in memory, or if ctx ends first.
func (v *Version) AwaitSaved(ctx context.Context) *Saved {
	b := v.held().base
	if b == nil {
		return nil
	}
	answer := make(chan *Saved)
	b.wanted.Store(&answer)
	select {
	case saved := <-answer:
		return saved
	case <-ctx.Done():
		b.wanted.CompareAndSwap(&answer, nil)
		return nil
	}
}

// answer serves AwaitSaved, unless that has given up.
func (c *Checkpoint) answer() {
	if c.wanted == nil {
		return
	}
	saved := c.Saved()
	select {
	case *c.wanted <- saved:
	default:
		saved.Close()
	}
}

// Tree returns a tree to read the state through. The caller closes it, on any goroutine, and must not change it.
func (s *Saved) Tree() *Tree {
	shared := s.base
	shared.edition = shared.edition.Share()
	tree := &Tree{paging: &paging{base: &shared}}
	tree.publish(tree.arena.plant(shared.root), shared.generation)
	return tree
}

// Forget gives back the memory that finding pages takes. Later reads take it again, a little at a time.
func (s *Saved) Forget() {
	old := s.base.edition
	s.base.edition = old.ShareFiles()
	old.Close()
}

// Close gives up the files, once no Tree has them.
func (s *Saved) Close() { s.base.edition.Close() }
