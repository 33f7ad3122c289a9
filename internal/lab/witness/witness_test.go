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
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "./...").Output()
	require.NoError(t, err)
	var shared []string
	for path := range strings.FieldsSeq(string(output)) {
		if strings.HasPrefix(path, "harbor/") && !strings.HasPrefix(path, "harbor/internal/lab/witness") {
			shared = append(shared, path)
		}
	}
	// Only the vector build has the field.
	shared = slices.DeleteFunc(shared, func(path string) bool { return strings.HasSuffix(path, "/field") })
	// The last four are chain's own signatures and hashes.
	require.ElementsMatch(t, []string{
		"harbor/chain", "harbor/codec", "harbor/internal/lanes", "harbor/internal/lanes/edwards",
		"harbor/internal/lanes/avx2/edwards", "harbor/internal/shorthash",
	}, shared)
}
