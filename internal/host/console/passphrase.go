package console

import (
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/term"

	"harbor/chain"
	"harbor/internal/host/home"
)

// Unlock opens a key file, with the passphrase from the environment or else from the terminal.
// Each key is opened once in a run.
func (c *Console) Unlock(name string, file home.KeyFile) (key chain.PrivateKey, err error) {
	if known, opened := c.unlocked.Load(file.Public); opened {
		return known.(chain.PrivateKey), nil
	}
	var passphrase string
	if file.Encrypted() {
		passphrase, err = c.Passphrase(name)
	}
	if err == nil {
		key, err = file.Open(passphrase)
	}
	if err != nil {
		return key, fmt.Errorf("the key %q cannot be opened: %w", name, err)
	}
	c.unlocked.Store(file.Public, key)
	return key, nil
}

// Passphrase returns that of something encrypted, from the environment or else from the terminal, or nothing.
func (c *Console) Passphrase(name string) (string, error) {
	if passphrase := os.Getenv(home.PassphraseVariable); passphrase != "" || c.terminal() == nil {
		return passphrase, nil
	}
	return c.askSecret(fmt.Sprintf("Passphrase of %s: ", name))
}

// Seal returns the file for a new key, which is encrypted if it is given a passphrase.
func (c *Console) Seal(name string, key chain.PrivateKey) (home.KeyFile, error) {
	passphrase, err := c.NewPassphrase(name)
	if err != nil {
		return home.KeyFile{}, err
	}
	return home.NewKeyFile(key, passphrase)
}

// NewPassphrase returns the one to encrypt something with, or nothing. A script is not asked for one: that is
// a run with --json, with its input or output redirected, or with the variable set but empty.
func (c *Console) NewPassphrase(name string) (string, error) {
	passphrase, set := os.LookupEnv(home.PassphraseVariable)
	if !set && !c.JSON && asTerminal(c.In) != nil && asTerminal(c.Out) != nil {
		return c.ChoosePassphrase(fmt.Sprintf("Passphrase for %s (empty for none): ", name))
	}
	return passphrase, nil
}

// ErrNoTerminal means that nobody is there to ask.
var ErrNoTerminal = errors.New("there is no terminal to ask for a passphrase on")

// ChoosePassphrase asks on the terminal, and asks again unless the answer is empty.
func (c *Console) ChoosePassphrase(prompt string) (string, error) {
	passphrase, err := c.askSecret(prompt)
	if err != nil || passphrase == "" {
		return "", err
	}
	again, err := c.askSecret("The same again: ")
	if err == nil && again != passphrase {
		err = errors.New("the two passphrases differ, so nothing was stored; run the command again")
	}
	return passphrase, err
}

// terminal returns where the person types, or nil. While data is piped in, standard error still leads there.
func (c *Console) terminal() *os.File {
	if in := asTerminal(c.In); in != nil {
		return in
	}
	return asTerminal(c.Err)
}

func asTerminal(stream any) *os.File {
	if file, ok := stream.(*os.File); ok && term.IsTerminal(int(file.Fd())) {
		return file
	}
	return nil
}

// askSecret reads in raw mode, where Ctrl-C ends the line and not the process, so the echo always comes back.
func (c *Console) askSecret(prompt string) (string, error) {
	terminal := c.terminal()
	if terminal == nil {
		return "", ErrNoTerminal
	}
	before, err := term.MakeRaw(int(terminal.Fd()))
	if err != nil {
		return "", err
	}
	secret, err := term.NewTerminal(byByte{terminal}, "").ReadPassword(prompt)
	if errors.Is(err, io.EOF) {
		err = errors.New("no passphrase was typed")
	}
	return secret, errors.Join(err, term.Restore(int(terminal.Fd()), before))
}

// byByte leaves what was typed ahead for the next prompt.
type byByte struct{ io.ReadWriter }

func (b byByte) Read(data []byte) (int, error) { return b.ReadWriter.Read(data[:min(len(data), 1)]) }
