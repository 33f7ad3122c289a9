package home

import (
	"os"

	"harbor/internal/storage/disk"
)

// ProvideTemporaryFolder has this process use a folder in the home if the system's cannot be written, as in a container
// with a read-only root. If neither can, only a command that needs one fails, and says why.
func (h Home) ProvideTemporaryFolder() {
	if trial, err := disk.Nameless(""); err == nil {
		_ = trial.Close() // It is empty, and has no name.
	} else if own := h.Path("tmp"); os.MkdirAll(own, 0o700) == nil {
		_ = os.Setenv("TMPDIR", own) // Any path that could be made is a valid value.
	}
}
