package knownbug

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type ending struct{ how string }

func (*ending) Helper()                 {}
func (e *ending) Fatalf(string, ...any) { e.how = "failed" }
func (e *ending) Skipf(string, ...any)  { e.how = "skipped" }

func TestAnExpectedFailureFailsOnlyOnceItsBugIsGone(t *testing.T) {
	for sum, how := range map[int]string{4: "failed", 5: "skipped"} {
		var test ending
		Expect(&test, "sums", func(t require.TestingT) { require.Equal(t, 4, sum) })
		require.Equal(t, how, test.how)
	}
}
