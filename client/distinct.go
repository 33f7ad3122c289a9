package client

import (
	"strings"

	"harbor/app/schema"
)

// CheckDistinctFields refuses JSON in which an object has a name twice, in any capitals. Readers differ in
// which of the two they take, so one could show what another has not checked.
func CheckDistinctFields(text []byte) error {
	// Going both ways also folds letters such as the long s, as package json does.
	return schema.CheckDistinct(text, func(name string) string { return strings.ToLower(strings.ToUpper(name)) })
}
