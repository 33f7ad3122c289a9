package witness

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A second opinion is worth nothing if it calls the code that it judges.
func TestTheWitnessSharesOnlyFormatsWithTheProduct(t *testing.T) {
	// What chain imports is left out, since its faster signatures and hashes lie in packages of their own.
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{join .Imports " "}}`, "./...").Output()
	require.NoError(t, err)
	var shared []string
	for path := range strings.FieldsSeq(string(output)) {
		if strings.HasPrefix(path, "harbor/") && !strings.HasPrefix(path, "harbor/internal/lab/witness") {
			shared = append(shared, path)
		}
	}
	slices.Sort(shared)
	require.Equal(t, []string{"harbor/chain", "harbor/codec"}, slices.Compact(shared))
}
