package signed

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/engine/voting/voted"
	"harbor/internal/host/home"
	"harbor/internal/node"
	"harbor/internal/signer"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
	"harbor/light"
)

// Releases before 0.4.0 kept these in a node's folder. They wrote the empty wholeFile first and then a marker beside the
// keys, so a marker alone told them that the folder had been lost.
const (
	wholeFile    = "whole"
	closingsFile = "closings"
	// closedFile was written before any closing, and kept the node from voting again.
	closedFile = "closed"
	// recoveredPrefix is followed by the height at which the node got over a loss.
	recoveredPrefix = "recovered-at-"
)

func markerPath(h home.Home, id chain.LedgerID) string {
	return h.Path("signing", fmt.Sprintf("ledger-%d.ran", id))
}

// An olderRelease is one before 0.4.0, which may have run a ledger's node last, and may do so again until the
// ledger is on chain.ProvenRules.
type olderRelease struct {
	Ledger
	record disk.FS
}

// handOver brings all that such a release has signed into the record. It then leaves the marker without its partner. So after
// a rollback that release knows that it lacks what is signed from now on, and waits under rule R4.
func (o olderRelease) handOver() (err error) {
	if o.NoteRules(); o.isPastRollback() {
		return nil
	}
	marker := markerPath(o.Home, o.Genesis.Ledger)
	if exists(marker) && !disk.WasOpened(o.Data) && !o.has(voted.OldFileName) && !Inspect(o.Home, o.Genesis.Ledger).Lost {
		// Whatever it has signed since a rollback has gone with the folder, so the record may not be the newest.
		if err := signer.TakeForCopy(o.record); err != nil {
			return err
		}
	}
	data, err := disk.OpenDir(o.Data)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, data.Close()) }()
	isFirst := Inspect(o.Home, o.Genesis.Ledger).Position.Height <= 1
	if !o.has(voted.OldFileName) {
		if isFirst {
			writeMarker(marker)
		}
		return removeIfPresent(data, wholeFile)
	}
	if o.Genesis.Ledger == chain.ProviderID && !o.has(wholeFile) {
		// A release without markers has left no sign of which consumers it ran.
		if err := noteAllBegun(o.Home); err != nil {
			return err
		}
	}
	if err := o.importVotes(data, isFirst); err != nil {
		return fmt.Errorf("taking over the votes in %s: %w", o.Data, err)
	}
	if isFirst {
		writeMarker(marker)
	}
	if err := removeIfPresent(data, wholeFile); err != nil {
		return err
	}
	// This comes last, so a crash before it repeats the import. The node still needs the blocks in the file.
	return data.Rename(voted.OldFileName, voted.FileName)
}

func (o olderRelease) importVotes(data disk.FS, isFirst bool) error {
	// This comes first, since reading the journal writes it again.
	if changedSinceRun(o.Home, o.Data) || isNewerThanItsBlocks(o.Data, data) {
		if err := signer.TakeForCopy(o.record); err != nil {
			return err
		}
	}
	// A disk from before the upgrade looks the same however often it is started.
	if err := signer.Doubt(o.record); err != nil {
		return err
	}
	past, err := voted.Past(data)
	if err != nil {
		return err
	}
	if past.Closed, err = o.closedAt(data); err != nil {
		return err
	}
	kept, isMarked := Inspect(o.Home, o.Genesis.Ledger), exists(markerPath(o.Home, o.Genesis.Ledger))
	switch isRepeat := kept.Lost == kept.Copied && len(past.Statements) > 0 && kept.Position == past.Position; {
	case isRepeat:
	case isMarked:
		past.Lost = !o.has(wholeFile)
	case !isFirst:
		// Only the node's own folder says that such a release has run, and a node must not be able to move its signer.
		past = &signer.Memory{Lost: true}
	default:
		// A follower's folder has an empty journal too, and knows nothing of keys that were put beside it later.
		past.Lost = len(past.Statements) == 0 && !o.has(wholeFile) && kept.Lost
	}
	return signer.Import(o.record, past)
}

func (l Ledger) hasOlderVotes() bool { return exists(filepath.Join(l.Data, voted.OldFileName)) }

func (l Ledger) takeOver() error {
	return change(l.Home, l.Genesis.Ledger, func(record disk.FS) error { return olderRelease{l, record}.handOver() })
}

// NoteRules ends the precautions against a rollback, if the ledger's node has reached rules that no older release can run.
// That is noted beside the record, since the node's folder may be lost, and the marker may be on a read-only volume.
func (l Ledger) NoteRules() {
	mark := filepath.Join(Folder(l.Home, l.Genesis.Ledger), fmt.Sprint("rules-", chain.ProvenRules))
	// A failure leaves the precautions in force until the next call.
	if !l.isPastRollback() && node.RulesReached(l.Data) >= chain.ProvenRules && writeEmpty(mark) == nil {
		_ = os.Remove(markerPath(l.Home, l.Genesis.Ledger))
	}
}

func (l Ledger) isPastRollback() bool {
	return l.Genesis.Rules >= chain.ProvenRules || node.RulesReached(Folder(l.Home, l.Genesis.Ledger)) >= chain.ProvenRules
}

// providerWholeSince returns the provider height since which the home has all that was signed. An older release may still run that node.
func (l Ledger) providerWholeSince() (height uint64, isWhole bool) {
	record, err := signer.Inspect(Folder(l.Home, chain.ProviderID))
	isWhole = err == nil && !record.Lost
	if exists(filepath.Join(l.ProviderData, voted.OldFileName)) && node.RulesReached(l.ProviderData) < chain.ProvenRules {
		isWhole = !record.Lost && exists(filepath.Join(l.ProviderData, wholeFile)) && !changedSinceRun(l.Home, l.ProviderData)
	}
	return max(record.RecoveredAt, node.HighestMark(l.ProviderData, recoveredPrefix)), isWhole
}

// closedAt returns the block at which this very folder has closed its ledger, a zero link if it only may have, or nil.
func (o olderRelease) closedAt(data disk.FS) (*light.Link, error) {
	type ending struct {
		Last     chain.Hash
		Own      bool
		Closings []chain.Endorsement `max:"1024"`
		Claimed  uint64
		Holders  []string `max:"256" codec:"added"`
	}
	// Without the file the signer closes the ledger again, on the votes that it has taken over.
	summed, _ := os.ReadFile(filepath.Join(o.Data, closingsFile))
	raw, _ := disk.Checked(summed, 0)
	if kept, unreadable := codec.Decode[ending](raw); unreadable == nil && kept.Own {
		blocks, err := blockstore.Open(data, blockstore.Options{})
		if err != nil {
			return nil, err
		}
		return &light.Link{Height: blocks.Last(), Hash: kept.Last}, blocks.Close()
	}
	if o.has(closedFile) {
		return new(light.Link), nil
	}
	return nil, nil
}

// handBack keeps that release from voting on a ledger that the signer has closed, while a rollback is possible.
func (l Ledger) handBack(record signer.Status) {
	if record.Closed != nil && exists(markerPath(l.Home, l.Genesis.Ledger)) {
		writeMarker(filepath.Join(l.Data, closedFile))
	}
}

func (o olderRelease) has(name string) bool { return exists(filepath.Join(o.Data, name)) }

// writeMarker may fail. That release could notice no loss either, where the keys were on a read-only volume.
func writeMarker(path string) { _ = writeEmpty(path) }

func removeIfPresent(folder disk.FS, name string) error {
	if err := folder.Remove(name); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
