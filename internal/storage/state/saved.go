package state

// A Saved is the state of one checkpoint. It keeps that checkpoint's files, also once later ones have deleted them,
// and holds nothing of the tree in use. It belongs to one goroutine.
type Saved struct{ base base }

// Saved returns what Write has saved. The call comes before the next checkpoint's Write.
func (c *Checkpoint) Saved() *Saved {
	s := &Saved{*c.saved}
	s.base.edition = s.base.edition.Share()
	return s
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
