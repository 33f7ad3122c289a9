package cli

import (
	"context"
	"fmt"
	"io"
	"os"

	"connectrpc.com/connect"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/genesis/firststate"
)

// isOversized reports whether a first state is larger than any node takes from a launcher. Its approvers hand it over
// instead: their own export if it is a successor's, and otherwise a file that the launcher has sent them.
func isOversized(size uint64) bool { return size > firststate.MaxBytes }

// leaveToApprovers takes the place of handing over a first state that is oversized.
func (l *launch) leaveToApprovers(record *provider.Ledger, firstState *io.SectionReader) error {
	const cause = "No node takes a first state of that size before it is approved"
	if l.funding.succession != (chain.Succession{}) {
		l.p.Progress("%s, so its approvers will hand over their own exports.", cause)
		return nil
	}
	path := l.p.Home.Path("launches", record.Name+".state")
	err := writeLargeFile(path, func(file io.Writer) error {
		_, err := io.Copy(file, firstState)
		return err
	})
	if err != nil {
		return fmt.Errorf("the first state of %s cannot be saved for its approvers (%w); run the same command again", record.Name, err)
	}
	l.p.Progress("%s. Send %s to the validators, who approve with `harbor consumer approve %s --state FILE`.", cause, path, record.Name)
	return nil
}

// openOversized returns the file that an approver was sent, if it is the first state of the launch.
func openOversized(launch *provider.LedgerDetail, path string) (*io.SectionReader, error) {
	if path == "" {
		return nil, fmt.Errorf("the first state of %s is over %d MiB, so no node holds it yet; get the file from its launcher, and pass it as --state",
			launch.Name, firststate.MaxBytes>>20)
	}
	// It stays open until the command ends, so what is handed over is what was checked.
	opened, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("--state: %w", err)
	}
	file := io.NewSectionReader(opened, 0, int64(launch.FirstStateBytes))
	switch found, err := firststate.Inspect(file, file.Size()); {
	case err != nil:
		return nil, fmt.Errorf("%s is not the first state of %s (%w); ask its launcher for the file", path, launch.Name, err)
	case found.Root != launch.FirstState:
		return nil, fmt.Errorf("%s is not the first state of %s; ask its launcher for the file", path, launch.Name)
	default:
		return file, checkFirstState(launch, found)
	}
}

// encode returns the file of a first state, if it fits the size that its launch gives.
func (s *lastState) encode(launch *provider.LedgerDetail) (*io.SectionReader, error) {
	file, err := firststate.Spool(s.tree)
	if err == nil && uint64(file.Size()) != launch.FirstStateBytes {
		return nil, fmt.Errorf("the first state of %s has %d bytes, and its launch says %d; do not approve it", launch.Name, file.Size(), launch.FirstStateBytes)
	}
	return file, err
}

// handOverApproved gives an oversized first state to the nodes that now have room for it: the approver's own,
// and all once over a third of the power has approved.
func (p *program) handOverApproved(ctx context.Context, launch *provider.LedgerDetail, file *io.SectionReader) error {
	ledger, err := p.ledger(ctx, chain.ProviderName)
	if err == nil {
		err = ledger.PutFirstState(ctx, launch.FirstState, file, file.Size())
	}
	if err == nil || connect.CodeOf(err) == connect.CodeResourceExhausted {
		return nil
	}
	return fmt.Errorf("%s is approved, but no node took its first state (%w); ask its launcher to run the launch again", launch.Name, err)
}
