package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/internal/host/console"
	"harbor/internal/host/devnet"
	"harbor/internal/host/home"
	"harbor/internal/host/remotesigner"
	"harbor/internal/host/signerhost"
	"harbor/internal/host/signingkeys"
)

func (p *program) signerCommand() *cobra.Command {
	return console.Group("signer", "Keep a validator's signing keys on a machine of their own",
		p.signerInitCommand(), p.signerRunCommand(), p.signerAllowCommand(), p.signerDenyCommand(), p.signerStatusCommand(),
		p.movedCommand("signer", p.signersRecords), p.abandonCommand("signer", p.signersRecords))
}

// A signerHome is the files of a remote signer on this machine.
type signerHome struct {
	home.Home
	*signerhost.Config
}

// signerHome finds the home's own signer, or that of one of its devnet's validators.
func (p *program) signerHome(validator string) (_ *signerHome, err error) {
	found := &signerHome{Home: p.Home}
	if validator != "" {
		if err := chain.CheckName(validator); err != nil {
			return nil, fmt.Errorf("the validator's %w", err)
		}
		found.Home = devnet.SignerHome(p.Home, validator)
	}
	found.Config, err = signerhost.LoadConfig(found.Home)
	return found, err
}

func (p *program) signerInitCommand() *cobra.Command {
	var folder string
	command := &cobra.Command{
		Use:   "init",
		Short: "Make a remote signer, with a new signing key or a validator's present ones",
		Long: `Make a remote signer in a home of its own. It holds the validator's signing keys and the record of
what they have signed, so any number of hosts can share it without ever signing twice.

--import takes the keys of a validator that exists. Stop that validator first, and bring the folders
signing/ and signed/ of its home here. The keys are encrypted if you give a passphrase, as for ` + "`harbor keys new`" + `.`,
		Example: "  harbor signer init\n  harbor signer init --import old-home/signing",
		RunE:    func(*cobra.Command, []string) error { return p.initSigner(folder) },
	}
	command.Flags().StringVar(&folder, "import", "", "a validator's `folder` signing/, with signed/ beside it")
	return command
}

func (p *program) initSigner(folder string) (err error) {
	if err := signerhost.CheckVacant(p.Home); err != nil {
		return err
	}
	keys, passphrase := []chain.PrivateKey{chain.NewPrivateKey()}, ""
	if folder != "" {
		if keys, passphrase, err = p.openSigningKeys(folder); err != nil {
			return err
		}
	}
	if passphrase == "" {
		if passphrase, err = p.NewPassphrase("the signing keys"); err != nil {
			return err
		}
	}
	next := "Next: `harbor network join`, `harbor signer run`, and `harbor signer allow` for each host."
	if folder == "" {
		err = signerhost.Create(p.Home, keys[0], passphrase)
	} else {
		var hasRecords bool
		hasRecords, err = signerhost.Import(p.Home, folder, keys, passphrase)
		if next += "\nDelete signing/ on the validator's host, so that nothing else can sign with these keys."; !hasRecords {
			next += "\nThere was no signed/ beside that folder, so this signer will first wait for answers from the other validators."
		}
	}
	if err != nil {
		return err
	}
	identity, err := remotesigner.Identity(p.Home)
	if err != nil {
		return err
	}
	if err := (&signerhost.Config{Listen: signerhost.DefaultListen}).Save(p.Home); err != nil {
		return err
	}
	result := map[string]any{"id": identity.Public(), "key": keys[0].Public(), "encrypted": passphrase != "", "config": signerhost.ConfigPath(p.Home)}
	return p.Print(result, func(w io.Writer) {
		console.Row(w, "Signer's ID", identity.Public())
		console.Row(w, "Signing key", keys[0].Public())
		console.Row(w, "Encrypted", passphrase != "")
		console.Row(w, "Configuration", signerhost.ConfigPath(p.Home))
		fmt.Fprintln(w, "\n"+next)
	})
}

// passphraseCredential is the name under which systemd may hand a service the passphrase.
const passphraseCredential = "harbor.passphrase"

// openSigningKeys asks for at most one passphrase, and returns it if a key needed it.
func (p *program) openSigningKeys(folder string) (keys []chain.PrivateKey, passphrase string, err error) {
	keys, err = signingkeys.ReadWith(folder, func(path string) (key chain.PrivateKey, _ error) {
		file, err := home.ReadKeyFile(path)
		if err == nil && file.Encrypted() && passphrase == "" {
			passphrase, err = p.signersPassphrase()
		}
		if err != nil {
			return key, err
		}
		if key, err = file.Open(passphrase); err != nil {
			return key, fmt.Errorf("%s cannot be opened: %w", path, err)
		}
		return key, nil
	})
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%s holds no signing key that can be read, such as 1.key", folder)
	}
	return keys, passphrase, err
}

func (p *program) signersPassphrase() (string, error) {
	if folder := os.Getenv("CREDENTIALS_DIRECTORY"); folder != "" {
		if text, err := os.ReadFile(filepath.Join(folder, passphraseCredential)); err == nil {
			return strings.TrimSuffix(string(text), "\n"), nil
		}
	}
	return p.Passphrase("the signing keys")
}

func (p *program) signerRunCommand() *cobra.Command {
	var listen, metrics string
	var supervised bool
	command := &cobra.Command{
		Use:   "run",
		Short: "Serve the validator's hosts",
		Long: `Serve the hosts that "harbor signer allow" has named, until interrupted. For each ledger the signer
keeps one host on shift, and gives the shift to another if that one fails. The flags are saved in signer.toml.`,
		Example: "  harbor signer run --listen 10.0.0.9:26900 --metrics 127.0.0.1:26901",
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			if supervised {
				if _, err := obeyParent(cancel); err != nil {
					return err
				}
			}
			return p.runSigner(ctx, listen, metrics)
		},
	}
	command.Flags().StringVar(&listen, "listen", "", "the `host:port` at which the validator's hosts reach it (at first "+signerhost.DefaultListen+")")
	command.Flags().StringVar(&metrics, "metrics", "", "the `host:port` for Prometheus (at first none)")
	supervisedFlag(command, &supervised)
	return command
}

func (p *program) runSigner(ctx context.Context, listen, metrics string) error {
	s, err := p.signerHome("")
	if err != nil {
		return err
	}
	log, err := p.logger()
	if err = cmp.Or(err, s.checkStopped("is running already; see `harbor signer status`")); err != nil {
		return err
	}
	keys, passphrase, err := p.openSigningKeys(signingkeys.Folder(s.Home))
	if err != nil {
		return err
	}
	if cmp.Or(listen, s.Listen) != s.Listen || cmp.Or(metrics, s.Metrics) != s.Metrics {
		keepFlags := func(c *signerhost.Config) { c.Listen, c.Metrics = cmp.Or(listen, c.Listen), cmp.Or(metrics, c.Metrics) }
		if err := signerhost.EditConfig(s.Home, keepFlags); err != nil {
			return err
		}
	}
	return signerhost.Run(ctx, signerhost.Options{Home: s.Home, Keys: keys, Passphrase: passphrase, Log: log})
}

func (s *signerHome) checkStopped(complaint string) error {
	pid, err := home.Holder(signerhost.LockPath(s.Home))
	if pid != 0 {
		return fmt.Errorf("the signer in %s %s", s.Home, complaint)
	}
	return err
}
