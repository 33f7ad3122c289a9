package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// inspectEngine visits the source of the engine and of its parts, without their tests.
func inspectEngine(t *testing.T, visit func(packageName string, node ast.Node)) {
	for _, pattern := range []string{"internal/engine/*.go", "internal/engine/*/*.go"} {
		names, err := filepath.Glob(filepath.Join(root, pattern))
		require.NoError(t, err)
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
			file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.SkipObjectResolution)
			require.NoError(t, err)
			for node := range ast.Preorder(file) {
				visit(file.Name.Name, node)
			}
		}
	}
}

func TestNoTypeOfTheEngineHasSixtyMethods(t *testing.T) {
	methods := map[string]int{}
	inspectEngine(t, func(packageName string, node ast.Node) {
		if function, is := node.(*ast.FuncDecl); is && function.Recv != nil {
			methods[packageName+"."+strings.TrimPrefix(types.ExprString(function.Recv.List[0].Type), "*")]++
		}
	})
	require.Positive(t, methods["engine.Engine"])
	for name, count := range methods {
		assert.Less(t, count, 60, "%s has too many jobs; give one of them a package of its own", name)
	}
}

func TestTheEngineHasOneOutboxAndOneTimer(t *testing.T) {
	var encoders, timers []string
	inspectEngine(t, func(packageName string, node ast.Node) {
		switch selector, is := node.(*ast.SelectorExpr); {
		case !is:
		case types.ExprString(selector) == "wire.Encode":
			encoders = append(encoders, packageName)
		case selector.Sel.Name == "WakeAt":
			timers = append(timers, packageName)
		}
	})
	require.Equal(t, []string{"outbox"}, encoders)
	require.Equal(t, []string{"engine"}, timers)
}
