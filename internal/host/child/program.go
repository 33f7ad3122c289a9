package child

import (
	"os"
	"os/exec"
	"path/filepath"
)

// OwnProgram returns the path by which this process was started. Unlike os.Executable it follows no
// symbolic link, so it leads to the new program once an operator has repointed one.
func OwnProgram() (string, error) {
	running, err := os.Executable()
	if err != nil {
		return "", err
	}
	// A parent can put anything in the first argument, so it counts only if it leads to what is running.
	if named, err := exec.LookPath(os.Args[0]); err == nil && sameFile(named, running) {
		return filepath.Abs(named)
	}
	return running, nil
}

func sameFile(a, b string) bool {
	first, errFirst := os.Stat(a)
	second, errSecond := os.Stat(b)
	return errFirst == nil && errSecond == nil && os.SameFile(first, second)
}
