package app

import (
	"bytes"
	"fmt"
	"iter"
	"reflect"
	"unsafe"

	"harbor/codec"
)

// A Map is a typed, ordered collection in the state.
//
// A key is an unsigned integer, a string, a byte array such as an address, or a struct of those.
// Entries are in the order of the key's fields. A value is anything that package codec encodes.
type Map[K, V any] struct {
	*keySpace
	values codec.Codec[V]
}

type keySpace struct {
	prefix string
	layout keyLayout
	// place is where it was declared, unless it is a former one.
	place string
}

// NewMap declares a collection. Its name is part of every key, so a short one saves memory. An
// application that has two collections with one name does not start.
func NewMap[K, V any](name string) Map[K, V] {
	m := NewFormerMap[K, V](name)
	m.place = declareCollection(name)
	return m
}

// NewFormerMap declares a collection as earlier versions had it, under a name that another may have too.
// It is for replaying their blocks, and for moving its entries to a name of its own.
func NewFormerMap[K, V any](name string) Map[K, V] {
	mustBeName(name)
	return Map[K, V]{&keySpace{prefix: name + "/", layout: layOutKey(reflect.TypeFor[K]())}, codec.For[V]()}
}

func (s *keySpace) start(out []byte, v *View) []byte {
	if v.uses != nil {
		v.uses.note(v.namespace, s)
	}
	return append(append(out, v.namespace...), s.prefix...)
}

func (m Map[K, V]) key(v *View, key *K) []byte {
	return m.layout.append(m.start(v.scratch[:0], v), unsafe.Pointer(key))
}

func (m Map[K, V]) decode(raw []byte) V {
	value, err := m.values.Decode(raw)
	if err != nil {
		panic(fmt.Sprintf("a value in %q is not of the collection's type: %v", m.prefix, err))
	}
	return value
}

// Get returns the value at key, or the zero value and false.
func (m Map[K, V]) Get(s State, key K) (value V, found bool) {
	v := s.view()
	raw, found := v.get(m.key(v, &key))
	if found {
		value = m.decode(raw)
	}
	return value, found
}

// Has reports whether key has a value.
func (m Map[K, V]) Has(s State, key K) bool {
	v := s.view()
	_, found := v.get(m.key(v, &key))
	return found
}

// Set stores value at key. A value that could not be read back, because it is over a `max` tag or
// has a string that is not UTF-8, fails the transaction.
func (m Map[K, V]) Set(c *Context, key K, value V) {
	if err := m.values.CheckBounds(&value); err != nil {
		panic(ErrInvalid.Because("a value for %q cannot be stored: %v", m.prefix, err))
	}
	c.run.value = m.values.Append(c.run.value[:0], &value)
	if c.run.value == nil {
		c.run.value = []byte{}
	}
	c.write(m.key(&c.View, &key), c.run.value)
}

// Delete removes key, if it is there.
func (m Map[K, V]) Delete(c *Context, key K) { c.write(m.key(&c.View, &key), nil) }

// All yields every entry in order. The loop may change the map.
func (m Map[K, V]) All(s State) iter.Seq2[K, V] {
	var first K
	return m.From(s, first)
}

// From yields the entries from key on, in order.
func (m Map[K, V]) From(s State, key K) iter.Seq2[K, V] { return m.Within(s, key, 0) }

// Within yields the entries from key on whose first shared fields equal key's. With a key of
// (owner, item), Within(s, Key{Owner: o}, 1) lists what one owner has.
func (m Map[K, V]) Within(s State, key K, shared int) iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for found, raw := range m.encoded(s.view(), key, shared) {
			if !yield(found, m.decode(raw)) {
				return
			}
		}
	}
}

// Keys yields every key in order. It is charged as All is, but decodes no value.
func (m Map[K, V]) Keys(s State) iter.Seq[K] {
	var first K
	return m.KeysFrom(s, first)
}

// KeysFrom is Keys from one key on.
func (m Map[K, V]) KeysFrom(s State, first K) iter.Seq[K] {
	return func(yield func(K) bool) {
		for key := range m.encoded(s.view(), first, 0) {
			if !yield(key) {
				return
			}
		}
	}
}

// encoded is Within with the values as they are stored.
func (m Map[K, V]) encoded(v *View, key K, shared int) iter.Seq2[K, []byte] {
	return func(yield func(K, []byte) bool) {
		prefix := m.start(nil, v)
		skip, from := len(prefix), m.layout.append(bytes.Clone(prefix), unsafe.Pointer(&key))
		if t := reflect.TypeFor[K](); shared > 0 && (t.Kind() != reflect.Struct || shared > t.NumField()) {
			panic(fmt.Sprintf("key %v has fewer than %d fields to share", t, shared))
		}
		for rawKey, rawValue := range v.scan(m.layout.first(shared).append(prefix, unsafe.Pointer(&key)), from) {
			var found K
			if m.layout.read(rawKey[skip:], unsafe.Pointer(&found)); !yield(found, rawValue) {
				return
			}
		}
	}
}

// scan seeks afresh for each entry, so that the loop may change the state. It takes over from.
func (v *View) scan(prefix, from []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for {
			key, value, found := v.reader.Seek(prefix, from)
			v.spendOnRead(len(value))
			if !found {
				return
			}
			from = append(append(from[:0], key...), 0)
			if !yield(key, value) {
				return
			}
		}
	}
}

// A Cell is one typed value in the state.
type Cell[V any] struct{ entries Map[struct{}, V] }

// NewCell declares a cell. Its name must be unique among the application's cells and maps.
func NewCell[V any](name string) Cell[V] {
	entries := NewFormerMap[struct{}, V](name)
	entries.place = declareCollection(name)
	return Cell[V]{entries}
}

// Get returns the value, which is the zero value until it is set.
func (c Cell[V]) Get(s State) V {
	value, _ := c.entries.Get(s, struct{}{})
	return value
}

// Set stores the value.
func (c Cell[V]) Set(ctx *Context, value V) { c.entries.Set(ctx, struct{}{}, value) }
