package schema

import (
	"slices"
	"strings"
)

// ReadsLike reports whether two types take the same bytes for the same fields. The encoding has no names, so
// struct{ Item, Price uint64 } would otherwise pass for struct{ Price, Item uint64 }.
//
// Limits may differ, and either type may end in added fields that the other lacks. Bytes that fit only one of the
// two are then refused by the other, and not misread.
func (t Type) ReadsLike(other Type) bool {
	if t.Kind != other.Kind || t.Length != other.Length || t.Custom != other.Custom || (t.Element == nil) != (other.Element == nil) {
		return false
	}
	if t.Element != nil && !t.Element.ReadsLike(*other.Element) {
		return false
	}
	shared := min(len(t.Fields), len(other.Fields))
	isRequired := func(f Field) bool { return !f.Added }
	isSame := func(a, b Field) bool { return strings.EqualFold(a.Name, b.Name) && a.Type.ReadsLike(b.Type) }
	return slices.EqualFunc(t.Fields[:shared], other.Fields[:shared], isSame) &&
		!slices.ContainsFunc(slices.Concat(t.Fields[shared:], other.Fields[shared:]), isRequired)
}
