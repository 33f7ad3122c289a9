package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/home"
	"harbor/internal/host/signed"
	"harbor/internal/host/signerhost"
	"harbor/internal/host/supervisor"
)

// records are what a validator has signed, in its own home or in its remote signer's.
type records struct {
	home.Home
	known func() ([]*chain.Genesis, error)
	of    func(*chain.Genesis) signed.Ledger
	// alone runs a change while no signer has the record open.
	alone func(context.Context, signed.Ledger, func(signed.Ledger) error) error
	// newest returns the height of the last block that the validator would go on from.
	newest func(context.Context, *chain.Genesis) (uint64, error)
	// validator is empty for a remote signer, which knows a ledger only once a host has connected for it.
	validator string
}

// A recordFinder takes the name of a devnet's validator, or none.
type recordFinder func(name string) (*records, error)

func (p *program) validatorsRecords(name string) (*records, error) {
	h, err := p.host(name)
	if err != nil {
		return nil, err
	}
	if h.Signer != "" {
		return nil, errors.New("this validator's records are with its remote signer; there, use `harbor signer moved` or `harbor signer abandon`")
	}
	return &records{h.Home, h.Ledgers, func(genesis *chain.Genesis) signed.Ledger { return h.Signed(h.Home, genesis) }, h.changeRecord, h.newestBlock, h.Name}, nil
}

func (p *program) signersRecords(name string) (*records, error) {
	s, err := p.signerHome(name)
	if err == nil {
		err = s.checkStopped("is running; stop it for this command")
	}
	if err != nil {
		return nil, err
	}
	return &records{
		Home: s.Home, known: func() ([]*chain.Genesis, error) { return signerhost.Recorded(s.Home) },
		of: func(genesis *chain.Genesis) signed.Ledger { return signed.Apart(s.Home, genesis) },
		alone: func(_ context.Context, record signed.Ledger, change func(signed.Ledger) error) error {
			return change(record)
		},
		newest: p.newestServed,
	}, nil
}

func (r *records) change(ctx context.Context, genesis *chain.Genesis, change func(signed.Ledger) error) error {
	return r.alone(ctx, r.of(genesis), change)
}

func (p *program) movedCommand(group string, find recordFinder) *cobra.Command {
	var forget []string
	var force bool
	command := &cobra.Command{
		Use:   "moved [NAME]",
		Short: "Say that this home was copied from a stopped " + group + ", and is now the only one",
		Long: `A home that finds itself copied may be an old backup, so it signs only once the other validators
have answered it. If too few of them can, this command ends the wait. Run it only if you stopped
the ` + group + ` before you copied its home, and the original has not run since and never will.
After restoring a backup, wait instead: signing from an old record can fork a ledger.

If most validators' machines restart while another validator stays down, they wait in the same way,
since their disks may have been rolled back. Run this command if yours was not.

--forget is the last resort for a ledger that cannot go on otherwise, because its record is lost
or its newest blocks are gone everywhere. The validator then signs there as if it never had.
It refuses if another ledger has read a block that this validator lacks, or cannot be asked.
So start the validators first, and forget the provider before any consumer.
If only the block that is being voted on is gone, "harbor ` + group + ` abandon" is safer.`,
		Example: "  harbor " + group + " moved",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			h, err := find(optional(args))
			if err != nil {
				return err
			}
			ledgers, err := h.copiedLedgers()
			change, outcome := signed.Ledger.ConfirmMove, "This home's records now count as the newest for %s."
			if len(forget) > 0 {
				ledgers, err = h.namedLedgers(forget)
				change, outcome = signed.Ledger.Forget, "This validator has forgotten what it signed on %s."
			}
			if err != nil {
				return err
			}
			for _, genesis := range ledgers {
				if len(forget) > 0 && !force {
					if err := p.checkForget(command.Context(), h, genesis); err != nil {
						return err
					}
				}
			}
			names := []string{}
			for _, genesis := range ledgers {
				if err := h.change(command.Context(), genesis, change); err != nil {
					return err
				}
				names = append(names, genesis.Name)
			}
			result := map[string]any{"ledgers": names}
			if len(names) == 0 {
				return p.Printf(result, "No record in this home is the copy of a sound one, so nothing has changed. A record that was already waiting for the other validators goes on waiting. "+
					"If you left the folder signed/ behind, stop the validator and copy it too.")
			}
			return p.Printf(result, outcome, strings.Join(names, ", "))
		},
	}
	command.Flags().StringArrayVar(&forget, "forget", nil, "forget what was signed on the ledger with this `name` or id, at the risk of a fork and a slash (repeatable)")
	command.Flags().BoolVar(&force, "force", false, "with --forget, give up blocks that another ledger has acted on")
	return command
}

func (r *records) copiedLedgers() ([]*chain.Genesis, error) {
	known, err := r.known()
	return slices.DeleteFunc(known, func(genesis *chain.Genesis) bool { return !r.of(genesis).IsCopy() }), err
}

// namedLedgers takes a name for the newest ledger that has had it.
func (r *records) namedLedgers(names []string) (chosen []*chain.Genesis, _ error) {
	known, err := r.known()
	if err != nil {
		return nil, err
	}
	slices.Reverse(known)
	for _, name := range names {
		request, err := provider.ParseLedger(name)
		i := slices.IndexFunc(known, func(genesis *chain.Genesis) bool { return request.Matches(genesis.Name, genesis.Ledger) })
		if err != nil || i < 0 {
			return nil, fmt.Errorf("this validator runs no ledger %.40q; `harbor validator status` lists them", name)
		}
		chosen = append(chosen, known[i])
	}
	return chosen, nil
}

// newestBlock asks a ledger's node, or reads its log if that is not running.
func (h *host) newestBlock(ctx context.Context, genesis *chain.Genesis) (uint64, error) {
	status, _ := h.control().Status(ctx)
	if node := status.NodeOf(genesis.Ledger); node != nil && node.Report != nil {
		return node.Report.Height, nil
	}
	return h.Signed(h.Home, genesis).NewestBlock()
}

// changeRecord holds a node that is running meanwhile, since its signer has the record to itself.
func (h *host) changeRecord(ctx context.Context, record signed.Ledger, change func(signed.Ledger) error) error {
	id := record.Genesis.Ledger
	node, err := h.control().Node(ctx, id)
	if err != nil && !errors.Is(err, supervisor.ErrNotRunning) {
		return err
	}
	if node == nil || node.Held {
		return change(record)
	}
	return h.control().HoldDuring(ctx, fmt.Sprint(uint64(id)), func() error { return change(record) })
}
