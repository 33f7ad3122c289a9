package fault

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"harbor/internal/host/devnet"
	"harbor/internal/host/signed"
	"harbor/internal/host/supervisor"
	"harbor/internal/sleep"
)

// SparingSigners returns the same devnet, on which Wipe and Rollback leave the signers' records as they are.
func (d *Devnet) SparingSigners() *Devnet {
	sparing := *d
	sparing.sparesSigners = true
	return &sparing
}

// foldersOf returns what a fault of a node's disk hits. That holds no key or configuration.
func (d *Devnet) foldersOf(node supervisor.Node) []string {
	if d.sparesSigners {
		return []string{node.Dir}
	}
	return []string{node.Dir, signed.Folder(devnet.ValidatorHome(d.home, node.Validator), node.LedgerID)}
}

// Wipe kills nodes, and empties their folders and their signers'.
func (d *Devnet) Wipe(ctx context.Context, s Selection) ([]supervisor.Node, error) {
	nodes, err := d.Kill(ctx, s)
	for _, node := range nodes {
		for _, folder := range d.foldersOf(node) {
			err = errors.Join(err, os.RemoveAll(folder), os.MkdirAll(folder, 0o700))
		}
	}
	return nodes, err
}

// Rollback copies nodes' folders and their signers', lets them run on for age, kills them and puts the copies back. So
// they come back with a disk that looks sound and has forgotten what they signed, as a virtual machine's snapshot does.
func (d *Devnet) Rollback(ctx context.Context, s Selection, age time.Duration) ([]supervisor.Node, error) {
	return d.RollbackOver(ctx, s, func() error {
		sleep.For(ctx, age)
		return ctx.Err()
	})
}

// RollbackOver is Rollback for as long as meanwhile takes.
func (d *Devnet) RollbackOver(ctx context.Context, s Selection, meanwhile func() error) (nodes []supervisor.Node, err error) {
	const suffix = ".earlier"
	frozen, err := d.Pause(ctx, s)
	for _, node := range frozen {
		for _, folder := range d.foldersOf(node) {
			defer func() { err = errors.Join(err, os.RemoveAll(folder+suffix)) }()
			// A node that has never started has no folders. Any other's must be there, or this would be a wipe.
			if node.PID == 0 && (node.Waits || node.Crashes == 0) {
				err = errors.Join(err, os.MkdirAll(folder, 0o700))
			}
			err = errors.Join(err, copyFolder(folder, folder+suffix))
		}
	}
	if _, thaw := d.Resume(context.WithoutCancel(ctx), s); err != nil || thaw != nil {
		return nil, cmp.Or(err, thaw)
	}
	if err := meanwhile(); err != nil {
		return nil, err
	}
	if nodes, err = d.Kill(ctx, s); err != nil {
		return nil, err
	}
	for _, node := range frozen {
		for _, folder := range d.foldersOf(node) {
			err = errors.Join(err, os.RemoveAll(folder), os.Rename(folder+suffix, folder))
		}
		if !d.sparesSigners {
			err = errors.Join(err, signed.ConfirmMove(devnet.ValidatorHome(d.home, node.Validator), node.LedgerID))
		}
	}
	return nodes, err
}

// copyFolder tries again if a file has gone meanwhile. A signer is not frozen with its node, and finishes the write that it has begun.
func copyFolder(from, to string) error {
	try := func() error { return errors.Join(os.RemoveAll(to), os.CopyFS(to, os.DirFS(from))) }
	if err := try(); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return try()
}
