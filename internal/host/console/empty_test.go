package console

import (
	"bytes"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestOnlyFreeTextAndGlobalFlagsMayBeEmpty(t *testing.T) {
	for flag, refused := range map[string]bool{"--after": true, "--remove": true, "--ledger": true, "--node": false, "--memo": false} {
		var ran bool
		var failure bytes.Buffer
		root := &cobra.Command{Use: "pay", RunE: func(*cobra.Command, []string) error { ran = true; return nil }}
		root.Flags().String("after", "", "the `id` before")
		root.Flags().StringSlice("remove", nil, "a `key`")
		root.Flags().StringArray("ledger", nil, "a `name`")
		root.Flags().String("memo", "", "public `text`")
		(&Console{Out: new(bytes.Buffer), Err: &failure}).Run(t.Context(), root, []string{"--home", t.TempDir(), flag, ""})
		require.Equal(t, refused, !ran, flag)
		require.Equal(t, refused, bytes.Contains(failure.Bytes(), []byte(flag+" is empty")), failure.String())
	}
}
