package cli

import (
	"cmp"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/internal/host/console"
	"harbor/internal/sandbox"
	"harbor/internal/sandbox/toolchain"
	"harbor/internal/sandbox/vm"
)

type builtModule struct {
	File        string     `json:"file"`
	Application string     `json:"application"`
	Version     uint32     `json:"version"`
	Bytes       int        `json:"bytes"`
	SHA256      chain.Hash `json:"sha256"`
}

func (p *program) appBuildCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "build FOLDER",
		Short: "Build an application as a WebAssembly module",
		Long: "Build the Go program in FOLDER as a WebAssembly module, and check that Harbor's sandbox accepts it.\n" +
			"The same source, Harbor and version of Go give the same bytes on any machine.",
		Example: "  harbor app build -o game.wasm .",
		Args:    console.Arguments("FOLDER"),
	}
	out := command.Flags().StringP("out", "o", "", "the `file` to write (default the application's name, with .wasm)")
	command.RunE = func(command *cobra.Command, args []string) error {
		code, err := toolchain.Build(command.Context(), args[0])
		if err != nil {
			return err
		}
		module, err := sandbox.Load(code, sandbox.Options{Options: vm.Options{Interpret: true}})
		if err != nil {
			return err
		}
		a := module.Application
		built := builtModule{cmp.Or(*out, a.Name+".wasm"), a.Name, a.Version, len(code), module.Hash}
		if err := cmp.Or(module.Close(), renameio.WriteFile(built.File, code, 0o644)); err != nil {
			return err
		}
		return p.Printf(built, "Built version %d of %s as %s: %.1f MB, SHA-256 %v", a.Version, a.Name, built.File, float64(len(code))/1e6, built.SHA256)
	}
	return command
}
