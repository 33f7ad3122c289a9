package cli

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/internal/host/console"
	"harbor/internal/host/home"
)

// A keyEntry is all that the key commands print, none of it secret.
type keyEntry struct {
	Name      string          `json:"name"`
	Address   chain.Address   `json:"address"`
	PublicKey chain.PublicKey `json:"public_key"`
	File      string          `json:"file"`
}

func (p *program) keysCommand() *cobra.Command {
	return console.Group("keys", "Keep the keys of your accounts",
		&cobra.Command{
			Use:     "new NAME",
			Short:   "Make a key",
			Example: "  harbor keys new dave",
			Args:    console.Arguments("NAME"),
			RunE:    func(_ *cobra.Command, args []string) error { return p.addKey(args[0], chain.NewPrivateKey()) },
		},
		&cobra.Command{
			Use:     "list",
			Short:   "List the keys in this home",
			Example: "  harbor keys list",
			RunE:    func(*cobra.Command, []string) error { return p.listKeys() },
		},
		&cobra.Command{
			Use:     "show NAME",
			Short:   "Show a key's address, and the file to back up",
			Example: "  harbor keys show alice",
			Args:    console.Arguments("NAME"),
			RunE:    func(_ *cobra.Command, args []string) error { return p.showKey(args[0]) },
		},
		&cobra.Command{
			Use:   "import NAME [FILE]",
			Short: "Add a key from a file, or from standard input",
			Long: `Add a key from a file, or from standard input if FILE is - or left out.
A key file holds an Ed25519 seed as 64 hexadecimal digits.`,
			Example: "  harbor keys import dave /backup/dave.key",
			Args:    cobra.RangeArgs(1, 2),
			RunE:    func(_ *cobra.Command, args []string) error { return p.importKey(args[0], append(args, "-")[1]) },
		},
	)
}

func (p *program) keyEntry(name string) (keyEntry, error) {
	key, err := p.Home.Key(name)
	if err != nil {
		return keyEntry{}, err
	}
	return keyEntry{name, key.Address(), key.Public(), p.Home.KeyPath(name)}, nil
}

func (p *program) addKey(name string, key chain.PrivateKey) error {
	if err := p.Home.AddKey(name, key); err != nil {
		return err
	}
	return p.showKey(name)
}

func (p *program) showKey(name string) error {
	entry, err := p.keyEntry(name)
	if err != nil {
		return err
	}
	return p.Print(entry, func(w io.Writer) {
		console.Row(w, "Name", entry.Name)
		console.Row(w, "Address", entry.Address)
		console.Row(w, "Public key", entry.PublicKey)
		console.Row(w, "File", entry.File)
	})
}

func (p *program) listKeys() error {
	names, err := p.Home.KeyNames()
	if err != nil {
		return err
	}
	entries := make([]keyEntry, len(names))
	for i, name := range names {
		if entries[i], err = p.keyEntry(name); err != nil {
			return err
		}
	}
	return p.Print(map[string]any{"keys": entries}, func(w io.Writer) {
		if len(entries) == 0 {
			fmt.Fprintf(w, "There are no keys in %s. Make one with `harbor keys new NAME`.\n", p.Home)
			return
		}
		console.Row(w, "NAME", "ADDRESS")
		for _, entry := range entries {
			console.Row(w, entry.Name, entry.Address)
		}
	})
}

// maxKeyFileBytes leaves room for white space around a key.
const maxKeyFileBytes = 1 << 10

func (p *program) importKey(name, path string) error {
	source := io.NopCloser(p.In)
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			// The path is left out, since it may be a key that was typed in the wrong place.
			return fmt.Errorf("the key's file cannot be opened (%w); pass its path, or pipe the key in", errors.Unwrap(err))
		}
		source = file
	}
	text, err := io.ReadAll(io.LimitReader(source, maxKeyFileBytes))
	if err = errors.Join(err, source.Close()); err != nil {
		return err
	}
	key, err := home.ParseKey(text)
	if err != nil {
		return fmt.Errorf("%w; pass the file that `harbor keys show` names", err)
	}
	return p.addKey(name, key)
}
