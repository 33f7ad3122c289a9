package console_test

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"harbor/internal/host/console"
)

func run(t *testing.T, line string) (code int, out, failure string) {
	var stdout, stderr strings.Builder
	c := &console.Console{Out: &stdout, Err: &stderr}
	show := &cobra.Command{Use: "show NAME", Args: console.Arguments("NAME"), RunE: func(_ *cobra.Command, args []string) error {
		c.Progress("looking")
		return c.Print(map[string]string{"name": args[0]}, func(w io.Writer) { fmt.Fprintln(w, args[0]) })
	}}
	fail := &cobra.Command{Use: "fail", RunE: func(*cobra.Command, []string) error {
		return errors.Join(errors.New("first"), errors.New("second\x1b[2J"))
	}}
	fail.Flags().Int("times", 0, "")
	console.Require(fail, "times")
	root := &cobra.Command{Use: "tool"}
	root.AddCommand(console.Group("thing", "", show, fail))
	code = c.Run(t.Context(), root, append(strings.Fields(line), "--home", t.TempDir()))
	return code, stdout.String(), stderr.String()
}

func TestEveryFailureIsOneLineWithItsCause(t *testing.T) {
	for line, want := range map[string]string{
		"bogus":                  `unknown command "bogus"; see ` + "`tool --help`",
		"thing shw --name x":     "did you mean show?",
		"thing --json":           "a command is missing",
		"thing show":             "NAME is missing",
		"thing show a b":         `unexpected argument "b"`,
		"thing show a --colour":  "unknown flag: --colour; see `tool thing show --help`",
		"thing fail":             `"times" not set`,
		"thing fail --times few": `"few"`,
		"thing fail --times 1":   `first; second\x1b[2J`,
		"completion teletype":    `unknown command "teletype"`,
	} {
		code, out, failure := run(t, line)
		require.NotZero(t, code, line)
		require.Empty(t, out, line)
		require.Contains(t, failure, want, line)
		require.Equal(t, 1, strings.Count(failure, "\n"), line)
	}
}

func TestAStrayArgumentThatMayBeAKeyIsNotRepeated(t *testing.T) {
	key := strings.Repeat("9f", 32)
	for _, start := range []string{"", "thing ", "thing show a ", "thing fail --times 1 "} {
		code, out, failure := run(t, start+key)
		require.NotZero(t, code, start)
		require.NotContains(t, out+failure, key[:8], start)
	}
}

func TestJSONIsOneObjectAndNothingElse(t *testing.T) {
	code, out, failure := run(t, "thing show a<b --json")
	require.Zero(t, code)
	require.Equal(t, `{"name":"a<b"}`+"\n", out)
	require.Empty(t, failure)
}

func TestTextCannotSteerTheTerminal(t *testing.T) {
	_, out, _ := run(t, "thing show é\x1b[31m\u202e")
	require.Equal(t, `é\x1b[31m\u202e`+"\n", out)

	var row strings.Builder
	console.Row(&row, "a\tb\nc", 7)
	require.Equal(t, `a\tb\nc`+"\t7\n", row.String())
}

func TestAmountsHaveTheirThousandsApart(t *testing.T) {
	for amount, want := range map[uint64]string{0: "0", 999: "999", 1000: "1,000", 123456789: "123,456,789"} {
		require.Equal(t, want, console.Amount(amount))
	}
}
