package app

import (
	"fmt"
	"maps"
	"path"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
)

// An Application lists its operations and queries but not its collections, and one program may hold
// several applications that use the same names. So this file works out whose a collection is from where it
// was declared. Only Application.Check reads that, and no block depends on it.

// A declaration is the call that made a collection, an operation or a query.
type declaration struct {
	call uintptr
	// scope is the caller's package. Off the main goroutine, as in a test, it is the calling function.
	scope   string
	isLocal bool
	place   string
}

var declared = struct {
	sync.Mutex
	// collections has the declarations of each name.
	collections map[string][]declaration
	// homes are the scopes that declare an operation or a query.
	homes map[string]bool
}{collections: map[string][]declaration{}, homes: map[string]bool{}}

// declaredBy describes the caller of the function that calls it, but for so many frames more.
func declaredBy(skip int) declaration {
	var calls [64]uintptr
	frames := runtime.CallersFrames(calls[:runtime.Callers(3+skip, calls[:])])
	caller, more := frames.Next()
	d := declaration{calls[0], caller.Function, true, fmt.Sprintf("%s:%d", caller.File, caller.Line)}
	for more && d.isLocal {
		var frame runtime.Frame
		if frame, more = frames.Next(); frame.Function == "runtime.main" {
			d.scope, d.isLocal = packageOf(caller.Function), false
		}
	}
	return d
}

func packageOf(function string) string {
	folder, rest := path.Split(function)
	name, _, _ := strings.Cut(rest, ".")
	return folder + name
}

// declareHandler returns the scope of an operation or a query that is being declared.
func declareHandler() string {
	scope := declaredBy(1).scope
	declared.Lock()
	defer declared.Unlock()
	declared.homes[scope] = true
	return scope
}

func declareCollection(name string) {
	d := declaredBy(1)
	declared.Lock()
	defer declared.Unlock()
	// A function that builds an application may run twice.
	if !slices.Contains(declared.collections[name], d) {
		declared.collections[name] = append(declared.collections[name], d)
	}
}

// isOf reports whether a collection belongs to the application that has handlers from some scopes. It goes
// with the handlers of its own package, or else of the nearest above it. A builder's package that has
// none above it could serve any of the builder's applications, and counts for each.
func (d declaration) isOf(scopes []string) bool {
	if d.isLocal {
		return slices.Contains(scopes, d.scope)
	}
	for scope := d.scope; scope != "."; scope = path.Dir(scope) {
		if declared.homes[scope] {
			return slices.Contains(scopes, scope)
		}
	}
	isBuilders := func(scope string) bool { return !strings.HasPrefix(scope, "harbor/") }
	return isBuilders(d.scope) && slices.ContainsFunc(scopes, isBuilders)
}

// checkCollections refuses two collections with one name, each of which would read the other's entries.
func (a *Application) checkCollections() error {
	var scopes []string
	for _, operation := range a.Operations {
		scopes = append(scopes, scopeOf(operation))
	}
	for _, query := range a.Queries {
		scopes = append(scopes, scopeOf(query))
	}
	for _, hook := range []any{a.EveryBlock, a.OnArrival, a.OnReturn} {
		if function := runtime.FuncForPC(reflect.ValueOf(hook).Pointer()); function != nil {
			scopes = append(scopes, packageOf(function.Name()))
		}
	}
	declared.Lock()
	defer declared.Unlock()
	for _, name := range slices.Sorted(maps.Keys(declared.collections)) {
		own := slices.DeleteFunc(slices.Clone(declared.collections[name]), func(d declaration) bool { return !d.isOf(scopes) })
		if len(own) > 1 {
			return fmt.Errorf("application %s has two collections named %q, at %s and at %s; rename one", a.Name, name, own[0].place, own[1].place)
		}
	}
	return nil
}

// A home is the scope in which an operation or a query was declared.
type home string

func (h home) scope() string { return string(h) }

func scopeOf(handler any) string {
	if known, is := handler.(interface{ scope() string }); is {
		return known.scope()
	}
	return ""
}
