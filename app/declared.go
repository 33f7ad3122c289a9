package app

import (
	"errors"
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
	// handlers counts how often each operation or query was declared.
	handlers map[home]int
}{collections: map[string][]declaration{}, homes: map[string]bool{}, handlers: map[home]int{}}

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

// declareHandler notes an operation or a query that is being declared.
func declareHandler(name string) home {
	h := home{declaredBy(1), name}
	declared.Lock()
	defer declared.Unlock()
	declared.homes[h.scope] = true
	declared.handlers[h]++
	return h
}

func declareCollection(name string) (place string) {
	d := declaredBy(1)
	declared.Lock()
	defer declared.Unlock()
	// Tests build applications side by side, where repeats cannot be counted against those of the handlers.
	if !d.isLocal || !slices.Contains(declared.collections[name], d) {
		declared.collections[name] = append(declared.collections[name], d)
	}
	return d.place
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
	return isBuilders(d.scope) && slices.ContainsFunc(scopes, isBuilders)
}

// checkCollections refuses two collections with one name, each of which would read the other's entries.
func (a *Application) checkCollections() error {
	declared.Lock()
	defer declared.Unlock()
	scopes := a.scopes()
	// A function that builds the application again repeats its collections, but also its handlers, which
	// one application cannot have twice.
	builds := 1
	for _, h := range slices.Concat(homesOf(a.Operations), homesOf(a.Queries)) {
		builds = max(builds, declared.handlers[h])
	}
	for _, name := range slices.Sorted(maps.Keys(declared.collections)) {
		own := slices.DeleteFunc(slices.Clone(declared.collections[name]), func(d declaration) bool { return !d.isOf(scopes) })
		for i, d := range own {
			if d != own[0] || i == builds {
				return fmt.Errorf("application %s has two collections named %q, at %s and at %s; rename one", a.Name, name, own[0].place, d.place)
			}
		}
	}
	return nil
}

// CheckAlone is Check for a program that is to run the application's blocks. Check must guess whose a collection is, and a
// handler may use any that its program declares. So this refuses a name that the builder's packages declare twice.
func (a *Application) CheckAlone() error {
	if err := a.Check(); err != nil {
		return err
	}
	declared.Lock()
	defer declared.Unlock()
	if !slices.ContainsFunc(a.scopes(), isBuilders) {
		return nil
	}
	// One call may declare its name again only as often as a function has built some application.
	builds := 1
	for h, count := range declared.handlers {
		if !h.isLocal && isBuilders(h.scope) {
			builds = max(builds, count)
		}
	}
	var clashes []error
	for _, name := range slices.Sorted(maps.Keys(declared.collections)) {
		all := slices.DeleteFunc(slices.Clone(declared.collections[name]), func(d declaration) bool { return d.isLocal || !isBuilders(d.scope) })
		other := slices.IndexFunc(all, func(d declaration) bool { return d != all[0] })
		if other < 0 && len(all) > builds {
			other = builds
		}
		if other >= 0 {
			clashes = append(clashes, fmt.Errorf("this program has two collections named %q, at %s and at %s, and application %s might use both; "+
				"rename one, or build each application as a program of its own", name, all[0].place, all[other].place, a.Name))
		}
	}
	return errors.Join(clashes...)
}

// isBuilders reports whether a scope is outside Harbor's own code. Harbor's tests keep their builders' programs in testdata.
func isBuilders(scope string) bool {
	return !strings.HasPrefix(scope, "harbor/") || strings.Contains(scope, "/testdata/")
}

// scopes returns where the application's handlers and hooks are declared.
func (a *Application) scopes() (scopes []string) {
	for _, h := range slices.Concat(homesOf(a.Operations), homesOf(a.Queries)) {
		scopes = append(scopes, h.scope)
	}
	for _, hook := range []any{a.EveryBlock, a.OnArrival, a.OnReturn} {
		if function := runtime.FuncForPC(reflect.ValueOf(hook).Pointer()); function != nil {
			scopes = append(scopes, packageOf(function.Name()))
		}
	}
	return scopes
}

// A home is the declaration of an operation or a query.
type home struct {
	declaration
	handler string
}

func (h home) declaredAt() home { return h }

func homesOf[Handler any](handlers []Handler) (homes []home) {
	for _, handler := range handlers {
		if known, is := any(handler).(interface{ declaredAt() home }); is {
			homes = append(homes, known.declaredAt())
		}
	}
	return homes
}
