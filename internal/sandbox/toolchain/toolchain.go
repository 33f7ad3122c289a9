// Package toolchain builds a builder's program as a module.
//
// The same source, the same Harbor and the same version of Go give the same bytes, wherever each is kept. So anyone
// can check that a ledger runs the source that its builder shows.
package toolchain

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// settings replace whatever of the user's would change the bytes.
var settings = []string{
	"GOOS=wasip1", "GOARCH=wasm", "GOWASM=satconv,signext", "CGO_ENABLED=0", "GOEXPERIMENT=none", "GOFIPS140=off", "GOWORK=off",
	// The library of Ed25519 does not know WebAssembly, and must be told which arithmetic to use.
	"GOFLAGS=-mod=readonly -trimpath -buildvcs=false -pgo=off -tags=force32bit",
}

// Build compiles the main package in a folder.
func Build(ctx context.Context, folder string) (_ []byte, err error) {
	scratch, err := os.MkdirTemp("", "harbor-build-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratch)) }()
	cli, err := locate(ctx, folder)
	if err != nil {
		return nil, err
	}
	overlay, out := filepath.Join(scratch, "overlay.json"), filepath.Join(scratch, "module")
	if err := writeOverlay(overlay, cli); err != nil {
		return nil, err
	}
	// Go's record of the build would hold the path of the Harbor that was used.
	if _, err := run(ctx, folder, "build", "-overlay", overlay, "-ldflags=-w -buildid= -X runtime.modinfo=", "-o", out, "."); err != nil {
		return nil, err
	}
	return os.ReadFile(out)
}

// A listed package is what `go list` says of one.
type listed struct {
	Name, Dir string
	GoFiles   []string
	Module    struct{ Dir string }
	Error     struct{ Err string }
}

func locate(ctx context.Context, folder string) (cli listed, _ error) {
	text, err := run(ctx, folder, "list", "-e", "-find", "-json=Name,Dir,GoFiles,Module,Error", ".", "harbor/cli")
	if err != nil {
		return cli, err
	}
	var program listed
	packages := json.NewDecoder(bytes.NewReader(text))
	switch err := errors.Join(packages.Decode(&program), packages.Decode(&cli)); {
	case program.Error.Err != "":
		return cli, errors.New(program.Error.Err)
	case program.Name != "main":
		return cli, fmt.Errorf("%s holds package %s; name the folder whose main function calls cli.Main", folder, program.Name)
	case cli.Error.Err != "":
		return cli, fmt.Errorf("the program's go.mod must require harbor, and replace it with a checkout: %s", cli.Error.Err)
	default:
		return cli, err
	}
}

// writeOverlay hides all of package cli but its form for a module, which spares each command's file a build tag.
func writeOverlay(path string, cli listed) error {
	hidden := map[string]string{}
	for _, name := range cli.GoFiles {
		if !strings.HasSuffix(name, "_wasip1.go") {
			hidden[filepath.Join(cli.Dir, name)] = ""
		}
	}
	if len(hidden) == len(cli.GoFiles) {
		return fmt.Errorf("the Harbor in %s is too old to build modules", cli.Module.Dir)
	}
	text, err := json.Marshal(map[string]any{"Replace": hidden})
	return errors.Join(err, os.WriteFile(path, text, 0o600))
}

func run(ctx context.Context, folder string, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, "go", append([]string{"-C", folder}, arguments...)...)
	command.Env = slices.Concat(os.Environ(), settings)
	out, err := command.Output()
	if failed, is := errors.AsType[*exec.ExitError](err); is {
		return nil, fmt.Errorf("go %s failed: %s", arguments[0], bytes.TrimSpace(failed.Stderr))
	}
	if errors.Is(err, exec.ErrNotFound) {
		return nil, errors.New("building a module needs Go, and there is no `go` in PATH")
	}
	return out, err
}
