package witness

import (
	"os/exec"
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
	// The last four are chain's own signatures and hashes. Only the vector build has the field.
	require.Subset(t, []string{
		"harbor/chain", "harbor/codec", "harbor/internal/lanes", "harbor/internal/lanes/edwards", "harbor/internal/lanes/field", "harbor/internal/shorthash",
	}, shared)
}
