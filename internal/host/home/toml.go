package home

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// A Config is the content of a file that an operator edits.
type Config interface{ Check() error }

// ReadTOML reads a file over a configuration's defaults, and checks it. For a file that is absent, the error is fs.ErrNotExist.
func ReadTOML(path string, config Config) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := ParseTOML(text, config); err != nil {
		return fmt.Errorf("%s: %w; correct the file", path, err)
	}
	return nil
}

// ParseTOML is ReadTOML for a text.
func ParseTOML(text []byte, config Config) error {
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(config)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		return fmt.Errorf("there is no setting %q", strings.Join(unknown.Errors[0].Key(), "."))
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := malformed.Position()
		return fmt.Errorf("line %d: %w", line, err)
	}
	if err != nil {
		return err
	}
	return config.Check()
}

// WriteTOML checks a configuration, and replaces a file with it.
func WriteTOML(path string, config Config) error {
	if err := config.Check(); err != nil {
		return err
	}
	text, err := toml.Marshal(config)
	if err != nil {
		return err
	}
	return WriteFile(path, text)
}
