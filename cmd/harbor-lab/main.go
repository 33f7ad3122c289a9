// Command harbor-lab loads, breaks and audits a Harbor network. No misbehaviour is in harbor itself.
package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/internal/host/console"
	"harbor/internal/lab/netview"
	"harbor/internal/sleep"
)

// A lab is one run of the command. Each subcommand is built by one of its methods.
type lab struct{ *console.Console }

func main() {
	l := lab{console.Standard()}
	l.Main(l.root())
}

func (l lab) root() *cobra.Command {
	root := &cobra.Command{
		Use:   "harbor-lab",
		Short: "Load, break and audit a Harbor network",
		Example: `  harbor-lab load --rate 2000 --duration 60s --history run.history
  harbor-lab fault kill --validator v2
  harbor-lab audit --history run.history`,
	}
	root.AddCommand(l.loadCommand(), l.reportCommand(), l.faultCommand(), l.burstCommand(), l.auditCommand(), l.scenarioCommand(), l.simCommand(), l.witnessCommand(), l.layoutCommand(), l.usageCommand())
	root.AddCommand(l.readCommand(), l.traceCommand(), l.recordCommand(), l.profileCommand(), l.examCommand())
	return root
}

// network opens the home's network through some hosts, or through --node alone.
func (l lab) network(entries []string) (*netview.Network, error) {
	if l.Node != "" {
		entries = []string{l.Node}
	}
	return netview.Open(l.Home, entries...)
}

// harborProgram returns the value of --program, or else the path of the harbor beside this program.
func harborProgram(given string) (string, error) {
	if given != "" {
		return given, nil
	}
	own, err := os.Executable()
	return filepath.Join(filepath.Dir(own), "harbor"), err
}

func entryFlag(command *cobra.Command, entries *[]string) {
	command.Flags().StringSliceVar(entries, "entry", nil, "use only the nodes on these `hosts`, or at these URLs (default all)")
}

// seedFlag adds --seed, which is fresh unless given. It stays exact as a JSON number.
func seedFlag(command *cobra.Command, seed *uint64) {
	command.Flags().Uint64Var(seed, "seed", 0, "fixes every random choice (default a fresh one, which is printed)")
	*seed = rand.Uint64N(chain.MaxAmount)
}

// A moment is a flag that takes an RFC 3339 time, or Unix seconds as `date +%s` prints them.
type moment struct{ time.Time }

func (m *moment) Set(text string) (err error) {
	if seconds, err := strconv.ParseUint(text, 10, 36); err == nil {
		m.Time = time.Unix(int64(seconds), 0)
		return nil
	}
	if m.Time, err = time.Parse(time.RFC3339, text); err != nil {
		return fmt.Errorf("%.40q is neither an RFC 3339 time nor Unix seconds", text)
	}
	return nil
}

// await returns once the moment has come. A flag that was not given is long past.
func (m *moment) await(ctx context.Context) error {
	sleep.For(ctx, time.Until(m.Time))
	return ctx.Err()
}

func (m *moment) String() string {
	if m.IsZero() {
		return ""
	}
	return m.Format(time.RFC3339)
}

func (*moment) Type() string { return "time" }
