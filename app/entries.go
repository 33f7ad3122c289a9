package app

import "slices"

// These are for programs that run an application without its Go types. A key is that of a collection's entry,
// without the namespace, so they reach no more than a Map does, and at the same price.

func (v *View) inNamespace(key []byte) []byte {
	return append(append(v.scratch[:0], v.namespace...), key...)
}

// BankOf returns a view of the bank's entries, on the same budget.
func BankOf(v *View) *View { return v.bank() }

// GetEntry is Map.Get in bytes.
func GetEntry(v *View, key []byte) (value []byte, found bool) { return v.get(v.inNamespace(key)) }

// SeekEntry returns the first entry whose key starts with prefix and is not before from.
func SeekEntry(v *View, prefix, from []byte) (key, value []byte, found bool) {
	namespace := []byte(v.namespace)
	for key, value := range v.scan(slices.Concat(namespace, prefix), slices.Concat(namespace, from)) {
		return key[len(namespace):], value, true
	}
	return nil, nil, false
}

// SetEntry is Map.Set in bytes.
func SetEntry(c *Context, key, value []byte) {
	if value == nil {
		value = []byte{}
	}
	c.write(c.inNamespace(key), value)
}

// DeleteEntry is Map.Delete in bytes.
func DeleteEntry(c *Context, key []byte) { c.write(c.inNamespace(key), nil) }

// HintEntry is Map.Hint in bytes.
func HintEntry(h *Hints, key []byte) { h.add(h.inNamespace(key)) }

// WorkLeft returns how much of its budget a view still has.
func WorkLeft(v *View) uint64 { return v.meter.left }
