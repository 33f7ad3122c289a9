package ledger

import (
	"bytes"
	"slices"

	"harbor/app"
)

// An overlay is a store whose changes never reach the state below it.
type overlay struct {
	below app.Reader
	// changes are in order of key. The work of one transaction bounds them.
	changes []change
	// reached has how far each search got past changed entries, so that emptying a queue reads each entry once.
	reached map[search][]byte
	// skipsLeft bounds the reads that no meter sees.
	skipsLeft int
}

type change struct {
	key, value []byte
	isDeleted  bool
}

type search struct{ prefix, from string }

func newOverlay(below app.Reader) *overlay {
	o := &overlay{below: below, reached: map[search][]byte{}}
	o.clear()
	return o
}

// clear drops all changes.
func (o *overlay) clear() {
	clear(o.reached)
	o.changes, o.skipsLeft = o.changes[:0], app.QueryWork-app.TxWork
}

func (o *overlay) find(key []byte) (at int, found bool) {
	return slices.BinarySearchFunc(o.changes, key, func(c change, key []byte) int { return bytes.Compare(c.key, key) })
}

func (o *overlay) Get(key []byte) (value []byte, found bool) {
	if at, isChanged := o.find(key); isChanged {
		return o.changes[at].value, !o.changes[at].isDeleted
	}
	return o.below.Get(key)
}

func (o *overlay) Set(key, value, old []byte) (previous []byte, existed bool) {
	return o.note(change{key: bytes.Clone(key), value: append([]byte{}, value...)}, old)
}

func (o *overlay) Delete(key, old []byte) (previous []byte, existed bool) {
	return o.note(change{key: bytes.Clone(key), isDeleted: true}, old)
}

func (o *overlay) note(c change, old []byte) (previous []byte, existed bool) {
	value, existed := o.Get(c.key)
	if at, isChanged := o.find(c.key); isChanged {
		o.changes[at] = c
	} else {
		o.changes = slices.Insert(o.changes, at, c)
	}
	return append(old, value...), existed
}

func (o *overlay) Seek(prefix, from []byte) (key, value []byte, found bool) {
	if bytes.Compare(from, prefix) < 0 {
		from = prefix
	}
	key, value, found = o.seekUnchanged(prefix, from)
	at, _ := o.find(from)
	for _, c := range o.changes[at:] {
		if !bytes.HasPrefix(c.key, prefix) || found && bytes.Compare(c.key, key) > 0 {
			break
		}
		if !c.isDeleted {
			return c.key, c.value, true
		}
	}
	return key, value, found
}

func (o *overlay) seekUnchanged(prefix, from []byte) (key, value []byte, found bool) {
	asked := search{string(prefix), string(from)}
	for {
		if further, isRepeated := o.reached[asked]; isRepeated {
			from = further
		}
		key, value, found = o.below.Seek(prefix, from)
		if _, isChanged := o.find(key); !found || !isChanged {
			return key, value, found
		}
		if o.skipsLeft--; o.skipsLeft < 0 {
			panic(app.ErrTooMuchWork.Because("it searches too much for a preview, though a block may run it"))
		}
		o.reached[asked] = append(bytes.Clone(key), 0)
	}
}
