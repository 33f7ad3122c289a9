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

// importedMark, beside a record, means that no such release has votes left to bring. It has its name from releases that
// left it once the ledger was on version 5 of the rules.
const importedMark = "rules-5"

// An olderRelease is one before 0.4.0, which may have run a ledger's node last.
type olderRelease struct {
	Ledger
	record disk.FS
}

// handOver brings all that such a release has signed into the record, once. After that no node's folder can move its signer.
func (o olderRelease) handOver() error {
	mark := filepath.Join(Folder(o.Home, o.Genesis.Ledger), importedMark)
	if o.Genesis.Rules >= chain.ProvenRules || exists(mark) {
		return nil
	}
	if o.hasOlderVotes() && node.RulesReached(o.Data) < chain.ProvenRules {
		if err := o.takeVotes(); err != nil {
			return err
		}
	}
	_ = writeEmpty(mark) // A full disk must not stop the start, and the next one tries again.
	return nil
}

func (o olderRelease) takeVotes() (err error) {
	data, err := disk.OpenDir(o.Data)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, data.Close()) }()
	if o.Genesis.Ledger == chain.ProviderID && !o.has(wholeFile) {
		// A release without markers has left no sign of which consumers it ran.
		if err := noteAllBegun(o.Home); err != nil {
			return err
		}
	}
	if err := o.importVotes(data); err != nil {
		return fmt.Errorf("taking over the votes in %s: %w", o.Data, err)
	}
	// This comes last, so a crash before it repeats the import. The node still needs the blocks in the file.
	return data.Rename(voted.OldFileName, voted.FileName)
}

func (o olderRelease) importVotes(data disk.FS) error {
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
	case kept.Position.Height > 1:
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

// providerWholeSince returns the provider height since which the home has all that was signed. That ledger's votes may not have been taken over yet.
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

func (o olderRelease) has(name string) bool { return exists(filepath.Join(o.Data, name)) }
