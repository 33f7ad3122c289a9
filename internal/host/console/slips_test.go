package console

import (
	"bytes"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestAFlagNeitherSwallowsAnotherNorDropsAValue(t *testing.T) {
	for line, refusal := range map[string]string{
		"--memo --sign-only":           "--memo has no value before --sign-only",
		"--memo --to=bob":              "--memo has no value before --to=bob",
		"--memo --json":                "--memo has no value before --json",
		"--fund --sign-only":           "--fund has no value before --sign-only",
		"--to bob --to=carol":          "--to is given twice",
		"--memo=--sign-only":           "",
		"--memo --thanks --sign-only":  "",
		"--memo sign-only":             "",
		"--to bob --to bob":            "",
		"--fund a=1 --fund b=2":        "",
		"--node here --node elsewhere": "",
	} {
		var ran bool
		var failure bytes.Buffer
		root, pay := &cobra.Command{Use: "harbor"}, &cobra.Command{Use: "pay", RunE: func(*cobra.Command, []string) error { ran = true; return nil }}
		root.AddCommand(pay)
		pay.Flags().String("to", "", "the `account`")
		pay.Flags().String("memo", "", "public `text`")
		pay.Flags().StringArray("fund", nil, "a `grant`")
		pay.Flags().Bool("sign-only", false, "send nothing")
		(&Console{Out: new(bytes.Buffer), Err: &failure}).Run(t.Context(), root, append([]string{"--home", t.TempDir(), "pay"}, strings.Fields(line)...))
		require.Equal(t, refusal == "", ran, line)
		require.Contains(t, failure.String(), refusal, line)
	}
}
