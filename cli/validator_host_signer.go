package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/console"
	"harbor/internal/host/home"
	"harbor/internal/host/remotesigner"
	"harbor/internal/host/signingkeys"
	"harbor/internal/host/supervisor"
)

// A keyHolder has a validator's signing keys. It is the validator's home, or its remote signer.
type keyHolder interface {
	// Keys returns the newest first.
	Keys(context.Context) ([]chain.PublicKey, error)
	Prove(context.Context, remotesigner.Claim) (*provider.SigningKey, error)
	AddKey(context.Context) error
}

func (h *host) keyHolder() (keyHolder, error) {
	if h.Signer == "" {
		return ownKeys{h.Home}, nil
	}
	return remotesigner.NewClient(h.Home, h.Signer)
}

func (h *host) keys(ctx context.Context) ([]chain.PublicKey, error) {
	holder, err := h.keyHolder()
	if err != nil {
		return nil, err
	}
	return holder.Keys(ctx)
}

type ownKeys struct{ home.Home }

func (o ownKeys) Keys(context.Context) ([]chain.PublicKey, error) {
	keys, err := signingkeys.Read(o.Home)
	return signingkeys.Public(keys), err
}

func (o ownKeys) Prove(_ context.Context, claim remotesigner.Claim) (*provider.SigningKey, error) {
	keys, err := signingkeys.Read(o.Home)
	if err != nil {
		return nil, err
	}
	return new(provider.ProveKey(keys[0], claim.Network, claim.Validator, claim.Operator)), nil
}

func (o ownKeys) AddKey(context.Context) error { return signingkeys.Add(o.Home, chain.NewPrivateKey()) }

func (p *program) useSignerCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "use-signer ID@HOST:PORT [NAME]",
		Short: "Have this host sign through a remote signer",
		Long: `Name a remote signer in validator.toml, and print the ID by which that signer will know this host.
ID is what "harbor signer init" printed. The nodes use the signer from their next start.`,
		Example: "  harbor validator use-signer 9a3c5e71d0b84f26a1c7e93b5d2f8046c1e7a9b3d5f20864e1c3a5b7d9f02468@10.0.0.9:26900",
		Args:    cobra.RangeArgs(1, 2),
		RunE: func(_ *cobra.Command, args []string) error {
			h, err := p.host(optional(args[1:]))
			if err != nil {
				return err
			}
			h.Signer = remotesigner.Address(args[0])
			return p.useSigner(h)
		},
	}
}

// useSigner saves a configuration that names a remote signer.
func (p *program) useSigner(h *host) error {
	if _, _, err := h.Signer.Split(); err != nil {
		return err
	}
	identity, err := remotesigner.Identity(h.Home)
	if err != nil {
		return err
	}
	if err := h.Save(h.Home); err != nil {
		return err
	}
	_, err = signingkeys.Read(h.Home)
	hasKeys := !errors.Is(err, fs.ErrNotExist)
	result := map[string]any{"name": h.Name, "operator": h.Operator, "id": identity.Public(), "config": supervisor.ConfigPath(h.Home)}
	return p.Print(result, func(w io.Writer) {
		console.Row(w, "Validator", h.Name)
		console.Row(w, "Operator", h.Operator)
		console.Row(w, "Host's ID", identity.Public())
		console.Row(w, "Configuration", supervisor.ConfigPath(h.Home))
		fmt.Fprintf(w, "\nOn the signer, run `harbor signer allow HOST %v`, with a name for this host.\n", identity.Public())
		if hasKeys {
			fmt.Fprintf(w, "Once the signer has imported the keys, delete %s.\n", signingkeys.Folder(h.Home))
		}
	})
}
