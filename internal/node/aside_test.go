package node

import (
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/consensus/signer"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk/memdisk"
)

const firstSegment = "blocks-000000000001-000000000512.open"

// A voter is a folder that is opened as a start does.
type voter struct {
	*memdisk.Disk
	files  *aside
	set    *chain.Set
	blocks *blockstore.Store
	signer *signer.Signer
}

var voterKey = chain.KeyFromSeed([32]byte{1})

// newVoter has stored block 1, and signed a prepare at height 2.
func newVoter(t *testing.T) *voter {
	set, err := chain.NewSet([]chain.Validator{{Name: "v0", Power: 1, Key: voterKey.Public()}})
	require.NoError(t, err)
	v := &voter{Disk: memdisk.New(), set: set}
	v.files = &aside{fs: v.Disk}
	v.start(t)
	v.storeBlock(t, 1)
	require.NoError(t, v.sign(chain.KindPrepare, 2, 0))
	return v
}

func (v *voter) start(t *testing.T) {
	require.NoError(t, v.files.putBack())
	_, err := v.files.setAside()
	require.NoError(t, err)
	v.blocks, err = blockstore.Open(v.Disk, blockstore.Options{})
	require.NoError(t, err)
	v.signer, err = signer.Open(v.Disk, v.blocks, chain.Domain{}, []chain.PrivateKey{voterKey})
	require.NoError(t, err)
}

func (v *voter) storeBlock(t *testing.T, height uint64) {
	record := &blockstore.Record{Signers: v.set, Body: new(chain.Body).Encode(), Results: [][]byte{{0}}}
	record.Header = chain.Header{Height: height, Signers: v.set.Hash()}
	require.NoError(t, v.blocks.Append(record))
}

func (v *voter) sign(kind chain.Kind, height uint64, round uint32) error {
	if err := v.signer.Stage(v.set, chain.Statement{Kind: kind, Position: chain.Position{Height: height, Round: round}}, signer.Grounds{}); err != nil {
		return err
	}
	_, err := v.signer.TakeFlush()()
	return err
}

func (v *voter) requireFiles(t *testing.T, want ...string) {
	names, err := v.List()
	require.NoError(t, err)
	require.ElementsMatch(t, want, names)
}

func TestFilesThatAPassingErrorSetAsideArePutBack(t *testing.T) {
	v := newVoter(t)
	v.Wear(firstSegment, 0, 1)
	v.Wear(signer.FileName, 0, 1)
	for range 2 {
		v.start(t)
		v.requireFiles(t, firstSegment+"~1.unreadable", "votes~1.unreadable", "votes")
		require.False(t, v.files.isCured())
	}
	require.NoError(t, v.sign(chain.KindSkip, 1, 7))
	require.NoError(t, v.blocks.Tidy())

	v.Heal()
	require.True(t, v.files.isCured())
	v.start(t)
	v.requireFiles(t, firstSegment, "votes")
	require.EqualValues(t, 1, v.blocks.Last())
	require.Equal(t, chain.Position{Height: 2}, v.signer.Memory().Position)
}

// A validator with most of the power has nobody to vouch for it, though a follower may have sent it blocks.
func TestASegmentIsPutBackUnlessPeersHaveTakenTheNodeFurther(t *testing.T) {
	for fetched, want := range map[uint64]string{1: "~2.kept", 2: "~1.unreadable"} {
		v := newVoter(t)
		v.Wear(firstSegment, 0, 1)
		v.start(t)
		v.storeBlock(t, fetched)
		v.Heal()
		v.start(t)
		v.requireFiles(t, firstSegment, firstSegment+want, "votes")
		require.Equal(t, fetched, v.blocks.Last())
	}
}

func TestAJournalThatIsPutBackUndoesNoLaterVote(t *testing.T) {
	v := newVoter(t)
	v.Wear(signer.FileName, 0, 1)
	v.start(t)
	require.NoError(t, v.sign(chain.KindSkip, 2, 3))
	v.Heal()
	v.start(t)
	require.ErrorIs(t, v.sign(chain.KindPrepare, 2, 2), signer.ErrUnsafe)
}

func TestASegmentThatIsSetAsideNeitherReplacesNorIsReplacedByAnother(t *testing.T) {
	v := newVoter(t)
	for range 2 {
		v.Wear(firstSegment, 0, 1)
		v.Wear(signer.FileName, 0, 1)
		v.start(t)
		v.storeBlock(t, 1)
		require.NoError(t, v.sign(chain.KindSkip, 2, 0))
		require.NoError(t, v.files.getOver())
	}
	v.Heal()
	v.start(t)
	v.requireFiles(t, firstSegment, firstSegment+"~1.kept", firstSegment+"~2.kept", "votes")
}

func TestALoneValidatorSignsNoBlockWhileItLacksAFile(t *testing.T) {
	marker := filepath.Join(t.TempDir(), "ran")
	config := startAlone(t, func(c *Config) { c.Marker = marker }).config
	config.Dir = t.TempDir()
	// No read of a folder succeeds, though with another error than a bad sector's.
	lacked, elsewhere := filepath.Join(config.Dir, firstSegment+"~1.unreadable"), filepath.Join(t.TempDir(), "segment")
	require.NoError(t, os.Mkdir(elsewhere, 0o700))
	require.NoError(t, os.Symlink(elsewhere, lacked))
	require.NoError(t, os.WriteFile(filepath.Join(config.Dir, wholeFile), nil, 0o600))
	n, err := Start(config)
	require.NoError(t, err)
	require.True(t, LostDataSince(config.Dir, marker, math.MaxUint64))

	require.NoError(t, os.Remove(elsewhere))
	require.NoError(t, os.WriteFile(elsewhere, nil, 0o600))
	require.Eventually(t, func() bool { return isClosed(n.done) || n.newest.Load().Height > 0 }, time.Minute, time.Millisecond)
	require.Zero(t, n.newest.Load().Height)
	require.ErrorIs(t, n.err, errReadableAgain)
	_ = n.Close()

	n, err = Start(config)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return n.newest.Load().Height > 0 }, time.Minute, time.Millisecond)
	require.NoError(t, n.Close())
}

func isClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}
