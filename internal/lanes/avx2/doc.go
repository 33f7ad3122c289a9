// Package avx2 holds packages field and edwards once more, for four lanes where those have eight.
//
// Go has no way to compile one source for two types of vector: a generic function calls a vector's methods
// through a table. So the files that do not depend on the width are copied here with their tests, as gen_*.go.
// Change the originals, and run `go generate ./internal/lanes/...`. A test fails while a copy is stale.
package avx2

//go:generate go test -run Copies . -update
