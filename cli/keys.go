package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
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
	Encrypted bool            `json:"encrypted"`
}

func (p *program) keysCommand() *cobra.Command {
	return console.Group("keys", "Keep the keys of your accounts",
		&cobra.Command{
			Use:   "new NAME",
			Short: "Make a key",
			Long: `Make a key. It is encrypted if it is given a passphrase, in HARBOR_PASSPHRASE or at the prompt on a
terminal. Every command that signs with it then needs that passphrase, which cannot be recovered.`,
			Example: "  harbor keys new dave",
			Args:    console.Arguments("NAME"),
			RunE:    func(_ *cobra.Command, args []string) error { return p.addKey(args[0], chain.NewPrivateKey()) },
		},
		&cobra.Command{
			Use:   "encrypt NAME",
			Short: "Encrypt a key, or change its passphrase",
			Long: `Encrypt a key with the passphrase from HARBOR_PASSPHRASE or the terminal. If the key is encrypted
already, that one opens it, and the new one is asked for on the terminal. Backups stay as they were.`,
			Example: "  harbor keys encrypt dave",
			Args:    console.Arguments("NAME"),
			RunE:    func(_ *cobra.Command, args []string) error { return p.encryptKey(args[0]) },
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
A key file holds an Ed25519 seed as 64 hexadecimal digits, and is encrypted as by ` + "`harbor keys new`" + `.
A file that is encrypted already keeps its passphrase.`,
			Example: "  harbor keys import dave /backup/dave.key",
			Args:    cobra.RangeArgs(1, 2),
			RunE:    func(_ *cobra.Command, args []string) error { return p.importKey(args[0], append(args, "-")[1]) },
		},
	)
}

func (p *program) keyEntry(name string) (keyEntry, error) {
	file, err := p.Home.KeyFile(name)
	if err != nil {
		return keyEntry{}, err
	}
	return keyEntry{name, file.Public.Address(), file.Public, p.Home.KeyPath(name), file.Encrypted()}, nil
}

// storeKey asks for no passphrase that it could not use.
func (p *program) storeKey(name string, key chain.PrivateKey) error {
	if _, err := p.Home.KeyFile(name); !errors.Is(err, fs.ErrNotExist) {
		return p.Home.AddKey(name, key)
	}
	file, err := p.Seal(name, key)
	if err != nil {
		return err
	}
	return p.Home.AddKeyFile(name, file)
}

func (p *program) encryptKey(name string) error {
	old, err := p.Home.KeyFile(name)
	if err != nil {
		return err
	}
	key, err := p.Unlock(name, old)
	if err != nil {
		return err
	}
	passphrase := os.Getenv(home.PassphraseVariable)
	if passphrase == "" || old.Encrypted() {
		passphrase, err = p.ChoosePassphrase(fmt.Sprintf("New passphrase for %s: ", name))
	}
	switch {
	case errors.Is(err, console.ErrNoTerminal) && old.Encrypted():
		return fmt.Errorf("the key %q is encrypted already; to change its passphrase, run this on a terminal", name)
	case errors.Is(err, console.ErrNoTerminal), err == nil && passphrase == "":
		return fmt.Errorf("a passphrase is needed; put it in %s, or type it on a terminal", home.PassphraseVariable)
	case err != nil:
		return err
	}
	file, err := home.NewKeyFile(key, passphrase)
	if err == nil {
		err = p.Home.ReplaceKeyFile(name, file)
	}
	if err != nil {
		return err
	}
	return p.showKey(name)
}

func (p *program) addKey(name string, key chain.PrivateKey) error {
	if err := p.storeKey(name, key); err != nil {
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
		console.Row(w, "Encrypted", map[bool]string{true: "yes", false: "no"}[entry.Encrypted])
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
	text, err := io.ReadAll(io.LimitReader(source, home.MaxKeyFileBytes))
	if err = errors.Join(err, source.Close()); err != nil {
		return err
	}
	file, err := home.ParseKeyFile(text)
	if err != nil {
		return fmt.Errorf("%w; pass the file that `harbor keys show` names", err)
	}
	// Opening an encrypted file shows that it is whole, and that the address on it is the key's.
	key, err := p.Unlock(name, file)
	if err != nil {
		return err
	}
	if !file.Encrypted() {
		return p.addKey(name, key)
	}
	if err := p.Home.AddKeyFile(name, file); err != nil {
		return err
	}
	return p.showKey(name)
}
