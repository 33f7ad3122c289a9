package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/client"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
	"harbor/internal/genesis/firststate"
	"harbor/internal/host/console"
	"harbor/internal/host/home"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/snapshot"
)

func withScratchFile(use func(path string) error) error {
	folder, err := os.MkdirTemp("", "harbor-")
	if err != nil {
		return err
	}
	return errors.Join(use(filepath.Join(folder, "state")), os.RemoveAll(folder))
}

// An export is the file that `consumer export` wrote.
type export struct {
	File       string     `json:"file"`
	FirstState chain.Hash `json:"first_state"`
	// Final means that the ledger is retired, so it takes no more transactions. Nothing certifies which
	// block was its last, and the file's height is what binds a successor.
	Final bool `json:"final"`
	reading
}

func (p *program) exportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export NAME",
		Short: "Save a consumer's last certified state, to launch a successor from",
		Long: `Save a consumer's newest balances and application data, verified against its certified header,
as a file for harbor consumer launch --state. Wait until the ledger is retired, and takes no more transactions.
A successor has what was saved up to the height that is printed, and takes over the ledger's currency,
its holdings of other currencies and its transfers in flight.`,
		Example: "  harbor consumer export quill --out quill.state",
		Args:    console.Arguments("NAME"),
	}
	out := command.Flags().String("out", "", "the `file` to write (default NAME.state)")
	command.RunE = func(command *cobra.Command, args []string) error {
		ctx, name := command.Context(), args[0]
		e := export{File: cmp.Or(*out, name+".state")}
		if name == chain.ProviderName {
			return errNotConsumer
		}
		// The state comes from the consumer alone, which may outlive the provider's nodes.
		brief, cancel := context.WithTimeout(ctx, statusWithin)
		defer cancel()
		record, _ := p.ledgerRecord(brief, name)
		e.Final = record.State == provider.StateRetired
		ledger, err := p.ledger(ctx, name)
		if err != nil {
			return err
		}
		if err := withScratchFile(func(path string) error { return e.write(ctx, ledger, path) }); err != nil {
			return err
		}
		return p.Print(e, func(w io.Writer) {
			fmt.Fprintf(w, "Wrote the state of %s at height %d to %s.\n", name, e.Height, console.Text(e.File))
			if !e.Final {
				fmt.Fprintf(w, "%s is not known to be retired, so later blocks may change what it holds.\n", name)
			}
		})
	}
	return command
}

func (e *export) write(ctx context.Context, ledger *client.Ledger, scratch string) error {
	header, err := ledger.Export(ctx, scratch)
	if err != nil {
		return err
	}
	e.reading = reading{ledger.Name(), header.Header.Height, header.Header.Time}
	whole, err := disk.Read(scratch, snapshot.Load)
	if err != nil {
		return err
	}
	successor, err := firststate.Build(nil, firststate.Export(whole.Pin(), header.Header.Ledger))
	if err != nil {
		return err
	}
	version := successor.Pin()
	defer version.Release()
	e.FirstState = version.Root()
	// The note names the ledger. Another's export may be all that is left of that one.
	note := codec.Encode(&header.Header.Domain)
	var file bytes.Buffer
	if err := snapshot.Write(&file, version, note); err != nil {
		return err
	}
	err = disk.CheckOutput(e.File, "an export of this ledger", func(old *io.SectionReader) bool {
		opened, err := snapshot.Open(old, old.Size())
		return err == nil && bytes.Equal(opened.Note(), note)
	})
	if err != nil {
		return err
	}
	return home.WriteFile(e.File, file.Bytes())
}
