package app

import (
	"strings"
	"unsafe"

	"harbor/app/schema"
	"harbor/chain"
)

// A chain.Operation has no room for the form of its arguments, since stored blocks fix its fields. So each operation
// of a built-in application has its own copy of its kind, and is known by where that copy is. No block depends on this.

const builtInPackages = "harbor/apps/"

type builtIn struct {
	application string
	operation   AnyOperation
}

// builtIns changes only while the packages of those applications are initialized.
var builtIns = map[*byte]builtIn{}

func (o *Operation[T]) noteIfBuiltIn() {
	if application, is := strings.CutPrefix(o.scope, builtInPackages); is && !o.isLocal {
		o.kind = strings.Clone(o.kind)
		builtIns[unsafe.StringData(o.kind)] = builtIn{application, o}
	}
}

// BuiltInForm is for package client. If an operation came from the With of a built-in application's, it returns
// the name of that application, and the form in which the arguments were written.
func BuiltInForm(operation chain.Operation) (application string, form func() schema.Operation) {
	if found, is := builtIns[unsafe.StringData(operation.Kind)]; is {
		return found.application, found.operation.Describe
	}
	return "", nil
}
