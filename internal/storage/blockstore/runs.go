package blockstore

import (
	"bytes"
	"cmp"
	"compress/flate"
	"errors"
	"fmt"
	"io"
	"slices"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/storage/disk"
	"harbor/light"
)

// A run is a file of up to light.MaxAncestors consecutive headers, whose blocks are gone. It is
// written once, and may overlap others.
type run struct{ first, last uint64 }

const (
	runFormat     = "headers-%012d-%012d"
	unfinishedRun = "headers.new"
	// maxRunBytes is well over what a run's headers take, packed or not.
	maxRunBytes = 1024 * light.MaxAncestors
)

func (r run) name() string { return fmt.Sprintf(runFormat, r.first, r.last) }

func parseRunName(name string) (r run, ok bool) {
	_, err := fmt.Sscanf(name, runFormat, &r.first, &r.last)
	return r, err == nil && r.name() == name && r.first > 0 && r.last-r.first < light.MaxAncestors
}

func compareRuns(a, b run) int {
	return cmp.Or(cmp.Compare(a.last, b.last), cmp.Compare(a.first, b.first))
}

// A runList is in order of the runs' last heights.
type runList []run

func (l *runList) add(r run) {
	if place, listed := slices.BinarySearchFunc(*l, r, compareRuns); !listed {
		*l = slices.Insert(*l, place, r)
	}
}

func (l *runList) drop(r run) (wasListed bool) {
	place, listed := slices.BinarySearchFunc(*l, r, compareRuns)
	if listed {
		*l = slices.Delete(*l, place, place+1)
	}
	return listed
}

func (a *ancestry) addRun(r run) {
	a.runs.add(r)
	a.misreadRuns.drop(r)
	a.gap = nil
}

func (l *runList) of(height uint64) (run, bool) {
	place, _ := slices.BinarySearchFunc(*l, run{last: height}, compareRuns)
	for _, r := range (*l)[place:] {
		if r.first <= height {
			return r, true
		}
		if r.last >= height+light.MaxAncestors {
			break
		}
	}
	return run{}, false
}

// packRun takes headers newest first. It leaves out each parent's hash that the next header gives.
func packRun(headers []chain.Header) []byte {
	headers = slices.Clone(headers)
	for i := range len(headers) - 1 {
		headers[i].Parent = chain.Hash{}
	}
	var packed bytes.Buffer
	// Neither this level nor a buffer can fail.
	w, _ := flate.NewWriter(&packed, flate.BestSpeed)
	_, _ = w.Write(codec.Encode(&headers))
	_ = w.Close()
	return append(packed.Bytes(), disk.Checksum(packed.Bytes(), 0)...)
}

func (r run) unpack(file disk.File) ([]chain.Header, error) {
	summed, err := io.ReadAll(io.NewSectionReader(file, 0, maxRunBytes))
	packed, intact := disk.Checked(summed, 0)
	if err != nil || !intact {
		return nil, cmp.Or(err, errDamaged)
	}
	encoded, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(packed)), maxRunBytes))
	if err != nil {
		return nil, errDamaged
	}
	headers, err := codec.DecodeShared[[]chain.Header](encoded)
	if err != nil || uint64(len(headers)) != r.last-r.first+1 || headers[0].Height != r.last {
		return nil, errDamaged
	}
	for i := len(headers) - 2; i >= 0; i-- {
		headers[i].Parent = headers[i+1].Hash()
	}
	return headers, nil
}

// writeWhole makes a file under a temporary name first, so that it appears whole or not at all.
func (c *catalog) writeWhole(temporary, name string, data []byte) error {
	file, err := c.fs.Open(temporary)
	if err != nil {
		return err
	}
	if err = file.Truncate(0); err == nil {
		_, err = disk.Trickle(file).Write(data)
	}
	if err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, c.fs.Remove(temporary))
	}
	return c.fs.Rename(temporary, name)
}

func (a *ancestry) writeRuns(temporary string, runs [][]chain.Header) error {
	for _, headers := range runs {
		r := run{headers[len(headers)-1].Height, headers[0].Height}
		if err := a.writeWhole(temporary, r.name(), packRun(headers)); err != nil {
			return err
		}
		a.mutex.Lock()
		a.addRun(r)
		a.mutex.Unlock()
	}
	return nil
}

// readRun returns the headers from top down to the start of its run. MissingAncestor names a run that has failed. If it
// is damaged it is deleted, and if the disk failed the read it is tried again.
func (a *ancestry) readRun(top uint64) ([]chain.Header, error) {
	var file disk.File
	err := ErrAbsent
	a.mutex.Lock()
	r, found := a.runs.of(top)
	if !found {
		r, found = a.misreadRuns.of(top)
	}
	if found {
		file, err = a.fs.Open(r.name())
	}
	a.mutex.Unlock()
	if err != nil {
		return nil, fmt.Errorf("header %d: %w", top, err)
	}
	headers, failure := r.unpack(file)
	err = file.Close()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch {
	case failure == nil:
		if a.misreadRuns.drop(r) {
			a.addRun(r)
		}
		return headers[r.last-top:], err
	case errors.Is(failure, errDamaged):
		if a.runs.drop(r) || a.misreadRuns.drop(r) {
			a.gap, err = nil, a.fs.Remove(r.name())
		}
	case a.runs.drop(r):
		a.gap = nil
		a.misreadRuns.add(r)
	}
	return nil, fmt.Errorf("header %d is %w until it is fetched again: %w", top, ErrAbsent, errors.Join(failure, err))
}
