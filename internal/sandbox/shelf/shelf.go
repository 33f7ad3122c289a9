// Package shelf is the folder in which a home keeps modules, and their compiled code.
//
//	HASH.wasm          a module that a ledger has run. It is never deleted, since a replay needs it
//	waiting/HASH.wasm  one that awaits approval
//	compiled/HASH/     its machine code, which can be made again
//
// A supervisor, its nodes and the operator's commands share one shelf. Each file appears whole, and is checked against
// its name when it is read.
package shelf

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"harbor/chain"
	"harbor/internal/storage/disk"
)

// A Shelf is the path of the folder, which need not exist yet.
type Shelf string

const extension, waiting, compiled = ".wasm", "waiting", "compiled"

func (s Shelf) path(parts ...string) string { return filepath.Join(string(s), filepath.Join(parts...)) }

func (s Shelf) keptPath(hash chain.Hash) string     { return s.path(hash.String() + extension) }
func (s Shelf) waitingPath(hash chain.Hash) string  { return s.path(waiting, hash.String()+extension) }
func (s Shelf) compiledPath(hash chain.Hash) string { return s.path(compiled, hash.String()) }

// Open opens a module's file without checking it.
func (s Shelf) Open(hash chain.Hash) (*os.File, error) {
	// In this order, a file that is approved between the two looks is not missed.
	file, err := os.Open(s.waitingPath(hash))
	if err != nil {
		return os.Open(s.keptPath(hash))
	}
	return file, nil
}

// ErrDamaged means that a file's hash is not its name.
var ErrDamaged = errors.New("damaged")

// OpenSound is Open for a file that is not damaged. It leaves the file's offset at the end.
func (s Shelf) OpenSound(hash chain.Hash) (*os.File, error) { return s.check(hash, io.Discard) }

func (s Shelf) check(hash chain.Hash, copyTo io.Writer) (*os.File, error) {
	file, err := s.Open(hash)
	if err != nil {
		return nil, err
	}
	sum := sha256.New()
	if _, err = io.Copy(io.MultiWriter(sum, copyTo), io.LimitReader(file, chain.MaxModuleBytes)); err == nil && chain.Hash(sum.Sum(nil)) != hash {
		err = fmt.Errorf("%s is %w", file.Name(), ErrDamaged)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// Read returns a module, unless its file is absent or damaged.
func (s Shelf) Read(hash chain.Hash) ([]byte, error) {
	var code bytes.Buffer
	file, err := s.check(hash, &code)
	if err != nil {
		return nil, err
	}
	return code.Bytes(), file.Close()
}

// Put stores a module as one that waits. Sweep may delete it until Keep is called.
func (s Shelf) Put(code []byte) (hash chain.Hash, err error) {
	hash = sha256.Sum256(code)
	if err := os.MkdirAll(s.path(waiting), 0o700); err != nil {
		return hash, err
	}
	file, err := disk.Replace(s.waitingPath(hash), 0o644)
	if err != nil {
		return hash, err
	}
	defer func() { err = errors.Join(err, file.Cleanup()) }()
	if _, err := file.Write(code); err != nil {
		return hash, err
	}
	return hash, file.Keep()
}

// Keep makes a module permanent, if it is waiting. It replaces any damaged copy.
func (s Shelf) Keep(hash chain.Hash) error {
	err := os.Rename(s.waitingPath(hash), s.keptPath(hash))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(err, disk.SyncDir(string(s)))
}

// KeptSince returns when a permanent module's file was written, or the zero time if there is none.
func (s Shelf) KeptSince(hash chain.Hash) time.Time {
	info, err := os.Stat(s.keptPath(hash))
	if err != nil {
		return time.Time{}
	}
	return info.ModTime()
}

// SweepWaiting deletes the waiting modules that are not wanted. It spares those that have come since the caller
// listed what it wants.
func (s Shelf) SweepWaiting(listedAt time.Time, isWanted func(chain.Hash) bool) error {
	return sweep(s.path(waiting), listedAt, isWanted)
}

// SweepCompiled is SweepWaiting for machine code.
func (s Shelf) SweepCompiled(listedAt time.Time, isWanted func(chain.Hash) bool) error {
	return sweep(s.path(compiled), listedAt, isWanted)
}

func sweep(folder string, listedAt time.Time, isWanted func(chain.Hash) bool) (failure error) {
	entries, _ := os.ReadDir(folder) // A home that has never held a module lacks the folder.
	for _, entry := range entries {
		var hash chain.Hash
		before := listedAt
		if hash.UnmarshalText([]byte(strings.TrimSuffix(entry.Name(), extension))) != nil {
			// It is part of a file that is being written, unless a crash has left it.
			before = listedAt.Add(-time.Hour)
		} else if isWanted(hash) {
			continue
		}
		if info, err := entry.Info(); err == nil && info.ModTime().Before(before) {
			failure = errors.Join(failure, os.RemoveAll(filepath.Join(folder, entry.Name())))
		}
	}
	return failure
}
