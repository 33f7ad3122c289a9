package app

import (
	"bytes"
	"fmt"
	"iter"
	"reflect"

	"harbor/codec"
)

// A Map is a typed, ordered collection in the state.
//
// A key is an unsigned integer, a string, a byte array such as an address, or a struct of those.
// Entries are in the order of the key's fields. A value is anything that package codec encodes.
type Map[K, V any] struct{ prefix string }

// NewMap declares a collection. Its name must be unique within the application, and is part of
// every key, so a short one saves memory.
func NewMap[K, V any](name string) Map[K, V] {
	mustBeName(name)
	codec.Check[V]()
	var key K
	appendKey(nil, reflect.ValueOf(&key).Elem())
	return Map[K, V]{prefix: name + "/"}
}

func (m Map[K, V]) start(out []byte, v *View) []byte {
	return append(append(out, v.namespace...), m.prefix...)
}

func (m Map[K, V]) key(v *View, key *K) []byte {
	return appendKey(m.start(v.scratch[:0], v), reflect.ValueOf(key).Elem())
}

func (m Map[K, V]) decode(raw []byte) V {
	value, err := codec.Decode[V](raw)
	if err != nil {
		panic(fmt.Sprintf("a value in %q is not of the collection's type: %v", m.prefix, err))
	}
	return value
}

// Get returns the value at key, or the zero value and false.
func (m Map[K, V]) Get(s State, key K) (value V, found bool) {
	raw, found := s.view().get(m.key(s.view(), &key))
	if found {
		value = m.decode(raw)
	}
	return value, found
}

// Has reports whether key has a value.
func (m Map[K, V]) Has(s State, key K) bool {
	_, found := s.view().get(m.key(s.view(), &key))
	return found
}

// Set stores value at key. A value that could not be read back, because it is over a `max` tag or
// has a string that is not UTF-8, fails the transaction.
func (m Map[K, V]) Set(c *Context, key K, value V) {
	if err := codec.CheckBounds(&value); err != nil {
		panic(ErrInvalid.Because("a value for %q cannot be stored: %v", m.prefix, err))
	}
	c.run.value = codec.Append(c.run.value[:0], &value)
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
		v, fields := s.view(), reflect.ValueOf(&key).Elem()
		prefix := m.start(nil, v)
		skip, from := len(prefix), appendKey(bytes.Clone(prefix), fields)
		for i := range shared {
			prefix = appendKey(prefix, fields.Field(i))
		}
		for rawKey, rawValue := range v.scan(prefix, from) {
			var found K
			readKey(rawKey[skip:], reflect.ValueOf(&found).Elem())
			if !yield(found, m.decode(rawValue)) {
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
			v.spend(len(value))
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
func NewCell[V any](name string) Cell[V] { return Cell[V]{NewMap[struct{}, V](name)} }

// Get returns the value, which is the zero value until it is set.
func (c Cell[V]) Get(s State) V {
	value, _ := c.entries.Get(s, struct{}{})
	return value
}

// Set stores the value.
func (c Cell[V]) Set(ctx *Context, value V) { c.entries.Set(ctx, struct{}{}, value) }
