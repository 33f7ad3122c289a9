package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gofrs/flock"

	"harbor/client"
	"harbor/internal/host/home"
	"harbor/internal/host/payouts"
)

const markerPrefix = "unfinished-"

func markerOf(h home.Home, path string) string {
	return h.Path("batches", fmt.Sprintf("%s%x", markerPrefix, sha256.Sum256([]byte(path))))
}

// markUnfinished notes which batch the file stands for, if that has unpaid rows. A file that is changed
// halfway would be a new batch, which would pay a row again whose amount was corrected.
func (r *batchRun) markUnfinished() error {
	if len(r.batch.Unpaid()) == 0 {
		return nil
	}
	for _, marker := range r.markers {
		if err := home.WriteFile(marker, []byte(r.batch.Name)); err != nil {
			return err
		}
	}
	return nil
}

// removeMarkers frees the file's paths, and any other by which the batch was run.
func (r *batchRun) removeMarkers() error {
	entries, err := os.ReadDir(r.p.Home.Path("batches"))
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), markerPrefix) {
			continue
		}
		marker := r.p.Home.Path("batches", entry.Name())
		isOwn := func() bool {
			name, _ := os.ReadFile(marker)
			return string(name) == r.batch.Name
		}
		if slices.Contains(r.markers, marker) || isOwn() && r.holdMarker(marker) == nil && isOwn() {
			err = errors.Join(err, os.RemoveAll(marker))
		}
	}
	return err
}

// findMarkers holds and returns the places of the file's notes. It fails if one names another batch, which may have paid a row.
func (r *batchRun) findMarkers(ctx context.Context, c *client.Client) (markers []string, _ error) {
	spelled, err := filepath.Abs(r.path)
	if err != nil {
		return nil, err
	}
	// Both paths count, since the next run may spell it otherwise, or find a link changed. A pipe has only one.
	resolved, _ := filepath.EvalSymlinks(spelled)
	for _, path := range slices.Compact([]string{cmp.Or(resolved, spelled), spelled}) {
		marker := markerOf(r.p.Home, path)
		if err := r.holdMarker(marker); err != nil {
			return nil, err
		}
		switch earlier, err := os.ReadFile(marker); {
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			return nil, err
		case err == nil && string(earlier) != r.batch.Name:
			if err := r.batch.CheckPaidNothing(ctx, c, string(earlier)); errors.Is(err, payouts.ErrPartlyPaid) {
				return nil, fmt.Errorf("%s was partly paid with other rows or flags, or on another ledger, so this run could pay some twice; "+
					"run it as it was, with that ledger's id, to learn which are unpaid; if it now holds only payments that are still due, delete %s", r.path, marker)
			} else if err != nil {
				return nil, fmt.Errorf("%s was run with other rows or flags, so this run could pay some twice: %w", r.path, err)
			}
		}
		markers = append(markers, marker)
	}
	return markers, nil
}

// holdMarker makes a marker this run's alone. A batch's turn does not, since one with another ledger or memo has another turn.
func (r *batchRun) holdMarker(marker string) error {
	hold := flock.New(filepath.Join(filepath.Dir(marker), "hold-"+filepath.Base(marker)))
	isHeld, err := hold.TryLock()
	if err != nil {
		return err
	}
	if !isHeld {
		return fmt.Errorf("another process is paying %s with other flags, so this run could pay some twice; let that one finish", r.path)
	}
	r.holds = append(r.holds, hold)
	return nil
}

func (r *batchRun) releaseMarkers() (err error) {
	for _, hold := range r.holds {
		err = errors.Join(err, hold.Close())
	}
	return err
}
