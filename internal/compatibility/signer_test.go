package compatibility

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/engine/voting/voted"
	"harbor/internal/host/home"
	"harbor/internal/host/signed"
	"harbor/internal/host/signingkeys"
	"harbor/internal/host/supervisor"
	"harbor/internal/node"
	"harbor/internal/signer"
	"harbor/internal/storage/blockstore"
	"harbor/internal/storage/disk"
	"harbor/light"
)

// A keptNode is one ledger of a kept home.
type keptNode struct {
	t            *testing.T
	home         home.Home
	genesis      *chain.Genesis
	data, marker string
}

// eachKeptNode is for the releases from before the signer.
func eachKeptNode(t *testing.T, test func(*testing.T, keptNode)) {
	eachRelease(t, func(t *testing.T, h home.Home) {
		if hasSigner(t) {
			return
		}
		validator, err := supervisor.LoadConfig(h)
		require.NoError(t, err)
		geneses, err := h.Ledgers()
		require.NoError(t, err)
		for _, genesis := range geneses {
			t.Run(genesis.Name, func(t *testing.T) {
				n := keptNode{t, h, genesis, validator.Node(h, genesis).Dir, h.Path("signing", fmt.Sprintf("ledger-%d.ran", genesis.Ledger))}
				// Straight from its archive, it would be a restored backup.
				n.dateVotes(time.Now().Add(time.Minute))
				test(t, n)
			})
		}
	})
}

func (n keptNode) path(name string) string { return filepath.Join(n.data, name) }

func (n keptNode) write(path string, content []byte) {
	require.NoError(n.t, os.WriteFile(path, content, 0o600))
}

func (n keptNode) dateVotes(at time.Time) { require.NoError(n.t, os.Chtimes(n.path("votes"), at, at)) }

func (n keptNode) ledger() signed.Ledger {
	return signed.Ledger{Home: n.home, Genesis: n.genesis, Data: n.data, ProviderData: n.home.Path("data", "0-provider")}
}

// start returns what the ledger's signer remembers as its node starts.
func (n keptNode) start() signer.Status {
	keys, err := signingkeys.Read(n.home)
	require.NoError(n.t, err)
	opened, err := n.ledger().Open(signer.Config{Keys: keys})
	require.NoError(n.t, err)
	require.NoError(n.t, opened.Close())
	return signed.Inspect(n.home, n.genesis.Ledger)
}

func (n keptNode) lastBlock() chain.Header {
	dir, err := disk.OpenDir(n.data)
	require.NoError(n.t, err)
	blocks, err := blockstore.Open(dir, blockstore.Options{})
	require.NoError(n.t, err)
	last, err := blocks.Header(blocks.Last())
	require.NoError(n.t, err)
	require.NoError(n.t, blocks.Close())
	require.NoError(n.t, dir.Close())
	return last.Header
}

func TestAKeptSignersRecordStillOpens(t *testing.T) {
	eachRelease(t, func(t *testing.T, h home.Home) {
		if !hasSigner(t) {
			return
		}
		validator, err := supervisor.LoadConfig(h)
		require.NoError(t, err)
		geneses, err := h.Ledgers()
		require.NoError(t, err)
		for _, genesis := range geneses {
			n := keptNode{t: t, home: h, genesis: genesis, data: validator.Node(h, genesis).Dir}
			require.GreaterOrEqual(t, n.start().Position.Height, n.lastBlock().Height, genesis.Name)
		}
	})
}

func TestAKeptHomeBringsItsVotesLockAndClosingToTheSigner(t *testing.T) {
	eachKeptNode(t, func(t *testing.T, n keptNode) {
		last, imported := n.lastBlock(), n.start()
		require.False(t, imported.Lost)
		require.GreaterOrEqual(t, imported.Position.Height, last.Height)
		require.NotEmpty(t, imported.Statements)
		if imported.Position.Height == last.Height {
			require.Equal(t, last.Hash(), imported.Lock.Block)
		}
		if n.genesis.Name == retired {
			require.Equal(t, last.Hash(), imported.Closed.Hash)
		} else {
			require.Nil(t, imported.Closed)
		}
		require.Equal(t, imported, n.start())

		// A crash came before the last step.
		require.NoError(t, os.Rename(n.path(voted.FileName), n.path("votes")))
		require.NoError(t, os.Remove(filepath.Join(signed.Folder(n.home, n.genesis.Ledger), "rules-5")))
		n.dateVotes(time.Now().Add(time.Minute))
		require.Equal(t, imported, n.start())
	})
}

func TestVotesOfAnOlderReleaseVouchForNobody(t *testing.T) {
	eachKeptNode(t, func(t *testing.T, n keptNode) {
		require.False(t, n.start().Lost)
		require.True(t, n.ledger().IsCopy())
	})
}

func TestAnOlderReleasesPromiseToSignNoMoreIsKept(t *testing.T) {
	eachKeptNode(t, func(t *testing.T, n keptNode) {
		require.NoError(t, os.RemoveAll(n.path("closings")))
		n.write(n.path("closed"), nil)
		require.Equal(t, new(light.Link), n.start().Closed)

		require.NoError(t, os.Remove(n.path("closed")))
		require.NotNil(t, n.start().Closed)
	})
}

func TestALossThatAnOlderReleaseHadNotGotOverStaysOne(t *testing.T) {
	eachKeptNode(t, func(t *testing.T, n keptNode) {
		n.write(n.marker, nil)
		require.NoError(t, os.RemoveAll(n.path("whole")))
		require.True(t, n.start().Lost)
		require.True(t, n.start().Lost)
	})
}

// eachCopiedNode leaves the times that each way of copying would.
func eachCopiedNode(t *testing.T, test func(*testing.T, keptNode)) {
	for name, leaveTimes := range map[string]func(keptNode){
		"with its times": func(n keptNode) { n.dateVotes(time.Now().Add(-time.Minute)) },
		"without its times": func(n keptNode) {
			at := n.lastBlock().Time.Std().Add(time.Minute)
			require.NoError(n.t, os.Chtimes(n.path("lock"), at, at))
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachKeptNode(t, func(t *testing.T, n keptNode) {
				leaveTimes(n)
				test(t, n)
			})
		})
	}
}

func TestARestoredBackupOfAnOlderReleaseIsTakenForACopy(t *testing.T) {
	eachCopiedNode(t, func(t *testing.T, n keptNode) {
		imported := n.start()
		require.True(t, imported.Lost && imported.Copied)
		require.NoError(t, signed.ConfirmMove(n.home, n.genesis.Ledger))
		imported.Lost, imported.Copied = false, false
		require.Equal(t, imported, n.start())
	})
}

func TestAMoveIsConfirmedBeforeTheFirstStartOnThisRelease(t *testing.T) {
	eachCopiedNode(t, func(t *testing.T, n keptNode) {
		require.True(t, n.ledger().IsCopy())
		require.NoError(t, n.ledger().ConfirmMove())
		require.False(t, n.start().Lost)
	})
}

func TestAKeyThatCameAfterAnOlderReleaseLastRanIsNoticed(t *testing.T) {
	t.Parallel()
	eachKeptNode(t, func(t *testing.T, n keptNode) {
		if n.genesis.Ledger != chain.ProviderID {
			return
		}
		n.dateVotes(time.Now())
		// No program can set a file's time of change.
		time.Sleep(1100 * time.Millisecond)
		require.NoError(t, home.WriteKey(n.home.Path("signing", "9.key"), chain.KeyFromSeed([32]byte{9})))
		require.True(t, n.start().Lost)
	})
}

func TestAConsumerThatAnOlderSupervisorSavedAndNeverRanIsNewOnce(t *testing.T) {
	eachKeptNode(t, func(t *testing.T, n keptNode) {
		if n.genesis.Ledger != chain.ProviderID {
			return
		}
		launch := func(id chain.LedgerID) keptNode {
			genesis := *n.genesis
			genesis.Ledger, genesis.ProviderHeight = id, 1000
			require.NoError(t, n.home.SaveGenesis(&genesis))
			return keptNode{t: t, home: n.home, genesis: &genesis, data: n.home.Path("data", fmt.Sprint(id))}
		}
		before, after := launch(8), launch(9)
		// Without markers, nothing tells it from one whose folder was lost.
		isUnmarked := rulesOf(t) < chain.StrictRules
		require.Equal(t, isUnmarked, before.start().Lost, "while the provider's node is still the older release's")
		n.start()
		require.Equal(t, isUnmarked, after.start().Lost)
		for _, folder := range []string{after.data, signed.Folder(n.home, 9), n.home.Path("signing", "ledger-9.ran")} {
			require.NoError(t, os.RemoveAll(folder))
		}
		require.True(t, after.start().Lost)
	})
}

func TestAFolderThatWasLostBeforeTheUpgradeIsNoticed(t *testing.T) {
	eachKeptNode(t, func(t *testing.T, n keptNode) {
		require.NoError(t, os.RemoveAll(n.data))
		require.True(t, n.start().Lost)
	})
}

func TestVotesSinceARollbackAreTakenOverToo(t *testing.T) {
	eachKeptNode(t, func(t *testing.T, n keptNode) {
		n.rollBackAt(2)
		n.write(n.marker, nil)
		n.write(n.path("whole"), nil)
		merged := n.start()
		require.False(t, merged.Lost)
		require.GreaterOrEqual(t, merged.Position.Height, n.lastBlock().Height)
	})
}

func TestAfterTheFirstStartANodesFolderCannotMoveTheSigner(t *testing.T) {
	eachKeptNode(t, func(t *testing.T, n keptNode) {
		votes, err := os.ReadFile(n.path("votes"))
		require.NoError(t, err)
		n.rollBackAt(2)
		n.write(n.path(fmt.Sprint("rules-", chain.ProvenRules)), nil)
		before := n.start()
		n.write(n.marker, nil)
		require.NoError(t, os.RemoveAll(n.data))
		require.Equal(t, before, n.start())
		require.NoError(t, os.Mkdir(n.data, 0o700))
		n.write(n.path("votes"), votes)
		require.Equal(t, chain.Position{Height: 2}, n.start().Position)
	})
}

// rollBackAt leaves the record of a signer that was last used at a height.
func (n keptNode) rollBackAt(height uint64) {
	folder, err := disk.OpenDir(signed.Folder(n.home, n.genesis.Ledger))
	require.NoError(n.t, err)
	require.NoError(n.t, signer.Import(folder, &signer.Memory{Position: chain.Position{Height: height}}))
	require.NoError(n.t, folder.Close())
}

func TestANodeOpensItsDiskThoughItsVotesCannotYetBeTakenOver(t *testing.T) {
	eachKeptNode(t, func(t *testing.T, n keptNode) {
		if !kept[n.genesis.Name].hasSnapshot {
			return
		}
		keys, err := signingkeys.Read(n.home)
		require.NoError(t, err)
		last := n.lastBlock()
		_, err = node.Start(node.Config{
			Genesis: n.genesis, Application: kept[n.genesis.Name].application, Dir: n.data, KeepBlocks: 1, Log: slog.New(slog.DiscardHandler),
			OpenSigner: func(func() bool) (node.Signer, error) {
				return signer.Unopened{Keys: []chain.PublicKey{keys[0].Public()}, Cause: syscall.ENOSPC}, nil
			},
		})
		require.ErrorIs(t, err, syscall.ENOSPC)
		require.FileExists(t, n.path(voted.FileName), "it prunes as it opens its disk")
		imported := n.start()
		require.False(t, imported.Lost)
		require.GreaterOrEqual(t, imported.Position.Height, last.Height)
		require.NotEmpty(t, imported.Statements)
	})
}
