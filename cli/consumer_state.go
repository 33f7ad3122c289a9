package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/console"
	"harbor/internal/host/supervisor"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/snapshot"
	"harbor/internal/storage/state"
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
	// Final means that the provider has recorded this block as the ledger's last. The file's height is what binds a successor.
	Final bool `json:"final"`
	reading
	// network is known only of a file that has been read.
	network chain.Hash
	// isFirstState means that a Height of 0 is known, and not just missing from the file.
	isFirstState bool
}

func (p *program) exportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export NAME",
		Short: "Save a consumer's last certified state, to launch a successor from",
		Long: `Save a consumer's newest balances and application data, verified against its certified header,
as a file for harbor consumer launch --state. Wait until the ledger is retired, and takes no more transactions.
A successor has what was saved up to the height that is printed, and takes over the ledger's currency,
its holdings of other currencies and its transfers in flight. One node with the ledger's last block is enough.`,
		Example: "  harbor consumer export quill --out quill.state",
		Args:    console.Arguments("NAME"),
	}
	out := command.Flags().String("out", "", "the `file` to write (default NAME.state)")
	command.RunE = func(command *cobra.Command, args []string) error {
		ctx, name := command.Context(), args[0]
		ledger, err := p.ledger(ctx, name)
		if err != nil {
			return err
		}
		if ledger.Domain().Ledger == chain.ProviderID {
			return errNotConsumer
		}
		// The state comes from the consumer alone, which may outlive the provider's nodes.
		record, _ := p.ledgerRecord(ctx, byID(ledger.Domain().Ledger))
		retired := record.State == provider.StateRetired
		var own *supervisor.LastState
		config, err := supervisor.LoadConfig(p.Home)
		if err != nil {
			config = nil
		}
		var end *provider.End
		var unknown error
		if retired {
			end, unknown = p.awaitEnd(ctx, record.ID, p.closedBy(ctx, &record))
			// Other nodes may have what the validator's own cannot give.
			own, _ = ownLastState(ctx, p.Home, config, record.ID)
		}
		last, err := p.findLastState(ctx, ledger, &record, end, own)
		if err != nil {
			return err
		}
		e, successor := last.export, last.tree.Pin()
		defer successor.Release()
		e.File = cmp.Or(*out, ledger.Name()+".state")
		var reached uint64
		if e.Final = last.isAt(end); retired && end == nil {
			reached = leastEnd(ctx, ledger, &record, p.Home, config)
		}
		if err := writeExport(e.File, successor, exportNote{Domain: ledger.Domain(), Height: e.Height}); err != nil {
			return err
		}
		return p.Print(e, func(w io.Writer) {
			fmt.Fprintf(w, "Wrote the state of %s at height %d to %s.\n", e.Ledger, e.Height, console.Text(e.File))
			switch {
			case !retired:
				fmt.Fprintf(w, "%s is not known to be retired, so later blocks may change what it holds.\n", e.Ledger)
			case end != nil && !e.Final:
				fmt.Fprintf(w, "%s ended at block %d, so no successor can start from this state. Export it again once a validator that has that block is running.\n", e.Ledger, end.Height)
			case e.Height < reached:
				fmt.Fprintf(w, "%s is reported to have reached block %d, so validators will refuse this state. Export it again on the host of a validator that has its last block.\n", e.Ledger, reached)
			case unknown != nil:
				fmt.Fprintf(w, "Whether that block was its last is not known: %v.\n", unknown)
			case !e.Final:
				fmt.Fprintf(w, "Too few validators of %s have signed that no block followed. They can approve a successor once more have, or once they have voted with `harbor consumer end`.\n", e.Ledger)
			}
		})
	}
	return command
}

// An exportNote says what a file was exported from. Files of earlier releases have no Height.
type exportNote struct {
	chain.Domain
	Height uint64 `codec:"added"`
	// NoBlock tells a Height of 0 from none.
	NoBlock bool `codec:"added"`
}

func openExport(file io.ReaderAt, size int64) (chain.Hash, exportNote, error) {
	opened, err := snapshot.Open(file, size)
	if err != nil {
		return chain.Hash{}, exportNote{}, err
	}
	// A first state that was not exported has no note.
	note, _ := codec.Decode[exportNote](opened.Note())
	return opened.Root(), note, nil
}

// readExport returns the root and the height that a file gives.
func readExport(path string) (export, error) {
	return disk.Read(path, func(file io.ReaderAt, size int64) (export, error) {
		root, note, err := openExport(file, size)
		read := reading{LedgerID: note.Ledger, Height: note.Height}
		return export{File: path, FirstState: root, reading: read, network: note.Network, isFirstState: note.NoBlock}, err
	})
}

// writeExport replaces no export of another ledger, which may be all that is left of that one.
func writeExport(path string, first *state.Version, note exportNote) error {
	note.NoBlock = note.Height == 0
	err := disk.CheckOutput(path, "an export of this ledger", func(old *io.SectionReader) bool {
		_, oldNote, err := openExport(old, old.Size())
		return err == nil && oldNote.Domain == note.Domain
	})
	if err != nil {
		return err
	}
	return writeLargeFile(path, func(file io.Writer) error { return snapshot.Write(file, first, codec.Encode(&note)) })
}

// writeLargeFile is home.WriteFile for what need not fit in memory.
func writeLargeFile(path string, write func(io.Writer) error) (err error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := disk.Replace(path, 0o644)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Cleanup()) }()
	if err := write(file); err != nil {
		return err
	}
	return file.Keep()
}
