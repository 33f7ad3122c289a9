// Package home is the folder that --home names: a network's profile, the user's keys, and the
// places where a devnet or a validator keeps its files.
package home

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"

	"harbor/internal/storage/disk"
)

// Variable is the environment variable that names the home when no flag does.
const Variable = "HARBOR_HOME"

// A Home is an absolute path. The folder is made when something is first written to it.
type Home string

// Find returns the home at path, or else the one that HARBOR_HOME names, or else ~/.harbor.
func Find(path string) (Home, error) {
	if path == "" {
		path = os.Getenv(Variable)
	}
	if path == "" {
		user, err := os.UserHomeDir()
		if err != nil {
			return "", fmt.Errorf("there is no default home (%w); pass --home DIR", err)
		}
		path = filepath.Join(user, ".harbor")
	}
	path, err := Expand(path)
	if err != nil {
		return "", err
	}
	if info, err := os.Stat(path); err == nil && !info.IsDir() {
		return "", fmt.Errorf("the home %s is a file; pass a folder to --home", path)
	}
	if path, err = filepath.Abs(path); err != nil {
		return "", err
	}
	return Home(path), Home(path).checkUser(os.Geteuid())
}

// Expand reads a leading ~ as a shell does. A shell leaves it alone in --home=~/x and between quotes.
func Expand(path string) (string, error) {
	if !strings.HasPrefix(path, "~") {
		return path, nil
	}
	if path != "~" && !strings.HasPrefix(path, "~/") {
		return "", fmt.Errorf("only ~/ is understood at the start of %q; write the path in full, or put ./ before it", path)
	}
	user, err := os.UserHomeDir()
	if err != nil {
		return "", fmt.Errorf("the ~ of %q stands for nothing (%w); write the path in full", path, err)
	}
	return filepath.Join(user, path[1:]), nil
}

// Path returns the path of something in the home.
func (h Home) Path(parts ...string) string {
	return filepath.Join(append([]string{string(h)}, parts...)...)
}

// ReadJSON reads a JSON file. For a file that is absent, the error is fs.ErrNotExist.
func ReadJSON[T any](path string) (*T, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	value := new(T)
	if err := json.Unmarshal(data, value); err != nil {
		return nil, fmt.Errorf("%s cannot be read: %w", path, err)
	}
	return value, nil
}

// maxOutputBytes is more than any output in JSON has, the largest being a network's founding file.
const maxOutputBytes = 512 << 20

// CheckOutput is disk.CheckOutput for a T in JSON.
func CheckOutput[T any](path, what string, isEarlier func(*T) bool) error {
	return disk.CheckOutput(path, what, func(file *io.SectionReader) bool {
		value, decoder := new(T), json.NewDecoder(io.LimitReader(file, maxOutputBytes))
		return decoder.Decode(value) == nil && !decoder.More() && isEarlier(value)
	})
}

// WriteJSON replaces a file with a value in JSON, as WriteFile does.
func WriteJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return WriteFile(path, append(data, '\n'))
}

// WriteFile replaces a file so that a reader, or a crash, finds either all of the old content or
// all of the new. It makes the folders above, for their owner alone.
func WriteFile(path string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	if err := renameio.WriteFile(path, data, 0o644, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	return disk.SyncDir(filepath.Dir(path))
}
