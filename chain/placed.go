package chain

import "slices"

// IsPlacedAs reports whether two sets have the same names at the same addresses.
func (s *Set) IsPlacedAs(other *Set) bool {
	return slices.EqualFunc(s.Members(), other.Members(), func(a, b Validator) bool { return a.Name == b.Name && a.Address == b.Address })
}
