// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
package knownbug

import (
	"fmt"
	"runtime"
	"strings"

	"github.com/stretchr/testify/require"
)

// A Test is the part of *testing.T that Expect uses.
type Test interface {
	Helper()
	Fatalf(format string, args ...any)
	Skipf(format string, args ...any)
}

// Expect ends a test with the assertions that the named bug breaks. The test is skipped while they
// fail, and fails once they hold, so that a fix also takes the bug off docs/known-issues.md.
//
// The set-up belongs before the call, where a failure still counts as one.
func Expect(t Test, bug string, promise func(require.TestingT)) {
	t.Helper()
	var broken failures
	done := make(chan struct{})
	go func() {
		defer close(done)
		promise(&broken)
	}()
	<-done
	if len(broken) == 0 {
		t.Fatalf("the known bug %s no longer shows: make this a plain test, and take it off docs/known-issues.md", bug)
		return
	}
	t.Skipf("expected to fail, see journal/bugs/%s.md: %s", bug, strings.Join(broken, "\n"))
}

type failures []string

func (f *failures) Errorf(format string, args ...any) { *f = append(*f, fmt.Sprintf(format, args...)) }

func (*failures) FailNow() { runtime.Goexit() }
