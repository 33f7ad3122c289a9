package mempool

// A share is what one owner has among the ready entries. Each of those points to it, so an owner is looked up only as an entry comes.
type share struct {
	weight int
	// isFiled is false only while a sweep fills byOwner afresh.
	isFiled bool
	// lane is the share's number among the lanes of a Take that is under way, counting from 1.
	lane int32
}

// A readyRoom is the entries that a block could hold, in an order in which it can run them.
type readyRoom struct {
	entries        []*Entry
	capacity, used int
	byOwner        map[Owner]*share
}

// heldBy returns the weight of the ready entries of an entry's owner.
func (p *Pool) heldBy(e *Entry) int {
	if e.share == nil {
		e.share = p.ready.byOwner[e.Owner]
	}
	return e.share.held()
}

func (s *share) held() int {
	if s == nil {
		return 0
	}
	return s.weight
}

func (r *readyRoom) add(e *Entry) {
	if e.share == nil {
		e.share = r.byOwner[e.Owner]
	}
	if e.share == nil {
		e.share = new(share)
		r.byOwner[e.Owner] = e.share
	}
	r.entries = append(r.entries, e)
	r.count(e, +1)
}

func (r *readyRoom) count(e *Entry, sign int) {
	r.used += sign * weight(e.Tx)
	e.share.weight += sign * weight(e.Tx)
}

// refile forgets the owners that have nothing left. Most entries leave at each block, so it files the others afresh.
func (r *readyRoom) refile() {
	for _, e := range r.entries {
		e.share.isFiled = false
	}
	r.byOwner = emptied(r.byOwner)
	for _, e := range r.entries {
		if !e.share.isFiled {
			r.byOwner[e.Owner], e.share.isFiled = e.share, true
		}
	}
}

// emptied keeps the memory of a map that is in heavy use. To clear a map takes as long as when it was largest.
func emptied[Key comparable, Value any](m map[Key]Value) map[Key]Value {
	const few = 256
	if 0 < len(m) && len(m) < few {
		return map[Key]Value{}
	}
	clear(m)
	return m
}

// A parkingRoom is the entries that wait for their predecessors, the oldest first.
type parkingRoom struct {
	entries        []*Entry
	capacity, used int
	byOwner        map[Owner]int
}

func (r *parkingRoom) count(e *Entry, sign int) {
	r.used += sign * weight(e.Tx)
	r.byOwner[e.Owner] += sign * weight(e.Tx)
	if r.byOwner[e.Owner] == 0 {
		delete(r.byOwner, e.Owner)
	}
}
