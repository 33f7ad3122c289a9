package supervisor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client"
	"harbor/client/staking"
	"harbor/codec"
	"harbor/internal/host/home"
	"harbor/internal/node/waitingroom"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/snapshot"
	"harbor/light"
)

// A LastState is a validator's copy of what its own node holds of a retired ledger. It outlives the node, and
// needs no proof: the node ran every block, or checked its state, while the signers were liable.
type LastState struct {
	// Path is a snapshot whose note is the Header. If the ledger made no block, the file is empty and the Header zero.
	Path   string
	Header chain.Header
}

// A home has two files for a retired ledger: the provider's record, and the LastState.
const recordExtension, snapshotExtension = ".json", ".snapshot"

const damagedExtension = ".damaged"

func retiredPath(h home.Home, id chain.LedgerID, extension string) string {
	return h.Path("retired", strconv.Itoa(int(id))+extension)
}

// ReadLastState returns the copy that a home has, however old that is.
func ReadLastState(h home.Home, domain chain.Domain) (LastState, error) {
	return OpenLastState(retiredPath(h, domain.Ledger, snapshotExtension), domain)
}

// OpenLastState reads the header of a copy. That of another validator's proves nothing by itself.
func OpenLastState(path string, domain chain.Domain) (LastState, error) {
	kept := LastState{Path: path}
	return disk.Read(kept.Path, func(file io.ReaderAt, size int64) (LastState, error) {
		if size == 0 {
			return kept, nil
		}
		opened, err := snapshot.Open(file, size)
		if err != nil {
			return kept, err
		}
		certified, err := codec.Decode[chain.CertifiedHeader](opened.Note())
		if kept.Header = certified.Header; err == nil && (kept.Header.Domain != domain || kept.Header.State != opened.Root()) {
			err = errors.New(kept.Path + " is not a state of that ledger")
		}
		return kept, err
	})
}

// Publish has the validator's node of the provider serve the copy by its root. Others can then get it after the
// ledger's own nodes have gone, and check it against the provider's record. It is a second name for the same file, so it
// takes no room, and it outlasts a copy of a later block that a vote has given up.
func (s *LastState) Publish(h home.Home) error {
	err := os.MkdirAll(h.States(), 0o700)
	if err == nil {
		err = os.Link(s.Path, publishedPath(h, s.Header.State))
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return errors.Join(err, disk.SyncDir(h.States()))
}

func publishedPath(h home.Home, root chain.Hash) string {
	return h.StatePath(root) + waitingroom.LastStateExtension
}

func isPublished(h home.Home, root chain.Hash) bool {
	_, err := os.Stat(publishedPath(h, root))
	return err == nil
}

// setAsideIfDamaged reads a whole copy. It keeps a damaged one under another name, since no other may be left.
func setAsideIfDamaged(path string) (damage error) {
	_, err := disk.Read(path, func(file io.ReaderAt, size int64) (*snapshot.File, error) {
		if size == 0 && filepath.Ext(path) == snapshotExtension {
			return nil, nil
		}
		opened, err := snapshot.Open(file, size)
		if err != nil {
			return nil, err
		}
		return opened, opened.Verify(func(_, _ []byte) {})
	})
	if !errors.Is(err, snapshot.ErrDamaged) && !errors.Is(err, snapshot.ErrUnreadable) {
		return nil
	}
	return errors.Join(err, os.Rename(path, path+damagedExtension))
}

// noteNoBlocks makes the empty copy of a ledger that has ended before its first block, unless the node gave one earlier.
func noteNoBlocks(h home.Home, id chain.LedgerID) error {
	path := retiredPath(h, id, snapshotExtension)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return home.WriteFile(path, nil)
}

// isAt goes by the height alone if a takeover has recorded no more.
func (s *LastState) isAt(end *staking.End) bool {
	return s.Header.Height == end.Height && (end.Hash == chain.Hash{} || end.Hash == s.Header.Hash())
}

// FetchLastState gets the state at a recorded end from the provider's nodes.
func FetchLastState(ctx context.Context, holders *client.Ledger, domain chain.Domain, end *staking.End, path string) (LastState, error) {
	if err := holders.GetFirstState(ctx, end.State, path); err != nil {
		return LastState{}, err
	}
	return openStateAt(path, domain, end)
}

func openStateAt(path string, domain chain.Domain, end *staking.End) (LastState, error) {
	fetched, err := OpenLastState(path, domain)
	if err == nil && !fetched.isAt(end) {
		err = errors.New("the state comes with the header of another block")
	}
	return fetched, err
}

// publishFromOthers also asks the ledger's own nodes, which may run on other hosts than the provider's.
func publishFromOthers(ctx context.Context, h home.Home, end *staking.End, holders, nodes *client.Ledger) error {
	path := retiredPath(h, nodes.Domain().Ledger, ".fetched")
	defer func() { _ = os.Remove(path) }() // What stays is replaced by the next try.
	fetched, err := FetchLastState(ctx, holders, nodes.Domain(), end, path)
	if err != nil {
		if _, err = nodes.Export(ctx, path); err == nil {
			fetched, err = openStateAt(path, nodes.Domain(), end)
		}
	}
	if err != nil {
		return err
	}
	return fetched.Publish(h)
}

var errNotReady = errors.New("the node is not ready")

// KeepLastState brings the home's copy up to the last block that the validator's own node holds, which is at url.
func KeepLastState(ctx context.Context, h home.Home, url string, genesis *chain.Genesis) error {
	connections := api.NewHTTPClient()
	defer connections.CloseIdleConnections()
	own := api.DialLedger(connections, url, genesis.Ledger)
	brief, cancel := context.WithTimeout(ctx, client.DefaultPatience)
	defer cancel()
	status, err := own.GetStatus(brief, &harborv1.GetStatusRequest{})
	if err != nil {
		return fmt.Errorf("%w: %w", errNotReady, err)
	}
	if status.Network != genesis.Network.String() || chain.LedgerID(status.LedgerId) != genesis.Ledger {
		return errors.New("another ledger has taken its ports")
	}
	path := retiredPath(h, genesis.Ledger, snapshotExtension)
	kept, err := ReadLastState(h, genesis.Domain)
	switch {
	case err == nil && kept.Header.Height >= status.Height:
		return nil
	case status.Height == 0 && !status.Node.GetCaughtUp():
		return fmt.Errorf("%w: it has not caught up", errNotReady)
	case status.Height == 0:
		return home.WriteFile(path, nil)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	checkpoint, err := checkpointAt(brief, own, status.Height)
	if err != nil {
		return err
	}
	c, err := client.New(client.Profile{Network: genesis.Network, Checkpoint: checkpoint, Providers: []string{url}}, client.Options{})
	if err != nil {
		return err
	}
	defer c.Close()
	_, err = c.Open(genesis.Name, genesis.Ledger, genesis.Slot).At(url).Export(ctx, path)
	return err
}

// checkpointAt takes a node's word for who signed one of its blocks.
func checkpointAt(ctx context.Context, own harborv1.LedgerServiceClient, height uint64) (light.Checkpoint, error) {
	block, err := own.GetHeader(ctx, &harborv1.GetHeaderRequest{Height: height})
	if err != nil {
		return light.Checkpoint{}, err
	}
	certified, err := api.ParseCertifiedHeader(block.Block)
	if err != nil {
		return light.Checkpoint{}, err
	}
	signers, err := own.GetValidators(ctx, &harborv1.GetValidatorsRequest{Height: height})
	if err != nil {
		return light.Checkpoint{}, err
	}
	set, err := api.ParseSet(signers.Validators)
	header := &certified.Header
	return light.Checkpoint{Network: header.Network, ProviderHeight: header.ProviderHeight, Time: header.Time, Set: set}, err
}
